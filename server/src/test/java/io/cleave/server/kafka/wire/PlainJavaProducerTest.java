package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Without idempotence, Java's producer puts each refused batch at the front of its queue, so two refusals in a row reverse them. */
class PlainJavaProducerTest {
    private final LoneNode former = new LoneNode();
    private final StockCalls producer = new StockCalls(former);

    @Test
    void aFormerOwnerSendsBackAtMostOneBatchOfAPartition() {
        producer.call(new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java"), 3);
        assertThat(append()).isEqualTo(Errors.NONE);
        former.closeItsLog();
        append();

        List<Errors> answers = List.of(append(), append());

        assertThat(answers).isSubsetOf(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER);
        KnownBug.stillShows(
                "java-acks-one-reorders-in-moves", () -> assertThat(answers).contains(Errors.NONE));
    }

    private Errors append() {
        return Errors.forCode(
                producer.produce(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])))
                        .errorCode());
    }
}
