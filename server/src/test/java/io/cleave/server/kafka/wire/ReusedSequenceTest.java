package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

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

    private PartitionProduceResponse send(int sequence, String... values) {
        SimpleRecord[] records = Stream.of(values)
                .map(value -> new SimpleRecord(clock++, value.getBytes(StandardCharsets.UTF_8)))
                .toArray(SimpleRecord[]::new);
        return calls.produce(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, sequence, records));
    }
}
