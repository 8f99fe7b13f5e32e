package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.kafka.Stock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** Stock clients of one cluster, whether it is Cleave or Kafka. */
final class Site implements AutoCloseable {
    static final int PARTITIONS = 3;

    final String servers;
    final Admin admin;
    private final KafkaProducer<String, String> producer;
    private final List<Future<?>> unanswered = new ArrayList<>();

    Site(String servers) {
        this.servers = servers;
        admin = Admin.create(Map.of("bootstrap.servers", servers));
        producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", servers), new StringSerializer(), new StringSerializer());
    }

    void create(String topic, Map<String, String> settings) throws InterruptedException, ExecutionException {
        admin.createTopics(List.of(new NewTopic(topic, Optional.of(PARTITIONS), Optional.empty()).configs(settings)))
                .all()
                .get();
    }

    void set(String topic, String setting, String value) throws InterruptedException, ExecutionException {
        var edit = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(edit)))
                .all()
                .get();
    }

    /** To partition 0, with zstd. It may be larger than a batch. */
    void sendCompressed(String topic, String value) throws InterruptedException, ExecutionException {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", servers, "compression.type", "zstd", "max.request.size", 16 << 20);
        try (var squeezer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            squeezer.send(new ProducerRecord<>(topic, 0, "key", value)).get();
        }
    }

    void send(String topic, @Nullable String key, @Nullable String value) {
        send(new ProducerRecord<>(topic, key, value));
    }

    void send(ProducerRecord<String, String> record) {
        unanswered.add(producer.send(record));
    }

    void commit(String group, Map<TopicPartition, OffsetAndMetadata> offsets)
            throws InterruptedException, ExecutionException {
        admin.alterConsumerGroupOffsets(group, offsets).all().get();
    }

    Map<TopicPartition, OffsetAndMetadata> offsetsOf(String group) throws InterruptedException, ExecutionException {
        return admin.listConsumerGroupOffsets(group)
                .partitionsToOffsetAndMetadata()
                .get();
    }

    void awaitAnswers() throws InterruptedException, ExecutionException {
        for (Future<?> each : unanswered) {
            each.get();
        }
        unanswered.clear();
    }

    /** Of its committed records, from the beginning. */
    KafkaConsumer<String, String> readerOf(String topic) {
        var consumer = new KafkaConsumer<>(
                Map.<String, Object>of(
                        "bootstrap.servers",
                        servers,
                        "allow.auto.create.topics",
                        false,
                        "isolation.level",
                        "read_committed"),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(consumer.partitionsFor(topic).stream()
                .map(partition -> new TopicPartition(topic, partition.partition()))
                .toList());
        consumer.seekToBeginning(consumer.assignment());
        return consumer;
    }

    List<ConsumerRecord<String, String>> records(String topic) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (var consumer = readerOf(topic)) {
            Map<TopicPartition, Long> ends = consumer.endOffsets(consumer.assignment());
            long deadline = System.nanoTime() + Stock.TIMEOUT.toNanos();
            while (ends.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
                assertThat(deadline - System.nanoTime())
                        .as("time left to read %s", topic)
                        .isPositive();
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
        }
        return records;
    }

    List<String> values(String topic) {
        return records(topic).stream().map(ConsumerRecord::value).toList();
    }

    /** The last value of each key that hasn't been deleted. */
    Map<String, String> table(String topic) {
        Map<String, String> table = new TreeMap<>();
        records(topic).forEach(record -> table.compute(record.key(), (key, old) -> record.value()));
        return table;
    }

    /** Ordinary records are written all over the ring, and their logs can't drop them without all that came before. */
    void awaitExpiryOfAllSoFar() throws InterruptedException, ExecutionException {
        Map<TopicPartition, OffsetSpec> starts = new HashMap<>();
        for (int i = 0; i < 30; i++) {
            send("ordinary-" + i, "key", "value");
            starts.put(Stock.partition("ordinary-" + i), OffsetSpec.earliest());
        }
        awaitAnswers();
        Service.await("ordinary records have expired")
                .until(() ->
                        admin.listOffsets(starts).all().get().values().stream().allMatch(start -> start.offset() == 1));
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        admin.close(Duration.ZERO);
    }
}
