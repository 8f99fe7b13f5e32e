package io.cleave.core.node.courier;

import io.cleave.core.table.Incarnation;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** How long to wait for each owner's answers. Only slow answers lengthen that, so a lost message is still repeated soon. */
final class Patience {
    static final long USUAL_NANOS = Duration.ofMillis(500).toNanos();

    private static final long LONGEST_NANOS = Duration.ofMinutes(1).toNanos();
    private static final long KEPT_NANOS = Duration.ofSeconds(10).toNanos();

    /** So that the answers of an owner that was only frozen don't make it long. */
    private static final int MOST_GROWTH = 4;

    private record Lengthened(long nanos, long untilNanos) {}

    private final Map<Incarnation, Lengthened> lengthened = new HashMap<>();

    long with(Incarnation owner, long nowNanos) {
        Lengthened known = lengthened.get(owner);
        return known == null || known.untilNanos() - nowNanos < 0 ? USUAL_NANOS : known.nanos();
    }

    /** @param allowedNanos the patience with which its message was sent */
    void answered(Incarnation owner, long tookNanos, long allowedNanos, long nowNanos) {
        long needed = Math.min(Math.min(2 * tookNanos, MOST_GROWTH * allowedNanos), LONGEST_NANOS);
        if (needed > USUAL_NANOS && 2 * needed >= with(owner, nowNanos)) {
            long nanos = Math.max(needed, with(owner, nowNanos));
            lengthened.values().removeIf(old -> old.untilNanos() - nowNanos < 0);
            lengthened.put(owner, new Lengthened(nanos, nowNanos + KEPT_NANOS + 2 * nanos));
        }
    }
}
