package io.cleave.lab.audit;

import io.cleave.client.CleaveClient;
import io.cleave.client.CleaveException;
import io.cleave.client.ExpiredException;
import io.cleave.client.RecordHandler;
import io.cleave.client.Tail;
import io.cleave.client.TopicRecord;
import io.cleave.lab.os.Threads;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/** A new tail, begun whatever the cluster is in the middle of. It must catch up, and then get what is written next. */
final class LateTail implements RecordHandler {
    private static final int TOPICS = 12;

    private final String name;
    private final Evidence evidence;
    private final Map<String, Long> positions = new ConcurrentHashMap<>();

    private LateTail(String name, Evidence evidence) {
        this.name = name;
        this.evidence = evidence;
    }

    static void start(Workers workers, OwnClients own, Evidence evidence, long seed) {
        CleaveClient reader = own.connect("latecomer", OwnClients.PATIENT);
        CleaveClient writer = own.connect("greeter", OwnClients.PATIENT);
        ValueSource values = new ValueSource("greeter", evidence, seed);
        RandomGenerator random = new SplittableRandom(seed);
        workers.repeat("latecomer", 100, () -> {
            LateTail latecomer = new LateTail("latecomer-" + System.nanoTime(), evidence);
            int first = random.nextInt(ValueSource.WARM.size() - TOPICS);
            List<String> topics = ValueSource.WARM.subList(first, first + TOPICS);
            try (Tail tail = reader.tail(latecomer)) {
                topics.forEach(topic -> tail.follow(topic, 0));
                Workers.rest(random.nextInt(400));
                topics.stream()
                        .map(topic -> own.append(writer, values.to(topic)))
                        .toList()
                        .forEach(CompletableFuture::join);
                latecomer.await(writer.endOffsets(topics).join());
            }
        });
    }

    private void await(Map<String, Long> ends) {
        if (!Threads.await(
                Duration.ofMinutes(2),
                Duration.ofMillis(20),
                () -> ends.entrySet().stream()
                        .allMatch(end -> positions.getOrDefault(end.getKey(), 0L) >= end.getValue()))) {
            evidence.complain("left behind: %s is at %s, of %s".formatted(name, positions, ends));
        }
    }

    @Override
    public void onRecord(TopicRecord record) {
        evidence.steps.add(new Evidence.Got(
                name, record.topic(), record.offset(), Evidence.Value.of(Objects.requireNonNull(record.value()))));
        positions.put(record.topic(), record.offset() + 1);
    }

    /** A tail drops a topic whose next record has expired. The rules judge whether it was old enough. */
    @Override
    public void onFailure(String topic, CleaveException failure) {
        if (failure instanceof ExpiredException expired) {
            evidence.steps.add(new Evidence.Start(name, topic, expired.earliest(), System.nanoTime()));
        } else {
            evidence.complain("tail failed: " + failure);
        }
        positions.put(topic, Long.MAX_VALUE);
    }
}
