package io.cleave.lab.audit;

import io.cleave.client.AppendException;
import io.cleave.client.Attempt;
import io.cleave.client.CleaveClient;
import io.cleave.client.CleaveException;
import io.cleave.client.ClientListener;
import io.cleave.client.ClientOptions;
import io.cleave.client.ExpiredException;
import io.cleave.client.RecordHandler;
import io.cleave.client.Tail;
import io.cleave.client.TopicRecord;
import io.cleave.core.ring.Ring;
import io.cleave.lab.audit.Evidence.Accepted;
import io.cleave.lab.audit.Evidence.End;
import io.cleave.lab.audit.Evidence.Fate;
import io.cleave.lab.audit.Evidence.Got;
import io.cleave.lab.audit.Evidence.Routed;
import io.cleave.lab.audit.Evidence.Start;
import io.cleave.lab.audit.Evidence.Value;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.os.Threads;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Writers and readers that use Cleave's own client. */
final class OwnClients {
    static final Duration PATIENT = Duration.ofMinutes(4);
    private static final int TURNS_TO_LIVE = 20;

    private final LocalCluster cluster;
    private final Evidence evidence;
    private final long seed;
    private final Map<String, Long> tailPositions = new ConcurrentHashMap<>();

    OwnClients(LocalCluster cluster, Evidence evidence, long seed) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.seed = seed;
    }

    void writeColdTopics() {
        try (CleaveClient client = connect("cold", PATIENT)) {
            ValueSource values = new ValueSource("cold", evidence, seed);
            ValueSource.COLD.stream()
                    .map(topic -> append(client, values.to(topic)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    void startWriters(Workers workers) {
        write(workers, "busy", PATIENT, 10, 10);
        // This one gives up all the time, and must be right about what it says of each append's fate.
        write(workers, "impatient", Duration.ofMillis(700), 3, 10);
        // And this one's ring is usually stale.
        write(workers, "drowsy", PATIENT, 30, 3000);
        CleaveClient client = connect("deleters", PATIENT);
        for (int i = 0; i < 6; i++) {
            delete(workers, client, "deleter" + i);
        }
    }

    /** Every other topic is begun again once its deletion is confirmed, and then counts as any other. */
    private void delete(Workers workers, CleaveClient client, String name) {
        ValueSource values = new ValueSource(name, evidence, seed);
        AtomicInteger count = new AtomicInteger();
        workers.repeat(name, 50, () -> {
            int turn = count.getAndIncrement();
            client.append(name + "-" + turn, new byte[1]).join();
            if (turn >= TURNS_TO_LIVE) {
                String topic = name + "-" + (turn - TURNS_TO_LIVE);
                client.delete(topic).get();
                if (turn % 2 == 0) {
                    append(client, values.to(topic)).join();
                } else {
                    evidence.deleted.add(topic);
                }
            }
        });
    }

    private void write(Workers workers, String name, Duration timeout, int burst, int restMs) {
        CleaveClient client = connect(name, timeout);
        ValueSource values = new ValueSource(name, evidence, seed);
        workers.repeat(name, restMs, () -> {
            for (int i = 0; i < burst; i++) {
                var unused = append(client, values.next(ValueSource.WARM.size()));
            }
        });
    }

    CompletableFuture<?> append(CleaveClient client, ValueSource.Letter letter) {
        return client.append(letter.sent().topic(), letter.bytes()).whenComplete((offset, failure) -> {
            if (failure == null) {
                evidence.answer(letter.sent(), Fate.ACKNOWLEDGED, offset);
            } else if (failure instanceof AppendException failed
                    && letter.sent().writer().equals("impatient")) {
                evidence.answer(letter.sent(), Fate.valueOf(failed.fate().name()), Evidence.NO_OFFSET);
            } else {
                evidence.answer(letter.sent(), Fate.UNKNOWN, Evidence.NO_OFFSET);
                evidence.complaints.add("append failed: " + failure);
            }
        });
    }

    void startReaders(Workers workers) {
        AtomicReference<Tail> tail = new AtomicReference<>();
        tail.set(connect(Evidence.TAIL, PATIENT).tail(new RecordHandler() {
            @Override
            public void onRecord(TopicRecord record) {
                got(Evidence.TAIL, record);
                tailPositions.put(record.topic(), record.offset() + 1);
            }

            @Override
            public void onFailure(String topic, CleaveException failure) {
                if (failure instanceof ExpiredException expired) {
                    evidence.steps.add(new Start(Evidence.TAIL, topic, expired.earliest(), System.nanoTime()));
                    tailPositions.put(topic, expired.earliest());
                    Objects.requireNonNull(tail.get()).follow(topic, expired.earliest());
                } else {
                    evidence.complain("tail failed: " + failure);
                }
            }
        }));
        Stream.of(ValueSource.HOT, ValueSource.WARM.subList(0, 400), ValueSource.BULKY)
                .forEach(evidence.followed::addAll);
        evidence.followed.forEach(topic -> Objects.requireNonNull(tail.get()).follow(topic, 0));

        CleaveClient client = connect("browser", PATIENT);
        RandomGenerator random = new SplittableRandom(seed);
        AtomicInteger visits = new AtomicInteger();
        workers.repeat("browser", 30, () -> {
            String topic = Workers.any(
                    Workers.any(List.of(ValueSource.HOT, ValueSource.WARM, ValueSource.WARM, ValueSource.COLD), random),
                    random);
            readWhole(client, "visit-" + visits.incrementAndGet(), topic).join();
        });
        CleaveClient asker = connect("asker", PATIENT);
        workers.repeat("asker", 20, () -> {
            var unused = asker.endOffsets(ValueSource.HOT.subList(0, 8));
        });
    }

    /** Gives the tail a minute to reach its topics' ends. Says whether it did. */
    boolean awaitTail() {
        Map<String, Long> ends = ends(List.copyOf(evidence.followed));
        return Threads.await(
                Duration.ofMinutes(1),
                Duration.ofMillis(100),
                () -> ends.entrySet().stream()
                        .allMatch(end -> tailPositions.getOrDefault(end.getKey(), 0L) >= end.getValue()));
    }

    Map<String, Long> ends(List<String> topics) {
        try (CleaveClient client = connect("ends", PATIENT)) {
            return client.endOffsets(topics).join();
        }
    }

    /** With a new client, which knows nothing. */
    void readBack() {
        List<String> topics = Stream.concat(evidence.sent.stream().map(Evidence.Sent::topic), evidence.deleted.stream())
                .distinct()
                .toList();
        try (CleaveClient client = connect(Evidence.READ_BACK, Duration.ofSeconds(60))) {
            topics.stream()
                    .map(topic -> readWhole(client, Evidence.READ_BACK, topic))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private CompletableFuture<Void> readWhole(CleaveClient client, String reader, String topic) {
        return client.endOffset(topic)
                .thenCompose(end -> readOn(client, reader, topic, 0, end))
                .exceptionally(failure -> {
                    evidence.complaints.add("read failed: %s of %s: %s".formatted(reader, topic, failure));
                    if (reader.equals(Evidence.READ_BACK)) {
                        evidence.notReadBack.add(topic);
                    }
                    return null;
                });
    }

    private CompletableFuture<Void> readOn(CleaveClient client, String reader, String topic, long from, long end) {
        if (from >= end) {
            return CompletableFuture.completedFuture(null);
        }
        return client.read(topic, from)
                .handle((page, failure) -> {
                    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                    if (cause instanceof ExpiredException expired && expired.earliest() > from) {
                        evidence.steps.add(new Start(reader, topic, expired.earliest(), System.nanoTime()));
                        return expired.earliest();
                    } else if (cause != null || page.isEmpty()) {
                        throw new IllegalStateException("nothing at %d of %d: %s".formatted(from, end, cause));
                    }
                    page.forEach(record -> got(reader, record));
                    return page.get(page.size() - 1).offset() + 1;
                })
                .thenCompose(next -> readOn(client, reader, topic, next, end));
    }

    private void got(String reader, TopicRecord record) {
        evidence.steps.add(
                new Got(reader, record.topic(), record.offset(), Value.of(Objects.requireNonNull(record.value()))));
    }

    CleaveClient connect(String name, Duration timeout) {
        return cluster.endpoints()
                .connect(ClientOptions.DEFAULTS.withTimeout(timeout).withListener(new ClientListener() {
                    @Override
                    public void attemptEnded(String topic, byte[] value, Attempt attempt, long offset) {
                        if (attempt.result() == Attempt.Result.STORED) {
                            evidence.accepted.add(
                                    new Accepted(topic, attempt.node(), attempt.sentAtNanos(), System.nanoTime()));
                        }
                    }

                    @Override
                    public void endReported(String topic, long end, int node, long askedAtNanos) {
                        evidence.ends.add(new End(topic, end, askedAtNanos, System.nanoTime()));
                    }

                    @Override
                    public void ringChanged(Ring ring) {
                        evidence.rings.add(new Routed(name, ring));
                    }
                }));
    }
}
