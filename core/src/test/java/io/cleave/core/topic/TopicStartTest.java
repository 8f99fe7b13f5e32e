package io.cleave.core.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.archive.Archive;
import io.cleave.core.archive.Cleaned;
import io.cleave.core.log.Expired;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.WholeEntries;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A topic that moves among three logs, each of which loses its oldest entries in its own time. */
class TopicStartTest {
    private static final int LOGS = 3;

    private final Random random = new Random(6);
    private final List<List<byte[]>> entries = new ArrayList<>();
    private final List<OwnLog> logs = new ArrayList<>();
    private final long[] firstKept = new long[LOGS];
    private final List<RecordPosition> batches = new ArrayList<>();
    private final Topic topic = Topic.created("orders");
    private int reads;
    private long lostFrom;
    private long lostTo;
    private long firstLeft;

    private final LogReader reader = new WholeEntries() {
        @Override
        public CompletableFuture<Long> firstLeft(long logId) {
            return firstKept(logId).thenApply(first -> Math.max(first, firstLeft));
        }

        @Override
        public CompletableFuture<byte[]> readEntry(long logId, long entry) {
            reads++;
            if (entry >= lostFrom && entry < lostTo) {
                return CompletableFuture.failedFuture(new LostEntryException(logId, entry));
            }
            return entry < firstKept[(int) logId]
                    ? CompletableFuture.failedFuture(new Expired(logId, entry))
                    : CompletableFuture.completedFuture(entries.get((int) logId).get((int) entry));
        }

        @Override
        public CompletableFuture<Long> firstKept(long logId) {
            return CompletableFuture.completedFuture(firstKept[(int) logId]);
        }
    };

    TopicStartTest() {
        for (int id = 0; id < LOGS; id++) {
            entries.add(new ArrayList<>());
            logs.add(ListWriter.log(id, entries.get(id)));
        }
    }

    @Test
    void theStartIsJustAfterTheLastExpiredBatchWhateverOlderOnesAreLeft() {
        for (int visit = 0; visit < 20; visit++) {
            append(random.nextInt(LOGS), 1 + random.nextInt(visit % 2 == 0 ? 10 : 600));
        }
        for (int round = 0; round < 300; round++) {
            Arrays.setAll(
                    firstKept,
                    id -> random.nextInt(4) == 0
                            ? 0
                            : random.nextInt(entries.get(id).size() + 1));
            long expected = IntStream.range(0, batches.size())
                            .filter(i -> batches.get(i).entry()
                                    < firstKept[(int) batches.get(i).logId()])
                            .max()
                            .orElse(-1)
                    + 1L;

            assertThat(topic.view().start(reader).join()).isEqualTo(expected);

            assertThat(offsetsFrom(expected))
                    .isEqualTo(
                            LongStream.range(expected, batches.size()).boxed().toList());
            assertThat(topic.view()
                            .firstAtOrAfter(reader, 0)
                            .join()
                            .map(StoredBatch::offset)
                            .orElse(topic.view().end()))
                    .isEqualTo(expected);
            if (expected > 0) {
                assertThatThrownBy(() -> offsetsFrom(expected - 1)).hasCauseInstanceOf(Expired.class);
            }
        }
    }

    @Test
    void aReadOfAnySizeGivesTheRecordsUpToALostBatchOrNode() {
        append(0, 1000);
        for (int firstLost = 256; firstLost < 290; firstLost++) {
            lostFrom = batches.get(firstLost).entry();
            lostTo = batches.get(900).entry();
            for (int offset = 200; batches.get(offset).entry() < lostFrom; offset++) {
                if (!topic.view().read(reader, offset, 1).isCompletedExceptionally()) {
                    List<StoredBatch> read =
                            topic.view().read(reader, offset, 1 << 20).join();
                    assertThat(read)
                            .extracting(StoredBatch::offset)
                            .isNotEmpty()
                            .isEqualTo(LongStream.range(offset, offset + read.size())
                                    .boxed()
                                    .toList());
                }
            }
            assertThat(topic.view().read(reader, 200, 1 << 20).join()).isNotEmpty();
            assertThatThrownBy(topic.view().read(reader, firstLost, 1 << 20)::join)
                    .hasCauseInstanceOf(LostEntryException.class);
        }
    }

    @Test
    void readersAndSearchesByTimeGoOnAfterRecordsThatWereGivenUp() {
        append(1, 5);
        append(0, 995);
        // Whole nodes, since no search finds their batches here.
        for (int[] lost : new int[][] {{256, 512}, {16, 32}, {300, 303}, {992, 1000}}) {
            lostFrom = batches.get(lost[0]).entry();
            lostTo = lostFrom + lost[1] - lost[0];
            for (int offset = 0; offset < 1000; offset++) {
                long next = offset >= lost[0] ? Math.max(offset, lost[1]) : offset;
                assertThat(topic.view().readWhatIsLeft(reader, offset, 1).join().stream()
                                .map(StoredBatch::offset)
                                .findFirst()
                                .orElse(1000L))
                        .isEqualTo(next);
                assertThat(topic.view()
                                .firstAtOrAfter(reader, offset + 1)
                                .join()
                                .map(StoredBatch::offset)
                                .orElse(1000L))
                        .isEqualTo(next);
            }
        }
    }

    @Test
    void aTopicThatWasOnceKeptPassesWhatARestoreListsAgainAndWhatWasGivenUp() {
        append(0, 1000);
        topic.keepWith(new Archive(Archive.LAPSED, 5, 0, Cleaned.NOTHING, null, List.of()));
        lostTo = 256;

        assertThat(topic.view().readWhatIsLeft(reader, 5, 1).join())
                .extracting(StoredBatch::offset)
                .containsExactly(256L);
        firstLeft = lostTo;
        assertThat(topic.view().start(reader).join()).isEqualTo(256);
    }

    @Test
    void aLostNodeWithNothingLeftBelowItHidesNoStart() {
        append(1, 5);
        append(0, 995);
        lostTo = 300;

        assertThat(topic.view().start(reader).join()).isZero();
    }

    @Test
    void findingTheStartTakesAReadForEachLevelAndNoneIfNothingHasExpired() {
        append(0, 5000);
        assertThat(topic.view().start(reader).join()).isZero();
        assertThat(reads).isZero();

        firstKept[0] = 1234;

        assertThat(topic.view().start(reader).join()).isEqualTo(1234);
        assertThat(reads).isLessThanOrEqualTo(3);
    }

    private List<Long> offsetsFrom(long start) {
        List<Long> offsets = new ArrayList<>();
        while (start + offsets.size() < batches.size()) {
            topic.view()
                    .read(reader, start + offsets.size(), 1 << 20)
                    .join()
                    .forEach(batch -> offsets.add(batch.offset()));
        }
        return offsets;
    }

    private void append(int logId, int count) {
        OwnLog log = logs.get(logId);
        for (int i = 0; i < count; i++) {
            batches.add(new RecordPosition(logId, log.entriesCut(), 0));
            topic.store(
                    new Append(
                            topic.name(),
                            topic.hash(),
                            Append.NO_PRODUCER,
                            0,
                            0,
                            1,
                            batches.size(),
                            ByteBuffer.allocate(8)),
                    log,
                    0);
            log.flushEntry();
        }
    }
}
