package io.cleave.lab.audit;

import io.cleave.lab.os.Threads;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** Threads that each repeat one step until they are told to finish. */
final class Workers {
    interface Chore {
        void run() throws Exception;
    }

    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private final Evidence evidence;
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final Map<String, Long> lastStepBeganAt = new ConcurrentHashMap<>();
    private final AtomicBoolean finishing = new AtomicBoolean();

    Workers(Evidence evidence) {
        this.evidence = evidence;
    }

    void repeat(String name, int restMs, Chore step) {
        repeat(name, restMs, step, () -> {});
    }

    void repeat(String name, int restMs, Chore step, Chore atLast) {
        lastStepBeganAt.put(name, System.nanoTime());
        threads.add(Threads.start(name, () -> {
            try {
                while (!finishing.get()) {
                    long began = System.nanoTime();
                    step.run();
                    lastStepBeganAt.put(name, began);
                    rest(restMs);
                }
                atLast.run();
            } catch (Exception e) {
                evidence.complain("%s failed: %s".formatted(name, e));
                e.printStackTrace(System.out);
            }
        }));
    }

    /** Those who have completed no step that they began after this time. */
    List<String> withoutProgressSince(long nanos) {
        return lastStepBeganAt.entrySet().stream()
                .filter(each -> each.getValue() - nanos < 0)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    boolean isFinishing() {
        return finishing.get();
    }

    void finish() throws InterruptedException {
        finishing.set(true);
        long deadline = System.nanoTime() + TIMEOUT.toNanos();
        for (Thread thread : threads) {
            TimeUnit.NANOSECONDS.timedJoin(thread, deadline - System.nanoTime());
            if (thread.isAlive()) {
                evidence.complain(thread.getName() + " is stuck");
            }
        }
    }

    static void rest(long millis) {
        long until = System.nanoTime() + millis * 1_000_000;
        while (until - System.nanoTime() > 0) {
            LockSupport.parkNanos(until - System.nanoTime());
        }
    }

    static <T> T any(List<T> choices, RandomGenerator random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
