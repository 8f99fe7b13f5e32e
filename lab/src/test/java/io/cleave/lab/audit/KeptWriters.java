package io.cleave.lab.audit;

import io.cleave.lab.audit.KeptPartition.Content;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Creates topics of every kind that outlives the cluster's retention, and keeps writing, trimming and editing them. */
final class KeptWriters {
    static final String BUSY = "kept-changelog";

    private static final String POLICY = "cleanup.policy";
    private static final String LAG = "min.compaction.lag.ms";
    private static final Map<String, String> FOR_EVER = Map.of("retention.ms", "-1");
    private static final Map<String, String> COMPACT =
            Map.of(POLICY, "compact", "delete.retention.ms", Long.toString(KeptPartition.TOMBSTONES_STAY.toMillis()));
    private static final String A_DAY = Long.toString(Duration.ofDays(1).toMillis());
    private static final int QUIET_TOPICS = 120;

    /** Those that readers may check. */
    final List<KeptPartition> partitions = new CopyOnWriteArrayList<>();

    private final List<KeptPartition> stillOrdinary = new CopyOnWriteArrayList<>();
    private final List<StockClients> ways;
    private final Workers workers;
    private final Evidence evidence;
    private final SplittableRandom seeds;
    private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
    private final ReadWriteLock changes = new ReentrantReadWriteLock(true);

    KeptWriters(List<StockClients> ways, Workers workers, Evidence evidence, long seed) {
        this.ways = ways;
        this.workers = workers;
        this.evidence = evidence;
        this.seeds = new SplittableRandom(seed);
    }

    void start(Duration retention) throws IOException, ExecutionException, InterruptedException {
        Writer busy = new Writer("none", 300, 400);
        busy.keepWriting(BUSY, busy.createKept(BUSY, 2, COMPACT), 2);
        Writer wide = new Writer("zstd", 20_000, 60);
        wide.keepWriting("wide", wide.createKept("kept-wide", 1, COMPACT), 5);
        Writer bulky = new Writer("none", 12, 400_000);
        bulky.keepWriting("bulky", bulky.createKept("kept-bulky", 1, COMPACT), 700);

        Writer mixed = new Writer("lz4", 40, 2000);
        List<KeptPartition> kinds = new ArrayList<>(mixed.createKept("kept-for-ever", 3, FOR_EVER));
        kinds.addAll(mixed.createKept("kept-a-day", 1, Map.of("retention.ms", A_DAY)));
        kinds.addAll(mixed.createKept("kept-lagging", 1, with(COMPACT, LAG, "25000")));
        kinds.addAll(
                mixed.createKept("kept-both", 2, with(with(COMPACT, POLICY, "compact,delete"), "retention.ms", A_DAY)));
        mixed.keepWriting("mixed", kinds, 10);
        Writer trimmer = new Writer("none", 1, 1);
        repeat("trimmer", 5000, () -> trimmer.trim(List.of(kinds.get(0), kinds.get(kinds.size() - 1))));

        Writer seldom = new Writer("gzip", 4, 30);
        List<KeptPartition> quiet = new ArrayList<>();
        for (int i = 0; i < QUIET_TOPICS; i++) {
            quiet.addAll(seldom.createKept("kept-quiet-" + i, 1, i % 3 == 0 ? FOR_EVER : COMPACT));
            seldom.write(quiet.get(i), 6);
        }
        seldom.keepWriting("seldom", quiet.subList(0, QUIET_TOPICS / 2), 200);

        for (int i = 0; i < 4; i++) {
            keepTopicsLate("kept-late-" + i + "-", retention);
        }
    }

    /** More than a node with a heap of 512 MiB can hold in one pass of compaction. */
    void writeManyKeys() throws Exception {
        Writer writer = new Writer("lz4", 3_000_000, 8);
        KeptPartition partition =
                writer.createKept("kept-keys-" + partitions.size(), 1, COMPACT).get(0);
        AtomicInteger turns = new AtomicInteger();
        repeat(partition.name.topic(), 20, () -> writer.write(partition, turns.incrementAndGet() <= 1000 ? 1000 : 1));
    }

    void allowLossesWhereNotCompacted() {
        Stream.concat(stillOrdinary.stream(), partitions.stream().filter(each -> !each.compacted))
                .forEach(KeptPartition::mayLoseToARestore);
    }

    /** Runs it once everything that was sent is acknowledged, and changes nothing meanwhile. */
    void whileStill(Workers.Chore episode) throws Exception {
        holding(changes.writeLock(), () -> {
            producers.forEach(KafkaProducer::flush);
            episode.run();
        });
    }

