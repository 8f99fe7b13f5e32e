package io.cleave.core.sim;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The steps of the protocol that faults and bursts of traffic are aimed at. */
enum ProtocolStep {
    DECIDED,
    JOINED,
    INTENT,
    COPY_ASKED,
    CHUNK_SENT,
    PROGRESS_RECORDED,
    CAUGHT_UP,
    CUTOVER,
    SEAL_ASKED,
    LAST_CHUNK_SENT,
    ADOPTED,
    DONE,
    ABORTED,
    FOLLOWING,
    SUSPECTED,
    EVICTED,
    INHERITED,
    FOLLOWER_INHERITED,
    HOT_NODE_EVICTED,
    MACHINE_EVICTED,
    SILENT_HOLDER_REPLACED,
    LOG_WRITTEN,
    SEALED,
    SERVING,
    REWRITING,
    CONTINUED_AGAIN,
    SOURCE_FENCED;

    /** Those that a cluster of this shape can reach. */
    static List<ProtocolStep> of(ClusterShape shape) {
        Set<ProtocolStep> steps = EnumSet.range(DECIDED, shape.limits().continuesLogs() ? SOURCE_FENCED : LOG_WRITTEN);
        if (shape.limits().continuesLogs()) {
            steps.removeAll(List.of(CHUNK_SENT, LAST_CHUNK_SENT));
        }
        return List.copyOf(steps);
    }
}
