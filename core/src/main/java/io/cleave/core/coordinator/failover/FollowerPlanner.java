package io.cleave.core.coordinator.failover;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives each very busy node a follower: a quiet node on another machine that replays its log as it is written, and that
 * {@link HeirPlanner} then prefers as its heir. Followers say in their heartbeats whom they follow, so a new lease holder finds
 * them in place. Where all nodes are busy there are none, and a dead node's load is shared out instead.
 */
public final class FollowerPlanner {
    private static final long INTERVAL_MS = 1000;

    /** A follower must have room for the writer's load on top of its own. */
    private static final double MAX_SHARE_OF_WRITERS_RATE = 0.25;

    private final int followAbove;
    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final Network network;

    /** As of the last round. A node that has only just become busy has a hand-over or a backlog to finish first. */
    private Set<Incarnation> busyBefore = Set.of();

    private long plannedAt;

    public FollowerPlanner(
            CoordinatorSettings settings,
            TermClock time,
            FailureDetector failureDetector,
            PartitionLoads loads,
            Network network) {
        followAbove = settings.followAbove();
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
        this.network = network;
    }

    public void tick(TableIndex index) {
        if (followAbove == 0 || failureDetector.inGrace() || time.since(plannedAt) < INTERVAL_MS) {
            return;
        }
        plannedAt = time.now();
        Placement placement = new Placement(index, failureDetector, loads);
        Map<Incarnation, Member> followers = review(index, placement);
        List<Incarnation> busy = index.table().members().stream()
                .map(Member::incarnation)
                .filter(node -> failureDetector.isFit(node) && rateOf(node, index) >= followAbove)
                .toList();
        double highestRate =
                busy.stream().mapToDouble(writer -> rateOf(writer, index)).max().orElse(0);
        // Worked out once, or a cluster whose nodes are all busy would cost a look at every pair of them.
        List<Member> quiet = (busy.isEmpty() ? Stream.<Member>empty() : placement.roomiestFirst().stream())
                .filter(member -> rateOf(member.incarnation(), index) <= MAX_SHARE_OF_WRITERS_RATE * highestRate)
                .collect(Collectors.toCollection(ArrayList::new));
        quiet.removeAll(Set.copyOf(followers.values()));
        for (Incarnation writer : busy) {
            if (busyBefore.contains(writer) && !followers.containsKey(writer)) {
                quiet.stream()
                        .filter(member ->
                                hasLongBeenQuieter(member, writer, index) && suits(member, writer, index, placement))
                        .findFirst()
                        .ifPresent(member -> {
                            quiet.remove(member);
                            followers.put(writer, member);
                            order(member, writer, index);
                        });
            }
        }
        busyBefore = Set.copyOf(busy);
    }

    /** Renews the orders that still make sense, cancels the others, and returns the followers that remain, by writer. */
    private Map<Incarnation, Member> review(TableIndex index, Placement placement) {
        Map<Incarnation, Member> followers = new HashMap<>();
        for (Member member : index.table().members()) {
            Incarnation writer = failureDetector.followedBy(member.incarnation());
            if (writer.equals(Incarnation.NONE) || !failureDetector.isFit(member.incarnation())) {
                continue;
            }
            if (!failureDetector.isHeard(writer)) {
                // It may be about to inherit, and the HeirPlanner tells it what.
                followers.put(writer, member);
            } else if (!followers.containsKey(writer)
                    && rateOf(writer, index) >= followAbove / 2.0
                    && suits(member, writer, index, placement)) {
                followers.put(writer, member);
                order(member, writer, index);
            } else {
                network.send(member.info().peer(), Control.Follow.NOBODY);
            }
        }
        return followers;
    }

    /** For a second, a node that has stalled looks quiet and one that catches up looks busy. A replay is the last thing they need. */
    private boolean hasLongBeenQuieter(Member follower, Incarnation writer, TableIndex index) {
        return loads.steady().of(follower.incarnation(), index).steady()
                <= 2
                        * MAX_SHARE_OF_WRITERS_RATE
                        * loads.steady().of(writer, index).steady();
    }

    /** The replay must leave its memory's reserve alone, since it may inherit from somebody else meanwhile. */
    private boolean suits(Member follower, Incarnation writer, TableIndex index, Placement placement) {
        long heapBytes =
                index.ownedBy(writer).stream().mapToLong(loads::heapBytesOf).sum();
        return !failureDetector.mayFailTogether(follower.incarnation(), writer)
                && !failureDetector.isRetiring(follower)
                && rateOf(follower.incarnation(), index) <= MAX_SHARE_OF_WRITERS_RATE * rateOf(writer, index)
                && placement.hasRoom(follower, heapBytes)
                && index.openSplits().stream()
                        .filter(split -> split.kind() != Split.Kind.REBALANCE)
                        .flatMap(split -> split.moving().stream())
                        .noneMatch(child -> child.destination().equals(follower.incarnation()));
    }

    private void order(Member follower, Incarnation writer, TableIndex index) {
        List<HashRange> ranges =
                index.ownedBy(writer).stream().map(Partition::range).toList();
        network.send(follower.info().peer(), new Control.Follow(writer, ranges));
    }

    private double rateOf(Incarnation node, TableIndex index) {
        return index.ownedBy(node).stream().mapToDouble(loads::rateOf).sum();
    }
}
