package io.cleave.server.admin;

import com.google.common.base.Suppliers;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.load.Heaviest;
import io.cleave.core.load.Load;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicInfo;
import io.cleave.core.topic.TopicMemory;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.ClusterLoadView;
import io.cleave.server.admin.api.FormatView;
import io.cleave.server.admin.api.LoadView;
import io.cleave.server.admin.api.LocationView;
import io.cleave.server.admin.api.NamedLoadView;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.PartitionView.State;
import io.cleave.server.admin.api.PolicyView;
import io.cleave.server.admin.api.SplitView;
import io.cleave.server.admin.api.StatusView;
import io.cleave.server.admin.api.TopicMemoryView;
import io.cleave.server.admin.http.HttpCall;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns the lease holder's overview into the API's records, on the callers' threads. The costly ones are made once. */
final class Views {
    private static final PartitionLoad UNMEASURED = new PartitionLoad(0, 0, 0, 0, Load.NONE, NamedLoad.NONE);
    private static final Overview.NodeReport UNHEARD =
            new Overview.NodeReport(-1, false, 0, 0, 0, new TopicMemory(0), Control.Storage.UNKNOWN);

    private static final int HEAVIEST_NAMED = 20;

    private final Overview overview;
    private final Table table;
    private final Set<Long> copying;
    private final Supplier<List<PartitionView>> allPartitions = Suppliers.memoize(this::listPartitions);
    private final Supplier<StatusView> status = Suppliers.memoize(this::diagnose);

    Views(Overview overview) {
        this.overview = overview;
        this.table = overview.table();
        this.copying = table.openSplits().stream().map(Split::parent).collect(Collectors.toSet());
    }

    Overview overview() {
        return overview;
    }

    StatusView status() {
        return status.get();
    }

    private StatusView diagnose() {
        List<PartitionView> partitions = partitions();
        Map<Integer, List<PartitionView>> byOwner =
                partitions.stream().collect(Collectors.groupingBy(PartitionView::owner));
        List<NodeView> nodes = table.members().stream()
                .map(member -> node(member, byOwner.getOrDefault(member.id(), List.of())))
                .toList();
        HealthDiagnosis diagnosis = new HealthDiagnosis(overview, partitions, nodes);
        List<String> problems = diagnosis.problems();
        return new StatusView(
                table.clusterId(),
                diagnosis.isServing(),
                problems.isEmpty(),
                problems,
                table.leader().name(),
                table.leader().admin().toString(),
                table.leader().fence(),
                table.version(),
                table.ringVersion(),
                partitions.size(),
                partitions.stream().mapToLong(PartitionView::topics).sum(),
                partitions.stream().mapToDouble(PartitionView::appendsPerSecond).sum(),
                clusterLoad(partitions, nodes),
                table.openSplits().size(),
                format(),
                nodes,
                false);
    }

    private ClusterLoadView clusterLoad(List<PartitionView> partitions, List<NodeView> nodes) {
        DoubleSummaryStatistics ofNodes = nodes.stream()
                .filter(node -> node.live() && !node.draining())
                .mapToDouble(node -> node.load().total())
                .summaryStatistics();
        Heaviest heaviest = Heaviest.of(overview.heaviest(), HEAVIEST_NAMED);
        return new ClusterLoadView(
                loadOf(partitions),
                ofNodes.getSum() > 0 ? ofNodes.getMax() / ofNodes.getAverage() : 0,
                NamedLoadView.of(heaviest.topics()),
                NamedLoadView.of(heaviest.tenants()));
    }

    private LoadView loadOf(List<PartitionView> partitions) {
        return LoadView.of(partitions.stream()
                .map(partition -> overview.loads()
                        .getOrDefault(partition.id(), UNMEASURED)
                        .load())
                .reduce(Load.NONE, Load::plus));
    }

    List<PartitionView> partitions() {
        return allPartitions.get();
    }

    private List<PartitionView> listPartitions() {
        return table.partitions().stream().map(this::partition).toList();
    }

    /** Those that reach into a stretch of the ring, or only the busiest of them, which spares the console thousands. */
    List<PartitionView> partitions(HttpCall call) {
        long first = call.parameter("first").map(Orders::hash).orElse(Long.MIN_VALUE);
        long last = call.parameter("last").map(Orders::hash).orElse(Long.MAX_VALUE);
        Stream<Partition> within = table.partitions().stream()
                .filter(each ->
                        each.range().first() <= last && first <= each.range().last());
        Comparator<Partition> byLoad = Comparator.comparingDouble(each ->
                overview.loads().getOrDefault(each.id(), UNMEASURED).load().total());
        return call.parameter("busiest")
                .map(count -> within.sorted(byLoad.reversed()).limit(HttpCall.number(count, "'busiest'")))
                .orElse(within)
                .map(this::partition)
                .toList();
    }

    FormatView format() {
        return new FormatView(table.formatLevel(), overview.formats().get(0).newestLevel(), overview.formats());
    }

    PolicyView policy() {
        Policy policy = table.policy();
        return new PolicyView(
                policy.hasLimits() || policy.relievesAt(table.formatLevel()),
                policy.splitAbove(),
                policy.mergeBelow(),
                policy.windowMs(),
                policy.cooldownMs(),
                policy.atOnce(),
                table.partitions().stream()
                        .filter(partition -> policy.isPinned(partition.range()))
                        .map(Partition::id)
                        .toList(),
                overview.policy().reasons(),
                overview.policy().deeds());
    }

