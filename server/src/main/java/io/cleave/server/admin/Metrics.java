package io.cleave.server.admin;

import io.cleave.core.coordinator.Overview;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.StatusView;
import io.cleave.server.log.upkeep.CopyReport;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * The cluster in Prometheus's text format. Nothing is labelled by topic or by partition: there are millions of the
 * one, and the other's ids change with every split.
 */
final class Metrics {
    private final StringBuilder out = new StringBuilder();

    private Metrics(Table table, boolean leading) {
        gauge("lease_holder", "Whether this coordinator holds the lease.", leading ? 1 : 0);
        gauge(
                "fence",
                "The newest fence known here. It rises whenever the lease changes hands.",
                table.leader().fence());
        gauge("table_version", "The newest version of the table known here.", table.version());
        gauge("ring_version", "The newest version of the ring known here.", table.ringVersion());
    }

    static String ofStandby(Table table) {
        return new Metrics(table, false).out.toString();
    }

    static String ofLeaseHolder(Overview overview, Optional<CopyReport> copies) {
        Views views = new Views(overview);
        StatusView status = views.status();
        Metrics metrics = new Metrics(overview.table(), true);
        metrics.gauge("serving", "Whether every partition is being served.", status.serving() ? 1 : 0);
        metrics.gauge(
                "problems",
                "How many problems cleave status reports, apart from those with copies.",
                status.problems().size());
        metrics.gauge("topics", "Topics in the cluster.", status.topics());
        metrics.gauge(
                "logs_closing",
                "Evicted incarnations whose partitions have no heirs yet.",
                overview.table().evicted().size());
        metrics.partitions(views.partitions());
        metrics.nodes(status.nodes());
        metrics.splits(overview.table());
        metrics.gauge(
                "policy_split_above_appends_per_second",
                "The policy's limit for a partition, or 0 if it is off.",
                overview.table().policy().splitAbove());
        metrics.gauge(
                "store_answers", "Whether the lease holder could read from the store.", copies.isPresent() ? 1 : 0);
        copies.ifPresent(metrics::copies);
        return metrics.out.toString();
    }

    private void partitions(List<PartitionView> partitions) {
        header("partitions", "Partitions, by state.");
        for (PartitionView.State state : PartitionView.State.values()) {
            sample("partitions", "state", state.name().toLowerCase(Locale.ROOT), (double) partitions.stream()
                    .filter(partition -> partition.state() == state)
                    .count());
        }
        gauge(
                "busiest_partition_appends_per_second",
                "The load of the busiest partition.",
                partitions.stream()
                        .mapToDouble(PartitionView::appendsPerSecond)
                        .max()
                        .orElse(0));
        gauge(
                "appended_bytes_per_second",
                "The bytes appended in the whole cluster.",
                partitions.stream().mapToDouble(PartitionView::bytesPerSecond).sum());
    }

    private void copies(CopyReport copies) {
        gauge("ledgers_short_of_copies", "Ledgers with fewer than three checked copies.", copies.shortLedgers());
        gauge("fewest_copies", "The fewest checked copies that any ledger has.", copies.fewestCopies());
        gauge(
                "longest_unscrubbed_seconds",
                "The longest that any copy has gone without being read back from its disk.",
                copies.longestUnscrubbedMs() / 1000);
    }

    private void nodes(List<NodeView> nodes) {
        perNode("node_live", "Whether the table lists the node as live.", nodes, node -> node.live() ? 1 : 0);
        perNode("node_writable", "Whether the node's log has taken a write.", nodes, node -> node.writable() ? 1 : 0);
        perNode("node_draining", "Whether an operator is draining the node.", nodes, node -> node.draining() ? 1 : 0);
        perNode("node_ring_version", "The ring that the node last reported using.", nodes, NodeView::ringVersion);
        perNode("node_partitions", "Partitions that the node owns.", nodes, NodeView::partitions);
        perNode("node_appends_per_second", "The node's load.", nodes, NodeView::appendsPerSecond);
    }

    private void splits(Table table) {
        header("open_splits", "Splits, moves and merges under way, by phase.");
        for (Phase phase : List.of(Phase.INTENT, Phase.CUTOVER)) {
            sample("open_splits", "phase", phase.name().toLowerCase(Locale.ROOT), (double) table.splits().stream()
                    .filter(split -> split.phase() == phase)
                    .count());
        }
        gauge(
                "split_stalled_seconds",
                "The longest that an open split has gone without progress.",
                table.openSplits().stream().mapToLong(Split::stalledMs).max().orElse(0) / 1e3);
        gauge(
                "last_split_pause_seconds",
                "How long appends were held in the hand-over that finished last.",
                table.splits().stream()
                        .filter(split -> split.phase() == Phase.DONE)
                        .map(Split::timeline)
                        .reduce((earlier, later) -> later)
                        .map(timeline -> timeline.pauseMicros() / 1e6)
                        .orElse(0.0));
    }

    private void perNode(String name, String help, List<NodeView> nodes, ToDoubleFunction<NodeView> value) {
        header(name, help);
        nodes.forEach(node -> sample(name, "node", String.valueOf(node.id()), value.applyAsDouble(node)));
    }

    private void gauge(String name, String help, Number value) {
        header(name, help);
        out.append("cleave_%s %s\n".formatted(name, value));
    }

    private void header(String name, String help) {
        out.append("# HELP cleave_%s %s\n# TYPE cleave_%1$s gauge\n".formatted(name, help));
    }

    private void sample(String name, String label, String labelValue, double value) {
        out.append("cleave_%s{%s=\"%s\"} %s\n".formatted(name, label, labelValue, value));
    }
}
