package io.cleave.server.kafka.memory;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Requests that name thousands of partitions can make garbage faster than a concurrent collector frees it, and then every thread
 * waits for memory. So while over half of the heap is in use, each token's begin at intervals, which grow as the heap fills.
 * Thread-safe.
 */
public final class WideRequests {
    public static final int SMALLEST_BYTES = 16 << 10;

    /** A partition takes 16 bytes in a fetch, and about a kilobyte in objects until the answer is encoded. */
    public static final int GARBAGE_PER_BYTE = 64;

    /** A token may use up the free heap in this time. A collector that is short of CPU has taken 7 s for one cycle. */
    private static final Duration COLLECTION = Duration.ofSeconds(10);

    /** The heap may have been collected by then. */
    private static final Duration LOOK_AGAIN = Duration.ofMillis(50);

    private static final class Account {
        /** What its unanswered requests may yet allocate. */
        long openGarbage;

        long lastGarbage;
        long lastAtNanos;
    }

    private final long heapBytes;
    private final LongSupplier usedBytes;
    private final Map<String, Account> accounts = new HashMap<>();

    public WideRequests(long heapBytes, LongSupplier usedBytes) {
        this.heapBytes = heapBytes;
        this.usedBytes = usedBytes;
    }

    public static WideRequests unpaced() {
        return new WideRequests(Long.MAX_VALUE, () -> 0);
    }

    /** A collector that stops the process can't fall behind, and lets the heap fill as a matter of course. */
    public static WideRequests forThisProcess() {
        Runtime runtime = Runtime.getRuntime();
        boolean isConcurrent = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .anyMatch(collector -> collector.getName().startsWith("ZGC"));
        return isConcurrent
                ? new WideRequests(runtime.maxMemory(), () -> runtime.totalMemory() - runtime.freeMemory())
                : unpaced();
    }

    /** The nanoseconds after which to ask again, or 0 if the request may begin. */
    public long delay(String token, int bytes, long nowNanos) {
        if (bytes < SMALLEST_BYTES) {
            return 0;
        }
        long used = usedBytes.getAsLong();
        synchronized (this) {
            Account account = accountOf(token);
            long free = heapBytes - used - account.openGarbage;
            if (free > heapBytes / 2 || account.lastGarbage == 0) {
                return 0;
            }
            double share = (double) account.lastGarbage / Math.max(free, heapBytes / 8);
            long left = (long) (Math.min(1, share) * COLLECTION.toNanos()) - (nowNanos - account.lastAtNanos);
            return Math.max(0, Math.min(left, LOOK_AGAIN.toNanos()));
        }
    }

    /** Returns what to run once it is answered, or will make no garbage after all. It may be run twice. */
    public Runnable begin(String token, int bytes, long nowNanos) {
        if (bytes < SMALLEST_BYTES) {
            return () -> {};
        }
        long garbage = (long) GARBAGE_PER_BYTE * bytes;
        synchronized (this) {
            Account account = accountOf(token);
            account.openGarbage += garbage;
            account.lastGarbage = garbage;
            account.lastAtNanos = nowNanos;
        }
        AtomicLong open = new AtomicLong(garbage);
        return () -> end(token, open.getAndSet(0));
    }

    /** The token's last request makes no garbage yet, so the next needn't wait for it. */
    public synchronized void excuseLast(String token) {
        accountOf(token).lastGarbage = 0;
    }

    private synchronized void end(String token, long garbage) {
        accountOf(token).openGarbage -= garbage;
    }

    private Account accountOf(String token) {
        return accounts.computeIfAbsent(token, absent -> new Account());
    }
}
