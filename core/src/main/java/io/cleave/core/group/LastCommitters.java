package io.cleave.core.group;

import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ordering.LateRule;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Over which connection each offset was last committed by a client that is no member, under this coordinator. A full record of changes
 * doubts every connection, and this lets those go on that have their partitions to themselves.
 */
final class LastCommitters {
    private record Commit(ClientConnection over, long atNanos) {}

    private final Map<OffsetKey, Commit> last = new HashMap<>();

    /** @param stored all that the group has offsets for */
    void note(Collection<OffsetKey> keys, ClientConnection over, long nowNanos, Set<OffsetKey> stored) {
        Commit commit = new Commit(over, nowNanos);
        keys.stream().filter(stored::contains).forEach(key -> last.put(key, commit));
    }

    void forget(OffsetKey key) {
        last.remove(key);
    }

    /** Whether another connection may have committed one of them since the rule's request was sent. */
    boolean mayHaveOvertaken(Collection<OffsetKey> keys, LateRule rule) {
        return keys.stream()
                .map(last::get)
                .anyMatch(commit -> commit == null
                        ? rule.mayPrecedeTenure()
                        : !commit.over().isSameAs(rule.attempt().connection()) && rule.mayFollow(commit.atNanos()));
    }
}
