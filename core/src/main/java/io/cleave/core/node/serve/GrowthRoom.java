package io.cleave.core.node.serve;

import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.table.Partition;
import io.cleave.core.topic.TopicMemory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the producers and offsets of a full node from using up its reserve for failovers. They share {@link TopicMemory#growthBytes} above
 * its limit. An heir has as much above what it holds, since the writers that it has inherited may restart.
 */
public final class GrowthRoom {
    /** A tenant may take so many times what it leaves to the others. */
    private static final int TAKEN_PER_LEFT = 3;

    /** Tenants get equal parts of this fraction of the room even if it is gone, since some growth of their neighbours is never refused. */
    private static final int ASSURED = TAKEN_PER_LEFT + 1;

    /** No token has this name. */
    private static final String NOBODY = "";

    private static final long REPORT_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final TopicMemory memory;
    private final Map<String, Long> takenByTenant = new HashMap<>();

    /** Where the room begins. */
    private long floorBytes;

    private long nextReportNanos = Long.MIN_VALUE;

    public GrowthRoom(OwnerState state, NodeEnvironment environment, TopicMemory memory) {
        this.state = state;
        this.environment = environment;
        this.memory = memory;
        floorBytes = memory.limitBytes();
    }

    /** A restart renews nothing, unless the node has come back with more than it could have grown to. */
    public void adopted(Partition partition) {
        long held = state.topics.heapBytes();
        if (held > memory.grownBytes()
                || partition.lineage().stream().anyMatch(each -> each.holder().node() != state.self.node())) {
            floorBytes = Math.max(memory.limitBytes(), held);
            takenByTenant.clear();
        }
    }

    /** What an heir gives away or forgets goes back to its reserve. */
    public void step() {
        long held = state.topics.heapBytes();
        if (held < floorBytes) {
            floorBytes = Math.max(memory.limitBytes(), held);
            takenByTenant.clear();
        }
    }

    /** The caller must refuse the request if this says no. */
    boolean admits(@Nullable String tenant, long bytes) {
        long used = state.topics.heapBytes() + bytes - floorBytes;
        long taken = Math.min(used, takenByTenant.getOrDefault(Objects.requireNonNullElse(tenant, NOBODY), 0L) + bytes);
        long left = memory.growthBytes() - used;
        long assured = state.table().tokens().isEmpty()
                ? 0
                : memory.growthBytes() / ASSURED / Math.max(1, takenByTenant.size());
        if ((tenant == null ? left >= 0 : taken <= TAKEN_PER_LEFT * left) || taken <= assured) {
            return true;
        }
        long now = environment.clock().nanos();
        if (now >= nextReportNanos) {
            nextReportNanos = now + REPORT_INTERVAL_NANOS;
            environment
                    .events()
                    .accept("refused new producers or offsets" + (tenant == null ? "" : " of the token " + tenant)
                            + ", which would take the reserve for failovers; add a node or heap, or delete topics");
        }
        return false;
    }

    /** After the change. The bytes are negative for what was freed. */
    void took(@Nullable String tenant, long bytes) {
        if (state.topics.heapBytes() > floorBytes) {
            String key = Objects.requireNonNullElse(tenant, NOBODY);
            takenByTenant.put(key, Math.max(0, takenByTenant.getOrDefault(key, 0L) + bytes));
        }
    }
}
