package io.cleave.core.coordinator.state;

import io.cleave.core.load.Heaviest;
import io.cleave.core.metrics.ClusterWaits;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicMemory;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the lease holder knows at one moment, for people.
 *
 * @param nodes by id, the live members that it has heard from
 * @param loads by partition id, the last that was measured
 * @param heaviest of each node
 * @param waitingFor in plain words, what keeps it from repairing something
 * @param formats who can read which format level, the oldest first
 * @param falseSuspicions how often in this term heirs were warned of a node that was then heard again
 */
public record Overview(
        Table table,
        Map<Integer, NodeReport> nodes,
        Map<Long, Control.PartitionLoad> loads,
        List<Heaviest> heaviest,
        List<String> waitingFor,
        Reasoning policy,
        List<FormatSupport> formats,
        long falseSuspicions,
        Expiry expiry,
        ClusterWaits waits) {
    /** People are shown no more of {@code waitingFor} than this. */
    public static final int WAITS_NAMED = 8;

    /** An evicted owner hears nothing, but can acknowledge changes until its log is closed. */
    public boolean allWhoCanWriteKnow(long tableVersion) {
        return table.evicted().isEmpty()
                && table.members().stream()
                        .filter(Member::live)
                        .map(member -> nodes.get(member.id()))
                        .allMatch(report -> report != null && report.tableVersion() >= tableVersion);
    }

    /** For each node, whose copies of the ledger that it is writing lack entries. */
    public Map<Integer, List<Integer>> laggingByWriter() {
        return nodes.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, node -> node.getValue().storage().laggingNodes()));
    }

    /** What the policy made of the cluster when it last looked, and, oldest first, what it has done in this term. */
    public record Reasoning(List<String> reasons, List<Deed> deeds) {}

    /**
     * @param keptBytes about how many live bytes owners keep beyond their logs' lives, each counted once
     * @param waitedMs for how long a round has been waiting for owners
     * @param holdUps in plain words, what holds expiry back
     */
    public record Expiry(long keptBytes, long waitedMs, List<String> holdUps, boolean hasObjectStore) {
        public static final Expiry UNHINDERED = new Expiry(0, 0, List.of(), false);
    }

    public record Deed(long atMs, String what) {}

    public record NodeReport(
            long silentMs,
            boolean writable,
            long logStalledMs,
            long tableVersion,
            long ringVersion,
            TopicMemory memory,
            Control.Storage storage) {}
}
