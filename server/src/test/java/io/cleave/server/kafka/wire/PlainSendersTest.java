package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import java.time.Duration;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which producers' connections outlast their node's eviction, with whatever the network still holds for them. */
class PlainSendersTest {
    private static final SimpleRecord RECORD = new SimpleRecord(new byte[1]);

    private final LoneNode node = new LoneNode();
    private final StockCalls producer = new StockCalls(node);

    @Test
    void anUnnamedPlainProducersConnectionIsClosed() {
        assertThat(isOpenAfterAnEviction(MemoryRecords.withRecords(Compression.NONE, RECORD)))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"kafka-python, false", "librdkafka, true", "apache-kafka-java, true"})
    void soIsANamedOnesUnlessItRetries(String software, boolean staysOpen) {
        producer.call(new ApiVersionsRequestData().setClientSoftwareName(software), 3);

        assertThat(isOpenAfterAnEviction(MemoryRecords.withRecords(Compression.NONE, RECORD)))
                .isEqualTo(staysOpen);
    }

    @Test
    void anIdempotentProducersStaysOpen() {
        assertThat(isOpenAfterAnEviction(
                        MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, RECORD)))
                .isTrue();
    }

    @Test
    void aConnectionsFirstBatchIsNotStoredAfterAnEviction() {
        producer.call(new ApiVersionsRequestData().setClientSoftwareName("kafka-python"), 3);
        node.senders.evicted(1);
        node.pass(Duration.ofMillis(10));
        boolean isStored = node.channel.isOpen()
                && producer.produce(MemoryRecords.withRecords(Compression.NONE, RECORD))
                                .errorCode()
                        == Errors.NONE.code();

        KnownBug.stillShows(
                "plain-batch-outlasts-eviction", () -> assertThat(isStored).isFalse());
    }

    private boolean isOpenAfterAnEviction(MemoryRecords batch) {
        assertThat(producer.produce(batch).errorCode()).isEqualTo(Errors.NONE.code());
        node.senders.evicted(1);
        node.pass(Duration.ofMillis(10));
        return node.channel.isOpen();
    }
}
