package io.cleave.core.coordinator.failover;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes a partition away from an heir that has found it too large, once another node has room. Only an eviction can do
 * that, since the heir might yet adopt it. Until then the heir serves all that it has.
 */
public final class OverfullHeirs {
    private static final long LOOK_EVERY_MS = 500;

    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final Map<Incarnation, List<Partition>> tooLarge = new LinkedHashMap<>();
    private long lookedAt;

    public OverfullHeirs(TermClock time, FailureDetector failureDetector, PartitionLoads loads) {
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
    }

    public void heard(Control.Heartbeat heartbeat, TableIndex index) {
        tooLarge.remove(heartbeat.from());
        for (Control.CopyProgress copy : heartbeat.copies()) {
            Partition partition = copy.lackingBytes() == 0 ? null : index.partition(copy.partition());
            if (partition != null && !partition.isSettled() && partition.owner().equals(heartbeat.from())) {
                // The figure errs upwards, and mustn't keep an empty node from trying.
                loads.foundToTake(
                        partition,
                        Math.min(copy.lackingBytes(), heartbeat.memory().capacityBytes()));
                tooLarge.computeIfAbsent(heartbeat.from(), heir -> new ArrayList<>())
                        .add(partition);
            }
        }
    }

    public void relieve(CommitDraft draft, TableIndex index) {
        tooLarge.keySet().removeIf(heir -> !index.table().isLive(heir));
        if (tooLarge.isEmpty() || failureDetector.inGrace() || time.since(lookedAt) < LOOK_EVERY_MS) {
            return;
        }
        lookedAt = time.now();
        Placement placement = new Placement(index, failureDetector, loads);
        tooLarge.values().stream()
                .flatMap(List::stream)
                .filter(partition -> fitsElsewhere(partition, placement))
                .map(Partition::owner)
                .findFirst()
                .ifPresent(heir -> {
                    draft.evict(index.memberOf(heir), "it has no memory for what it was to inherit");
                    draft.onLanding(() -> failureDetector.evictedAsStuck(heir));
                });
    }

    public List<String> waitingFor() {
        return tooLarge.values().stream()
                .flatMap(List::stream)
                .limit(Overview.WAITS_NAMED)
                .map(partition ->
                        "partition %d doesn't fit in node %d's memory; start its last owner again, or add a node"
                                .formatted(partition.id(), partition.owner().node()))
                .toList();
    }

    private boolean fitsElsewhere(Partition partition, Placement placement) {
        return placement.roomiestFirst(loads.weightOf(partition)).stream()
                .anyMatch(member -> member.id() != partition.owner().node()
                        && !failureDetector.gotStuckOn(partition, member.id())
                        && placement.canInherit(member, partition));
    }
}
