package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Phase;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.admin.api.SplitView;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A small cluster, and Kafka's own Java clients for it with their default settings. */
public record Stock(LocalCluster cluster) implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    public static Stock start(Path folder) {
        return new Stock(LocalCluster.start(
                folder,
                ClusterSpec.ofNodes(3)
                        .withStoreMembers(1)
                        .withPartitions(3)
                        // No fault is coming, so a node that a busy machine holds up keeps its partitions.
                        .with(Setting.NODE_TIMEOUT, "10m")));
    }

    public KafkaProducer<String, String> producer(Map<String, Object> settings) {
        return new KafkaProducer<>(withServers(settings), new StringSerializer(), new StringSerializer());
    }

    public KafkaConsumer<String, String> consumer(Map<String, Object> settings) {
        return new KafkaConsumer<>(withServers(settings), new StringDeserializer(), new StringDeserializer());
    }

    /** At the topics' beginnings. It fails rather than reset its position. */
    public KafkaConsumer<String, String> consumerOf(List<String> topics) {
        KafkaConsumer<String, String> consumer = consumer(Map.of("auto.offset.reset", "none"));
        consumer.assign(topics.stream().map(Stock::partition).toList());
        consumer.seekToBeginning(consumer.assignment());
        return consumer;
    }

    public Admin admin() {
        return Admin.create(withServers(Map.of()));
    }

    public static TopicPartition partition(String topic) {
        return new TopicPartition(topic, 0);
    }

    /** Values by topic, each at the offset of its place in the list. */
    public static Map<String, List<String>> read(KafkaConsumer<String, String> consumer, Predicate<Integer> enough) {
        Map<String, List<String>> values = new HashMap<>();
        long deadline = System.nanoTime() + TIMEOUT.toNanos();
        int count = 0;
        while (!enough.test(count)) {
            assertThat(deadline - System.nanoTime())
                    .as("time left, with %d records read", count)
                    .isPositive();
            for (ConsumerRecord<String, String> read : consumer.poll(Duration.ofMillis(100))) {
                List<String> topic = values.computeIfAbsent(read.topic(), name -> new ArrayList<>());
                assertThat(read.offset()).isEqualTo(topic.size());
                topic.add(read.value());
                count++;
            }
        }
        return values;
    }

    /** Names that hash to the same partition as {@code neighbour}. */
    public List<String> topicsBeside(String neighbour, String prefix, int count) {
        var home = cluster.admin().locate(neighbour).partition();
        HashRange range = new HashRange(HashRange.parse(home.first()), HashRange.parse(home.last()));
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> prefix + i)
                .filter(name -> range.contains(TopicNames.hash(name)))
                .limit(count)
                .toList();
    }

    public List<String> oneNameInEachRoutingPartition() {
        int count = cluster.admin().partitions().size();
        Map<Long, String> names = new HashMap<>();
        for (int i = 0; names.size() < count; i++) {
            names.put(cluster.admin().locate("name-" + i).partition().id(), "name-" + i);
        }
        return List.copyOf(names.values());
    }

    public int ownerOf(String topic) {
        return cluster.admin().locate(topic).partition().owner();
    }

    /** Starts to split the topic's partition in two, and returns once only the cutover is left. */
    public long splitUpToCutover(String topic) {

        long split = start(
                topic,
                partition -> cluster.admin()
                        .startSplit(
                                new SplitOrder(partition, 2, "topics", null, null, null, null, 0, true, null, false)));
        awaitSplit(split, view -> view.progress() >= 1);
        return split;
    }

    public void cutOver(long split) {
        cluster.admin().hold(split, false);
        awaitSplit(split, view -> view.phase() == Phase.DONE);
    }

    public void move(String topic) {

        long move = start(topic, partition -> cluster.admin().startMove(SplitOrder.whole(partition, null)));
        awaitSplit(move, view -> view.phase() == Phase.DONE);
    }

    public void moveTo(String topic, int node) {

        long move = start(
                topic,
                partition -> cluster.admin()
                        .startMove(new SplitOrder(
                                partition, null, null, null, null, null, List.of(node), 0, false, null, false)));
        awaitSplit(move, view -> view.phase() == Phase.DONE);
    }

    /** Gives the order again if the rebalancer has just given the topic's partition another id. */
    private long start(String topic, Function<String, SplitView> order) {
        long partition = cluster.admin().locate(topic).partition().id();
        try {
            return order.apply(Long.toString(partition)).id();
        } catch (AdminException refused) {
            if (!String.valueOf(refused.getMessage()).contains("is gone: rebalance")) {
                throw refused;
            }
            return start(topic, order);
        }
    }

    @Override
    public void close() {
        cluster.close();
    }

    private void awaitSplit(long split, Predicate<SplitView> reached) {
        await().atMost(TIMEOUT).until(() -> cluster.admin().split(split), reached);
    }

    private Map<String, Object> withServers(Map<String, Object> settings) {
        Map<String, Object> all = new HashMap<>(settings);
        all.putIfAbsent("bootstrap.servers", cluster.bootstrapServers());
        return all;
    }
}
