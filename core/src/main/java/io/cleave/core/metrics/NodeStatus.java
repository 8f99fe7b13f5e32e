package io.cleave.core.metrics;

import java.util.Optional;

/**
 * What a node says of itself at one moment.
 *
 * @param writable whether it has joined, and its log has taken a write
 * @param serving whether it serves any partition
 * @param logStalledMs for how long its log has had writes waiting and made none durable
 */
public record NodeStatus(
        boolean writable, boolean serving, boolean leaving, boolean refusingAppends, long logStalledMs) {
    public static final NodeStatus NOT_JOINED = new NodeStatus(false, false, false, false, 0);
    public static final long STALLED_AFTER_MS = 3000;

    /** Why clients shouldn't be sent here, if there is a reason. */
    public Optional<String> problem() {
        if (leaving) {
            return Optional.of("it is stopping");
        }
        if (!writable) {
            return Optional.of("it hasn't joined the cluster, or its log hasn't taken a write yet");
        }
        if (logStalledMs >= STALLED_AFTER_MS) {
            return Optional.of("its log has made nothing durable for " + logStalledMs / 1000 + " s");
        }
        return refusingAppends ? Optional.of("it refuses appends, because too few disks have room") : Optional.empty();
    }
}
