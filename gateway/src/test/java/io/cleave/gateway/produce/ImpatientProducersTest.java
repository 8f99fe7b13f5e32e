package io.cleave.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.wire.ApiVersionsApi;
import io.cleave.server.kafka.wire.ClientEnd;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Java's producer may renumber any batch but its oldest, so none of those may be stored without its hearing of it. */
class ImpatientProducersTest {
    private static final short VERSION = 4;
    private static final String TOPIC = "orders";
    private static final int IMPATIENT_MILLIS = 200;
    private static final int DEFAULT_MILLIS = 30_000;

    private final ModelOwners owners = new ModelOwners();
    private final AppendRouter router = new AppendRouter(owners.transport(0), owners, new AtomicLong(), 1 << 20);
    private final ImpatientProducers impatient = new ImpatientProducers();
    private final List<KafkaRequest> metadata = new ArrayList<>();
    private final ClientEnd client = new ClientEnd(this::serve);
    private int sequence;

    @BeforeEach
    void greet() {
        client.send(new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java"), VERSION);
        assertThat(client.receive(new ApiVersionsResponseData(), VERSION)).isPresent();
    }

    @Test
    void itIsAnsweredWellBeforeItHangsUp() {
        send(IMPATIENT_MILLIS);
        for (int millis = 0; millis < IMPATIENT_MILLIS * 4 / 5; millis++) {
            pass();
        }

        assertThat(answer()).contains(Errors.REQUEST_TIMED_OUT);
    }

    @Test
    void aLostAnswerLeavesOnlyItsOldestBatchInDoubt() {
        send(IMPATIENT_MILLIS);
        send(IMPATIENT_MILLIS);
        reachOwners();
        assertThat(stored()).containsExactly("0");

        owners.nanos += TimeUnit.MILLISECONDS.toNanos(IMPATIENT_MILLIS);
        pass();
        assertThat(answer()).contains(Errors.REQUEST_TIMED_OUT);
        assertThat(answer()).contains(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void itsAppendsWaitInOrderWhileMetadataHoldsUpTheirAnswers() {
        client.send(new MetadataRequestData(), VERSION);
        send(IMPATIENT_MILLIS);
        send(IMPATIENT_MILLIS);
        reachOwners();
        assertThat(stored()).isEmpty();

        metadata.get(0).answer(new MetadataResponseData());
        assertThat(client.receive(new MetadataResponseData(), VERSION)).isPresent();
        send(IMPATIENT_MILLIS);
        for (int i = 0; i < 3; i++) {
            reachOwners();
            for (int link = 0; link < ModelOwners.LINKS; link++) {
                owners.answer(link);
            }
            assertThat(answer()).contains(Errors.NONE);
        }
        assertThat(stored()).containsExactly("0", "1", "2");
    }

    @Test
    void thoseThatWaitedAreDroppedWithTheirConnection() {
        client.send(new MetadataRequestData(), VERSION);
        send(IMPATIENT_MILLIS);
        metadata.get(0).hangUp("no node answered");
        assertThat(answer()).isEmpty();
        reachOwners();

        assertThat(stored()).isEmpty();
    }

    @Test
    void aProducerWithTheDefaultTimeoutWaitsForNothing() {
        client.send(new MetadataRequestData(), VERSION);
        send(DEFAULT_MILLIS);
        send(DEFAULT_MILLIS);
        reachOwners();

        assertThat(stored()).containsExactly("0", "1");
    }

    private void serve(KafkaRequest request) {
        switch (request.api()) {
            case API_VERSIONS -> new ApiVersionsApi().answer(request, "cluster", 0);
            case METADATA -> {
                impatient.noteMetadata(request);
                metadata.add(request);
            }
            default -> {
                PendingProduce production = PendingProduce.of(this, request, owners.nanos);
                impatient.inTurn(request, production, () -> router.add(production));
            }
        }
    }

    private void send(int timeoutMillis) {
        SimpleRecord record = new SimpleRecord(String.valueOf(sequence).getBytes(StandardCharsets.UTF_8));
        MemoryRecords records = MemoryRecords.withIdempotentRecords(Compression.NONE, 1, (short) 0, sequence++, record);
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(timeoutMillis);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(TOPIC)
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
        client.send(request, VERSION);
    }

    private void pass() {
        owners.nanos += TimeUnit.MILLISECONDS.toNanos(1);
        router.poll();
    }

    private void reachOwners() {
        pass();
        for (int link = 0; link < ModelOwners.LINKS; link++) {
            owners.arrive(link);
        }
    }

    private List<String> stored() {
        return owners.stored.getOrDefault(TOPIC, List.of());
    }

    private Optional<Errors> answer() {
        return client.receive(new ProduceResponseData(), VERSION)
                .map(response -> response.responses().iterator().next().partitionResponses())
                .map(answers -> Errors.forCode(answers.get(0).errorCode()));
    }
}
