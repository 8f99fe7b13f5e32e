package io.cleave.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.internal.transport.Transport;
import io.cleave.common.SystemClock;
import io.cleave.core.ring.Ring;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.gateway.forward.Call;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.produce.ModelOwners;
import io.cleave.server.kafka.admin.RecordDeletions;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.wire.ClientEnd;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.junit.jupiter.api.Test;

/** The gateway names a topic again for each partition, and its requests must still be small enough for the owners. */
class WideCallsTest implements Transport {
    private static final short VERSION = 2;
    private static final int PARTITIONS = 1024;
    private static final List<String> TOPICS =
            IntStream.range(100, 220).mapToObj(i -> "t".repeat(246) + i).toList();

    private final Ring ring = new ModelOwners().transport(0).ring();
    private final List<Integer> sentBytes = new ArrayList<>();

    @Test
    void listOffsets() {
        List<ListOffsetsPartition> all = IntStream.range(0, PARTITIONS)
                .mapToObj(index -> new ListOffsetsPartition().setPartitionIndex(index))
                .toList();
        ListOffsetsRequestData asked = new ListOffsetsRequestData();
        TOPICS.forEach(
                name -> asked.topics().add(new ListOffsetsTopic().setName(name).setPartitions(all)));

        assertAllIsSentInRequestsThatFit(asked, ListOffsetsCall::new);
    }

    @Test
    void theEndsForADeletion() {
        assertAllIsSentInRequestsThatFit(
                deletion(RecordDeletion.END),
                request -> new EndsCall(new RecordDeletions(request).items(), items -> {}));
    }

    @Test
    void deleteRecords() {
        assertAllIsSentInRequestsThatFit(deletion(1), request -> {
            RecordDeletions deletions = new RecordDeletions(request);
            return new DeleteRecordsCall(request, deletions, deletions.items());
        });
    }

    private static ApiMessage deletion(long offset) {
        List<DeleteRecordsPartition> all = IntStream.range(0, PARTITIONS)
                .mapToObj(index ->
                        new DeleteRecordsPartition().setPartitionIndex(index).setOffset(offset))
                .toList();
        DeleteRecordsRequestData asked = new DeleteRecordsRequestData();
        TOPICS.forEach(name ->
                asked.topics().add(new DeleteRecordsTopic().setName(name).setPartitions(all)));
        return asked;
    }

    private void assertAllIsSentInRequestsThatFit(ApiMessage asked, Function<KafkaRequest, Call<?>> call) {
        Forwarder forwarder = new Forwarder(this, SystemClock.INSTANCE, new Random(0), Runnable::run);
        new ClientEnd(request -> forwarder.forward(Runnable::run, call.apply(request))).send(asked, VERSION);

        forwarder.poll();

        assertThat(sentBytes).allMatch(bytes -> bytes < Limits.MAX_REQUEST_BYTES);
        assertThat(sentBytes.stream().mapToInt(bytes -> bytes).sum()).isGreaterThan(TOPICS.size() * PARTITIONS * 249);
    }

    @Override
    public void send(int node, ApiMessage request, long timeoutNanos, Reply reply) {
        sentBytes.add(request.size(new ObjectSerializationCache(), request.highestSupportedVersion()));
    }

    @Override
    public Ring ring() {
        return ring;
    }

    @Override
    public boolean isReady(int node) {
        return true;
    }

    @Override
    public boolean greet(int node) {
        return true;
    }

    @Override
    public boolean isSilent(int node) {
        return false;
    }

    @Override
    public Transport aside() {
        return this;
    }

    @Override
    public Transport toRelays() {
        return this;
    }

    @Override
    public void doubtRing() {}
}
