package io.cleave.server.log.upkeep;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells the nodes that are worth waiting for from those whose copies should be made again elsewhere. */
public final class Absences {
    private final long patienceNanos;
    private final Map<Integer, Long> downSince = new HashMap<>();
    private final Map<Integer, Long> refusingSince = new HashMap<>();

    public Absences(Duration patience) {
        this.patienceNanos = patience.toNanos();
    }

    void refused(int node, long now) {
        refusingSince.putIfAbsent(node, now);
    }

    void accepted(int node) {
        refusingSince.remove(node);
    }

    Set<Integer> lost(Table table, long now) {
        for (Member member : table.members()) {
            if (member.draining()) {
                downSince.put(member.id(), now - patienceNanos);
            } else if (member.live()) {
                downSince.remove(member.id());
            } else {
                downSince.putIfAbsent(member.id(), now);
            }
        }
        // Nothing is sent to a lost node, so one that refused must be given another chance to be found well.
        refusingSince.values().removeIf(since -> now - since > 10 * patienceNanos);
        return Stream.concat(downSince.entrySet().stream(), refusingSince.entrySet().stream())
                .filter(since -> now - since.getValue() >= patienceNanos)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
