package io.cleave.core.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.WholeEntries;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An index that is folded early, in its stored form and as its heirs and readers find it. */
class EarlyNodeExamplesTest implements WholeEntries {
    private static final String FILE = "early-nodes.txt";
    private static final long LOG = new Incarnation(1, 2).logId();

    private final List<byte[]> entries = new ArrayList<>();
    private final OwnLog log = ListWriter.log(LOG, entries);
    private final Topic topic = Topic.created("orders");
    private long firstKept;

    EarlyNodeExamplesTest() {
        log.raiseFormatLevel(FormatLevel.SIXTH);
        ItemCodec.write(topic, 1, FormatLevel.SIXTH, log.begin(RecordKind.TOPICS));
        log.end();
    }

    @Test
    void theBytesAreThoseCheckedInAndEveryVersionIsReplayed() throws IOException {
        append(60, true);
        Examples examples = new Examples(FILE).add("entry", entries.get(0));
        examples.saveIfRegenerating();
        examples.check();

        for (Path file : Examples.everyVersionOf(FILE)) {
            entries.set(0, Objects.requireNonNull(Examples.readBytes(file).get("entry")));
            readAll(replayed());
        }
    }

    @Test
    void aLongHistoryTakesNoMoreMemoryThanNoneAtItsOwnerOrItsHeir() {
        int bytesWhenEmpty = topic.heapBytes();
        for (int entry = 0; entry < 1000; entry++) {
            append(20, true);
            assertThat(topic.heapBytes()).as("after %d", topic.end()).isEqualTo(bytesWhenEmpty);
        }

        Topic inherited = replayed();
        assertThat(inherited.index.copyOfPointers()).isEqualTo(topic.index.copyOfPointers());
        readAll(inherited);
        assertThat(inherited.heapBytes()).isEqualTo(bytesWhenEmpty);
    }

    @Test
    void earlyAndFullNodesMayBeMixedAndExpireInOrder() {
        Random random = new Random(1);
        List<Long> starts = new ArrayList<>();
        for (int entry = 0; entry < 100; entry++) {
            starts.add(topic.end());
            append(1 + random.nextInt(600), random.nextBoolean());
        }

        readAll(replayed());
        for (; firstKept < starts.size(); firstKept++) {
            assertThat(topic.view().start(this).join()).isEqualTo(starts.get((int) firstKept));
        }
    }

    private void append(int batches, boolean foldsEarly) {
        for (int i = 0; i < batches; i++) {
            ByteBuffer batch = ByteBuffer.wrap(new byte[] {(byte) topic.end()});
            topic.store(new Append(topic.ref(), false, Append.NO_PRODUCER, 0, -1, 1, 5, batch), log, 0);
            if (foldsEarly) {
                EarlyNodes.writeIfGrown(topic, log);
            }
        }
        log.flushEntry();
    }

    private Topic replayed() {
        Replay replay = new Replay(LOG, HashRanges.ALL);
        entries.forEach(entry -> replay.apply(replay.next(), entry));
        return Objects.requireNonNull(replay.takeTopics(HashRange.ALL).get(topic.hash()));
    }

    private void readAll(Topic copy) {
        long next = 0;
        while (next < topic.end()) {
            List<StoredBatch> batches = copy.view().read(this, next, 1 << 20).join();
            assertThat(batches).isNotEmpty();
            for (StoredBatch batch : batches) {
                assertThat(batch.offset()).isEqualTo(next);
                assertThat(batch.batch()).containsExactly((byte) next++);
            }
        }
    }

    @Override
    public CompletableFuture<byte[]> readEntry(long logId, long entry) {
        return CompletableFuture.completedFuture(entries.get((int) entry));
    }

    @Override
    public CompletableFuture<Long> firstKept(long logId) {
        return CompletableFuture.completedFuture(firstKept);
    }
}
