package io.cleave.comparison.kafkaclient;

import io.cleave.comparison.Await;
import io.cleave.comparison.Servers;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Times stock consumers that read topics from their start. Each record holds its partition and offset, which they check. */
public final class CatchUp {
    private static final int RECORD_BYTES = 1000;
    private static final int LIVE_RATE = 5000;
    private static final int LIVE_SECONDS = 4;

    /** Starts three servers, and returns the address of one. */
    public interface Cluster {
        String start(Servers servers) throws Exception;
    }

    private record Backlog(List<TopicPartition> partitions, long records) {}

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Servers servers;
    private final String address;

    private CatchUp(Servers servers, String address) {
        this.servers = servers;
        this.address = address;
    }

    /** Takes FOLDER MEGABYTES, and ends the process. */
    public static void runAndExit(Cluster cluster, String[] args) {
        try {
            Servers servers = new Servers(Path.of(args[0]).toAbsolutePath());
            new CatchUp(servers, cluster.start(servers)).run(Integer.parseInt(args[1]));
            System.exit(0);
        } catch (Exception e) {
            e.printStackTrace();
            System.exit(1);
        }
    }

    private void run(int megabytes) throws Exception {
        Backlog large = fill(create("large", 1, 6), megabytes, 256 << 10);
        time("first", large, 1, true);
        time("five_warm", large, 5, false);
        time("large_cold", large, 1, true);
        time("one_partition_cold", fill(create("one", 1, 1), megabytes / 10, 16 << 10), 1, true);
        timeWriterBeside(large);
        time("many_topics_cold", fill(create("small", megabytes * 5 / 3, 1), megabytes * 2 / 3, 1100), 1, true);
    }

    private List<TopicPartition> create(String name, int topics, int width) throws Exception {
        List<TopicPartition> partitions = new ArrayList<>();
        List<NewTopic> some = new ArrayList<>();
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
            Await.until(
                    "three servers are up",
                    () -> admin.describeCluster().nodes().get().size() >= 3);
            for (int topic = 0; topic < topics; topic++) {
                for (int partition = 0; partition < width; partition++) {
                    partitions.add(new TopicPartition(name + topic, partition));
                }
                some.add(new NewTopic(name + topic, width, (short) 3));
                if (some.size() == 500 || topic == topics - 1) {
                    admin.createTopics(List.copyOf(some)).all().get();
                    some.clear();
                }
            }
        }
        return partitions;
    }

    private Backlog fill(List<TopicPartition> partitions, int megabytes, int batchBytes) {
        long records = megabytes * 1_000_000L / RECORD_BYTES;
        byte[] value = new byte[RECORD_BYTES];
        ThreadLocalRandom.current().nextBytes(value);
        try (KafkaProducer<byte[], byte[]> producer = producer(batchBytes, 10)) {
            for (long i = 0; i < records; i++) {
                TopicPartition to = partitions.get((int) (i % partitions.size()));
                ByteBuffer.wrap(value).putInt(to.hashCode()).putLong(i / partitions.size());
                var unused = producer.send(new ProducerRecord<>(to.topic(), to.partition(), null, value));
            }
        }
        return new Backlog(partitions, records);
    }

    private void time(String name, Backlog backlog, int consumers, boolean cold) throws Exception {
        if (cold) {
            servers.emptyPageCache();
        }
        Duration cpu = servers.cpuUsed();
        long disk = servers.bytesRead();
        Callable<Long> consumer = () -> read(backlog);
        long nanos = 0;
        for (Future<Long> each : threads.invokeAll(Collections.nCopies(consumers, consumer))) {
            nanos = Math.max(nanos, each.get());
        }
        double bytes = (double) consumers * backlog.records() * RECORD_BYTES;
        report(name + "_mb_s", bytes * 1000 / nanos);
        report(name + "_core_s_gb", servers.cpuUsed().minus(cpu).toNanos() / bytes);
        report(name + "_disk_ratio", (servers.bytesRead() - disk) / bytes);
    }

    /** Returns the nanoseconds that it took, once the consumer had found the partitions. */
    private long read(Backlog backlog) {
        try (KafkaConsumer<ByteBuffer, ByteBuffer> consumer = new KafkaConsumer<>(
                Map.<String, Object>of("bootstrap.servers", address),
                new ByteBufferDeserializer(),
                new ByteBufferDeserializer())) {
            consumer.assign(backlog.partitions());
            long stored = consumer.endOffsets(backlog.partitions()).values().stream()
                    .mapToLong(end -> end)
                    .sum();
            require(stored == backlog.records(), "the partitions don't hold what was sent");
            backlog.partitions().forEach(partition -> consumer.seek(partition, 0));
            Map<TopicPartition, Long> next = new HashMap<>();
            long began = System.nanoTime();
            for (long left = stored; left > 0; ) {
                require(System.nanoTime() - began < 3 * Await.PATIENCE.toNanos(), "the records don't come");
                ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(Duration.ofMillis(200));
                for (TopicPartition partition : records.partitions()) {
                    long offset = next.getOrDefault(partition, 0L);
                    for (var record : records.records(partition)) {
                        require(
                                record.value().getInt() == partition.hashCode()
                                        && record.value().getLong() == offset++,
                                "a wrong record came");
                    }
                    next.put(partition, offset);
                }
                left -= records.count();
            }
            return System.nanoTime() - began;
        }
    }

    private void timeWriterBeside(Backlog backlog) throws Exception {
        List<TopicPartition> live = create("live", 1, 6);
        report("warming_writer_p99_ms", writerP99Millis(live));
        report("lone_writer_p99_ms", writerP99Millis(live));
        servers.emptyPageCache();
        Future<Double> beside = threads.submit(() -> writerP99Millis(live));
        report("beside_writer_mb_s", 1e3 * RECORD_BYTES * backlog.records() / read(backlog));
        while (!beside.isDone()) {
            servers.emptyPageCache();
            read(backlog);
        }
        report("accompanied_writer_p99_ms", beside.get());
    }

    /** Each wait runs from when its record was due. One that fails counts as endless. */
    private double writerP99Millis(List<TopicPartition> live) {
        long[] waits = new long[LIVE_RATE * LIVE_SECONDS];
        try (KafkaProducer<byte[], byte[]> producer = producer(16 << 10, 1)) {
            for (TopicPartition to : live) {
                var unused = producer.send(new ProducerRecord<>(to.topic(), to.partition(), null, new byte[200]));
            }
            producer.flush();
            long began = System.nanoTime();
            for (int i = 0; i < waits.length; i++) {
                int number = i;
                long due = began + i * 1_000_000_000L / LIVE_RATE;
                LockSupport.parkNanos(due - System.nanoTime());
                var unused = producer.send(
                        new ProducerRecord<>(live.get(0).topic(), i % live.size(), null, new byte[200]),
                        (stored, error) -> waits[number] = error == null ? System.nanoTime() - due : Long.MAX_VALUE);
            }
        }
        Arrays.sort(waits);
        return waits[waits.length * 99 / 100] / 1e6;
    }

    private KafkaProducer<byte[], byte[]> producer(int batchBytes, int lingerMillis) {
        return new KafkaProducer<>(
                Map.<String, Object>of(
                        "bootstrap.servers", address, "batch.size", batchBytes, "linger.ms", lingerMillis),
                new ByteArraySerializer(),
                new ByteArraySerializer());
    }

    private static void require(boolean holds, String problem) {
        if (!holds) {
            throw new IllegalStateException(problem);
        }
    }

    private static void report(String figure, double value) {
        System.out.printf(Locale.ROOT, "\"%s\" : %.1f%n", figure, value);
    }
}
