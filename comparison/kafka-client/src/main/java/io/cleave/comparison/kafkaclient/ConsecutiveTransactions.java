package io.cleave.comparison.kafkaclient;

import io.cleave.comparison.Audit;
import io.cleave.comparison.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** One producer with its default settings commits transactions as fast as it can, each with a record for every topic, beside a committed reader. */
final class ConsecutiveTransactions {
    private static final Duration MEASURED = Duration.ofSeconds(10);

    private final String bootstrap;
    private final List<TopicPartition> partitions;
    private final Audit audit;
    private final List<Long> beganAt = new ArrayList<>();
    private final List<Long> committedAt = new ArrayList<>();

    /** By transaction: when its last record was read. */
    private final Map<Integer, Long> readAt = new ConcurrentHashMap<>();

    private final AtomicInteger recordsRead = new AtomicInteger();

    ConsecutiveTransactions(String bootstrap, List<TopicPartition> partitions, Audit audit) {
        this.bootstrap = bootstrap;
        this.partitions = partitions;
        this.audit = audit;
    }

    Map<String, Object> run(Duration warmup) throws Exception {
        Thread reader = new Thread(this::read);
        reader.setDaemon(true);
        reader.start();
        int first;
        try (var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", bootstrap, "transactional.id", "consecutive"),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
            producer.initTransactions();
            commitFor(warmup, producer);
            first = beganAt.size();
            commitFor(MEASURED, producer);
        }
        Await.until("every record is read", () -> recordsRead.get() >= beganAt.size() * partitions.size());
        long[] took = IntStream.range(first, beganAt.size())
                .mapToLong(i -> committedAt.get(i) - beganAt.get(i))
                .sorted()
                .toArray();
        long[] toReader = IntStream.range(first, beganAt.size())
                .mapToLong(i -> readAt.getOrDefault(i, Long.MAX_VALUE) - committedAt.get(i))
                .sorted()
                .toArray();
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("transactions", took.length);
        figures.put("p50_ms", millis(took, 50));
        figures.put("p99_ms", millis(took, 99));
        figures.put("to_reader_p99_ms", millis(toReader, 99));
        return figures;
    }

    private static double millis(long[] sortedNanos, int percentile) {
        return sortedNanos[sortedNanos.length * percentile / 100] / 1e6;
    }

    private void commitFor(Duration length, KafkaProducer<byte[], byte[]> producer) {
        for (long end = System.nanoTime() + length.toNanos(); System.nanoTime() < end; ) {
            beganAt.add(System.nanoTime());
            producer.beginTransaction();
            for (int topic = 0; topic < partitions.size(); topic++) {
                // The commit fails if any of these does.
                var unused =
                        producer.send(new ProducerRecord<>(partitions.get(topic).topic(), audit.nextPayload(topic)));
            }
            producer.commitTransaction();
            committedAt.add(System.nanoTime());
        }
    }

    private void read() {
        Map<String, Object> config = Map.of("bootstrap.servers", bootstrap, "isolation.level", "read_committed");
        int[] counts = new int[partitions.size()];
        try (var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            while (true) {
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
                    int topic = Integer.parseInt(record.topic().substring(1));
                    readAt.put(counts[topic]++, System.nanoTime());
                    audit.found(topic, record.value());
                    recordsRead.incrementAndGet();
                }
            }
        }
    }
}
