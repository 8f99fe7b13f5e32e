package io.cleave.lab.audit;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.lab.audit.TransactionHistory.Reading;
import io.cleave.lab.audit.TransactionHistory.Seen;
import io.cleave.lab.audit.TransactionHistory.Write;
import io.cleave.lab.os.Threads;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Readers of committed records. Some follow the ends, and others begin anywhere, also in the middle of a transaction. */
final class TransactionReaders {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private final Stage stage;
    private final TransactionHistory history;
    private final Map<TopicPartition, Long> stableEnds = new ConcurrentHashMap<>();

    TransactionReaders(Stage stage, TransactionHistory history) {
        this.stage = stage;
        this.history = history;
    }

    static KafkaConsumer<byte[], byte[]> consumer(StockClients way, Map<String, Object> more) throws IOException {
        Map<String, Object> settings = new HashMap<>(more);
        settings.putAll(Map.of("isolation.level", "read_committed", "enable.auto.commit", false));
        return way.consumer(settings);
    }

    long stableEndOf(TopicPartition partition) {
        return stableEnds.getOrDefault(partition, 0L);
    }

    void start(Workers workers, String name, StockClients way) throws IOException {
        SplittableRandom seeds = new SplittableRandom(stage.random.nextLong());
        Follower tail = new Follower(
                "tail-" + name, consumer(way, Map.of("fetch.max.wait.ms", 500)), TransactionAudit.PARTITIONS, 0);
        workers.repeat("tail-" + name, 0, tail::poll, tail::reachTheEnds);
        for (int bytes : List.of(2000, 1 << 20)) {
            String reader = "java-%s-%d".formatted(name, bytes);
            KafkaConsumer<byte[], byte[]> consumer = consumer(way, Map.of("max.partition.fetch.bytes", bytes));
            RandomGenerator random = seeds.split();
            workers.repeat(reader, 200, () -> scan(reader, consumer, random));
        }
        RandomGenerator random = seeds.split();
        workers.repeat("kcat-" + name, 100, () -> scanWithKcat("kcat-" + name, way, random));
        KafkaConsumer<byte[], byte[]> asker = consumer(way, Map.of());
        workers.repeat("ends-" + name, 50, () -> askForStableEnds(asker));
    }

    void readBack() throws IOException {
        try (var consumer = consumer(stage.direct, Map.of())) {
            Follower last = new Follower(Evidence.READ_BACK, consumer, TransactionAudit.PARTITIONS, 0);
            last.reachTheEnds();
            Set<Write> due = new HashSet<>();
            last.readings.values().forEach(reading -> reading.seen().forEach(seen -> due.add(seen.write())));
            readTheFeed(consumer, due);
        }
    }

    /** Each of its records counts as a read of its member. */
    private void readTheFeed(KafkaConsumer<byte[], byte[]> consumer, Set<Write> due) {
        Map<TopicPartition, Reading> readings = new HashMap<>();
        consumer.assign(FeedCheck.partitionsOf(TransactionAudit.FAMILY));
        Threads.await(PATIENCE, Duration.ZERO, () -> {
            var polled = consumer.poll(Duration.ofSeconds(1));
            for (var record : polled) {
                if (record.headers().lastHeader("cleave.missing") == null) {
                    String[] origin = header(record, "cleave.origin").split(" ", -1);
                    var member = new TopicPartition(
                            new String(record.key(), StandardCharsets.US_ASCII), Integer.parseInt(origin[0]));
                    Reading reading = readings.computeIfAbsent(member, first -> history.read("feed", member, 0));
                    note(reading, Long.parseLong(origin[1]), header(record, "n"), record.value());
                    due.remove(history.writes.get(header(record, "n")));
                }
            }
            return polled.isEmpty() && due.isEmpty();
        });
        due.forEach(write -> stage.evidence.complaints.add("missing from the feed: " + write));
    }

    void startOwnClient(Workers workers) {
        CleaveClient client = stage.cluster.endpoints().connect(ClientOptions.DEFAULTS.withTimeout(OwnClients.PATIENT));
        RandomGenerator random = new SplittableRandom(stage.random.nextLong());
        workers.repeat("own", 50, () -> {
            String topic = random.nextBoolean() ? TransactionHistory.WHOLE : TransactionHistory.COMPACTED;
            TopicPartition partition = Workers.any(TransactionAudit.partitionsOf(topic), random);
            Reading reading = history.read("own", partition, anyOffset(partition, random));
            for (var record :
                    client.read(topic, partition.partition(), reading.from()).join()) {
                String name = new String(record.headers().get(0).value(), StandardCharsets.US_ASCII);
                note(reading, record.offset(), name, record.value());
            }
        });
    }

