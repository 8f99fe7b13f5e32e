package io.cleave.core.gossip;

import io.cleave.core.Clock;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Commit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rumours that a process has heard but may not act on yet, which is how slow gossip is rehearsed.
 *
 * <p>Each process has one lag, counted from when a commit was made. A delay for each message wouldn't do: it would add
 * up over the hops, and the quickest of a process's many neighbours would hide it.
 */
final class HeldRumours {
    private static final int MAX_HELD = 4096;

    record Held(Address from, Gossip.Rumour rumour, long dueNanos) {}

    private final Clock clock;
    private final long lagNanos;
    private final TreeMap<Long, Held> byVersion = new TreeMap<>();

    HeldRumours(Clock clock, long lagNanos) {
        this.clock = clock;
        this.lagNanos = lagNanos;
    }

    void add(Address from, Gossip.Rumour rumour) {
        if (rumour.commits().isEmpty()) {
            hold(from, rumour, lagNanos);
        }
        for (Commit commit : rumour.commits()) {
            long ageNanos = Math.max(0, clock.wallMillis() - commit.atMs()) * 1_000_000;
            hold(from, new Gossip.Rumour(commit.version(), List.of(commit)), lagNanos - ageNanos);
        }
    }

    boolean isEmpty() {
        return byVersion.isEmpty();
    }

    /** Removes the oldest version's rumour, if its time has come or it is no news after {@code known}. */
    @Nullable
    Held takeDue(long known) {
        byVersion.headMap(known, true).clear();
        Map.Entry<Long, Held> first = byVersion.firstEntry();
        return first == null || first.getValue().dueNanos() - clock.nanos() > 0
                ? null
                : byVersion.remove(first.getKey());
    }

    private void hold(Address from, Gossip.Rumour rumour, long forNanos) {
        if (byVersion.size() < MAX_HELD) {
            byVersion.merge(
                    rumour.version(),
                    new Held(from, rumour, clock.nanos() + forNanos),
                    (old, fresh) -> old.rumour().commits().isEmpty()
                                    && !fresh.rumour().commits().isEmpty()
                            ? fresh
                            : old);
        }
    }
}
