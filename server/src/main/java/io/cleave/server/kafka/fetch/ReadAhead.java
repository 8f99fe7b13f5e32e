package io.cleave.server.kafka.fetch;

import io.cleave.core.Bugs;
import io.cleave.server.kafka.memory.MemoryPool;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Works for one connection between its fetches, while its reader catches up. It has the {@link NextResponse} read, and the
 * {@link DiskLookahead} go beyond that. It belongs to the connection's thread.
 */
final class ReadAhead {
    private static final int LEAST_BYTES = 64 << 10;

    /** A reader that stays away for longer gains little from a quicker answer. */
    private static final long KEEP_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int LONGEST_PAUSE = 64;

    private final FetchApi api;
    private final EventExecutor timer;
    private final DiskLookahead disk;

    private @Nullable NextResponse next;
    private @Nullable Future<?> expiry;
    private boolean wasFarBehind;
    private long answeredAtNanos;

    // Both count fetches. Some clients ask for other topics each time, or read the same records again.
    private int pause;
    private int nextPause = 1;

    ReadAhead(FetchApi api, EventExecutor timer) {
        this.api = api;
        this.timer = timer;
        disk = new DiskLookahead(api.logs());
    }

    void answered(List<PollResult> backlogs, long askedAtNanos, int nextBytes, MemoryPool pool) {
        drop();
        boolean isCatchingUp = wasFarBehind && askedAtNanos - answeredAtNanos < KEEP_NANOS;
        List<PollResult> rest = PollResult.bytesOf(backlogs) < LEAST_BYTES ? List.of() : PollResult.restOf(backlogs);
        wasFarBehind = rest.stream().mapToDouble(PollResult::bytesBehind).sum() >= LEAST_BYTES;
        answeredAtNanos = System.nanoTime();
        if (!isCatchingUp || !wasFarBehind) {
            return;
        }
        if (pause == 0 && pool.isMostlyFree() && pool.tryTake(nextBytes)) {
            next = new NextResponse(api, rest, pool, nextBytes);
            expiry = timer.schedule(Bugs.guarded(this::drop), KEEP_NANOS, TimeUnit.NANOSECONDS);
            var unused = next.read().thenRunAsync(Bugs.guarded(() -> disk.goBeyond(rest)), api.aheadThreads());
        } else {
            pause = Math.max(0, pause - 1);
            api.aheadThreads().execute(() -> disk.goBeyond(backlogs));
        }
    }

    /** The caller closes it, and says whether it {@link #wasOfUse}. */
    @Nullable
    NextResponse takeFor(List<PollResult> backlogs) {
        if (next != null && !next.awaitFor(backlogs)) {
            drop();
            wasOfUse(false);
        }
        return take();
    }

    private @Nullable NextResponse take() {
        NextResponse taken = next;
        next = null;
        if (expiry != null) {
            expiry.cancel(false);
            expiry = null;
        }
        return taken;
    }

    void wasOfUse(boolean used) {
        pause = used ? 0 : nextPause;
        nextPause = used ? Math.max(1, nextPause - 1) : Math.min(LONGEST_PAUSE, 2 * nextPause);
    }

    void drop() {
        NextResponse unwanted = take();
        if (unwanted != null) {
            unwanted.close();
        }
    }
}
