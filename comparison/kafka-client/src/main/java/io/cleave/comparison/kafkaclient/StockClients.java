package io.cleave.comparison.kafkaclient;

import io.cleave.comparison.Audit;
import io.cleave.comparison.Await;
import io.cleave.comparison.Peer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Kafka's own Java clients. Kafka and Cleave are both driven by this class, so their clients have the same settings. */
public final class StockClients {
    private static final int CREATED_AT_ONCE = 1000;

    private final String bootstrap;
    private final Admin admin;
    private final List<TopicPartition> partitions;
    private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();

    public StockClients(String bootstrap, int topics) {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "error");
        this.bootstrap = bootstrap;
        admin = Admin.create(
                Map.of("bootstrap.servers", bootstrap, "default.api.timeout.ms", (int) Await.PATIENCE.toMillis()));
        partitions = IntStream.range(0, topics)
                .mapToObj(topic -> new TopicPartition("t" + topic, 0))
                .toList();
    }

    public Admin admin() {
        return admin;
    }

    /** Each topic's only partition, by the topic's number. */
    public List<TopicPartition> partitions() {
        return partitions;
    }

    public String name(int topic) {
        return partitions.get(topic).topic();
    }

    public void createTopics(IntFunction<NewTopic> definition) throws ExecutionException, InterruptedException {
        for (int first = 0; first < partitions.size(); first += CREATED_AT_ONCE) {
            admin.createTopics(IntStream.range(first, Math.min(partitions.size(), first + CREATED_AT_ONCE))
                            .mapToObj(definition)
                            .toList())
                    .all()
                    .get();
        }
    }

    /** Returns once the producers know where their topics are. */
    public void startProducers() {
        for (int client = 0; client < Peer.CLIENTS; client++) {
            producers.add(newProducer());
        }
        // The first look-up of a topic blocks, so many are made side by side.
        IntStream.range(0, partitions.size())
                .parallel()
                .forEach(topic -> producers.get(topic % Peer.CLIENTS).partitionsFor(name(topic)));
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

    public CompletableFuture<?> append(int topic, byte[] payload) {
        CompletableFuture<Object> answer = new CompletableFuture<>();
        producers
                .get(topic % Peer.CLIENTS)
                .send(new ProducerRecord<>(name(topic), 0, null, payload), (stored, failure) -> {
                    if (failure == null) {
                        answer.complete(stored);
                    } else {
                        answer.completeExceptionally(failure);
                    }
                });
        return answer;
    }

    public Map<String, Object> transact(Audit audit, Duration warmup) throws Exception {
        return new ConsecutiveTransactions(bootstrap, partitions, audit).run(warmup);
    }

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
}
