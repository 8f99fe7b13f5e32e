package io.cleave.lab.traffic;

import io.cleave.lab.history.Entry;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.os.Threads;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.IntegerDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * The process that {@link Transactions} starts. It reads a {@link Job} and then a {@link Timetable} from its input, and prints a
 * line for each piece of {@link News}.
 */
public final class TransactionsMain {
    private static final int PREPARED_AT_ONCE = 32;
    private static final Duration READ_BACK_TIMEOUT = Duration.ofMinutes(2);

    /** @param topics by transactional id, in the producers' order */
    record Job(Map<String, Object> settings, Map<String, List<String>> topics) implements Serializable {}

    /** In {@link LabClock}'s microseconds, with a first moment for each producer. */
    record Timetable(List<Long> firstAt, long period, long end) implements Serializable {}

    /** A line's first word. */
    enum News {
        PREPARED,
        TRANSACTED,
        TORN,
        CHECKED
    }

    private final Job job;
    private final List<TransactionalProducer> producers = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(Threads.named("transactions"));
    private final List<Future<?>> running = new ArrayList<>();

    private TransactionsMain(Job job) {
        this.job = job;
    }

    public static void main(String[] arguments) throws IOException, ClassNotFoundException, InterruptedException {
        TransactionsMain process = new TransactionsMain((Job) nextOrder());
        process.prepare();
        tell(News.PREPARED, "");
        process.run((Timetable) nextOrder());
        // The input ends when all faults are over.
        System.in.readAllBytes();
        process.check();
        tell(News.CHECKED, "");
    }

    private static Object nextOrder() throws IOException, ClassNotFoundException {
        return new ObjectInputStream(System.in).readObject();
    }

    private static void tell(News news, String details) {
        System.out.println(news + " " + details);
    }

    private static void tellOf(Entry.Transacted entry) {
        tell(News.TRANSACTED, entry.fate() + " " + entry.dueAt() + " " + entry.at());
    }

    private void prepare() throws InterruptedException {
        for (var each : job.topics().entrySet()) {
            var producer =
                    new TransactionalProducer(each.getKey(), each.getValue(), job.settings(), TransactionsMain::tellOf);
            producers.add(producer);
            running.add(threads.submit(producer::prepare));
            if (running.size() == PREPARED_AT_ONCE) {
                awaitRunning();
            }
        }
        awaitRunning();
    }

    private void run(Timetable timetable) throws InterruptedException {
        for (int i = 0; i < producers.size(); i++) {
            TransactionalProducer producer = producers.get(i);
            long firstAt = timetable.firstAt().get(i);
            running.add(threads.submit(() -> {
                producer.run(firstAt, timetable.period(), timetable.end());
                return producer;
            }));
        }
        awaitRunning();
    }

    /** Compares what a committed reader gets with what each producer was told. */
    private void check() {
        Map<List<String>, List<Integer>> read = readCommitted();
        for (TransactionalProducer producer : producers) {
            producer.problemIn(producer.topics.stream()
                            .map(topic -> read.getOrDefault(List.of(topic, producer.id), List.of()))
                            .toList())
                    .ifPresent(problem -> tell(News.TORN, problem));
        }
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
        Map<String, Object> settings = new HashMap<>(job.settings());
        settings.put("isolation.level", isolation);
        return new KafkaConsumer<>(settings, new StringDeserializer(), new IntegerDeserializer());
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
