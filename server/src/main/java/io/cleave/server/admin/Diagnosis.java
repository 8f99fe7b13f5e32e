package io.cleave.server.admin;

import io.cleave.core.coordinator.Overview;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.PartitionView.State;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Says in plain words what is wrong with the cluster, the worst first. */
final class Diagnosis {
    private static final long WORRYING_SILENCE_MS = 2000;
    private static final long WORRYING_STALL_MS = 3000;
    private static final int NAMED = 8;

    private final Overview overview;
    private final List<PartitionView> partitions;
    private final List<NodeView> nodes;

    Diagnosis(Overview overview, List<PartitionView> partitions, List<NodeView> nodes) {
        this.overview = overview;
        this.partitions = partitions;
        this.nodes = nodes;
    }

    static boolean isHeard(long silentMs) {
        return silentMs >= 0 && silentMs < WORRYING_SILENCE_MS;
    }

    boolean isServing() {
        return in(State.OFFLINE).isEmpty() && in(State.RECOVERING).isEmpty();
    }

    List<String> problems() {
        List<String> problems = new ArrayList<>();
        name("partition", in(State.OFFLINE), "no owner that answers, so appends wait", problems);
        name("partition", in(State.RECOVERING), "a new owner is taking over, and appends wait for it", problems);
        overview.waitingFor().stream().limit(NAMED).forEach(problems::add);
        name(
                "node",
                nodes(node -> !node.live() && !node.draining()),
                "down; start again, or drain if gone for good",
                problems);
        name(
                "node",
                nodes(node -> node.live() && !isHeard(node.silentMs())),
                "silent, and to be evicted once any grace is over and there is an heir",
                problems);
        name(
                "node",
                nodes(node -> node.live() && isHeard(node.silentMs()) && !canWrite(node)),
                "can't write the log, which needs the store and bookies on three machines",
                problems);
        for (Split split : overview.table().openSplits()) {
            if (split.stalledMs() >= WORRYING_STALL_MS) {
                problems.add("split %d: no progress for %d s; at its deadline it will be %s"
                        .formatted(
                                split.id(),
                                split.stalledMs() / 1000,
                                split.phase() == Phase.INTENT ? "aborted" : "forced through"));
            }
        }
        return problems;
    }

    private boolean canWrite(NodeView node) {
        Overview.NodeReport report = overview.nodes().get(node.id());
        return report != null && report.writable() && report.logStalledMs() < WORRYING_STALL_MS;
    }

    private List<Long> in(State state) {
        return partitions.stream()
                .filter(partition -> partition.state() == state)
                .map(PartitionView::id)
                .toList();
    }

    private List<Integer> nodes(Predicate<NodeView> condition) {
        return nodes.stream().filter(condition).map(NodeView::id).toList();
    }

    private static void name(String noun, List<?> ids, String trouble, List<String> problems) {
        if (!ids.isEmpty()) {
            String first = ids.stream().limit(NAMED).map(String::valueOf).collect(Collectors.joining(", "));
            String rest = ids.size() > NAMED ? " and " + (ids.size() - NAMED) + " more" : "";
            problems.add("%s%s %s%s: %s".formatted(noun, ids.size() > 1 ? "s" : "", first, rest, trouble));
        }
    }
}
