package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.topic.Append;
import java.nio.charset.StandardCharsets;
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

    /** librdkafka does this to its unanswered batches once any of its records has timed out. */
    @Test
    void aStoredBatchThatIsSentAgainUnderANewEpochIsStoredAgain() {
        SimpleRecord record = new SimpleRecord(0, new byte[1]);
        long first = calls.produce(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, record))
                .baseOffset();

        var again = calls.produce(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 1, 0, record));

        assertThat(again.errorCode()).isZero();
        KnownBug.stillShows(
                "rdkafka-timeout-stores-twice",
                () -> assertThat(again.baseOffset()).isEqualTo(first));
        assertThat(again.baseOffset()).isEqualTo(first + 1);
    }

    /** Java's producer does this to the batches behind one that meets an error just as its delivery timeout ends. */
    @Test
    void aStoredBatchThatIsRenumberedAfterTheOneBeforeItExpiredIsStoredAgain() {
        SimpleRecord record = new SimpleRecord(0, new byte[1]);
        send(0, "expired");
        long first = calls.produce(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 1, record))
                .baseOffset();
        assertThat(first).isEqualTo(1);

        var again = calls.produce(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 1, 0, record));

        assertThat(again.errorCode()).isZero();
        KnownBug.stillShows(
                "java-timeout-stores-twice",
                () -> assertThat(again.baseOffset()).isEqualTo(first));
        assertThat(again.baseOffset()).isEqualTo(first + 1);
    }

    /** librdkafka does the same after any final refusal, such as that of a record that is too large. */
    @Test
    void aStoredBatchThatIsRenumberedAfterAnotherWasTooLargeIsStoredAgain() {
        SimpleRecord record = new SimpleRecord(0, new byte[1]);
        SimpleRecord large = new SimpleRecord(0, new byte[Append.MAX_BATCH_BYTES]);
        long first = calls.produce(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, record))
                .baseOffset();
        var refused = calls.produce(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 1, large));
        assertThat(refused.errorCode()).isEqualTo(Errors.MESSAGE_TOO_LARGE.code());

        var again = calls.produce(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 1, 0, record));

        assertThat(again.errorCode()).isZero();
        KnownBug.stillShows(
                "large-record-duplicates-rdkafka",
                () -> assertThat(again.baseOffset()).isEqualTo(first));
        assertThat(again.baseOffset()).isEqualTo(first + 1);
    }

    private PartitionProduceResponse send(int sequence, String... values) {
        SimpleRecord[] records = Stream.of(values)
                .map(value -> new SimpleRecord(clock++, value.getBytes(StandardCharsets.UTF_8)))
                .toArray(SimpleRecord[]::new);
        return calls.produce(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, sequence, records));
    }
}
