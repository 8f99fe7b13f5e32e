package io.cleave.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.server.kafka.wire.ClientEnd;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class PlainOrderTest {
    private static final short VERSION = 7;
    private static final String TOPIC = "orders";

    private final ModelOwners owners = new ModelOwners();
    private final AppendRouter router = new AppendRouter(owners.transport(0), owners, new AtomicLong(), 1 << 20);
    private final PlainOrder order = new PlainOrder();
    private final ClientEnd client = new ClientEnd(request -> {
        PendingProduce production = PendingProduce.of(this, request, owners.nanos);
        order.note(request, production);
        router.add(production);
    });

    @Test
    void nothingIsStoredAheadOfABatchThatItsProducerWillSendAgain() {
        send("lost");
        onEveryLink(link -> {});
        send("waiting");
        onEveryLink(owners::disconnect);
        send("on its way");
        onEveryLink(owners::arrive);

        assertThat(owners.stored.getOrDefault(TOPIC, List.of())).doesNotContain("waiting", "on its way");
        assertThat(List.of(answer(), answer()))
                .containsExactly(Errors.REQUEST_TIMED_OUT, Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(client.isOpen()).isFalse();
    }

    @Test
    void norAheadOfOneThatWasGivenUpBeforeAnyAttempt() {
        send("given up");
        owners.nanos += RetryPolicy.TIMEOUT.toNanos();
        onEveryLink(link -> {});
        send("still in the socket");
        onEveryLink(owners::arrive);

        assertThat(owners.stored.getOrDefault(TOPIC, List.of())).isEmpty();
        assertThat(answer()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(client.isOpen()).isFalse();
    }

    private void onEveryLink(IntConsumer event) {
        owners.nanos += 1_000_000;
        router.poll();
        IntStream.range(0, ModelOwners.LINKS).forEach(event);
    }

    private void send(String value) {
        var batch = new PartitionProduceData()
                .setRecords(MemoryRecords.withRecords(
                        Compression.NONE, new SimpleRecord(value.getBytes(StandardCharsets.UTF_8))));
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        request.topicData().add(new TopicProduceData().setName(TOPIC).setPartitionData(List.of(batch)));
        client.send(request, VERSION);
    }

    private Errors answer() {
        var topic = client.receive(new ProduceResponseData(), VERSION)
                .orElseThrow()
                .responses()
                .iterator()
                .next();
        return Errors.forCode(topic.partitionResponses().get(0).errorCode());
    }
}
