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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives each very busy node a follower: a quiet node on another machine that replays its log as it is written, and that
 * {@link HeirPlanner} then prefers as its heir. Followers say in their heartbeats whom they follow, so a new lease holder finds
 * them in place. Where all nodes are busy there are none, and a dead node's load is shared out instead.
 *
 * <p>Each node with {@link CoordinatorSettings#followTopics} topics has a follower however busy the others are,
 * since replaying it would take long. If it is very busy too, it has up to three quiet ones, to which it can be split at once.
 */
public final class FollowerPlanner {
    private static final long INTERVAL_MS = 1000;

    /** A follower must have room for the writer's load on top of its own. */
    private static final double MAX_SHARE_OF_WRITERS_RATE = 0.25;

    private static final int MOST_FOLLOWERS = 3;

    /** A replay begins with the whole log, which would hold up a node that is still working off a backlog. */
    private static final int TOO_BUSY_PERCENT = 70;

    /** A writer keeps its followers until it is below this share of what earned them. */
    private static final double KEPT_DOWN_TO = 0.5;

    /** Who follows whom. */
    private static final class Followers {
        final Map<Member, Incarnation> writers = new LinkedHashMap<>();
        private final Map<Incarnation, Integer> counts = new HashMap<>();

        void put(Incarnation writer, Member follower) {
            writers.put(follower, writer);
            counts.merge(writer, 1, Integer::sum);
        }

        /** Returns whom it followed. */
        Incarnation remove(Member follower) {
            Incarnation writer = Objects.requireNonNull(writers.remove(follower));
            counts.merge(writer, -1, Integer::sum);
            return writer;
        }

        /** With one that follows the writer already. The pieces of a split would then be slow together. */
        boolean sharesAMachine(Member candidate, Incarnation writer) {
            return writers.entrySet().stream()
                    .anyMatch(each -> each.getValue().equals(writer)
                            && each.getKey()
                                    .info()
                                    .machine()
                                    .equals(candidate.info().machine()));
        }

        int countOf(Incarnation writer) {
            return counts.getOrDefault(writer, 0);
        }
    }

    private final int followAbove;
    private final int followTopics;
    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final Network network;

    /** As of the last round. A node that has only just become busy has a hand-over or a backlog to finish first. */
    private Set<Incarnation> wantingBefore = Set.of();

    private long plannedAt;

    public FollowerPlanner(
            CoordinatorSettings settings,
            TermClock time,
            FailureDetector failureDetector,
            PartitionLoads loads,
            Network network) {
        followAbove = settings.followAbove();
        followTopics = settings.followTopics();
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
        this.network = network;
    }

    public void tick(TableIndex index) {
        if ((followAbove == 0 && followTopics == 0)
                || failureDetector.inGrace()
                || time.since(plannedAt) < INTERVAL_MS) {
            return;
        }
        plannedAt = time.now();
        Placement placement = new Placement(index, failureDetector, loads);
        Followers followers = review(index, placement);
        List<Incarnation> wanting = index.table().members().stream()
                .map(Member::incarnation)
                .filter(node -> failureDetector.isFit(node) && (isBusy(node, 1, index) || isLarge(node, 1, index)))
                .toList();
        double highestRate = wanting.stream()
                .mapToDouble(writer -> rateOf(writer, index))
                .max()
                .orElse(0);
        boolean anyLarge = wanting.stream().anyMatch(writer -> isLarge(writer, 1, index));
        // Worked out once, or a cluster whose nodes are all busy would cost a look at every pair of them.
        List<Member> free = (wanting.isEmpty() ? Stream.<Member>empty() : placement.roomiestFirst(highestRate).stream())
                .filter(member ->
                        anyLarge || rateOf(member.incarnation(), index) <= MAX_SHARE_OF_WRITERS_RATE * highestRate)
                .filter(member ->
                        failureDetector.slowNodes.strainOf(member.incarnation()).busyPercent() < TOO_BUSY_PERCENT)
                .collect(Collectors.toCollection(ArrayList::new));
        free.removeAll(followers.writers.keySet());
        replaceOneThatIsSlow(free, followers, index, placement);
        List<Incarnation> due = wanting.stream().filter(wantingBefore::contains).toList();
        for (Incarnation writer : due) {
            if (followers.countOf(writer) == 0) {
                boolean isLarge = isLarge(writer, 1, index);
                Predicate<Member> suits = member ->
                        suits(member, writer, index, placement) && (isLarge || isQuiet(member, writer, index));
                // The owners, whose code is compiled, are kept for the very busy writers.
                boolean prefersSpare = !isBusy(writer, 1, index);
                free.stream()
                        .filter(member -> prefersSpare && placement.isSpare(member) && suits.test(member))
                        .findFirst()
                        .or(() -> free.stream().filter(suits).findFirst())
                        .or(() -> isLarge
                                ? takeFromAnother(writer, suits, free, followers, index, placement)
                                : Optional.empty())
                        .ifPresent(member -> assign(member, writer, free, followers, index));
            }
        }
        for (Incarnation writer : due) {
            if (followers.countOf(writer) < MOST_FOLLOWERS && isBusy(writer, 1, index) && isLarge(writer, 1, index)) {
                free.stream()
                        .filter(member -> isQuiet(member, writer, index) && suits(member, writer, index, placement))
                        .min(Comparator.comparing(member -> followers.sharesAMachine(member, writer)))
                        .ifPresent(member -> assign(member, writer, free, followers, index));
            }
        }
        wantingBefore = Set.copyOf(wanting);
    }

    /** It would be a slow heir and no destination at all. Only one goes in each round, since its writer is unfollowed for a moment. */
    private void replaceOneThatIsSlow(List<Member> free, Followers followers, TableIndex index, Placement placement) {
        for (Map.Entry<Member, Incarnation> each : followers.writers.entrySet()) {
            Member slow = each.getKey();
            Incarnation writer = each.getValue();
            if (placement.staysSlow(slow) && failureDetector.isFit(writer)) {
                Optional<Member> steady = free.stream()
                        .filter(member -> !placement.isRisky(member)
                                && isQuiet(member, writer, index)
                                && suits(member, writer, index, placement))
                        .min(Comparator.comparing(member -> followers.sharesAMachine(member, writer)));
                if (steady.isPresent()) {
                    followers.remove(slow);
                    network.send(slow.info().peer(), Control.Follow.NOBODY);
                    assign(steady.get(), writer, free, followers, index);
                    return;
                }
            }
        }
    }

    private void assign(Member follower, Incarnation writer, List<Member> free, Followers followers, TableIndex index) {
        free.remove(follower);
        followers.put(writer, follower);
        order(follower, writer, index);
    }

    /** From a writer that has several. Or from one that a free node can follow instead, since that may be this writer itself. */
    private Optional<Member> takeFromAnother(
            Incarnation writer,
            Predicate<Member> suits,
            List<Member> free,
            Followers followers,
            TableIndex index,
            Placement placement) {
        Member itself = index.memberOf(writer);
        Optional<Member> taken = followers.writers.entrySet().stream()
                .filter(each -> failureDetector.isFit(each.getValue()) && suits.test(each.getKey()))
                .filter(each -> followers.countOf(each.getValue()) > 1
                        || (free.contains(itself) && suits(itself, each.getValue(), index, placement)))
                .max(Comparator.comparingInt(each -> followers.countOf(each.getValue())))
                .map(Map.Entry::getKey);
        taken.map(followers::remove)
                .filter(left -> followers.countOf(left) == 0)
                .ifPresent(left -> assign(itself, left, free, followers, index));
        return taken;
    }

    /** Renews the orders that still make sense, cancels the others, and returns the followers that remain, by writer. */
    private Followers review(TableIndex index, Placement placement) {
        Followers followers = new Followers();
        for (Member member : index.table().members()) {
            Incarnation writer = failureDetector.followedBy(member.incarnation());
            if (writer.equals(Incarnation.NONE) || !failureDetector.isFit(member.incarnation())) {
                continue;
            }
            if (!failureDetector.isHeard(writer)) {
                // It may be about to inherit, and the HeirPlanner tells it what.
                followers.put(writer, member);
            } else if (isStillWanted(member, writer, followers.countOf(writer), index)
                    && suits(member, writer, index, placement)) {
                followers.put(writer, member);
                order(member, writer, index);
            } else {
                network.send(member.info().peer(), Control.Follow.NOBODY);
            }
        }
        return followers;
    }

    private boolean isStillWanted(Member follower, Incarnation writer, int others, TableIndex index) {
        if (!isLarge(writer, KEPT_DOWN_TO, index)) {
            return others == 0 && isBusy(writer, KEPT_DOWN_TO, index) && hasRoomForLoad(follower, writer, index);
        }
        // Such a replay takes long to make again, and a writer that has stalled looks quiet just when it needs relief.
        return others == 0
                || (others < MOST_FOLLOWERS
                        && loads.steady().of(writer, index).steady() >= KEPT_DOWN_TO * followAbove
                        && hasLongBeenQuieter(follower, writer, index));
    }

    private boolean isBusy(Incarnation writer, double shareOfLeast, TableIndex index) {
        return followAbove > 0 && rateOf(writer, index) >= shareOfLeast * followAbove;
    }

    private boolean isLarge(Incarnation writer, double shareOfLeast, TableIndex index) {
        return followTopics > 0
                && index.ownedBy(writer).stream()
                                .mapToLong(partition -> loads.of(partition).topics())
                                .sum()
                        >= shareOfLeast * followTopics;
    }

    private boolean isQuiet(Member follower, Incarnation writer, TableIndex index) {
        return hasRoomForLoad(follower, writer, index) && hasLongBeenQuieter(follower, writer, index);
    }

    private boolean hasRoomForLoad(Member follower, Incarnation writer, TableIndex index) {
        return rateOf(follower.incarnation(), index) <= MAX_SHARE_OF_WRITERS_RATE * rateOf(writer, index);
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
                && placement.hasRoom(follower, heapBytes);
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
