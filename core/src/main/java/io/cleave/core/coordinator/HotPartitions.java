package io.cleave.core.coordinator;

import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.Comparator;
import java.util.List;

/** The half of the policy that decides whether a split would help, and how to cut. */
final class HotPartitions {
    /** Children aim at this share of the limit, so that an uneven cut doesn't leave one of them hot. */
    private static final double HEADROOM = 0.75;

    /** Isolating a topic must free at least this share of the partition's load to be worth three partitions. */
    private static final double WORTH_FREEING = 0.2;

    private static final int MOST_WAYS = 8;
    private static final Split.Terms TERMS = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, Policy.NAME, "");

    private final Liveness liveness;
    private final Loads loads;
    private final Streaks streaks = new Streaks();

    HotPartitions(Liveness liveness, Loads loads) {
        this.liveness = liveness;
        this.loads = loads;
    }

    /** One verdict for each partition that is hot now, the hottest first, or else one on why there is none. */
    List<Verdict> look(Holdings holdings, long passedMs) {
        Table table = holdings.table();
        Policy policy = table.policy();
        streaks.follow(holdings);
        // One low reading doesn't excuse a partition, but one that is hot only half the time gets nowhere.
        table.partitions()
                .forEach(each -> streaks.add(each, isHot(each, policy) ? passedMs : -2 * passedMs, policy.windowMs()));
        List<Partition> hot = table.partitions().stream()
                .filter(each -> isHot(each, policy))
                .sorted(Comparator.comparingDouble(loads::rateOf).reversed())
                .toList();
        if (hot.isEmpty()) {
            Partition busiest = loads.busiest(table);
            return List.of(Verdict.nothing(
                    policy.splitAbove() == 0
                            ? "splitting is off"
                            : "nothing to split: the busiest partition, %d, has %s, and the limit is %s"
                                    .formatted(
                                            busiest.id(),
                                            Verdict.rate(loads.rateOf(busiest)),
                                            Verdict.rate(policy.splitAbove()))));
        }
        Placement placement = new Placement(holdings, liveness, loads);
        List<Member> takers = placement.lightestFirst();
        return hot.stream()
                .map(each -> judge(each, holdings, placement, takers))
                .toList();
    }

    private Verdict judge(Partition partition, Holdings holdings, Placement placement, List<Member> takers) {
        Policy policy = holdings.table().policy();
        PartitionLoad load = loads.of(partition);
        String heat = "partition %d has %s".formatted(partition.id(), Verdict.rate(load.appendsPerSecond()));
        Split open = holdings.busyWith(partition.id());
        if (open != null) {
            return Verdict.nothing("%s, and is part of %s already".formatted(heat, Splits.name(open)));
        }
        if (!partition.isSettled() || !liveness.isHeard(partition.owner())) {
            return Verdict.nothing(heat + ", but isn't being served just now");
        }
        if (streaks.of(partition) < policy.windowMs()) {
            return Verdict.nothing("%s, but has been hot for only %d s of %d"
                    .formatted(heat, streaks.of(partition) / 1000, policy.windowMs() / 1000));
        }

        double ofOneTopic = load.busiest().appendsPerSecond();
        if (load.topics() <= 1 || ofOneTopic > (1 - WORTH_FREEING) * load.appendsPerSecond()) {
            return Verdict.nothing("%s, but nearly all from topic %s, and no cut can divide a topic"
                    .formatted(heat, load.busiest().topic()));
        }
        int wanted = (int) Math.min(MOST_WAYS, Math.ceil(load.appendsPerSecond() / (HEADROOM * policy.splitAbove())));
        double share = Math.max(ofOneTopic, load.appendsPerSecond() / wanted);
        double ownersWeight = placement.weightOf(holdings.memberOf(partition.owner()));
        long withRoom = takers.stream()
                .filter(taker -> placement.weightOf(taker) + share < ownersWeight)
                .count();
        if (withRoom == 0) {
            return Verdict.nothing(
                    heat + ", but a split would leave another node busier than its owner is; add a node");
        }

        String lasting = "%s and has been hot for %d s".formatted(heat, policy.windowMs() / 1000);
        if (ofOneTopic > load.appendsPerSecond() / 2) {
            String topic = load.busiest().topic();
            return divide(partition, new Cut.Isolating(topic), lasting + ", so topic " + topic + " is isolated");
        }
        int ways = (int) Math.min(wanted, withRoom + 1);
        return divide(partition, new Cut.ByLoad(ways), "%s, so it is split %d ways".formatted(lasting, ways));
    }

    private static Verdict divide(Partition partition, Cut cut, String why) {
        return new Verdict(why, new Request.Divide(partition.id(), cut, List.of(), TERMS, false));
    }

    private boolean isHot(Partition partition, Policy policy) {
        return policy.splitAbove() > 0 && loads.rateOf(partition) > policy.splitAbove();
    }
}
