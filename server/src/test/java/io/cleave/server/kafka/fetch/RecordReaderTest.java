package io.cleave.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.archive.Archive;
import io.cleave.core.archive.ArchiveRecords;
import io.cleave.core.archive.Cleaned;
import io.cleave.core.archive.Extent;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.Logs;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.warmup.MemoryLogs;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Topic;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.common.KafkaBatchFormat;
import io.cleave.server.kafka.wire.OffHeapRecords;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RecordReaderTest implements Clock, Logs.Listener {
    private static final int BATCH_BYTES = 500;

    private final MemoryLogs logs = new MemoryLogs();
    private final OwnLog log = new OwnLog(1, logs.open(1, this), this, Duration.ZERO);
    private Session session = new Session(1, true, false, new Watches(), Runnable::run);
    private final FetchedBytes memory = new FetchedBytes(ByteBufAllocator.DEFAULT);
    private long nanos;
    private long nanosPerLook;

    @Test
    void onSlowStorageAResponseIsCutShortButIsNeverEmpty() {
        List<PollResult> findings =
                IntStream.range(0, 400).mapToObj(i -> behind("t" + i, 1)).toList();
        nanosPerLook = Duration.ofSeconds(3).toNanos();

        read(findings, 2 << 20);

        assertThat(findings.stream().filter(finding -> bytesOf(finding) > 0).count())
                .isBetween(1L, 16L);
    }

    @Test
    void aBusyTopicCatchesUpAmongManyQuietOnes() {
        List<PollResult> findings = new ArrayList<>();
        for (int i = 0; i < 400; i++) {
            findings.add(behind("t" + i, i == 100 ? 1500 : 1));
        }

        read(findings, 2 << 20);

        assertThat(findings).allMatch(finding -> bytesOf(finding) == finding.backlog() * BATCH_BYTES);
    }

    @Test
    void manyTopicsThatAreFarBehindTakeTurnsAndOneThatKeepsUpWaitsForNone() {
        List<PollResult> findings =
                IntStream.range(0, 400).mapToObj(i -> behind("t" + i, 100)).toList();
        Set<SessionCursor> served = new HashSet<>();

        for (int turn = 0; turn < 6; turn++) {
            nanos += Duration.ofMillis(300).toNanos();
            PollResult live = behind("live", 1);
            live.cursor()
                    .reported(
                            new PollResult(live.cursor(), Topic.created("live").view()));
            read(Stream.concat(findings.stream(), Stream.of(live)).toList(), 1 << 20);

            assertThat(live.hasRecords()).isTrue();
            assertThat(findings).filteredOn(PollResult::hasRecords).hasSizeLessThan(200);
            findings.stream().filter(PollResult::hasRecords).forEach(topic -> served.add(topic.cursor()));
            findings.forEach(topic -> topic.cursor().reported(topic));
            findings = PollResult.restOf(findings);
        }
        assertThat(served).hasSize(400);
    }

    /** Topics of any batch size and backlog, some of which get a record before every fetch. */
    @Test
    void noTopicWithABacklogIsPassedOverForLong() {
        for (int seed = 0; seed < Integer.getInteger("fetch.seeds", 12); seed++) {
            Random random = new Random(seed);
            session = new Session(seed % 2, false, false, new Watches(), Runnable::run);
            List<Followed> all = IntStream.range(0, 8)
                    .mapToObj(i -> new Followed("t" + i, random))
                    .toList();
            PassedOver passedOver = new PassedOver();
            for (int fetch = 0; fetch < 60; fetch++) {
                nanos += Duration.ofMillis(100).toNanos();
                List<PollResult> findings = all.stream().map(Followed::look).toList();
                List<PollResult> backlogs =
                        findings.stream().filter(PollResult::hasBacklog).toList();
                passedOver.remind(backlogs);
                read(backlogs, 5000);
                for (int i = 0; i < all.size(); i++) {
                    assertThat(all.get(i).fetchesMissed(findings.get(i)))
                            .as("seed %d", seed)
                            .isLessThan(8 + all.size());
                }
                passedOver.note(session.id() == 0 ? backlogs : List.of());
            }
        }
    }

    private final class Followed {
        private final Topic topic;
        private final int batchBytes;
        private final boolean busy;
        private SessionCursor cursor;
        private long offset;
        private int missed;

        Followed(String name, Random random) {
            topic = Topic.created(name);
            cursor = new SessionCursor(session, PartitionRef.named(name));
            batchBytes = new int[] {100, 100, 1000, 3000, 9000}[random.nextInt(5)];
            busy = random.nextBoolean();
            store(topic, name, random.nextBoolean() ? 1 : 100, batchBytes);
        }

        PollResult look() {
            store(topic, cursor.partition().topic(), busy ? 1 : 0, batchBytes);
            cursor = session.id() == 0 ? new SessionCursor(session, cursor.partition()) : cursor;
            cursor.moveTo(offset, 1 << 20);
            return new PollResult(cursor, topic.view());
        }

        int fetchesMissed(PollResult finding) {
            cursor.reported(finding);
            offset = finding.nextOffset();
            missed = finding.hasBacklog() && !finding.hasRecords() ? missed + 1 : 0;
            return missed;
        }
    }

    @Test
    void aLargeResponseLeavesEarlyIfItsReaderHasWaited() {
        List<PollResult> findings = IntStream.range(0, 12)
                .mapToObj(i -> behind("t" + i, 10, 100_000))
                .toList();
        nanosPerLook = Duration.ofMillis(1).toNanos();

        read(findings, 16 << 20);

        assertThat(PollResult.bytesOf(findings)).isBetween(2 << 20, 4 << 20);
    }

    /** Its node can't know for how long a topic has been passed over, so such a client puts each first in turn. */
    @Test
    void withoutASessionTheFirstTopicIsServedHoweverFarBehindTheOthersAre() {
        session = new Session(0, false, false, new Watches(), Runnable::run);
        for (int count : new int[] {4, 100}) {
            List<PollResult> findings = new ArrayList<>(IntStream.range(0, count)
                    .mapToObj(i -> behind("t" + i, 4000 / count))
                    .toList());
            findings.add(0, behind("newer", 100));
            findings.add(behind("live", 1));

            read(findings, 1 << 20);

            assertThat(findings.get(0).hasRecords()).isTrue();
            if (count == 4) {
                assertThat(findings.get(count + 1).hasRecords()).isTrue();
            }
        }
    }

    @Test
    void withoutASessionManyQuietTopicsNewsDoNotWaitForAnothersBacklog() {
        session = new Session(0, false, false, new Watches(), Runnable::run);
        List<PollResult> findings = IntStream.range(0, 104)
                .mapToObj(i -> i < 4 ? behind("t" + i, 200, 10_000) : behind("t" + i, 1))
                .toList();

        read(findings, 2 << 20);

        assertThat(findings.subList(4, 104)).allMatch(PollResult::hasRecords);
    }

    @Test
    void aResponseKeepsToItsLimitExceptForItsFirstBatch() {
        for (int limit : new int[] {0, 1, 700, 10_000, 100_000}) {
            List<PollResult> findings =
                    IntStream.range(0, 40).mapToObj(i -> behind("t" + i, 1 + i)).toList();

            read(findings, limit);

            assertThat(findings.stream().mapToInt(RecordReaderTest::bytesOf).sum())
                    .isBetween(BATCH_BYTES, Math.max(BATCH_BYTES, limit));
        }
    }

    @Test
    void aWaveThatMeetsLargeBatchesHoldsLittleMoreThanItsResponseWhileItWaits() {
        int large = 256 << 10;
        List<PollResult> findings = IntStream.range(0, 256)
                .mapToObj(i -> behind("t" + i, 1, i < 16 ? BATCH_BYTES : large))
                .toList();
        CompletableFuture<Void> lastRead = new CompletableFuture<>();
        AtomicInteger reads = new AtomicInteger();
        LogReader slowAtTheFirstLarge = new LogReader() {
            @Override
            public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
                return reads.incrementAndGet() != 17
                        ? logs.readRecord(logId, entry, position)
                        : lastRead.thenCompose(due -> logs.readRecord(logId, entry, position));
            }

            @Override
            public CompletableFuture<byte[]> readEntry(long logId, long entry) {
                return logs.readEntry(logId, entry);
            }

            @Override
            public CompletableFuture<Long> firstKept(long logId) {
                return logs.firstKept(logId);
            }
        };
        long before = liveHeapBytes();

        var unused = new RecordReader(slowAtTheFirstLarge, this, Runnable::run, memory, 2 << 20).read(findings);

        assertThat(reads).hasValueBetween(17, 16 + 8);
        assertThat(liveHeapBytes() - before).isLessThan(32L * large);
        lastRead.complete(null);
        assertThat(findings.stream().mapToInt(RecordReaderTest::bytesOf).sum()).isBetween(1 << 20, 2 << 20);
    }

    private static long liveHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    private PollResult behind(String name, int batches) {
        return behind(name, batches, BATCH_BYTES);
    }

    private PollResult behind(String name, int batches, int batchBytes) {
        Topic topic = Topic.created(name);
        store(topic, name, batches, batchBytes);
        SessionCursor cursor = new SessionCursor(session, PartitionRef.named(name));
        cursor.moveTo(0, 1 << 20);
        return new PollResult(cursor, topic.view());
    }

    private void store(Topic topic, String name, int batches, int batchBytes) {
        for (int i = 0; i < batches; i++) {
            ByteBuffer batch = ByteBuffer.allocate(batchBytes);
            topic.store(new Append(name, topic.hash(), Append.NO_PRODUCER, 0, 0, 1, 0, batch), log, 0);
        }
        if (batches > 0) {
            log.flushEntry();
        }
    }

    private void read(List<PollResult> findings, int maxBytes) {
        assertThat(new RecordReader(logs, this, Runnable::run, memory, maxBytes).read(findings))
                .isCompleted();
    }

    private static int bytesOf(PollResult finding) {
        return finding.describe((short) 12).records().sizeInBytes();
    }

    @Override
    public long nanos() {
        return nanos += nanosPerLook;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    @Override
    public void durable(long entries) {}

    @Override
    public void fenced() {}

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void deletedRecordsAreCutOutOfTheBatchThatHoldsTheStart(CompressionType codec) {
        Topic topic = Topic.created("t");
        for (String values : List.of("abc", "de")) {
            SimpleRecord[] records = values.chars()
                    .mapToObj(value -> new SimpleRecord(new byte[] {(byte) value}))
                    .toArray(SimpleRecord[]::new);
            ByteBuffer batch = MemoryRecords.withRecords(Compression.of(codec).build(), records)
                    .buffer();
            topic.store(new Append("t", topic.hash(), Append.NO_PRODUCER, 0, 0, records.length, 0, batch), log, 0);
        }
        log.flushEntry();
        SessionCursor cursor = new SessionCursor(session, PartitionRef.named("t"));
        cursor.moveTo(2, 1 << 20);
        PollResult before = new PollResult(cursor, topic.view());
        topic.deleteBefore(2);
        PollResult after = new PollResult(cursor, topic.view());

        read(List.of(before), 1 << 20);
        assertThat(after.isAnsweredBy(before)).isFalse();
        read(List.of(after), 1 << 20);

        assertThat(recordsOf(before)).containsExactly("0a", "1b", "2c", "3d", "4e");
        assertThat(recordsOf(after)).containsExactly("2c", "3d", "4e");
    }

    private static List<String> recordsOf(PollResult finding) {
        var response = ServedBatches.response(
                (OffHeapRecords) finding.describe((short) 12).records());
        MemoryRecords served = ServedBatches.parse(ServedBatches.encode(response, ByteBufAllocator.DEFAULT));
        served.batches().forEach(RecordBatch::ensureValid);
        List<String> found = new ArrayList<>();
        served.records()
                .forEach(each ->
                        found.add("%d%c".formatted(each.offset(), each.value().get(0))));
        return found;
    }

    @Test
    void aBatchWithoutRecordsIsSentOnlyWhileNothingFollowsIt() {
        Topic topic = Topic.created("t");
        Append append = new Append(
                "t",
                topic.hash(),
                Append.NO_PRODUCER,
                0,
                0,
                1,
                0,
                MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]))
                        .buffer());
        int recordBytes = append.batch().remaining();
        topic.store(append, log, 0);
        ByteWriter block = new ArchiveRecords(topic.hash(), topic.ref().life()).begin();
        ArchiveRecords.addBatch(block, 0, 1, new KafkaBatchFormat().empty(0).batch());
        log.raiseFormatLevel(FormatLevel.THIRD);
        log.begin(RecordKind.BLOCK).raw(ByteBuffer.wrap(ArchiveRecords.finish(block)));
        Extent root = new Extent(Extent.BLOCK, log.end(), 0, 1, 0, Batches.RECORDS);
        topic.keepWith(new Archive(0, 1, recordBytes, Cleaned.NOTHING, root, Archive.needsOf(root, List.of())));
        log.flushEntry();
        SessionCursor cursor = new SessionCursor(session, PartitionRef.named("t"));
        cursor.moveTo(0, 1);
        PollResult alone = new PollResult(cursor, topic.view());
        topic.store(append, log, 0);
        log.flushEntry();
        PollResult followed = new PollResult(cursor, topic.view());

        read(List.of(alone), 1);
        read(List.of(followed), 1);

        assertThat(bytesOf(alone)).isEqualTo(Batches.RECORDS);
        assertThat(bytesOf(followed)).isEqualTo(recordBytes);
        assertThat(followed.nextOffset()).isEqualTo(2);
    }

    @Test
    void aReaderOfAnOrdinaryTopicPassesOnlyRecordsThatAnOperatorHasGivenUp() {
        Topic topic = Topic.created("t");
        for (int offset = 0; offset < 3; offset++) {
            ByteBuffer batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]))
                    .buffer();
            topic.store(new Append("t", topic.hash(), Append.NO_PRODUCER, 0, 0, 1, 0, batch), log, 0);
            log.flushEntry();
        }

        PollResult past = readWithout(2, new LostEntryException(1, 0), topic);
        PollResult atTheEnd = readWithout(3, new LostEntryException(1, 0), topic);

        assertThat(List.of(past, atTheEnd)).allMatch(each -> each.error() == Errors.NONE && each.nextOffset() == 3);
        assertThat(bytesOf(past)).isGreaterThan(Batches.RECORDS);
        assertThat(bytesOf(atTheEnd)).isEqualTo(Batches.RECORDS);
        for (PollResult each : List.of(past, atTheEnd)) {
            each.tellOfLoss();
            assertThat(each.error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        }
        assertThat(List.of(past, atTheEnd))
                .extracting(each -> each.describe((short) 12).logStartOffset())
                .containsExactly(2L, 3L);
        assertThat(readWithout(2, new IllegalStateException("a node is away"), topic)
                        .error())
                .isEqualTo(Errors.KAFKA_STORAGE_ERROR);
    }

    private PollResult readWithout(int firstEntries, RuntimeException failure, Topic topic) {
        LogReader lacking = new LogReader() {
            @Override
            public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
                return readEntry(logId, entry).thenCompose(whole -> logs.readRecord(logId, entry, position));
            }

            @Override
            public CompletableFuture<byte[]> readEntry(long logId, long entry) {
                return entry < firstEntries ? CompletableFuture.failedFuture(failure) : logs.readEntry(logId, entry);
            }

            @Override
            public CompletableFuture<Long> firstKept(long logId) {
                return logs.firstKept(logId);
            }
        };
        SessionCursor cursor = new SessionCursor(session, PartitionRef.named("t"));
        cursor.moveTo(0, 1 << 20);
        PollResult result = new PollResult(cursor, topic.view());
        assertThat(new RecordReader(lacking, this, Runnable::run, memory, 1 << 20).read(List.of(result)))
                .isCompleted();
        return result;
    }
}