    static String header(ConsumerRecord<?, ?> record, String key) {
        return new String(record.headers().lastHeader(key).value(), StandardCharsets.US_ASCII);
    }

    private void askForStableEnds(KafkaConsumer<byte[], byte[]> consumer) {
        Map<TopicPartition, Long> before = Map.copyOf(stableEnds);
        consumer.endOffsets(TransactionAudit.PARTITIONS, OwnClients.PATIENT).forEach((partition, end) -> {
            stableEnds.merge(partition, end, Math::max);
            if (end < before.getOrDefault(partition, 0L)) {
                stage.evidence.complain(
                        "stable end fell: %s from %d to %d".formatted(partition, before.get(partition), end));
            }
        });
    }

    private long anyOffset(TopicPartition partition, RandomGenerator random) {
        long end = stableEndOf(partition);
        return random.nextBoolean() ? random.nextLong(end + 1) : Math.max(0, end - random.nextInt(100));
    }

    private void scan(String reader, KafkaConsumer<byte[], byte[]> consumer, RandomGenerator random) {
        TopicPartition partition = Workers.any(TransactionAudit.PARTITIONS, random);
        Follower follower = new Follower(reader, consumer, List.of(partition), anyOffset(partition, random));
        for (int polls = 0; polls < 10; polls++) {
            follower.poll();
        }
    }

    private void scanWithKcat(String reader, StockClients way, RandomGenerator random) throws IOException {
        TopicPartition partition = Workers.any(TransactionAudit.PARTITIONS, random);
        Reading reading = history.read(reader, partition, anyOffset(partition, random));
        String options =
                "-C -E -u -c 1000 -X isolation.level=read_committed -X auto.offset.reset=earliest -f %o,%h,%S,%s,\\n";
        Process kcat = way.kcatOn(
                partition.topic(), (options + " -p " + partition.partition() + " -o " + reading.from()).split(" ", -1));
        CompletableFuture.delayedExecutor(8, TimeUnit.SECONDS).execute(kcat.toHandle()::destroyForcibly);
        try (BufferedReader output = kcat.inputReader(StandardCharsets.US_ASCII)) {
            // The kill may cut the last line short.
            output.lines()
                    .map(line -> line.split(",", -1))
                    .filter(parts -> parts.length == 5)
                    .forEach(parts -> {
                        byte[] value = parts[2].equals("-1") ? null : parts[3].getBytes(StandardCharsets.US_ASCII);
                        note(reading, Long.parseLong(parts[0]), parts[1].replace("n=", ""), value);
                    });
        }
    }

    private void note(Reading reading, long offset, String name, byte @Nullable [] value) {
        Write write = history.writes.get(name);
        if (write == null || !Arrays.equals(write.value(), value)) {
            stage.evidence.complaints.add(
                    "invented: %s got %s at %d of %s".formatted(reading.reader(), name, offset, reading.partition()));
        } else {
            reading.seen().add(new Seen(offset, write, System.nanoTime()));
        }
    }

    private final class Follower {
        private final String name;
        private final KafkaConsumer<byte[], byte[]> consumer;
        private final Map<TopicPartition, Reading> readings = new HashMap<>();

        Follower(String name, KafkaConsumer<byte[], byte[]> consumer, List<TopicPartition> partitions, long from) {
            this.name = name;
            this.consumer = consumer;
            consumer.assign(partitions);
            for (TopicPartition partition : partitions) {
                consumer.seek(partition, from);
                readings.put(partition, history.read(name, partition, from));
            }
        }

        void poll() {
            var polled = consumer.poll(Duration.ofMillis(50));
            readings.forEach((partition, reading) -> polled.records(partition)
                    .forEach(record -> note(reading, record.offset(), header(record, "n"), record.value())));
        }

        /** Those of uncommitted records, so it fails if a transaction stays open. */
        void reachTheEnds() throws IOException {
            try (var uncommitted = stage.direct.consumer(Map.of())) {
                Map<TopicPartition, Long> ends = uncommitted.endOffsets(readings.keySet(), PATIENCE);
                if (!Threads.await(PATIENCE, Duration.ZERO, () -> {
                    poll();
                    return StockClients.behind(consumer, ends).isEmpty();
                })) {
                    throw new IllegalStateException(
                            name + " never reached the end of " + StockClients.behind(consumer, ends));
                }
            }
        }
    }
}
