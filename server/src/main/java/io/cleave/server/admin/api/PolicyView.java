package io.cleave.server.admin.api;

import io.cleave.core.coordinator.state.Overview;
import java.util.List;
import java.util.Objects;

/**
 * The policy that splits and merges by itself, and its reasoning.
 *
 * @param pinned the partitions that it leaves where they are
 * @param reasons what it made of the cluster when it last looked, which it does twice a second
 * @param deeds oldest first, what it has asked for under this lease holder
 */
public record PolicyView(
        boolean enabled,
        int splitAbove,
        int mergeBelow,
        long windowMs,
        long cooldownMs,
        int atOnce,
        List<Long> pinned,
        List<String> reasons,
        List<Overview.Deed> deeds) {
    public PolicyView {
        // A lease holder of an earlier version leaves it out.
        pinned = Objects.requireNonNullElse(pinned, List.of());
    }
}
