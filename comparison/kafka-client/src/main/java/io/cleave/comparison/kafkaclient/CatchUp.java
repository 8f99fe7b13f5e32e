package io.cleave.comparison.kafkaclient;

import io.cleave.comparison.Await;
import io.cleave.comparison.Servers;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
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
    private static final int RECORD_BYTES = Integer.getInteger("record.bytes", 1000);
    private static final int BATCH_BYTES = Integer.getInteger("batch.bytes", 256 << 10);
    private static final int TOPICS = Integer.getInteger("topics", 5000);
    private static final List<String> CASES =
            List.of(System.getProperty("cases", "large,writer,one,many").split(","));

    /** A producer spends CPU on every topic that it knows, so one couldn't fill thousands in good time. */
    private static final int PRODUCERS = 6;

    private static final int BROKERS = Boolean.getBoolean("gateway") ? 1 : 3;
    private static final int LIVE_RATE = 5000;
    private static final int LIVE_SECONDS = 4;

    /** It also goes through its topics after each read of a socket, and registers each topic's metrics with JMX. */
    private static final Map<String, ?> FOR_MANY_TOPICS =
            Map.of("max.poll.records", 50_000, "receive.buffer.bytes", -1, "metric.reporters", "");

    /** Starts three servers. */
    public interface Cluster {
        Access start(Servers servers) throws Exception;
    }

    /**
     * @param settings what every Kafka client needs to connect
     * @param ownClient the command of a program like {@code workloads/extra/ReadBacklog.java}, or nothing
     */
    public record Access(Map<String, Object> settings, List<String> ownClient) {}

    private record Backlog(List<TopicPartition> partitions, long records) {}

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final LongAdder consumersCpuNanos = new LongAdder();
    private final Servers servers;
    private final Access access;

    private CatchUp(Servers servers, Access access) {
        this.servers = servers;
        this.access = access;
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
        if (CASES.contains("large")) {
            Backlog large = fill(create("large", 1, 6), megabytes, BATCH_BYTES);
            time("first", large, 1, true, () -> read(large));
            time("five_warm", large, 5, false, () -> read(large));
            time("large_cold", large, 1, true, () -> read(large));
            timeOwnClient("large", large);
            timeWriterBeside("large", large, 1);
        }
        if (CASES.contains("one")) {
            Backlog one = fill(create("one", 1, 1), megabytes / 5, 16 << 10);
            time("one_cold", one, 1, true, () -> read(one));
            timeOwnClient("one", one);
        }
        if (CASES.contains("many")) {
            Backlog many = fill(create("many", TOPICS, 1), megabytes * 2 / 3, RECORD_BYTES + 100);
            time("many_cold", many, 1, true, () -> read(many));
            // With its default of 500 records, the consumer spends most of its time going through its topics for each
            // poll.
            time("many_large_polls_cold", many, 1, true, () -> read(many, Map.of("max.poll.records", 50_000)));
            time("many_tuned_cold", many, 1, true, () -> read(many, FOR_MANY_TOPICS));
            timeOwnClient("many", many);
            time("many_four_cold", many, 1, true, () -> readInParts(many, 4));
            timeWriterBeside("many", many, 4);
        }
    }

    private Map<String, Object> settingsWith(Map<String, ?> more) {
        Map<String, Object> all = new HashMap<>(access.settings());
        all.putAll(more);
        return all;
    }

    private List<TopicPartition> create(String name, int topics, int width) throws Exception {
        List<TopicPartition> partitions = new ArrayList<>();
        List<NewTopic> some = new ArrayList<>();
        try (Admin admin = Admin.create(access.settings())) {
            Await.until(
                    "the servers are up",
                    () -> admin.describeCluster().nodes().get().size() >= BROKERS);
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

    private Backlog fill(List<TopicPartition> partitions, int megabytes, int batchBytes) throws Exception {
        long each = megabytes * 1_000_000L / RECORD_BYTES / partitions.size();
        long began = System.nanoTime();
        int producers = Math.min(PRODUCERS, partitions.size());
        List<Future<?>> filling = new ArrayList<>();
        for (int i = 0; i < producers; i++) {
            var own = partitions.subList(i * partitions.size() / producers, (i + 1) * partitions.size() / producers);
            filling.add(threads.submit(() -> fillEach(own, each, batchBytes)));
        }
        for (Future<?> producer : filling) {
            producer.get();
        }
        report("fill_mb_s", megabytes * 1e9 / (System.nanoTime() - began));
        return new Backlog(partitions, each * partitions.size());
    }

    private void fillEach(List<TopicPartition> partitions, long records, int batchBytes) {
        byte[] value = new byte[RECORD_BYTES];
        ThreadLocalRandom.current().nextBytes(value);
        try (KafkaProducer<byte[], byte[]> producer = producer(batchBytes, 10)) {
            // One thread would wait for each topic's metadata in turn.
            CompletableFuture.allOf(partitions.stream()
                            .map(to -> CompletableFuture.runAsync(() -> producer.partitionsFor(to.topic()), threads))
                            .toArray(CompletableFuture[]::new))
                    .join();
            for (long offset = 0; offset < records; offset++) {
                for (TopicPartition to : partitions) {
                    ByteBuffer.wrap(value).putInt(to.hashCode()).putLong(offset);
                    var unused = producer.send(new ProducerRecord<>(to.topic(), to.partition(), null, value));
                }
            }
        }
    }

    /** Its first reading warms its JVM up. */
    private void timeOwnClient(String name, Backlog backlog) throws Exception {
        if (access.ownClient().isEmpty()) {
            return;
        }
        long topics = backlog.partitions().stream()
                .filter(each -> each.partition() == 0)
                .count();
        Process client = new ProcessBuilder(access.ownClient())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (PrintWriter orders = new PrintWriter(client.outputWriter(), true)) {
            Callable<Long> reading = () -> {
                orders.println(
                        name + " " + topics + " " + backlog.partitions().size() / topics + " " + backlog.records());
                return Long.parseLong(client.inputReader().readLine());
            };
            reading.call();
            time(name + "_own_client_cold", backlog, 1, true, reading);
        }
    }

    private void time(String name, Backlog backlog, int consumers, boolean cold, Callable<Long> consumer)
            throws Exception {
        if (cold) {
            servers.emptyPageCache();
        }
        Duration cpu = servers.cpuUsed();
        long disk = servers.bytesRead();
        consumersCpuNanos.reset();
        long nanos = slowestOf(Collections.nCopies(consumers, consumer));
        double bytes = (double) consumers * backlog.records() * RECORD_BYTES;
        report(name + "_mb_s", bytes * 1000 / nanos);
        report(name + "_core_s_gb", servers.cpuUsed().minus(cpu).toNanos() / bytes);
        report(name + "_disk_ratio", (servers.bytesRead() - disk) / bytes);
        if (consumersCpuNanos.sum() > 0) {
            report(name + "_consumer_core_s_gb", consumersCpuNanos.sum() / bytes);
        }
    }

    private long read(Backlog backlog) {
        return read(backlog, Map.of());
    }

    /** Returns the nanoseconds that it took, once the consumer had found the partitions. */
    private long read(Backlog backlog, Map<String, ?> settings) {
        try (KafkaConsumer<ByteBuffer, ByteBuffer> consumer = new KafkaConsumer<>(
                settingsWith(settings), new ByteBufferDeserializer(), new ByteBufferDeserializer())) {
            consumer.assign(backlog.partitions());
            long stored = consumer.endOffsets(backlog.partitions()).values().stream()
                    .mapToLong(end -> end)
                    .sum();
            require(stored == backlog.records(), "the partitions don't hold what was sent");
            backlog.partitions().forEach(partition -> consumer.seek(partition, 0));
            Map<TopicPartition, Long> next = new HashMap<>();
            long began = System.nanoTime();
            long cpuBefore = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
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
            consumersCpuNanos.add(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpuBefore);
            return System.nanoTime() - began;
        }
    }

    /** As a group's members would. */
    private long readInParts(Backlog backlog, int parts) throws Exception {
        int size = backlog.partitions().size();
        List<Callable<Long>> members = new ArrayList<>();
        for (int i = 0; i < parts; i++) {
            var own = backlog.partitions().subList(i * size / parts, (i + 1) * size / parts);
            members.add(() -> read(new Backlog(own, backlog.records() / size * own.size())));
        }
        return slowestOf(members);
    }

    private long slowestOf(List<Callable<Long>> readers) throws Exception {
        long nanos = 0;
        for (Future<Long> each : threads.invokeAll(readers)) {
            nanos = Math.max(nanos, each.get());
        }
        return nanos;
    }

    private void timeWriterBeside(String name, Backlog backlog, int members) throws Exception {
        if (!CASES.contains("writer")) {
            return;
        }
        List<TopicPartition> live = create("beside-" + name, 1, 6);
        writerP99Millis(live);
        report(name + "_lone_writer_p99_ms", writerP99Millis(live));
        servers.emptyPageCache();
        Future<Double> beside = threads.submit(() -> writerP99Millis(live));
        report(name + "_beside_writer_mb_s", 1e3 * RECORD_BYTES * backlog.records() / readInParts(backlog, members));
        while (!beside.isDone()) {
            servers.emptyPageCache();
            readInParts(backlog, members);
        }
        report(name + "_accompanied_writer_p99_ms", beside.get());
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
                settingsWith(Map.of("batch.size", batchBytes, "linger.ms", lingerMillis)),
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
