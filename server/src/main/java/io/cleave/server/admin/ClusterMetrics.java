package io.cleave.server.admin;

import io.cleave.core.metrics.ClusterWaits;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.StatusView;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Samples;
import io.cleave.server.store.health.MemberHealth;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** A coordinator's metrics. Only the lease holder describes the cluster, so that scraping them all counts it once. */
final class ClusterMetrics {
    private final Samples samples;

    private ClusterMetrics(Samples samples) {
        this.samples = samples;
    }

    static void collect(Candidate candidate, ScrapedHealth scraped, Samples samples) {
        Optional<ClusterHealth> health = scraped.ifLeading();
        Table table = candidate.table();
        samples.add(Metric.LEASE_HOLDER, health.isPresent());
        samples.add(Metric.FENCE, table.leader().fence());
        samples.add(Metric.TABLE_VERSION, table.version());
        samples.add(Metric.RING_VERSION, table.ringVersion());
        health.ifPresent(new ClusterMetrics(samples)::cluster);
    }

    private void cluster(ClusterHealth health) {
        Table table = health.views().overview().table();
        StatusView status = health.status();
        samples.add(Metric.SERVING, status.serving());
        samples.add(Metric.PROBLEMS, status.problems().size());
        samples.add(Metric.TOPICS, status.topics());
        samples.add(Metric.RETENTION_SECONDS, table.retention().ageMs() / 1000);
        samples.add(Metric.RETENTION_MAX_BYTES, table.retention().maxBytes());
        samples.add(Metric.RECLAIM_AGE_SECONDS, table.logRetention().ageMs() / 1000);
        samples.add(Metric.KEPT_BYTES, health.views().overview().expiry().keptBytes());
        samples.add(
                Metric.EXPIRY_WAITING_SECONDS,
                health.views().overview().expiry().waitedMs() / 1000);
        samples.add(Metric.LOGS_CLOSING, table.evicted().size());
        samples.add(Metric.FALSE_SUSPICIONS, health.views().overview().falseSuspicions());
        samples.add(Metric.POLICY_SPLIT_ABOVE_APPENDS_PER_SECOND, table.policy().splitAbove());
        samples.add(Metric.STORE_ANSWERS, health.confirmed() || health.copies().isPresent());
        partitions(health.views().partitions());
        splits(table);
        samples.add(Metric.COORDINATORS_MISSING, health.symptoms().coordinatorsMissing());
        status.nodes().forEach(this::node);
        status.nodes().forEach(node -> symptoms(node.id(), health.symptoms().of(node.id())));
        slowNodes(health.views().overview().waits());
        health.storeMembers().forEach(this::storeMember);
        health.copies().ifPresent(this::copies);
    }

    private void partitions(List<PartitionView> partitions) {
        for (PartitionView.State state : PartitionView.State.values()) {
            long count = partitions.stream()
                    .filter(partition -> partition.state() == state)
                    .count();
            samples.add(Metric.PARTITIONS, count, label(state));
        }
        samples.add(
                Metric.BUSIEST_PARTITION_APPENDS_PER_SECOND,
                partitions.stream()
                        .mapToDouble(PartitionView::appendsPerSecond)
                        .max()
                        .orElse(0));
        samples.add(
                Metric.APPENDED_BYTES_PER_SECOND,
                partitions.stream().mapToDouble(PartitionView::bytesPerSecond).sum());
    }

    private void splits(Table table) {
        for (Phase phase : List.of(Phase.INTENT, Phase.CUTOVER)) {
            long count = table.splits().stream()
                    .filter(split -> split.phase() == phase)
                    .count();
            samples.add(Metric.OPEN_SPLITS, count, label(phase));
        }
        samples.add(
                Metric.SPLIT_STALLED_SECONDS,
                table.openSplits().stream().mapToLong(Split::stalledMs).max().orElse(0) / 1e3);
        samples.add(
                Metric.LAST_SPLIT_PAUSE_SECONDS,
                table.splits().stream()
                        .filter(split -> split.phase() == Phase.DONE)
                        .reduce((earlier, later) -> later)
                        .map(split -> split.timeline().pauseMicros() / 1e6)
                        .orElse(0.0));
    }

    private void node(NodeView node) {
        int id = node.id();
        samples.add(Metric.NODE_LIVE, node.live(), id);
        samples.add(Metric.NODE_WRITABLE, node.writable(), id);
        samples.add(Metric.NODE_DRAINING, node.draining(), id);
        samples.add(Metric.NODE_RING_VERSION, node.ringVersion(), id);
        samples.add(Metric.NODE_REFUSING_APPENDS, node.refusingAppends(), id);
        samples.add(Metric.NODE_PARTITIONS, node.partitions(), id);
        samples.add(Metric.NODE_TOPICS, node.topics(), id);
        samples.add(Metric.NODE_TOPIC_MEMORY_BYTES, node.topicMemory().usedBytes(), id);
        samples.add(Metric.NODE_TOPIC_MEMORY_LIMIT_BYTES, node.topicMemory().limitBytes(), id);
        samples.add(Metric.NODE_APPENDS_PER_SECOND, node.appendsPerSecond(), id);
        samples.add(Metric.NODE_LOAD, node.load().total(), id);
        if (node.disk().totalBytes() > 0) {
            samples.add(Metric.NODE_DISK_LEVEL, node.disk().level().ordinal(), id);
            samples.add(Metric.NODE_DISK_TOTAL_BYTES, node.disk().totalBytes(), id);
            samples.add(Metric.NODE_DISK_FREE_BYTES, node.disk().freeBytes(), id);
            samples.add(Metric.NODE_DISK_RECORD_BYTES, node.disk().recordBytes(), id);
        }
    }

    private void symptoms(int node, Control.Symptoms symptoms) {
        samples.add(Metric.NODE_UNREACHABLE_PEERS, symptoms.unreachableNodes().size(), node);
        samples.add(Metric.NODE_WRITES_SLOW, symptoms.slowWriteMs() > 0, node);
    }

    private void slowNodes(ClusterWaits waits) {
        Map<Integer, ClusterWaits.Culprit> culprits = new HashMap<>();
        waits.culprits().forEach(culprit -> culprit.nodes().forEach(node -> culprits.put(node, culprit)));
        for (ClusterWaits.OfNode node : waits.nodes()) {
            ClusterWaits.Culprit culprit = culprits.get(node.id());
            samples.add(
                    Metric.NODE_SLOW,
                    culprit == null ? 0 : culprit.waitMicros() / 1e6,
                    node.id(),
                    node.machine(),
                    culprit == null ? "none" : label(culprit.cause()));
        }
    }

    private void storeMember(MemberHealth member) {
        samples.add(Metric.STORE_MEMBER_SERVING, member.isServing(), member.id());
        samples.add(Metric.STORE_MEMBER_SLOW, member.isSlow(), member.id());
    }

    private void copies(CopyReport copies) {
        samples.add(Metric.LEDGERS_SHORT_OF_COPIES, copies.shortLedgers());
        samples.add(Metric.FEWEST_COPIES, copies.fewestCopies());
        samples.add(Metric.LONGEST_UNSCRUBBED_SECONDS, copies.longestUnscrubbedMs() / 1000);
    }

    private static String label(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
