package io.cleave.lab.traffic;

import io.cleave.core.ring.TopicNames;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.lab.cluster.Endpoints;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.HistoryWriter;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.os.Threads;
import io.cleave.lab.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.IntegerDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * This machine's transactional producers. They have topics of their own, which several share, so that their transactions
 * interleave. Those and the transactional ids are spread over the partitions as the workload's topics are.
 */
final class Transactions implements AutoCloseable {
    private static final int TOPICS_PER_TRANSACTION = 4;
    private static final int PRODUCERS_PER_TOPIC = 8;
    private static final int PREPARED_AT_ONCE = 32;
    private static final Duration READ_BACK_TIMEOUT = Duration.ofMinutes(2);

    private final Workload.Traffic traffic;
    private final TopicPlan plan;
    private final Endpoints endpoints;
    private final HistoryWriter history;
    private final SplittableRandom random;
    private final List<TransactionalProducer> producers = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(Threads.named("stock-client-transactions"));
    private final List<Future<?>> running = new ArrayList<>();

    Transactions(Workload workload, TopicPlan plan, Endpoints endpoints, HistoryWriter history) {
        this.plan = plan;
        this.endpoints = endpoints;
        this.history = history;
        traffic = workload.traffic();
        random = new SplittableRandom(workload.seed());
    }

    void prepare() throws InterruptedException {
        List<String> topics = List.of();
        for (int number : plan.own(0, traffic.transactionalProducers()).toArray()) {
            String prefix = "transacted-%d-%d-".formatted(number, history.life());
            if (producers.size() % PRODUCERS_PER_TOPIC == 0) {
                topics = IntStream.range(0, TOPICS_PER_TRANSACTION)
                        .mapToObj(i -> drawName(prefix + i + "-", TopicNames::hash))
                        .toList();
            }
            var producer =
                    new TransactionalProducer(drawName(prefix, TransactionalIds::hash), topics, settings(), history);
            producers.add(producer);
            running.add(threads.submit(producer::prepare));
            if (running.size() == PREPARED_AT_ONCE) {
                awaitRunning();
            }
        }
        awaitRunning();
    }

    void start(long from, long end) {
        long period = LabClock.micros(traffic.transactionEvery());
        for (TransactionalProducer producer : producers) {
            long firstAt = Math.max(from, LabClock.now()) + random.nextLong(period);
            running.add(threads.submit(() -> {
                producer.run(firstAt, period, end);
                return producer;
            }));
        }
    }

    /** Waits for the last transactions, and compares what a committed reader gets with what each producer was told. */
    void readBack() throws InterruptedException {
        awaitRunning();
        Map<List<String>, List<Integer>> read = producers.isEmpty() ? Map.of() : readCommitted();
        for (TransactionalProducer producer : producers) {
            producer.problemIn(producer.topics.stream()
                            .map(topic -> read.getOrDefault(List.of(topic, producer.id), List.of()))
                            .toList())
                    .ifPresent(problem -> history.add(new Entry.Torn(problem)));
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        producers.forEach(TransactionalProducer::close);
    }

    /** By topic and transactional id. */
    private Map<List<String>, List<Integer>> readCommitted() {
        List<TopicPartition> partitions = producers.stream()
                .flatMap(producer -> producer.topics.stream())
                .distinct()
                .map(topic -> new TopicPartition(topic, 0))
                .toList();
        Map<List<String>, List<Integer>> read = new HashMap<>();
        try (var plain = consumer("read_uncommitted");
                var reader = consumer("read_committed")) {
            Map<TopicPartition, Long> ends = plain.endOffsets(partitions);
            reader.assign(partitions);
            partitions.forEach(partition -> reader.seek(partition, 0));
            long deadline = LabClock.now() + LabClock.micros(READ_BACK_TIMEOUT);
            while (LabClock.now() < deadline
                    && ends.entrySet().stream().anyMatch(end -> reader.position(end.getKey()) < end.getValue())) {
                reader.poll(Duration.ofMillis(100))
                        .forEach(record -> read.computeIfAbsent(
                                        List.of(record.topic(), record.key()), absent -> new ArrayList<>())
                                .add(record.value()));
            }
        }
        return read;
    }

    private KafkaConsumer<String, Integer> consumer(String isolation) {
        Map<String, Object> settings = settings();
        settings.put("isolation.level", isolation);
        return new KafkaConsumer<>(settings, new StringDeserializer(), new IntegerDeserializer());
    }

    private Map<String, Object> settings() {
        return endpoints.stockSettings(traffic.groupClient(), traffic);
    }

    private String drawName(String prefix, ToLongFunction<String> hash) {
        return plan.nameBeside(random.nextInt(plan.initial()), prefix, hash);
    }

    private void awaitRunning() throws InterruptedException {
        try {
            for (Future<?> each : running) {
                each.get();
            }
            running.clear();
        } catch (ExecutionException e) {
            throw new IllegalStateException("a transactional producer failed", e);
        }
    }
}
