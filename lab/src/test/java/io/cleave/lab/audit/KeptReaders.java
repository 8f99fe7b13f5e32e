package io.cleave.lab.audit;

import io.cleave.client.CleaveClient;
import io.cleave.client.ExpiredException;
import io.cleave.lab.audit.KeptPartition.Content;
import io.cleave.lab.audit.KeptPartition.Scan;
import io.cleave.lab.audit.KeptPartition.Seen;
import io.cleave.lab.os.Threads;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Reads kept partitions from their start again and again, as an application does that restores its state. */
final class KeptReaders {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int BUSIEST = 11;

    private final List<KeptPartition> partitions;
    private final Evidence evidence;
    private final CleaveClient own;
    private final AtomicLong scans = new AtomicLong();
    private final AtomicLong records = new AtomicLong();

    KeptReaders(List<KeptPartition> partitions, CleaveClient own, Evidence evidence) {
        this.partitions = partitions;
        this.own = own;
        this.evidence = evidence;
    }

    void start(Workers workers, List<StockClients> ways, long seed) throws IOException {
        SplittableRandom seeds = new SplittableRandom(~seed);
        for (int i = 0; i < ways.size(); i++) {
            String name = "restorer-" + i;
            KafkaConsumer<byte[], byte[]> consumer = ways.get(i).consumer(Map.of());
            RandomGenerator random = seeds.split();
            workers.repeat(name, 100, () -> {
                try {
                    scan(name, consumer, List.of(pick(random)));
                } catch (TimeoutException e) {
                    evidence.tell("  %s gives a reading up: %s".formatted(name, e.getMessage()));
                }
            });
        }
        RandomGenerator random = seeds.split();
        workers.repeat("own-restorer", 100, () -> scanWithOwnClient(pick(random)));
    }

    /** Returns how many records each partition has. */
    Map<TopicPartition, Integer> readEverything(StockClients way) throws IOException {
        List<KeptPartition> all = List.copyOf(partitions);
        try (KafkaConsumer<byte[], byte[]> consumer = way.consumer(Map.of())) {
            Map<TopicPartition, Integer> counts = scan(Evidence.READ_BACK, consumer, all);
            all.forEach(this::scanWithOwnClient);
            evidence.tell("  all %d kept partitions are read; so far %d readings have had %d records"
                    .formatted(all.size(), scans.get(), records.get()));
            return counts;
        }
    }

    private KeptPartition pick(RandomGenerator random) {
        return partitions.get(random.nextInt(random.nextInt(3) == 0 ? BUSIEST : partitions.size()));
    }

    /** A reader that is wrongly sent to the start again shows as out of order, and one that is sent on as a loss. */
    private Map<TopicPartition, Integer> scan(
            String reader, KafkaConsumer<byte[], byte[]> consumer, List<KeptPartition> chosen) {
        Map<TopicPartition, Scan> open = new HashMap<>();
        chosen.forEach(partition -> open.put(partition.name, partition.beginScan(System.nanoTime())));
        consumer.unsubscribe();
        consumer.assign(open.keySet());
        consumer.seekToBeginning(open.keySet());
        Map<TopicPartition, Long> ends = consumer.endOffsets(open.keySet());
        if (!Threads.await(PATIENCE, Duration.ZERO, () -> {
            var polled = consumer.poll(Duration.ofMillis(20));
            open.forEach((name, scan) -> polled.records(name)
                    .forEach(record -> scan.seen.add(seen(
                            record.offset(),
                            record.key(),
                            record.value(),
                            record.headers().lastHeader("h").value(),
                            record.timestamp()))));
            return StockClients.behind(consumer, ends).isEmpty();
        })) {
            throw new TimeoutException("it never reached the end of " + StockClients.behind(consumer, ends));
        }
        Map<TopicPartition, Integer> counts = new HashMap<>();
        open.forEach((name, scan) -> {
            judge(reader, name, scan, ends.getOrDefault(name, 0L));
            counts.put(name, scan.seen.size());
        });
        return counts;
    }

    private void scanWithOwnClient(KeptPartition partition) {
        Scan scan = partition.beginScan(System.nanoTime());
        var name = new io.cleave.client.TopicPartition(partition.name.topic(), partition.name.partition());
        long end = own.endOffset(name.topic(), name.partition()).join();
        try {
            own.readPartitions(
                            List.of(name),
                            record -> scan.seen.add(seen(
                                    record.offset(),
                                    record.key(),
                                    record.value(),
                                    record.headers().get(0).value(),
                                    record.timestamp())))
                    .join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof ExpiredException expired && partition.mayStartAt(expired.earliest())) {
                return;
            }
            throw e;
        }
        judge("Cleave's client", partition.name, scan, end);
    }

    private void judge(String reader, TopicPartition name, Scan scan, long end) {
        scans.incrementAndGet();
        records.addAndGet(scan.seen.size());
        scan.breaches(end, System.nanoTime())
                .forEach((kind, what) ->
                        evidence.complain("%s: %s, read by %s: %s".formatted(kind, name, reader, what)));
    }

    private static Seen seen(
            long offset, byte @Nullable [] key, byte @Nullable [] value, byte @Nullable [] header, long timestamp) {
        String name = new String(Objects.requireNonNull(key), StandardCharsets.US_ASCII);
        return new Seen(offset, Content.of(name, value, header, timestamp));
    }
}
