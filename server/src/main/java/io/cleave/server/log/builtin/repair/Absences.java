package io.cleave.server.log.builtin.repair;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells the nodes that are worth waiting for from those whose copies should be made again elsewhere. */
public final class Absences {
    private static final int TRIES_PER_TIMEOUT = 4;

    private final long timeoutNanos;
    private final Map<Integer, Long> downSince = new HashMap<>();
    private final Map<Integer, Long> refusingSince = new HashMap<>();

    private final Map<Integer, Long> skippedSince = new HashMap<>();

    public Absences(Duration timeout) {
        this.timeoutNanos = timeout.toNanos();
    }

    void refused(int node, long now) {
        refusingSince.putIfAbsent(node, now);
    }

    void accepted(int node) {
        refusingSince.remove(node);
    }

    boolean any() {
        return !downSince.isEmpty() || !refusingSince.isEmpty();
    }

    Set<Integer> lost(Table table, long now) {
        for (Member member : table.members()) {
            if (member.draining()) {
                downSince.put(member.id(), now - timeoutNanos);
            } else if (member.live()) {
                downSince.remove(member.id());
            } else {
                downSince.putIfAbsent(member.id(), now);
            }
        }
        return overdue(downSince, now);
    }

    /** The nodes that have taken no copies for too long, most likely because their disks are full. */
    Set<Integer> refusing(long now) {
        refusingSince.values().removeIf(since -> now - since > 10 * timeoutNanos);
        Set<Integer> refusing = overdue(refusingSince, now);
        refusing.forEach(node -> skippedSince.putIfAbsent(node, now));
        skippedSince.keySet().retainAll(refusing);
        // Nothing is sent to such a node, so it is left out of one answer now and then, to be found well.
        skippedSince.values().removeIf(since -> now - since >= timeoutNanos / TRIES_PER_TIMEOUT);
        Set<Integer> skipped = Set.copyOf(skippedSince.keySet());
        refusing.forEach(node -> skippedSince.putIfAbsent(node, now));
        return skipped;
    }

    private Set<Integer> overdue(Map<Integer, Long> times, long now) {
        return times.entrySet().stream()
                .filter(since -> now - since.getValue() >= timeoutNanos)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
