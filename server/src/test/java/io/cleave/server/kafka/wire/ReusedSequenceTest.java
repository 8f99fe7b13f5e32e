package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.topic.Append;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** kafkajs gives the numbers of a failed request to whichever records it sends next. */
class ReusedSequenceTest {
    private final StockCalls calls = new StockCalls(new LoneNode());
    private long clock;

    @Test
    void otherRecordsUnderUsedNumbersAreNotAcknowledged() {
        assertThat(send(0, "a", "b").errorCode()).isZero();

        assertThat(send(0, "c").errorCode()).isNotZero();
        assertThat(send(1, "c").errorCode()).isNotZero();
        assertThat(send(0, "a", "c").errorCode()).isNotZero();
        assertThat(send(2, "c").baseOffset()).isEqualTo(2);
    }

    @Test
    void aRetryOfOneOfTheLastFiveBatchesGetsItsOffsetThoughItIsStampedAnew() {
        for (int sequence = 0; sequence < 6; sequence++) {
            send(sequence, "record " + sequence);
        }

        for (int sequence = 1; sequence < 6; sequence++) {
            assertThat(send(sequence, "record " + sequence).baseOffset()).isEqualTo(sequence);
        }
        assertThat(send(0, "unknowable").errorCode()).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER.code());
    }

    /** To the node, this second send is the retry in the test above. */
    @Test
    void anotherSendWithTheSameNumbersAndContentsIsTakenForARetry() {
        long first = send(0, "same").baseOffset();

        long second = send(0, "same").baseOffset();

        KnownBug.stillShows("kafkajs-same-contents", () -> assertThat(second).isGreaterThan(first));
        assertThat(second).isEqualTo(first);
    }

    /** From Sarama, these would be retries. See {@link RebatchedRetryTest}. */
    @Test
    void aSendThatSharesOnlySomeRecordsWithAStoredBatchIsNotAcknowledged() {
        assertThat(send(0, "a", "b").errorCode()).isZero();

        assertThat(send(0, "a").errorCode()).isNotZero();
        assertThat(send(1, "b", "c").errorCode()).isNotZero();
    }

    /** Java and librdkafka do this to the batches behind one that times out. */
    @Test
    void storedBatchesThatAreRenumberedAreRefusedAndTheNextIsStored() {
        sendIn(0, 0, 10, "expired");
        sendIn(0, 1, 20, "a");
        sendIn(0, 2, 30, "b");

        // The first refusal is lost, and each that is heard raises the epoch.
        assertThat(List.of(sendIn(1, 0, 20, "a"), sendIn(1, 0, 20, "a"), sendIn(2, 0, 30, "b")))
                .allMatch(answer -> answer.errorCode() == Errors.UNKNOWN_SERVER_ERROR.code());
        assertThat(sendIn(3, 0, 30, "c").baseOffset()).isEqualTo(3);
    }

    /** librdkafka does the same after any final refusal, such as that of a record that is too large. */
    @Test
    void soIsOneThatIsRenumberedAfterAnotherWasTooLarge() {
        sendIn(0, 0, 10, "a");
        assertThat(sendIn(0, 1, 10, "x".repeat(Append.MAX_BATCH_BYTES)).errorCode())
                .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());

        assertThat(sendIn(1, 0, 10, "a").errorCode()).isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
    }

    @Test
    void anotherProducersFastClockDoesNotMakeANewBatchLookStored() {
        calls.produce(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(30_000, new byte[1])));
        sendIn(0, 0, 10, "on");
        sendIn(0, 1, 20, "off");

        assertThat(sendIn(1, 0, 30, "on").baseOffset()).isEqualTo(3);
    }

    @Test
    void norDoesATimestampThatIsAYearAhead() {
        calls.produce(MemoryRecords.withRecords(
                Compression.NONE, new SimpleRecord(Duration.ofDays(365).toMillis(), new byte[1])));
        sendIn(0, 0, 10, "on");
        sendIn(0, 1, 20, "off");

        assertThat(sendIn(1, 0, 30, "on").baseOffset()).isEqualTo(3);
    }

    @Test
    void aRenumberedBatchIsRefusedBesideAFastClockAndAfterItsOwnHasGoneBack() {
        calls.produce(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(30_000, new byte[1])));
        sendIn(0, 0, 20, "on");
        sendIn(0, 1, 10, "off");

        assertThat(sendIn(1, 0, 20, "on").errorCode()).isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
    }

    @Test
    void anApplicationThatInsistsOnTheSameRecordHasItStored() {
        sendIn(0, 0, 10, "a");
        assertThat(sendIn(1, 0, 10, "a").errorCode()).isNotZero();

        assertThat(sendIn(2, 0, 10, "a").baseOffset()).isEqualTo(1);
    }

    @Test
    void equalContentsAreNewIfTheyAreStampedLater_andFromThenOnShowNothing() {
        sendIn(0, 0, 10, "ping");

        assertThat(sendIn(1, 0, 11, "ping").baseOffset()).isEqualTo(1);
        long renumbered = sendIn(2, 0, 11, "ping").baseOffset();
        for (String bug : List.of("java-timeout-stores-twice", "large-record-duplicates-rdkafka")) {
            KnownBug.stillShows(bug, () -> assertThat(renumbered).isLessThan(2));
        }
        assertThat(renumbered).isEqualTo(2);
    }

    /** librdkafka times each record out by itself, and makes a new batch of the rest. */
    @Test
    void theRestOfAStoredBatchWhoseFirstRecordHasTimedOutIsStoredAgain() {
        sendIn(0, 0, 10, "expired", "young");

        long again = sendIn(1, 0, 10, "young").baseOffset();

        KnownBug.stillShows(
                "rdkafka-timeout-stores-twice", () -> assertThat(again).isLessThan(2));
    }

    private PartitionProduceResponse sendIn(int epoch, int sequence, long timestamp, String... values) {
        SimpleRecord[] records = Stream.of(values)
                .map(value -> new SimpleRecord(timestamp, value.getBytes(StandardCharsets.UTF_8)))
                .toArray(SimpleRecord[]::new);
        return calls.produce(
                MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) epoch, sequence, records));
    }

    private PartitionProduceResponse send(int sequence, String... values) {
        return sendIn(0, sequence, clock++, values);
    }
}
