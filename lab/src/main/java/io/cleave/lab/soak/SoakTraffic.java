package io.cleave.lab.soak;

import io.cleave.client.CleaveClient;
import io.cleave.client.CleaveException;
import io.cleave.client.ExpiredException;
import io.cleave.client.RecordHandler;
import io.cleave.client.Tail;
import io.cleave.client.TopicRecord;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Appends to topics in turn, at a fixed rate. So every record's offset, bytes and time follow from its place in the
 * schedule, and an hour can be checked without a history.
 */
final class SoakTraffic implements AutoCloseable {
    private static final int TOPICS = 2000;
    private static final int FOLLOWED = 200;
    private static final int PROBED = 100;
    private static final int RECORD_BYTES = 200;

    private final CleaveClient client;
    private final int rate;
    private final Duration retention;
    private final long startNanos = System.nanoTime();
    private final AtomicLongArray acknowledged = new AtomicLongArray(TOPICS);
    private final AtomicLongArray followed = new AtomicLongArray(FOLLOWED);
    private final AtomicLong violations = new AtomicLong();
    private final AtomicReference<String> firstViolation = new AtomicReference<>("");
    private final Random random = new Random();
    private final Thread writer = new Thread(this::write, "soak-writer");
    private volatile boolean stopped;

    SoakTraffic(CleaveClient client, int rate, Duration retention) {
        this.client = client;
        this.rate = rate;
        this.retention = retention;
    }

    void start() {
        Tail tail = client.tail(new RecordHandler() {
            @Override
            public void onRecord(TopicRecord record) {
                int topic = Integer.parseInt(record.topic().substring("soak/".length()));
                check(topic, followed.getAndIncrement(topic), record);
            }

            @Override
            public void onFailure(String topic, CleaveException failure) {
                violation("a live reader failed: " + failure.getMessage());
            }
        });
        IntStream.range(0, FOLLOWED).forEach(topic -> tail.follow(name(topic), 0));
        writer.start();
    }

    /** Reads some topics from their start to their end, and returns the age in seconds of the oldest record found. */
    double probe() {
        double oldest = 0;
        for (int i = 0; i < PROBED; i++) {
            int topic = random.nextInt(TOPICS);
            try {
                oldest = Math.max(oldest, probe(topic));
            } catch (CompletionException e) {
                if (e.getCause() instanceof ExpiredException overtaken) {
                    checkOldEnough(topic, overtaken.earliest());
                } else {
                    violation(name(topic) + " can't be read: " + e.getCause());
                }
            }
        }
        return oldest;
    }

    long acknowledged() {
        return IntStream.range(0, TOPICS).mapToLong(acknowledged::get).sum();
    }

    /** How many records the slowest live reader has yet to see. */
    long readerLag() {
        return IntStream.range(0, FOLLOWED)
                .mapToLong(topic -> acknowledged.get(topic) - followed.get(topic))
                .max()
                .orElse(0);
    }

    long violations() {
        return violations.get();
    }

    String firstViolation() {
        return Objects.requireNonNull(firstViolation.get());
    }

    void violation(String what) {
        violations.incrementAndGet();
        firstViolation.updateAndGet(first -> first.isEmpty() ? what : first);
    }

    @Override
    public void close() {
        stopped = true;
    }

    private double probe(int topic) {
        long saved = acknowledged.get(topic);
        List<TopicRecord> page = client.read(name(topic), CleaveClient.EARLIEST).join();
        long start = page.isEmpty() ? saved : page.get(0).offset();
        checkOldEnough(topic, start);
        long next = start;
        while (!page.isEmpty()) {
            for (TopicRecord record : page) {
                check(topic, next++, record);
            }
            page = next < saved ? client.read(name(topic), next).join() : List.of();
        }
        if (next < saved) {
            violation(name(topic) + " ends at " + next + ", but " + saved + " records were acknowledged");
        }
        return ageSeconds(topic, start);
    }

    private void checkOldEnough(int topic, long start) {
        if (start > 0 && ageSeconds(topic, start - 1) < retention.toMillis() / 1e3) {
            violation(name(topic) + " lost offset " + (start - 1) + " before its time");
        }
    }

    private void check(int topic, long offset, TopicRecord record) {
        if (record.offset() != offset || !Arrays.equals(record.value(), value(topic, offset))) {
            violation(name(topic) + " has the wrong record where offset " + offset + " should be");
        }
    }

    private void write() {
        for (long turn = 0; !stopped; turn++) {
            int topic = (int) (turn % TOPICS);
            long offset = turn / TOPICS;
            while (ageSeconds(topic, offset) < 0) {
                LockSupport.parkNanos(1_000_000);
            }
            client.append(name(topic), value(topic, offset)).whenComplete((given, failure) -> {
                if (failure == null && given == offset) {
                    acknowledged.set(topic, offset + 1);
                } else if (!stopped) {
                    violation(name(topic) + ", append " + offset + ": "
                            + (failure == null ? "offset " + given : failure));
                }
            });
        }
    }

    private double ageSeconds(int topic, long offset) {
        return (System.nanoTime() - startNanos) / 1e9 - (double) (offset * TOPICS + topic) / rate;
    }

    private static String name(int topic) {
        return "soak/" + topic;
    }

    private static byte[] value(int topic, long offset) {
        byte[] value = new byte[RECORD_BYTES];
        new SplittableRandom(offset * TOPICS + topic).nextBytes(value);
        return value;
    }
}
