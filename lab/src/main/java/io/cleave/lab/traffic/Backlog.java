package io.cleave.lab.traffic;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.cluster.Endpoints;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.HistoryWriter;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.RoundRobinAssignor;

/** Further topics in the first hot partition, which are filled before the traffic, and a stock group that catches up on them during it. */
final class Backlog implements AutoCloseable {
    private static final int RECORD_BYTES = 1000;

    private final Workload.Traffic traffic;
    private final Endpoints endpoints;
    private final HistoryWriter history;
    private final Payloads payloads;
    private final int neighbour;
    private final List<String> topics;
    private final List<BacklogReader> members = new ArrayList<>();

    Backlog(Workload workload, TopicPlan plan, Endpoints endpoints, HistoryWriter history) {
        this.endpoints = endpoints;
        this.history = history;
        traffic = workload.traffic();
        payloads = new Payloads(workload.seed());
        neighbour = plan.own(0, plan.initial()).findFirst().orElse(0);
        topics = IntStream.range(
                        0,
                        traffic.backlog().megabytes() == 0
                                ? 0
                                : traffic.backlog().topics())
                .mapToObj(i -> plan.nameBeside(
                        neighbour, "backlog-%d-%d-%d-".formatted(neighbour, history.life(), i), TopicNames::hash))
                .toList();
    }

    /** Returns once the topics are full and the group has formed. */
    void prepare() throws InterruptedException {
        if (topics.isEmpty()) {
            return;
        }
        fill();
        Map<String, Object> settings = new HashMap<>(endpoints.stockSettings(traffic.groupClient(), traffic));
        settings.putAll(Map.of("group.id", "lab-backlog-" + UUID.randomUUID(), "auto.offset.reset", "earliest"));
        int count = Math.min(topics.size(), traffic.backlog().members());
        // Kafka's first choice would give every topic of one partition to the same member.
        settings.put("partition.assignment.strategy", RoundRobinAssignor.class.getName());
        IntStream.range(0, count).forEach(member -> members.add(new BacklogReader(this, settings)));
        if (!ProgressWait.await(
                () -> members.stream().allMatch(member -> member.topics() > 0) && assigned() == topics.size(),
                this::assigned,
                ProgressWait.FOR_ANSWERS)) {
            throw new IllegalStateException("the backlog's group didn't form");
        }
    }

    private void fill() throws InterruptedException {
        LongAdder stored = new LongAdder();
        try (CleaveClient client = endpoints.connect(ClientOptions.DEFAULTS.withTimeout(Writers.TIMEOUT))) {
            for (long offset = 0; offset < recordsEach(); offset++) {
                for (int topic = 0; topic < topics.size(); topic++) {
                    var unused = client.append(topics.get(topic), valueAt(topic, offset))
                            .thenRun(stored::increment);
                }
            }
            if (!ProgressWait.await(
                    () -> stored.sum() == recordsEach() * topics.size(), stored::sum, ProgressWait.FOR_ANSWERS)) {
                throw new IllegalStateException(
                        "the cluster took only %d records of the backlog".formatted(stored.sum()));
            }
        }
    }

    private long assigned() {
        return members.stream().mapToLong(BacklogReader::topics).sum();
    }

    void start(long clockStart) {
        long from = clockStart + LabClock.micros(traffic.backlog().at());
        members.forEach(member ->
                member.read(from, from + LabClock.micros(traffic.backlog().length())));
    }

    List<String> topics() {
        return topics;
    }

    long recordsEach() {
        return Math.max(1, traffic.backlog().megabytes() * 1_000_000L / RECORD_BYTES / topics.size());
    }

    byte[] valueAt(int topic, long offset) {
        return payloads.make(topic, offset, RECORD_BYTES);
    }

    void note(Entry.CaughtUp progress) {
        history.add(progress);
    }

    void complain(String problem) {
        history.add(new Entry.Unreadable(neighbour, Entry.Reader.REPLAY, "in the backlog beside it, " + problem));
    }

    @Override
    public void close() {
        members.forEach(BacklogReader::close);
        members.clear();
    }
}
