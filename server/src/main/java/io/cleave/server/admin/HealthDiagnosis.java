package io.cleave.server.admin;

import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.metrics.ClusterWaits;
import io.cleave.core.protocol.Control.Symptoms;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.PartitionView.State;
import io.cleave.server.health.ClusterSymptoms;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Says in plain words what is wrong with the cluster, the worst first. */
final class HealthDiagnosis {
    private static final long WORRYING_SILENCE_MS = 2000;
    private static final long WORRYING_STALL_MS = 3000;
    private static final int WORRYING_TOPIC_MEMORY_PERCENT = 90;
    private static final String MORE_TOPIC_MEMORY = "move partitions away, add nodes, delete topics or raise -Xmx";
    private static final int NAMED = 8;
    private static final String DISK_REMEDY = "; add space or nodes, or keep less with 'cleave retention set'";

    private final Overview overview;
    private final List<PartitionView> partitions;
    private final List<NodeView> nodes;

    HealthDiagnosis(Overview overview, List<PartitionView> partitions, List<NodeView> nodes) {
        this.overview = overview;
        this.partitions = partitions;
        this.nodes = nodes;
    }

    static boolean isHeard(long silentMs) {
        return silentMs >= 0 && silentMs < WORRYING_SILENCE_MS;
    }

    boolean isServing() {
        return in(State.OFFLINE).isEmpty()
                && in(State.RECOVERING).isEmpty()
                && refusingAppends().isEmpty()
                && nodes(node -> node.partitions() > 0 && !canWrite(node)).isEmpty();
    }

    List<String> problems() {
        List<String> problems = new ArrayList<>();
        name("partition", in(State.OFFLINE), "no owner that answers, so appends wait", problems);
        name("partition", in(State.RECOVERING), "a new owner is taking over, and appends wait for it", problems);
        name("node", refusingAppends(), "appends are refused, because too few disks have room; reads go on", problems);
        name("node", withDisk(DiskUsage.Level.FULL), "disk full, so it takes no new copies" + DISK_REMEDY, problems);
        name("node", withDisk(DiskUsage.Level.LOW), "disk nearly full" + DISK_REMEDY, problems);
        overview.waitingFor().stream().limit(Overview.WAITS_NAMED).forEach(problems::add);
        problems.addAll(overview.expiry().holdUps());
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
        name(
                "node",
                nodes(node -> node.topicMemory().percentUsed() >= 100),
                "no memory for more topics, so new ones are refused; " + MORE_TOPIC_MEMORY,
                problems);
        name(
                "node",
                nodes(node -> isNearlyFull(node.topicMemory().percentUsed())),
                "over " + WORRYING_TOPIC_MEMORY_PERCENT + "% of the memory for topics is used; " + MORE_TOPIC_MEMORY,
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

    static List<String> ofSymptoms(ClusterSymptoms symptoms) {
        List<String> problems = new ArrayList<>();
        name(
                "node",
                reporting(symptoms, each -> each.lossReports() > 0),
                "acknowledged records may be lost; read the report in data.dir/losses there, and delete it once that is dealt with",
                problems);
        name(
                "node",
                reporting(symptoms, Symptoms::cutFromStore),
                "no connection to the store, so the log can't move to other disks",
                problems);
        name(
                "coordinator",
                symptoms.coordinatorsCutFromStore(),
                "no connection to the store, so it can't take the lease",
                problems);
        reporting(symptoms, each -> !each.unreachableNodes().isEmpty()).stream()
                .limit(NAMED)
                .forEach(node -> problems.add(
                        "node %d: can't connect to nodes %s, although they are live; check the network between them"
                                .formatted(node, symptoms.of(node).unreachableNodes())));
        long slowestMs = symptoms.byNode().values().stream()
                .mapToLong(Symptoms::slowWriteMs)
                .max()
                .orElse(0);
        name(
                "node",
                reporting(symptoms, each -> each.slowWriteMs() > 0),
                "writes to the log are slow, up to " + slowestMs
                        + " ms, and appends wait for them; check the network and the disks",
                problems);
        name(
                "node",
                reporting(symptoms, Symptoms::diskHangs),
                "its disk doesn't answer, so the copies on it can't be relied on; it exits after a minute of that",
                problems);
        name(
                "node",
                reporting(symptoms, each -> each.expiry().fails() && !each.cutFromStore()),
                "nothing expires for now, so disks may fill; its log says why",
                problems);
        name(
                "node",
                reporting(symptoms, each -> each.expiry().awaitsBackup()),
                "its disk is over the size limit and may fill, because the newest backup needs its oldest entries; take another"
                        + " with 'cleave table backup', or give it up with 'cleave table forget-backup'",
                problems);
        name(
                "node",
                reporting(symptoms, each -> each.turnedAway().lists()),
                "Kafka clients that ask for all topics are refused, since there are too many, so Sarama and aiokafka can't start;"
                        + " leave the largest prefix out of the list with 'cleave family add PREFIX --unlisted'",
                problems);
        name(
                "node",
                reporting(symptoms, each -> each.turnedAway().connections()),
                "new clients are refused, since it has all the connections that it may have, and none is idle; put producers behind gateways,"
                        + " and for consumers give the node more memory, or add nodes",
                problems);
        reporting(symptoms, each -> !each.feedTrouble().isEmpty()).stream()
                .collect(Collectors.groupingBy(
                        node -> symptoms.of(node).feedTrouble(), TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .limit(NAMED)
                .forEach(trouble -> name("node", trouble.getValue(), trouble.getKey(), problems));
        if (symptoms.coordinatorsMissing() > 0) {
            problems.add("only %d of %d coordinators are heard, at %s; start the others, or lower coordinator.count"
                    .formatted(
                            symptoms.coordinatorsHeard().size(),
                            symptoms.coordinatorsHeard().size() + symptoms.coordinatorsMissing(),
                            symptoms.coordinatorsHeard()));
        }
        return problems;
    }

    /** A slow machine is no problem while appends go round it. If they can't, the nodes that report slow writes may only be its victims. */
    static List<String> causesOfSlowWrites(ClusterSymptoms symptoms, ClusterWaits waits) {
        return reporting(symptoms, each -> each.slowWriteMs() > 0).isEmpty()
                ? List.of()
                : waits.culprits().stream()
                        .limit(NAMED)
                        .map(culprit -> culprit.describe() + ", which is a likely cause of the slow writes")
                        .toList();
    }

    private static List<Integer> reporting(ClusterSymptoms symptoms, Predicate<Symptoms> condition) {
        return symptoms.byNode().keySet().stream()
                .filter(node -> condition.test(symptoms.of(node)))
                .toList();
    }

    private static boolean isNearlyFull(long percent) {
        return percent >= WORRYING_TOPIC_MEMORY_PERCENT && percent < 100;
    }

    private List<Integer> refusingAppends() {
        return nodes(node -> node.refusingAppends() && node.partitions() > 0);
    }

    private List<Integer> withDisk(DiskUsage.Level level) {
        return nodes(node -> node.disk().level() == level && !node.draining());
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

    static void name(String noun, List<?> ids, String trouble, List<String> problems) {
        if (!ids.isEmpty()) {
            String first = ids.stream().limit(NAMED).map(String::valueOf).collect(Collectors.joining(", "));
            String rest = ids.size() > NAMED ? " and " + (ids.size() - NAMED) + " more" : "";
            problems.add("%s%s %s%s: %s".formatted(noun, ids.size() > 1 ? "s" : "", first, rest, trouble));
        }
    }
}
