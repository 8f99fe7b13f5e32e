package io.cleave.core.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.WholeEntries;
import io.cleave.core.table.FormatLevel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TopicTest {
    /** One log in a list, which counts reads. */
    private static final class ListLog implements WholeEntries {
        final List<byte[]> entries = new ArrayList<>();
        int reads;

        @Override
        public CompletableFuture<Long> firstKept(long logId) {
            return CompletableFuture.completedFuture(0L);
        }

        @Override
        public CompletableFuture<byte[]> readEntry(long logId, long entry) {
            reads++;
            return CompletableFuture.completedFuture(entries.get((int) entry));
        }
    }

    private final ListLog disk = new ListLog();
    private final OwnLog log = ListWriter.log(7, disk.entries);
    private Topic topic = Topic.created("orders");
    private long wallMillis = 1_800_000_000_000L;
    private long nanos;

    @Test
    void anyOffsetOfALongHistoryIsAFewReadsAwayAndMetadataStaysSmall() {
        for (int batch = 0; batch < 70_000; batch++) {
            append(Append.NO_PRODUCER, 0, 0, 2, batch);
        }
        assertThat(handOver()).isLessThan(400);
        for (long offset : List.of(0L, 1L, 31L, 32L, 8191L, 131_072L, 139_999L)) {
            List<StoredBatch> batches = topic.view().read(disk, offset, 1 << 20).join();
            for (int i = 0; i < batches.size(); i++) {
                assertThat(ByteBuffer.wrap(batches.get(i).batch()).getLong()).isEqualTo(offset / 2 + i);
            }
            assertThat(batches).isNotEmpty();

            disk.reads = 0;
            assertThat(topic.view().read(disk, offset, 1).join()).hasSize(1);
            assertThat(disk.reads).isLessThan(120);
        }
    }

    @Test
    void findsTheFirstBatchAtOrAfterATimeEvenIfTimesGoBackwards() {
        for (long timestamp : new long[] {10, 30, 20, 20, 40, 35}) {
            append(Append.NO_PRODUCER, 0, 0, 3, timestamp);
        }
        assertThat(LongStream.of(0, 10, 20, 35, 41)
                        .map(time -> topic.view()
                                .firstAtOrAfter(disk, time)
                                .join()
                                .map(StoredBatch::offset)
                                .orElse(-1L)))
                .containsExactly(0L, 0L, 3L, 12L, -1L);
    }

    @Test
    void aRetryGetsItsFirstOffsetAfterAHandOver() {
        for (int sequence = 0; sequence < 12; sequence += 2) {
            append(1, 0, sequence, 2, 0);
            append(2, 0, sequence / 2, 1, 0);
        }
        handOver();
        assertThat(append(1, 0, 2, 2, 0)).isEqualTo(new Appended(Outcome.OK, 3));
        assertThat(append(1, 0, 0, 2, 0).outcome()).isEqualTo(Outcome.OLD_DUPLICATE);
        assertThat(topic.view().end()).isEqualTo(18);
    }

    @Test
    void producersThatCameInAnyOrderAreAllFoundAfterAHandOver() {
        long[] producers = new Random(1).longs(300, 0, Long.MAX_VALUE).toArray();
        for (long producer : producers) {
            append(producer, 0, 0, 1, 0);
        }
        handOver();
        for (int i = 0; i < producers.length; i++) {
            assertThat(append(producers[i], 0, 0, 1, 0)).isEqualTo(new Appended(Outcome.OK, i));
        }
    }

    @Test
    void aRefusedFirstBatchIsNotOvertaken() {
        assertThat(append(1, 0, 1, 1, 0).outcome()).isEqualTo(Outcome.FIRST_BATCH_MISSING);
        assertThat(append(1, 0, 0, 1, 0)).isEqualTo(new Appended(Outcome.OK, 0));
        assertThat(append(1, 0, 2, 1, 0).outcome()).isEqualTo(Outcome.OUT_OF_SEQUENCE);
        assertThat(append(1, 0, 0, 2, 0).outcome()).isEqualTo(Outcome.OUT_OF_SEQUENCE);
    }

    @Test
    void aNewerEpochStartsAgainAndShutsOutTheOlder() {
        append(1, 0, 0, 1, 0);
        assertThat(append(1, 1, 0, 1, 0)).isEqualTo(new Appended(Outcome.OK, 1));
        assertThat(append(1, 0, 1, 1, 0).outcome()).isEqualTo(Outcome.STALE_PRODUCER);
    }

    @Test
    void sequencesWrapAround() {
        append(1, 0, 0, Integer.MAX_VALUE - 1, 0);
        append(1, 0, Integer.MAX_VALUE - 1, 3, 0);
        assertThat(append(1, 0, 1, 1, 0)).isEqualTo(new Appended(Outcome.OK, Integer.MAX_VALUE + 2L));
        assertThat(append(1, 0, Integer.MAX_VALUE - 1, 3, 0))
                .isEqualTo(new Appended(Outcome.OK, Integer.MAX_VALUE - 1));
    }

    @Test
    void producersThatHaveGoneLeaveNothingBehind() {
        for (long producer = 1; producer < 1000; producer++) {
            append(producer, 0, 0, 1, wallMillis);
        }
        for (int hour = 1; hour <= 26; hour++) {
            assertThat(size()).isGreaterThan(999);
            assertThat(topic.producers.size()).isEqualTo(999);
            checkpointAfter(Duration.ofHours(1));
            assertThat(append(1, 0, hour, 1, wallMillis).outcome()).isEqualTo(Outcome.OK);
        }
        assertThat(size()).isLessThan(400);
    }

    @Test
    void aForgottenProducersRetriesAreRefusedEvenByAnHeirAndItGoesOnWithANewEpoch() {
        long written = wallMillis;
        append(1, 0, 0, 1, written);
        append(1, 0, 1, 1, written);
        checkpointAfter(Duration.ofHours(25));
        checkpointAfter(Duration.ofHours(1));
        handOver();

        for (int sequence = 0; sequence <= 2; sequence++) {
            assertThat(append(1, 0, sequence, 1, written).outcome()).isEqualTo(Outcome.UNKNOWN_PRODUCER);
        }
        assertThat(append(1, 1, 0, 1, written)).isEqualTo(new Appended(Outcome.OK, 2));
        assertThat(append(2, 0, 0, 1, wallMillis)).isEqualTo(new Appended(Outcome.OK, 3));
    }

    /** A Java producer answers the refusal by sending its records again under a new epoch. */
    @Test
    void aForgottenProducerThatRenumbersItsRetryHasItStoredAgain() {
        long written = wallMillis;
        append(1, 0, 0, 1, written);
        checkpointAfter(Duration.ofHours(25));
        checkpointAfter(Duration.ofHours(1));
        assertThat(append(1, 0, 0, 1, written).outcome()).isEqualTo(Outcome.UNKNOWN_PRODUCER);

        Appended again = append(1, 1, 0, 1, written);
        assertThat(again).isEqualTo(new Appended(Outcome.OK, 1));
    }

    @Test
    void aWrongClockForgetsNobodyWhoHasWrittenInTheLastHour() {
        append(1, 0, 0, 1, wallMillis);
        for (long years : new long[] {20, -40}) {
            handOver();
            wallMillis += Duration.ofDays(365 * years).toMillis();
            checkpointAfter(Duration.ZERO);
            checkpointAfter(Duration.ofMinutes(59));
            assertThat(append(1, 0, 0, 1, 0)).isEqualTo(new Appended(Outcome.OK, 0));
        }
    }

    @Test
    void aCrowdPushesOutNobodyWhoMayStillRetryWhateverTheWallClockSays() {
        long written = wallMillis;
        for (long producer = 0; producer < 10_000; producer++) {
            append(producer, 1, 0, 1, written);
        }
        handOver();
        wallMillis += Duration.ofDays(365).toMillis();
        checkpointAfter(Duration.ofSeconds(59));
        checkpointAfter(Append.SURELY_REMEMBERED);

        assertThat(append(10_000, 1, 0, 1, wallMillis).outcome()).isEqualTo(Outcome.TOO_MANY_PRODUCERS);
        assertThat(append(0, 1, 0, 1, written)).isEqualTo(new Appended(Outcome.OK, 0));
    }

    @Test
    void aSteadyStreamOfNewcomersFindsRoomThroughHandOvers() {
        for (int minute = 0; minute < 100; minute++) {
            for (int i = 0; i < 200; i++) {
                assertThat(append(minute * 200L + i + 1, 0, 0, 1, wallMillis).outcome())
                        .isEqualTo(Outcome.OK);
            }
            assertThat(append(0, 0, minute, 1, wallMillis).outcome()).isEqualTo(Outcome.OK);
            if (minute % 15 == 0) {
                handOver();
            }
            checkpointAfter(Duration.ofMinutes(1));
        }
    }

    @Test
    void aFirstBatchThatIsMarkedAsLateIsNeverStoredTwiceAtAnyEpochOrTimestamp() {
        long future = wallMillis + Duration.ofDays(365).toMillis();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(append(1, 3, Append.LATE_FIRST, 1, future)).isEqualTo(new Appended(Outcome.OK, 0));
        }

        checkpointAfter(Duration.ofHours(25));
        checkpointAfter(Duration.ofHours(1));

        assertThat(append(1, 3, Append.LATE_FIRST, 1, future).outcome()).isEqualTo(Outcome.UNKNOWN_PRODUCER);
    }

    @Test
    void aNewOwnerStillTellsARetryFromOtherRecordsWithItsNumbers() {
        topic.store(digested(0, 11), log, wallMillis);
        topic.store(digested(1, 22), log, wallMillis);
        log.flushEntry();

        handOver();

        assertThat(topic.answerWithoutStoring(digested(0, 11))).isEqualTo(new Appended(Outcome.OK, 0));
        assertThat(topic.answerWithoutStoring(digested(1, 11))).isEqualTo(new Appended(Outcome.OUT_OF_SEQUENCE, 1));
        ByteWriter out = new ByteWriter(0);
        AppendRecord record = new AppendRecord(1, 2, 3, 4, Short.MAX_VALUE, 6, -7);
        assertThat(AppendRecord.read(new ByteReader(record.writeTo(out).toBytes())))
                .isEqualTo(record);
    }

    @Test
    void aProducerResumesAnywhereInATopicThatDoesNotKnowItAndItsEarlierNumbersAreNotAcknowledged() {
        assertThat(topic.answerWithoutStoring(digested(5, 11)))
                .isEqualTo(Appended.without(Outcome.FIRST_BATCH_MISSING));
        assertThat(topic.answerWithoutStoring(digested(5, 11).resuming())).isNull();
        topic.store(digested(5, 11).resuming(), log, wallMillis);
        log.flushEntry();

        handOver();

        assertThat(topic.answerWithoutStoring(digested(4, 22))).isEqualTo(Appended.without(Outcome.OUT_OF_SEQUENCE));
        assertThat(topic.answerWithoutStoring(digested(5, 11).resuming())).isEqualTo(new Appended(Outcome.OK, 0));
        assertThat(topic.answerWithoutStoring(digested(6, 22))).isNull();
        assertThat(topic.answerWithoutStoring(digested(7, 22).resuming()))
                .isEqualTo(Appended.without(Outcome.OUT_OF_SEQUENCE));
        AppendRecord record = new AppendRecord(1, 2, 3, 4, Short.MAX_VALUE, 6, -7, Integer.MAX_VALUE);
        assertThat(AppendRecord.read(
                        new ByteReader(record.writeTo(new ByteWriter(0)).toBytes())))
                .isEqualTo(record);
    }

    @Test
    void aForgottenProducerResumesWithABatchThatIsTooYoungToBeARetry() {
        forgetTheProducerOfAFirstBatch();
        Append young = new Append(topic.ref(), true, 1, 3, 1, 1, wallMillis, 22, ByteBuffer.allocate(8));

        assertThat(topic.answerWithoutStoring(young)).isEqualTo(Appended.without(Outcome.FIRST_BATCH_MISSING));
        assertThat(topic.answerWithoutStoring(young.resuming())).isNull();
    }

    /** It may be a very late retry, but any final refusal makes librdkafka renumber, or stops it. */
    @Test
    void aForgottenProducerResumesWithOldTimestampsToo() {
        forgetTheProducerOfAFirstBatch();

        Appended answer = topic.answerWithoutStoring(digested(1, 22).resuming());

        assertThat(answer).isNull();
        assertThat(topic.answerWithoutStoring(digested(1, 22))).isEqualTo(Appended.without(Outcome.UNKNOWN_PRODUCER));
    }

    @Test
    void aConditionalFirstBatchIsStoredOnlyIfTheEarlierNumberingStoppedWhereItSays() {
        assertThat(append(1, 3, ConditionalFirst.of(1, 2), 1, 0).outcome()).isEqualTo(Outcome.OUT_OF_SEQUENCE);
        assertThat(append(1, 3, ConditionalFirst.of(1, 0), 2, 0)).isEqualTo(new Appended(Outcome.OK, 0));

        for (int wrong : List.of(
                ConditionalFirst.of(2, 0),
                ConditionalFirst.of(2, 1),
                ConditionalFirst.of(1, 2),
                ConditionalFirst.of(3, 0),
                ConditionalFirst.NEVER)) {
            assertThat(append(1, 5, wrong, 1, 0).outcome()).isEqualTo(Outcome.OUT_OF_SEQUENCE);
        }
        assertThat(append(1, 5, ConditionalFirst.of(2, 2), 1, 0)).isEqualTo(new Appended(Outcome.OK, 2));
        assertThat(append(1, 5, ConditionalFirst.NEVER, 1, 0)).isEqualTo(new Appended(Outcome.OK, 2));
        assertThat(append(1, 3, 2, 1, 0).outcome()).isEqualTo(Outcome.STALE_PRODUCER);
        assertThat(append(1, 5, 1, 1, 0)).isEqualTo(new Appended(Outcome.OK, 3));
    }

    private void forgetTheProducerOfAFirstBatch() {
        topic.store(digested(0, 11), log, wallMillis);
        checkpointAfter(Duration.ofDays(2));
        checkpointAfter(Duration.ofHours(2));
    }

    private Append digested(int sequence, int digest) {
        return new Append(topic.ref(), true, 1, 3, sequence, 1, 0, digest, ByteBuffer.allocate(8));
    }

    private void checkpointAfter(Duration time) {
        wallMillis += time.toMillis();
        nanos += time.toNanos();
        topic.forgetIdleProducers(wallMillis, nanos);
    }

    private int size() {
        ByteWriter out = new ByteWriter(0);
        ItemCodec.write(topic, 1, FormatLevel.newest(), out);
        return out.size();
    }

    private Appended append(long producer, int epoch, int sequence, int records, long timestamp) {
        ByteBuffer batch = new ByteWriter(8).int64(timestamp).view();
        Append append = new Append(topic.name(), topic.hash(), producer, epoch, sequence, records, timestamp, batch);
        Appended instead = topic.answerWithoutStoring(append);
        if (instead != null) {
            return instead;
        }
        if (ProducerRoom.isLacking(topic, append, log.formatLevel())) {
            return Appended.without(Outcome.TOO_MANY_PRODUCERS);
        }
        long offset = topic.store(append, log, wallMillis);
        log.flushEntry();
        return new Appended(Outcome.OK, offset);
    }

    /** Goes on with a copy of the metadata, and returns its size. */
    private int handOver() {
        ByteWriter out = new ByteWriter(0);
        ItemCodec.write(topic, 1, FormatLevel.newest(), out);
        ItemMap destination = new ItemMap();
        destination.putAll(new ByteReader(out.toBytes()));
        topic = Objects.requireNonNull(destination.get(topic.hash()));
        return out.size();
    }
}
