package io.cleave.comparison;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Open-loop appends, evenly spaced and spread over the topics by Zipf's law. As in Cleave's lab, a wait runs from when
 * an append was due until its acknowledgement, and belongs to the second in which it was due.
 */
final class Traffic {
    private static final int LONGEST_SECONDS = 600;
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private final Peer peer;
    private final Audit audit;
    private final int rate;
    private final double[] cumulativeWeights;
    private final AtomicLongArray waits;
    private final AtomicInteger acknowledged = new AtomicInteger();
    private final AtomicInteger failed = new AtomicInteger();
    private long start;
    private volatile int endSecond = LONGEST_SECONDS;

    Traffic(Peer peer, Audit audit, int topics, int rate) {
        this.peer = peer;
        this.audit = audit;
        this.rate = rate;
        cumulativeWeights =
                IntStream.rangeClosed(1, topics).mapToDouble(rank -> 1.0 / rank).toArray();
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
        waits = new AtomicLongArray(rate * LONGEST_SECONDS);
    }

    void start() {
        start = System.nanoTime();
        new Thread(this::send, "traffic").start();
    }

    private void send() {
        SplittableRandom random = new SplittableRandom(1);
        for (int next = 0; next < endSecond * rate; next++) {
            int append = next;
            long due = start + append * SECOND / rate;
            sleepUntil(due);
            int topic = draw(random);
            peer.append(topic, audit.nextPayload(topic)).whenComplete((answer, failure) -> {
                waits.set(append, System.nanoTime() - due);
                (failure == null ? acknowledged : failed).incrementAndGet();
            });
        }
    }

    private int draw(SplittableRandom random) {
        double total = cumulativeWeights[cumulativeWeights.length - 1];
        int found = Arrays.binarySearch(cumulativeWeights, random.nextDouble(total));
        return found >= 0 ? found : -found - 1;
    }

    double secondsSinceStart() {
        return (double) (System.nanoTime() - start) / SECOND;
    }

    void sleepUntilSecond(int second) {
        sleepUntil(start + second * SECOND);
    }

    /** Returns when that second has come. */
    void endAt(int second) {
        endSecond = second;
        sleepUntilSecond(second);
    }

    boolean isAnswered() {
        return acknowledged.get() + failed.get() == endSecond * rate;
    }

    int acknowledged() {
        return acknowledged.get();
    }

    int failed() {
        return failed.get();
    }

    /** A percentile of the waits of one second, in milliseconds. */
    double millis(int second, double percentile) {
        long[] sorted = IntStream.range(second * rate, (second + 1) * rate)
                .mapToLong(waits::get)
                .sorted()
                .toArray();
        return sorted[(int) Math.ceil(rate * percentile / 100) - 1] / 1e6;
    }

    /** The highest such percentile from second {@code first} to just before {@code end}. */
    double worstMillis(int first, int end, double percentile) {
        return IntStream.range(first, end)
                .mapToDouble(second -> millis(second, percentile))
                .max()
                .orElseThrow();
    }

    private static void sleepUntil(long nanoTime) {
        for (long early = nanoTime - System.nanoTime(); early > 0; early = nanoTime - System.nanoTime()) {
            LockSupport.parkNanos(early);
        }
    }
}