    NodeView node(Member member) {
        return node(
                member,
                partitions().stream()
                        .filter(partition -> partition.owner() == member.id())
                        .toList());
    }

    LocationView locate(String topic) {
        PartitionRef located = PartitionRef.labelled(topic);
        if (!TopicNames.isLegal(located.topic())) {
            throw AdminException.invalid(TopicNames.RULE);
        }
        long hash = located.hash();
        Partition partition = table.partitionOf(hash);
        Member owner = table.member(partition.owner().node());
        String kafka = owner == null ? "" : owner.info().kafka().toString();
        return new LocationView(topic, HashRange.format(hash), table.ringVersion(), partition(partition), kafka);
    }

    List<PartitionView> holding(TopicInfo topic) {
        return IntStream.range(0, topic.partitions())
                .mapToObj(index -> table.partitionOf(topic.partition(index).hash()))
                .distinct()
                .map(this::partition)
                .toList();
    }

    List<SplitView> splits() {
        return table.splits().stream()
                .sorted(Comparator.comparingLong(Split::id))
                .map(split -> split(new OperatorAnswer.OfSplit(split, List.of())))
                .toList();
    }

    SplitView split(long id) {
        return table.split(id)
                .map(split -> split(new OperatorAnswer.OfSplit(split, List.of())))
                .orElseThrow(
                        () -> AdminException.unknown("there is no split " + id + "; 'cleave split list' shows them"));
    }

    static SplitView split(OperatorAnswer.OfSplit plan) {
        Split split = plan.split();
        List<SplitView.ChildView> children = split.children().stream()
                .map(child -> new SplitView.ChildView(
                        child.partition(),
                        HashRange.format(child.range().first()),
                        HashRange.format(child.range().last()),
                        child.moves(),
                        (child.moves() ? child.destination() : split.source()).node(),
                        child.topics(),
                        // Topics that came after the plan are copied too.
                        Math.min(child.copied(), child.topics()),
                        child.load(),
                        LoadView.of(
                                plan.loads().isEmpty()
                                        ? Load.ofAppends(child.load())
                                        : plan.loads().get(split.children().indexOf(child)))))
                .toList();
        Split.Timeline timeline = split.timeline();
        return new SplitView(
                split.id(),
                split.kind(),
                split.phase(),
                split.parent(),
                split.source().node(),
                children,
                split.progress(),
                split.terms().topicsPerSecond(),
                split.terms().held(),
                split.terms().requestedBy(),
                split.terms().key(),
                split.stalledMs(),
                timeline.intentAtMs(),
                timeline.cutoverAtMs(),
                timeline.endedAtMs(),
                timeline.pauseMicros(),
                timeline.ending(),
                plan.notes(),
                NamedLoadView.of(plan.heaviest()));
    }

    private NodeView node(Member member, List<PartitionView> owned) {
        Overview.NodeReport report = overview.nodes().getOrDefault(member.id(), UNHEARD);
        return new NodeView(
                member.id(),
                member.info().machine(),
                member.info().zone(),
                member.info().kafka().toString(),
                member.incarnation().toString(),
                member.live(),
                report.writable(),
                member.draining(),
                report.silentMs(),
                report.tableVersion(),
                report.ringVersion(),
                member.info().version(),
                member.info().newestFormatLevel(),
                owned.size(),
                owned.stream().mapToLong(PartitionView::topics).sum(),
                topicMemory(report.memory(), owned),
                owned.stream().mapToDouble(PartitionView::appendsPerSecond).sum(),
                loadOf(owned),
                report.storage().refusingAppends(),
                report.storage().disk());
    }

    private TopicMemoryView topicMemory(TopicMemory memory, List<PartitionView> owned) {
        long topics = owned.stream().mapToLong(PartitionView::topics).sum();
        long used = owned.stream()
                .mapToLong(partition -> overview.loads()
                        .getOrDefault(partition.id(), UNMEASURED)
                        .heapBytes())
                .sum();
        return new TopicMemoryView(used, memory.limitBytes(), memory.topicLimit(topics, used));
    }

    private PartitionView partition(Partition partition) {
        PartitionLoad load = overview.loads().getOrDefault(partition.id(), UNMEASURED);
        NamedLoad topic = load.busiest().isGroup() ? NamedLoad.NONE : load.busiest();
        return new PartitionView(
                partition.id(),
                HashRange.format(partition.range().first()),
                HashRange.format(partition.range().last()),
                partition.owner().node(),
                partition.epoch(),
                state(partition),
                load.topics() - load.groups(),
                load.load().appends(),
                load.load().bytesIn(),
                LoadView.of(load.load()),
                topic.name(),
                topic.load().appends());
    }

    /** After a full restart the table still calls the old incarnations live, so an owner must also have been heard. */
    private State state(Partition partition) {
        Overview.NodeReport owner =
                overview.nodes().getOrDefault(partition.owner().node(), UNHEARD);
        if (!table.isLive(partition.owner()) || !HealthDiagnosis.isHeard(owner.silentMs())) {
            return State.OFFLINE;
        }
        if (!partition.isSettled()) {
            return table.isLive(partition.lineage().get(0).holder()) ? State.HANDING_OVER : State.RECOVERING;
        }
        if (owner.ringVersion() < partition.epoch()) {
            return State.RECOVERING;
        }
        return copying.contains(partition.id()) ? State.SPLITTING : State.SERVING;
    }
}
