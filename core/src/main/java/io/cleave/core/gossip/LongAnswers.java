package io.cleave.core.gossip;

import io.cleave.core.ring.Address;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a process from sending the same long answer again and again. An asker repeats itself several times a second
 * until it is answered, so with hundreds of askers each slow answer would earn several more, and none would get
 * through.
 */
final class LongAnswers {
    private static final long FIRST_GAP_NANOS = 1_000_000_000;
    private static final long LONGEST_GAP_NANOS = 4 * FIRST_GAP_NANOS;
    private static final int MAX_ASKERS = 4096;

    private record Sent(long theirVersion, long atNanos, long gapNanos) {}

    private final Map<Address, Sent> sent = new HashMap<>();

    /** Whether to answer now. An asker that has moved on has had its last answer, and gets the next at once. */
    boolean maySend(Address asker, long theirVersion, long nowNanos) {
        Sent last = sent.get(asker);
        long gap = FIRST_GAP_NANOS;
        if (last != null && last.theirVersion() == theirVersion) {
            if (nowNanos - last.atNanos() < last.gapNanos()) {
                return false;
            }
            gap = Math.min(LONGEST_GAP_NANOS, 2 * last.gapNanos());
        }
        if (sent.size() >= MAX_ASKERS) {
            sent.clear();
        }
        sent.put(asker, new Sent(theirVersion, nowNanos, gap));
        return true;
    }
}
