package io.cleave.lab.traffic;

import io.cleave.core.ring.TopicNames;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.lab.cluster.Endpoints;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.HistoryWriter;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.os.Programs;
import io.cleave.lab.os.Threads;
import io.cleave.lab.traffic.TransactionsMain.Job;
import io.cleave.lab.traffic.TransactionsMain.News;
import io.cleave.lab.traffic.TransactionsMain.Timetable;
import io.cleave.lab.workload.Workload;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This machine's transactional producers. They have topics of their own, which several share, so that their transactions
 * interleave. Those and the transactional ids are spread over the partitions as the workload's topics are.
 *
 * <p>They run in another process, since their thousands of threads would make this JVM pause, and its pauses count as the
 * cluster's waits.
 */
final class Transactions implements AutoCloseable {
    private static final int TOPICS_PER_TRANSACTION = 4;
    private static final int PRODUCERS_PER_TOPIC = 8;

    private final Workload.Traffic traffic;
    private final TopicPlan plan;
    private final Endpoints endpoints;
    private final HistoryWriter history;
    private final SplittableRandom random;
    private final Map<String, List<String>> topicsById = new LinkedHashMap<>();
    private final CompletableFuture<Void> prepared = new CompletableFuture<>();
    private final CompletableFuture<Void> checked = new CompletableFuture<>();

    /** Null if there are no producers. */
    private @Nullable Process process;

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
            if (topicsById.size() % PRODUCERS_PER_TOPIC == 0) {
                topics = IntStream.range(0, TOPICS_PER_TRANSACTION)
                        .mapToObj(i -> drawName(prefix + i + "-", TopicNames::hash))
                        .toList();
            }
            topicsById.put(drawName(prefix, TransactionalIds::hash), topics);
        }
        if (topicsById.isEmpty()) {
            return;
        }
        Process started = Programs.startTied(new ProcessBuilder(
                        Programs.java(),
                        "-XX:+UseZGC",
                        "-XX:ConcGCThreads=2",
                        "-Xmx4g",
                        "-XX:-UsePerfData",
                        "-Xlog:disable",
                        TransactionsMain.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT));
        process = started;
        Threads.named("transactions").newThread(() -> listenTo(started)).start();
        send(started, new Job(endpoints.stockSettings(traffic.groupClient(), traffic), topicsById));
        await(prepared);
    }

    void start(long from, long end) {
        if (process != null) {
            long period = LabClock.micros(traffic.transactionEvery());
            List<Long> firstAt = Stream.generate(() -> Math.max(from, LabClock.now()) + random.nextLong(period))
                    .limit(topicsById.size())
                    .toList();
            send(process, new Timetable(firstAt, period, end));
        }
    }

    /** Waits for the last transactions, and has what a committed reader gets compared with what each producer was told. */
    void readBack() throws InterruptedException {
        if (process != null) {
            try {
                process.getOutputStream().close();
            } catch (IOException e) {
                throw failure(e);
            }
            await(checked);
        }
    }

    @Override
    public void close() {
        if (process != null) {
            process.destroyForcibly();
        }
    }

    private void listenTo(Process producers) {
        Exception end = new IOException("it ended too soon");
        try (BufferedReader output = producers.inputReader()) {
            output.lines().forEach(this::note);
        } catch (IOException | RuntimeException e) {
            end = e;
        }
        prepared.completeExceptionally(end);
        checked.completeExceptionally(end);
    }

    private void note(String line) {
        String[] parts = line.split(" ", 2);
        switch (News.valueOf(parts[0])) {
            case PREPARED -> prepared.complete(null);
            case CHECKED -> checked.complete(null);
            case TORN -> history.add(new Entry.Torn(parts[1]));
            case TRANSACTED -> {
                String[] fields = parts[1].split(" ", 3);
                history.add(new Entry.Transacted(
                        Entry.Fate.valueOf(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2])));
            }
        }
    }

    private String drawName(String prefix, ToLongFunction<String> hash) {
        return plan.nameBeside(random.nextInt(plan.initial()), prefix, hash);
    }

    private static void send(Process producers, Serializable order) {
        try {
            ObjectOutputStream input = new ObjectOutputStream(producers.getOutputStream());
            input.writeObject(order);
            input.flush();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private static void await(CompletableFuture<Void> news) throws InterruptedException {
        try {
            news.get();
        } catch (ExecutionException e) {
            throw failure(e);
        }
    }

    private static IllegalStateException failure(Exception cause) {
        return new IllegalStateException("the transactional producers' process failed", cause);
    }
}
