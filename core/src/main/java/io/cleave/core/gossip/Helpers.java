package io.cleave.core.gossip;

import io.cleave.core.ring.Address;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * Shares long answers out. A process gives only so many in a short time, and passes further questions to those whom it
 * has just answered. They do the same, so a table reaches a thousand askers down a tree of three or four levels.
 */
final class Helpers {
    /** A change or a row of the table is some 40 bytes, so a process sends about 10 MB a second at most. */
    private static final long NANOS_PER_ROW = 4_000;

    private static final long BURST_NANOS = 500_000_000;

    /** So many answers can be given at once, however long they are. */
    static final int LEAST_FAN_OUT = 8;

    private static final int MAX_KEPT = 32;

    /** @param after it was sent the commits that follow this version, or the whole table if this is its new version */
    private record Helper(Address peer, long after) {}

    private final Deque<Helper> helpers = new ArrayDeque<>();
    private long busyUntilNanos;

    Helpers(long nowNanos) {
        busyUntilNanos = nowNanos;
    }

    /** Whom to pass a question to, if this process has answered enough for now. Best is one that has the right commits. */
    Optional<Address> insteadOfAnswering(Address asker, long theirVersion, long nowNanos) {
        if (busyUntilNanos - nowNanos < BURST_NANOS) {
            return Optional.empty();
        }
        Optional<Helper> next = helpers.stream()
                .filter(helper -> !helper.peer().equals(asker))
                .min((one, other) -> Boolean.compare(one.after() > theirVersion, other.after() > theirVersion));
        next.ifPresent(helper -> {
            helpers.remove(helper);
            helpers.addLast(helper);
        });
        return next.map(Helper::peer);
    }

    void answered(Address asker, long commitsAfter, int rows, long nowNanos) {
        if (busyUntilNanos - nowNanos < 0) {
            busyUntilNanos = nowNanos;
            helpers.clear();
        }
        busyUntilNanos += Math.min(rows * NANOS_PER_ROW, BURST_NANOS / LEAST_FAN_OUT);
        helpers.removeIf(helper -> helper.peer().equals(asker));
        helpers.addLast(new Helper(asker, commitsAfter));
        if (helpers.size() > MAX_KEPT) {
            helpers.removeFirst();
        }
    }
}
