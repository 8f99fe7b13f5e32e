package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.PolicyVerdict;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.table.Child;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The half of the policy that decides whether a split would help, and how to cut. */
final class AutoSplitPlanner {
    /** Children aim at this share of the limit, so that an uneven cut doesn't leave one of them hot. */
    private static final double HEADROOM = 0.75;

    /** Isolating a topic must free at least this share of the partition's load to be worth three partitions. */
    private static final double WORTH_FREEING = 0.2;

    /** After a sharp rise a tenth of the policy's window is enough, but it must span more than one report of load. */
    private static final long SHORTEST_WINDOW_MS = 1250;

    private static final int MAX_WAYS = 8;
    private static final Split.Terms TERMS = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, Policy.NAME, "");

    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final ConditionTimers streaks = new ConditionTimers();
    private final Map<Long, LoadTrend> trends = new HashMap<>();

    private final Map<Long, LastReports> reports = new HashMap<>();

    private record LastReports(PartitionLoad earlier, PartitionLoad newest) {
        LastReports with(LastReports next) {
            return next.newest.equals(newest) ? this : new LastReports(newest, next.newest);
        }

        boolean agreeOnBusiest() {
            return earlier.busiest().name().equals(newest.busiest().name());
        }
    }

    AutoSplitPlanner(FailureDetector failureDetector, PartitionLoads loads) {
        this.failureDetector = failureDetector;
        this.loads = loads;
    }

    /** One verdict for each partition that is hot now, the hottest first, or else one on why there is none. */
    List<PolicyVerdict> look(TableIndex index, long passedMs) {
        Table table = index.table();
        Policy policy = table.policy();
        streaks.follow(index);
        inheritTrends(table);
        trends.keySet().removeIf(id -> index.partition(id) == null);
        table.partitions().forEach(each -> trendOf(each).add(heatOf(each), passedMs));
        reports.keySet().removeIf(id -> index.partition(id) == null || !isHot(index.existing(id), policy));
        // One low reading doesn't excuse a partition, but one that is hot only half the time gets nowhere.
        table.partitions()
                .forEach(each -> streaks.add(each, isHot(each, policy) ? passedMs : -2 * passedMs, policy.windowMs()));
        List<Partition> hot = table.partitions().stream()
                .filter(each -> isHot(each, policy))
                .sorted(Comparator.comparingDouble(this::heatOf).reversed())
                .toList();
        hot.forEach(
                each -> reports.merge(each.id(), new LastReports(loads.of(each), loads.of(each)), LastReports::with));
        if (hot.isEmpty()) {
            Partition busiest = loads.busiest(table);
            return List.of(PolicyVerdict.nothing(
                    policy.splitAbove() == 0
                            ? "splitting is off"
                            : "nothing to split: the busiest partition, %d, has %s, and the limit is %s"
                                    .formatted(
                                            busiest.id(),
                                            PolicyVerdict.rate(heatOf(busiest)),
                                            PolicyVerdict.rate(policy.splitAbove()))));
        }
        Placement placement = new Placement(index, failureDetector, loads);
        List<Member> destinations = placement.lightestFirst();
        return hot.stream()
                .map(each -> judge(each, index, placement, destinations))
                .toList();
    }

    private void inheritTrends(Table table) {
        for (Split split : table.splits()) {
            LoadTrend parent = split.kind() == Split.Kind.SPLIT ? trends.get(split.parent()) : null;
            double all = split.children().stream().mapToDouble(Child::load).sum();
            if (parent != null && all > 0 && (split.phase() == Phase.CUTOVER || split.phase() == Phase.DONE)) {
                split.children().forEach(child -> trends.put(child.partition(), parent.ofPiece(child.load() / all)));
            }
        }
    }

    private PolicyVerdict judge(Partition partition, TableIndex index, Placement placement, List<Member> destinations) {
        Policy policy = index.table().policy();
        PartitionLoad load = loads.of(partition);
        String heat = "partition %d has %s".formatted(partition.id(), PolicyVerdict.rate(heatOf(partition)));
        Split open = index.busyWith(partition.id());
        if (open != null) {
            return PolicyVerdict.nothing("%s, and is part of %s already".formatted(heat, SplitEdits.name(open)));
        }
        if (policy.isPinned(partition.range())) {
            return PolicyVerdict.nothing(heat + ", but is pinned");
        }
        if (!partition.isSettled() || !failureDetector.isHeard(partition.owner())) {
            return PolicyVerdict.nothing(heat + ", but isn't being served just now");
        }
        LoadTrend trend = trendOf(partition);
        boolean lasted = streaks.of(partition) >= policy.windowMs();
        // The wait is there to tell a surge from a spike, and a steady climb up to the limit has done that already.
        long surgeMs = streaks.of(partition) + (trend.isClimbingSteadily() ? SHORTEST_WINDOW_MS : 0);
        boolean surging = trend.hasRisenSharply() && surgeMs >= Math.max(SHORTEST_WINDOW_MS, policy.windowMs() / 10);
        if (!lasted && !surging) {
            return PolicyVerdict.nothing("%s, but has been hot for only %d s of %d"
                    .formatted(heat, streaks.of(partition) / 1000, policy.windowMs() / 1000));
        }

        double ofOneTopic =
                heatOf(partition) * load.busiest().total() / load.load().total();
        if (load.topics() <= 1 || ofOneTopic > (1 - WORTH_FREEING) * heatOf(partition)) {
            return PolicyVerdict.nothing("%s, but nearly all from topic %s, and no cut can divide a topic"
                    .formatted(heat, load.busiest().name()));
        }
        int wanted = (int) Math.min(MAX_WAYS, Math.ceil(trend.forecast() / (HEADROOM * policy.splitAbove())));
        double share = Math.max(ofOneTopic, heatOf(partition) / wanted);
        double ownersWeight = placement.weightOf(index.memberOf(partition.owner()));
        long withRoom = destinations.stream()
                .filter(destination -> placement.weightOf(destination) + share < ownersWeight)
                .count();
        if (withRoom == 0) {
            return PolicyVerdict.nothing(
                    heat + ", but a split would leave another node busier than its owner is; add a node");
        }

        String lasting = lasted
                ? "%s and has been hot for %d s".formatted(heat, policy.windowMs() / 1000)
                : heat + " after a sharp rise";
        if (ofOneTopic > heatOf(partition) / 2 && !load.busiest().isGroup()) {
            String topic = load.busiest().name();
            if (!Objects.requireNonNull(reports.get(partition.id())).agreeOnBusiest()) {
                return PolicyVerdict.nothing(
                        heat + ", mostly from topic " + topic + ", which may have had one large request");
            }
            return divide(partition, new Cut.Isolating(topic), lasting + ", so topic " + topic + " is isolated");
        }
        int ways = (int) Math.min(wanted, withRoom + 1);
        return divide(partition, new Cut.ByLoad(ways), "%s, so it is split %d ways".formatted(lasting, ways));
    }

    private double heatOf(Partition partition) {
        return Policy.heatOf(loads.of(partition).load());
    }

    private LoadTrend trendOf(Partition partition) {
        return trends.computeIfAbsent(partition.id(), id -> new LoadTrend());
    }

    private static PolicyVerdict divide(Partition partition, Cut cut, String why) {
        return new PolicyVerdict(why, new OperatorRequest.Divide(partition.id(), cut, List.of(), TERMS, false));
    }

    private boolean isHot(Partition partition, Policy policy) {
        return policy.splitAbove() > 0 && heatOf(partition) > policy.splitAbove();
    }
}
