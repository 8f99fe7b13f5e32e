package io.cleave.comparison.kafka;

import io.cleave.comparison.Audit;
import io.cleave.comparison.Await;
import io.cleave.comparison.Peer;
import io.cleave.comparison.Servers;
import io.cleave.comparison.Trial;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Brokers 0 to 2 hold every topic and share the leadership. Broker 3 is idle until it takes half the leaders over. */
public final class Kafka implements Peer {
    private static final int COPIES = 3;
    private static final int SPARE_BROKER = 3;
    private static final int CONTROLLER = 100;
    private static final int CREATED_AT_ONCE = 1000;
    /** The collector's settings are those of kafka-server-start.sh. */
    private static final String JVM = "-Xms4g -Xmx4g -XX:+UseG1GC -XX:MaxGCPauseMillis=20"
            + " -XX:InitiatingHeapOccupancyPercent=35 -XX:+ExplicitGCInvokesConcurrent"
            + " -Dorg.slf4j.simpleLogger.defaultLogLevel=warn";

    private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
    private List<TopicPartition> partitions;
    private String bootstrap;
    private Admin admin;

    public static void main(String[] args) {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "error");
        Trial.runAndExit(new Kafka(), args);
    }

    @Override
    public void start(Servers servers, int topics) throws Exception {
        startServers(servers);
        partitions = IntStream.range(0, topics)
                .mapToObj(topic -> new TopicPartition("t" + topic, 0))
                .toList();
        for (int first = 0; first < topics; first += CREATED_AT_ONCE) {
            admin.createTopics(IntStream.range(first, Math.min(topics, first + CREATED_AT_ONCE))
                            .mapToObj(topic -> new NewTopic(name(topic), Map.of(0, replicas(topic, topic % COPIES))))
                            .toList())
                    .all()
                    .get();
        }
        for (int client = 0; client < CLIENTS; client++) {
            producers.add(newProducer());
        }
        // The first look-up of a topic blocks, so many are made side by side.
        IntStream.range(0, topics)
                .parallel()
                .forEach(topic -> producers.get(topic % CLIENTS).partitionsFor(name(topic)));
    }

    private void startServers(Servers servers) throws Exception {
        String cluster = Uuid.randomUuid().toString();
        int controllerPort = servers.freePort();
        for (int id : List.of(CONTROLLER, 0, 1, 2, SPARE_BROKER)) {
            String role = id == CONTROLLER ? "controller" : "broker";
            String name = role + "-" + id;
            int port = servers.freePort();
            String config = servers.configure(
                    name, role + ".properties", Map.of("id", id, "port", port, "controllerPort", controllerPort));
            servers.run("format-" + id, JVM, "kafka.tools.StorageTool", "format", "-t", cluster, "-c", config);
            servers.start(name, JVM, "kafka.Kafka", config);
            bootstrap = "127.0.0.1:" + port;
        }
        admin = Admin.create(
                Map.of("bootstrap.servers", bootstrap, "default.api.timeout.ms", (int) Await.PATIENCE.toMillis()));
        Await.until(
                "the brokers are up",
                () -> admin.describeCluster().nodes().get().size() == COPIES + 1);
    }

    private KafkaProducer<byte[], byte[]> newProducer() {
        Map<String, Object> config = Map.of(
                "bootstrap.servers",
                bootstrap,
                "acks",
                "all",
                "enable.idempotence",
                true,
                "linger.ms",
                1,
                // A request has one batch for each topic, so a busy topic's backlog drains faster in large ones.
                "batch.size",
                64 << 10,
                // With the default of 32 MiB, topics that wait would block appends to all the others.
                "buffer.memory",
                512 << 20,
                "metadata.max.idle.ms",
                Integer.MAX_VALUE,
                "delivery.timeout.ms",
                Integer.MAX_VALUE);
        return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    }

    @Override
    public CompletableFuture<?> append(int topic, byte[] payload) {
        CompletableFuture<Object> answer = new CompletableFuture<>();
        producers.get(topic % CLIENTS).send(new ProducerRecord<>(name(topic), 0, null, payload), (stored, failure) -> {
            if (failure == null) {
                answer.complete(stored);
            } else {
                answer.completeExceptionally(failure);
            }
        });
        return answer;
    }

    /** Every second topic's leader is replaced by the spare broker, unthrottled. The busiest topic stays. */
    @Override
    public int moveHalf() throws Exception {
        Map<TopicPartition, Optional<NewPartitionReassignment>> plan = new HashMap<>();
        for (int topic = 1; topic < partitions.size(); topic += 2) {
            plan.put(partitions.get(topic), Optional.of(new NewPartitionReassignment(replicas(topic, SPARE_BROKER))));
        }
        admin.alterPartitionReassignments(plan).all().get();
        Await.until(
                "the reassignment is over",
                () -> admin.listPartitionReassignments().reassignments().get().isEmpty());
        Await.until("the spare broker leads", () -> isLedBySpare(name(1)));
        // The controller calls it done before the brokers have caught up. Only a working leader answers this.
        admin.listOffsets(
                        plan.keySet().stream().collect(Collectors.toMap(moved -> moved, moved -> OffsetSpec.latest())))
                .all()
                .get();
        return plan.size();
    }

    private boolean isLedBySpare(String topic) throws Exception {
        var described = admin.describeTopics(List.of(topic)).allTopicNames().get();
        return described.get(topic).partitions().get(0).leader().id() == SPARE_BROKER;
    }

    @Override
    public void readBack(Audit audit) throws TimeoutException {
        Map<String, Object> config = Map.of("bootstrap.servers", bootstrap, "max.poll.records", 100_000);
        try (var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            long left = consumer.endOffsets(partitions).values().stream()
                    .mapToLong(end -> end)
                    .sum();
            Instant deadline = Instant.now().plus(Await.PATIENCE);
            while (left > 0) {
                if (Instant.now().isAfter(deadline)) {
                    throw new TimeoutException(left + " records were never read");
                }
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
                    audit.found(Integer.parseInt(record.topic().substring(1)), record.value());
                    left--;
                }
            }
        }
    }

    private String name(int topic) {
        return partitions.get(topic).topic();
    }

    private static List<Integer> replicas(int topic, int leader) {
        return List.of(leader, (topic + 1) % COPIES, (topic + 2) % COPIES);
    }
}
