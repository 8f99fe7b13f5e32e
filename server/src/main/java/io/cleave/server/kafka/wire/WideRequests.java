package io.cleave.server.kafka.wire;

import io.cleave.server.kafka.wire.OpenRequests.Slot;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Requests that name thousands of partitions can make garbage faster than a concurrent collector frees it, and then every thread
 * waits for memory. So while over half of the heap is in use, each token's begin at intervals, which grow as the heap fills.
 * Thread-safe.
 */
public final class WideRequests {
    static final int SMALLEST_BYTES = 16 << 10;

    /** A partition takes 16 bytes in a fetch, and about a kilobyte in objects until the answer is encoded. */
    static final int GARBAGE_PER_BYTE = 64;

    /** A token may use up the free heap in this time. A collector that is short of CPU has taken 7 s for one cycle. */
    private static final Duration COLLECTION = Duration.ofSeconds(10);

    /** The heap may have been collected by then. */
    private static final Duration LOOK_AGAIN = Duration.ofMillis(50);

    private static final Set<Short> KINDS = Set.of(
            ApiKeys.FETCH.id,
            ApiKeys.LIST_OFFSETS.id,
            ApiKeys.METADATA.id,
            ApiKeys.OFFSET_COMMIT.id,
            ApiKeys.OFFSET_FETCH.id,
            ApiKeys.OFFSET_DELETE.id,
            ApiKeys.DELETE_RECORDS.id);

    private static final class Account {
        /** What its unanswered requests may yet allocate. */
        long openGarbage;

        long lastGarbage;
        long lastAtNanos;
    }

    private final long heapBytes;
    private final LongSupplier usedBytes;
    private final Map<String, Account> accounts = new HashMap<>();

    WideRequests(long heapBytes, LongSupplier usedBytes) {
        this.heapBytes = heapBytes;
        this.usedBytes = usedBytes;
    }

    static WideRequests unpaced() {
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
    long delay(String token, short apiKey, int bytes, long nowNanos) {
        if (!isWide(apiKey, bytes)) {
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

    void begin(String token, short apiKey, Slot slot, long nowNanos) {
        if (isWide(apiKey, slot.requestBytes())) {
            long garbage = (long) GARBAGE_PER_BYTE * slot.requestBytes();
            synchronized (this) {
                Account account = accountOf(token);
                account.openGarbage += garbage;
                account.lastGarbage = garbage;
                account.lastAtNanos = nowNanos;
            }
            slot.whenReleased(() -> end(token, garbage));
        }
    }

    private synchronized void end(String token, long garbage) {
        accountOf(token).openGarbage -= garbage;
    }

    private Account accountOf(String token) {
        return accounts.computeIfAbsent(token, absent -> new Account());
    }

    private static boolean isWide(short apiKey, int bytes) {
        return bytes >= SMALLEST_BYTES && KINDS.contains(apiKey);
    }
}