    /** An ordinary topic becomes kept at about the time when its records would go. What it then still has must stay. */
    private void keepTopicsLate(String prefix, Duration retention) throws IOException {
        Writer writer = new Writer("snappy", 30, 100);
        AtomicInteger count = new AtomicInteger();
        workers.repeat(prefix, 0, () -> {
            Map<String, String> settings = writer.random.nextBoolean() ? FOR_EVER : COMPACT;
            KeptPartition partition = model(prefix + count.getAndIncrement(), 0, settings);
            stillOrdinary.add(partition);
            Lock changing = changes.readLock();
            holding(changing, () -> writer.admin.create(new NewTopic(partition.name.topic(), 1, (short) 3)));
            long began = System.nanoTime();
            for (int i = writer.random.nextInt(2, 12); i > 0; i--) {
                holding(changing, () -> writer.write(partition, 5));
                Workers.rest(retention.toMillis() / 4);
            }
            holding(changing, () -> writer.admin.edit(partition.name.topic(), settings));
            if (System.nanoTime() - began >= retention.toNanos()) {
                partition.mayLoseBelow(writer.admin.startOf(partition.name));
            }
            partitions.add(partition);
            stillOrdinary.remove(partition);
        });
    }

    private void repeat(String name, int restMs, Workers.Chore change) {
        workers.repeat(name, restMs, () -> holding(changes.readLock(), change));
    }

    private static void holding(Lock lock, Workers.Chore chore) throws Exception {
        lock.lock();
        try {
            chore.run();
        } finally {
            lock.unlock();
        }
    }

    private static Map<String, String> with(Map<String, String> settings, String name, String value) {
        Map<String, String> more = new HashMap<>(settings);
        more.put(name, value);
        return more;
    }

    private static KeptPartition model(String topic, int index, Map<String, String> settings) {
        return new KeptPartition(
                new TopicPartition(topic, index),
                settings.containsKey(POLICY),
                Duration.ofMillis(Long.parseLong(settings.getOrDefault(LAG, "0"))));
    }

    /** One thread uses each. */
    private final class Writer {
        final RandomGenerator random = seeds.split();
        final AdminSession admin;
        private final KafkaProducer<byte[], byte[]> producer;
        private final int keys;
        private final int largestValue;

        Writer(String codec, int keys, int largestValue) throws IOException {
            StockClients way = Workers.any(ways, random);
            this.admin = new AdminSession(way);
            this.producer = way.producer(codec);
            this.keys = keys;
            this.largestValue = largestValue;
            producers.add(producer);
        }

        List<KeptPartition> createKept(String topic, int count, Map<String, String> settings)
                throws ExecutionException, InterruptedException {
            admin.create(new NewTopic(topic, count, (short) 3).configs(settings));
            List<KeptPartition> created = IntStream.range(0, count)
                    .mapToObj(index -> model(topic, index, settings))
                    .toList();
            partitions.addAll(created);
            return created;
        }

        void keepWriting(String name, List<KeptPartition> among, int restMs) {
            repeat(name, restMs, () -> write(Workers.any(among, random), 1 + random.nextInt(2)));
        }

        /** Low keys are far busier than high ones. Some values are empty, which isn't the same as a tombstone. */
        void write(KeptPartition partition, int records) {
            for (int i = 0; i < records; i++) {
                String key = "key-" + (int) (keys * Math.pow(random.nextDouble(), 3));
                byte[] bytes = new byte[random.nextInt(20) == 0 ? 0 : random.nextInt(largestValue)];
                random.nextBytes(bytes);
                byte[] value = random.nextInt(5) == 0 ? null : bytes;
                byte[] header = {(byte) random.nextInt()};
                long sentAt = System.nanoTime();
                long timestamp = System.currentTimeMillis();
                ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(
                        partition.name.topic(),
                        partition.name.partition(),
                        timestamp,
                        key.getBytes(StandardCharsets.US_ASCII),
                        value);
                record.headers().add("h", header);
                int offset = partition.sending(Content.of(key, value, header, timestamp), sentAt);
                var unused = producer.send(record, (stored, failure) -> {
                    if (failure == null && stored.offset() == offset) {
                        partition.acknowledge(offset);
                    } else {
                        evidence.complaints.add("kept append failed: record %d of %s got %s"
                                .formatted(offset, partition.name, failure == null ? stored : failure));
                    }
                });
            }
        }

        void trim(List<KeptPartition> among) throws ExecutionException, InterruptedException {
            KeptPartition partition = Workers.any(among, random);
            long offset = random.nextLong(partition.acknowledged() / 2 + 1);
            partition.mayLoseBelow(offset);
            admin.change(each -> each.deleteRecords(Map.of(partition.name, RecordsToDelete.beforeOffset(offset)))
                    .all());
            partition.mustHideBelow(offset);
        }
    }
}
