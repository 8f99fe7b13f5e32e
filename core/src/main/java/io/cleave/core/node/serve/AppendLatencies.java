package io.cleave.core.node.serve;

import io.cleave.core.metrics.LatencyHistogram;
import io.cleave.core.metrics.NodeLatencies;
import io.cleave.core.metrics.PartitionLatency;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Measures how long each partition's appends take, from reaching this node to being acknowledged. */
public final class AppendLatencies {
    private final OwnerState state;
    private final NodeLatencies totals;
    private final List<PartitionLatency> unreported = new ArrayList<>();

    /** As they were at the last table, which the owner's state has already left behind when {@link #tableChanged} is called. */
    private List<LocalPartition> partitions = List.of();

    private Set<Long> splitting = Set.of();
    private long tableVersion;

    public AppendLatencies(OwnerState state, NodeLatencies totals) {
        this.totals = totals;
        this.state = state;
    }

    /** This is on every append's path, and allocates nothing. */
    void answered(List<Append> appends, List<Appended> results, long nanos, long queuedNanos) {
        LocalPartition local = null;
        long records = 0;
        for (int i = 0; i < appends.size(); i++) {
            Append append = appends.get(i);
            if (results.get(i).outcome() == Outcome.OK) {
                records += append.records();
                if (local == null || !local.partition().range().contains(append.hash())) {
                    local = state.partitionOf(append.hash());
                }
                if (local != null) {
                    local.latency.record(nanos, append.records());
                }
            }
        }
        totals.appends().record(nanos, records);
        totals.queue().record(Math.max(0, queuedNanos), records);
    }

    /** Ends the interval of each partition that has gone, or whose split has opened or ended. */
    public void tableChanged() {
        Set<Long> nowSplitting = new HashSet<>();
        state.table().openSplits().forEach(split -> nowSplitting.addAll(split.partitions()));
        for (LocalPartition local : partitions) {
            long id = local.partition().id();
            boolean isKept =
                    local.equals(state.partitionOf(local.partition().range().first()));
            if (!isKept || splitting.contains(id) != nowSplitting.contains(id)) {
                endInterval(local);
            }
        }
        partitions = state.partitions();
        splitting = nowSplitting;
        tableVersion = state.table().version();
    }

    public List<PartitionLatency> report() {
        partitions.forEach(this::endInterval);
        List<PartitionLatency> report = List.copyOf(unreported);
        unreported.clear();
        return report;
    }

    private void endInterval(LocalPartition local) {
        LatencyHistogram histogram = local.latency.drain();
        if (!histogram.counts().isEmpty()) {
            unreported.add(new PartitionLatency(local.partition().id(), tableVersion, histogram));
        }
    }
}
