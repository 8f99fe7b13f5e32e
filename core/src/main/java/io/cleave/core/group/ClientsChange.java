package io.cleave.core.group;

import io.cleave.core.ordering.Attempt;
import java.util.List;
import java.util.Map;

/**
 * A request that may change a group, as it came over a client's connection.
 *
 * @param topicsEndedBy for those of a commit's topics whose names have lately been deleted, when that was at the latest, by
 *     the same clock as the attempt
 * @param missing the partitions that have been left out of a commit, since they don't exist
 * @param knowsStandIns whether the client may have been shown an evicted node at this one's address
 */
public record ClientsChange<R>(
        GroupRequest<R> request,
        Attempt attempt,
        Map<String, Long> topicsEndedBy,
        List<OffsetKey> missing,
        boolean knowsStandIns) {
    public ClientsChange(
            GroupRequest<R> request, Attempt attempt, Map<String, Long> topicsEndedBy, List<OffsetKey> missing) {
        this(request, attempt, topicsEndedBy, missing, false);
    }

    public ClientsChange(GroupRequest<R> request, Attempt attempt, Map<String, Long> topicsEndedBy) {
        this(request, attempt, topicsEndedBy, List.of());
    }

    public ClientsChange<R> knowingStandIns(boolean knows) {
        return new ClientsChange<>(request, attempt, topicsEndedBy, missing, knows);
    }
}
