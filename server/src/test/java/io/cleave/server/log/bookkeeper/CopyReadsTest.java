package io.cleave.server.log.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.time.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.net.BookieId;
import org.junit.jupiter.api.Test;

/** Three bookies share one link, and time is simulated. */
class CopyReadsTest implements Loop {
    private static final byte[] ENTRY = new byte[1_000_000];
    private static final List<BookieId> BOOKIES =
            List.of(BookieId.parse("a"), BookieId.parse("b"), BookieId.parse("c"));

    private final EmbeddedChannel thread = new EmbeddedChannel();
    private final CopyReads reads = new CopyReads(this);
    private Set<BookieId> frozen = Set.of();
    private Set<BookieId> lacking = Set.of();
    private long millis;
    private long millisPerEntry = 1;
    private long linkFreeAtMillis;
    private int sent;

    @Test
    void overASlowLinkFewEntriesAreSentTwice() {
        millisPerEntry = 300;

        assertThat(readFor(64, 30_000)).allMatch(CopyReadsTest::hasSucceeded);
        assertThat(sent).isLessThan(80);
    }

    @Test
    void oneGoodCopyIsEnough() {
        frozen = Set.of(BOOKIES.get(0));
        lacking = Set.of(BOOKIES.get(1));

        assertThat(readFor(64, 500)).allMatch(CopyReadsTest::hasSucceeded);
    }

    @Test
    void withoutOneEveryReadFailsAlsoThoseThatWaitedForTheirTurn() {
        frozen = Set.copyOf(BOOKIES);

        assertThat(readFor(64, 6000)).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    private static boolean hasSucceeded(CompletableFuture<ByteBuf> read) {
        return read.isDone() && !read.isCompletedExceptionally();
    }

    private List<CompletableFuture<ByteBuf>> readFor(int entries, int forMillis) {
        thread.freezeTime();
        List<BookieId> holders = new ArrayList<>(BOOKIES);
        List<CompletableFuture<ByteBuf>> results = new ArrayList<>();
        for (int entry = 0; entry < entries; entry++) {
            Collections.rotate(holders, 1);
            results.add(reads.read(holders, false, this::ask));
        }
        for (; millis < forMillis; millis++) {
            thread.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            thread.runPendingTasks();
        }
        return results;
    }

    private CompletableFuture<Optional<ByteBuf>> ask(BookieId bookie) {
        CompletableFuture<Optional<ByteBuf>> answer = new CompletableFuture<>();
        if (lacking.contains(bookie)) {
            answer.complete(Optional.empty());
        } else if (!frozen.contains(bookie)) {
            sent++;
            linkFreeAtMillis = Math.max(linkFreeAtMillis, millis) + millisPerEntry;
            schedule(
                    () -> answer.complete(Optional.of(Unpooled.wrappedBuffer(ENTRY))),
                    linkFreeAtMillis - millis,
                    TimeUnit.MILLISECONDS);
        }
        return answer;
    }

    @Override
    public void execute(Runnable task) {
        thread.eventLoop().execute(task);
    }

    @Override
    public Scheduled schedule(Runnable task, long delay, TimeUnit unit) {
        return Loop.on(thread.eventLoop()).schedule(task, delay, unit);
    }

    @Override
    public long nanos() {
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }

    @Override
    public boolean isShuttingDown() {
        return false;
    }
}
