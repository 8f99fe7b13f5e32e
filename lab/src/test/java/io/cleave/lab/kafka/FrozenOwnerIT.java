package io.cleave.lab.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.core.Release;
import io.cleave.lab.client.CheckedWriter;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class FrozenOwnerIT {
    private static final String TOPIC = "frozen";
    private static final int RECORDS = 300;
    private static final Map<String, Object> IMPATIENT = Map.of("request.timeout.ms", 3000);

    /**
     * Java's consumer waits equally long before it dials a silent leader again and before it asks for metadata, and asks
     * whichever node it is dialling. By default it can therefore take many timeouts to ask a node that runs.
     */
    private static final Map<String, Object> IMPATIENT_READER =
            Map.of("request.timeout.ms", 3000, "retry.backoff.max.ms", 100);

    /** This cluster never evicts, so nobody can say what the frozen owner's topics are. */
    @Test
    void aListThatWouldLackAFrozenOwnersTopicsFails(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        try (Stock stock = Stock.start(folder);
                var producer = stock.producer(Map.of())) {
            producer.send(new ProducerRecord<>(TOPIC, "record")).get();
            int owner = stock.ownerOf(TOPIC);
            stock.cluster().node(owner).freeze();

            try (RawClient other =
                    new RawClient(stock.cluster().kafkaAddresses().get((owner + 1) % 3))) {
                other.send(RawClient.frame(new MetadataRequestData().setTopics(null)));
                assertThat(other.isClosedByNode()).isTrue();
            }
        }
    }

    /**
     * The owner stays frozen, so it never sends its clients away. Cleave's client asks the other nodes for the ring. A
     * stock client goes on only when its request has timed out, which these are set to do sooner than by default.
     */
    @Test
    void clientsGoOnWhileTheOwnerIsStillFrozen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        ClusterSpec spec = ClusterSpec.ofNodes(4).withMachines(4).withStoreMembers(1);
        try (Stock stock = new Stock(LocalCluster.start(folder, spec));
                CleaveClient client = CleaveClient.connect(stock.cluster().bootstrapServers());
                var producer = stock.producer(IMPATIENT);
                var consumer = stock.consumer(IMPATIENT_READER)) {
            producer.send(new ProducerRecord<>(TOPIC, "stock, before")).get();
            client.append(TOPIC, "own, before".getBytes(UTF_8)).join();
            consumer.assign(List.of(Stock.partition(TOPIC)));
            consumer.seekToBeginning(consumer.assignment());
            Stock.read(consumer, count -> count >= 2);
            int owner = stock.ownerOf(TOPIC);

            stock.cluster().node(owner).freeze();
            Future<RecordMetadata> stockAppend = producer.send(new ProducerRecord<>(TOPIC, "stock, after"));
            long ownOffset = client.append(TOPIC, "own, after".getBytes(UTF_8)).join();

            assertThat(List.of(ownOffset, stockAppend.get().offset())).containsExactlyInAnyOrder(2L, 3L);
            List<String> read = new ArrayList<>();
            await().atMost(Stock.TIMEOUT).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> read.add(record.value()));
                return read.size() >= 2;
            });
            assertThat(read).containsExactlyInAnyOrder("own, after", "stock, after");

            stock.cluster().node(owner).resume();
            stock.cluster().awaitServing();
            await().during(Duration.ofSeconds(2))
                    .atMost(Stock.TIMEOUT)
                    .until(() -> client.endOffset(TOPIC).join() == 4);
        }
    }

    @Test
    void othersAnswerForAFrozenOwnerAndItsRetriedAppendsAreStoredOnce(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        ClusterSpec spec = ClusterSpec.ofNodes(4).withMachines(4).withStoreMembers(1);
        try (Stock stock = new Stock(LocalCluster.start(folder, spec));
                var producer = stock.producer(Map.of("batch.size", 100));
                var consumer = stock.consumerOf(List.of(TOPIC))) {
            List<String> values =
                    IntStream.range(0, RECORDS).mapToObj(i -> "record " + i).toList();
            producer.send(new ProducerRecord<>(TOPIC, values.get(0))).get();
            int owner = stock.ownerOf(TOPIC);

            stock.cluster().node(owner).freeze();
            List<Future<RecordMetadata>> sent = values.stream()
                    .skip(1)
                    .map(value -> producer.send(new ProducerRecord<>(TOPIC, value)))
                    .toList();
            try (RawClient other =
                    new RawClient(stock.cluster().kafkaAddresses().get((owner + 1) % 4))) {
                // It calls itself a gateway, which is told when nobody can say. A stock client would be disconnected.
                other.call(
                        new ApiVersionsRequestData().setClientSoftwareName(Release.SOFTWARE_NAME),
                        new ApiVersionsResponseData());
                // Never "no such topic": either the heir has answered, or nobody can say.
                assertThat(errorOfTopic(other)).isIn(Errors.NONE, Errors.LEADER_NOT_AVAILABLE);
                await().atMost(Stock.TIMEOUT).until(() -> errorOfTopic(other) == Errors.NONE);
            }
            stock.cluster().node(owner).resume();

            for (int i = 0; i < sent.size(); i++) {
                assertThat(sent.get(i).get().offset()).isEqualTo(i + 1);
            }
            assertThat(Stock.read(consumer, count -> count >= RECORDS)).containsEntry(TOPIC, values);
            assertThat(consumer.endOffsets(consumer.assignment()).values()).containsOnly((long) RECORDS);
        }
    }

    /** The first attempt waits in the frozen owner's socket, and is read only after the retry has had its effect. */
    @Test
    void aDeletionLeftWithAFrozenOwnerSparesTheTopicThatWasBegunSince(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        ClusterSpec spec = ClusterSpec.ofNodes(4).withMachines(4).withStoreMembers(1);
        try (LocalCluster cluster = LocalCluster.start(folder, spec);
                CleaveClient client = CleaveClient.connect(cluster.bootstrapServers());
                CheckedWriter load = new CheckedWriter(
                        client,
                        IntStream.range(0, 1000).mapToObj(i -> "load-" + i).toList())) {
            client.append(TOPIC, new byte[1]).join();
            // Opens the connection that deletions use.
            assertThat(client.create(TOPIC).join()).isFalse();
            int owner = cluster.admin().locate(TOPIC).partition().owner();
            // With a write in flight, the owner wakes to a stalled log and would pass the order on to its heir.
            load.awaitProgress();

            cluster.node(owner).freeze();
            assertThat(client.delete(TOPIC).join()).isTrue();
            assertThat(client.append(TOPIC, new byte[2]).join()).isZero();
            cluster.node(owner).resume();
            cluster.awaitServing();

            await().during(Duration.ofSeconds(3))
                    .atMost(Duration.ofSeconds(20))
                    .until(() -> client.endOffset(TOPIC).join() == 1);
        }
    }

    private static Errors errorOfTopic(RawClient client) throws IOException {
        MetadataRequestData request = new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
        return Errors.forCode(client.call(request, new MetadataResponseData())
                .topics()
                .find(TOPIC)
                .errorCode());
    }
}
