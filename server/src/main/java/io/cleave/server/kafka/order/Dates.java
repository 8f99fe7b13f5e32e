package io.cleave.server.kafka.order;

import java.util.Objects;

/** When gateways' clients connected, on a scale of nanoseconds on which every date is positive. Thread-safe. */
final class Dates {
    private static final long MAX_AGE_NANOS = 1L << 61;

    private final long originNanos = System.nanoTime() - 2 * MAX_AGE_NANOS;
    private final Recent<Long> byGuest = new Recent<>(forgotten -> {});

    long now() {
        return of(System.nanoTime());
    }

    /** @param nanos a reading of {@link System#nanoTime} */
    long of(long nanos) {
        return nanos - originNanos;
    }

    /** The beginning of what had that age at that reading. */
    long before(long nanos, long ageNanos) {
        return of(nanos) - Math.max(0, Math.min(ageNanos, MAX_AGE_NANOS));
    }

    /** So much earlier than a guest's date, or 0 if there is no guest. */
    static long back(long date, long nanos) {
        return date == 0 ? 0 : date - Math.max(0, Math.min(nanos, MAX_AGE_NANOS / 2));
    }

    /** A guest keeps its first date, so that it is the same on all of a gateway's connections. */
    synchronized long settle(long guest, long beganAt) {
        long first = Objects.requireNonNullElse(byGuest.get(guest), beganAt);
        byGuest.put(guest, first);
        return first;
    }
}
