package io.cleave.core.coordinator.failover;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.HotNodeDetector;
import io.cleave.core.coordinator.membership.Placement;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.LogEnds;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses a dead node's heirs. It does so as soon as the node is suspected, and warns them, so that they read its log
 * while the timeout runs out and the log is closed. A warning binds nobody, and a false one costs only that reading.
 */
public final class HeirPlanner {
    /** Every heir reads the whole dead log, so more of them spread the load but multiply the reading. There are more only if
     * these lack the memory. */
    private static final int HEIRS = 3;

    private static final double DOMINANT_SHARE = 0.8;
    private static final long REMIND_EVERY_MS = 250;
    private static final long STAY_READY_EVERY_MS = 5000;

    private final TermClock time;
    private final FailureDetector failureDetector;
    private final HotNodeDetector hotNodes;
    private final PartitionLoads loads;
    private final Network network;
    private final LogEnds logs;

    /** By suspect and partition id: the heir that has been warned. */
    private final Map<Incarnation, Map<Long, Member>> warned = new LinkedHashMap<>();

    private Consumer<Incarnation> onFalseSuspicion = suspect -> {};
    private long remindedAt;
    private long readiedAt;
    private long falseSuspicions;

    public HeirPlanner(
            TermClock time,
            FailureDetector failureDetector,
            HotNodeDetector hotNodes,
            PartitionLoads loads,
            Network network,
            LogEnds logs) {
        this.hotNodes = hotNodes;
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
        this.network = network;
        this.logs = logs;
    }

    public void tick(TableIndex index) {
        Table table = index.table();
        List<Incarnation> cleared = warned.keySet().stream()
                .filter(suspect -> isCleared(suspect, index))
                .toList();
        falseSuspicions += cleared.size();
        cleared.forEach(onFalseSuspicion);
        warned.keySet().removeIf(suspect -> cleared.contains(suspect) || table.isBuried(suspect));
        List<Incarnation> fresh = Stream.concat(hotNodes.suspects(index).stream(), failureDetector.suspects().stream())
                .distinct()
                .filter(suspect -> !warned.containsKey(suspect))
                .toList();
        if (!fresh.isEmpty()) {
            chooseAhead(fresh, index);
        }
        if (!fresh.isEmpty() || time.since(remindedAt) >= REMIND_EVERY_MS) {
            remindedAt = time.now();
            warned.forEach((suspect, heirs) -> warn(suspect, heirs, index));
        }
        if (time.since(readiedAt) >= STAY_READY_EVERY_MS) {
            readiedAt = time.now();
            // A killed process gives no warning, and the busiest one's log is the one that most appends would wait for.
            Incarnation busiest = loads.busiest(table).owner();
            if (failureDetector.isFit(busiest)) {
                getReadyToClose(busiest);
            }
        }
    }

    /**
     * Who gets each of its partitions, the heaviest first. A partition that fits in nobody's memory is left out, since it
     * would kill one heir after another. Only its own node is always given it back. That has forgotten all it had, so a
     * follower goes before it.
     */
    Map<Partition, Member> of(Incarnation dead, List<Member> followers, TableIndex index, Placement placement) {
        Member self = index.memberOf(dead);
        if (failureDetector.isFit(self.incarnation()) && !self.draining()) {
            long bytes =
                    index.ownedBy(dead).stream().mapToLong(loads::heapBytesOf).sum();
            Member heir = followersAmong(followers, dead)
                    .filter(follower -> !failureDetector.isRetiring(follower)
                            && !failureDetector.lacksStore(follower.incarnation())
                            && placement.hasRoomWithReserve(follower, bytes))
                    .findFirst()
                    .orElse(self);
            return share(dead, List.of(heir), Map.of(), index, placement);
        }
        Map<Long, Member> planned = new HashMap<>(warned.getOrDefault(dead, Map.of()));
        List<Member> fit = placement.roomiestFirst(weightOf(dead, index));
        planned.values().retainAll(new HashSet<>(fit));
        List<Member> ready =
                fit.stream().filter(new HashSet<>(planned.values())::contains).toList();
        return share(dead, ready.isEmpty() ? followerOr(fit, dead) : ready, planned, index, placement);
    }

    /** The nodes that follow any log. They are found once for all the dead, who in a restart are all the nodes. */
    List<Member> followers(TableIndex index) {
        return index.table().members().stream()
                .filter(member ->
                        !failureDetector.followedBy(member.incarnation()).equals(Incarnation.NONE))
                .toList();
    }

    /** How many suspects were heard again before they could be evicted. */
    public long falseSuspicions() {
        return falseSuspicions;
    }

    public void onFalseSuspicion(Consumer<Incarnation> listener) {
        onFalseSuspicion = listener;
    }

    private boolean isCleared(Incarnation suspect, TableIndex index) {
        return failureDetector.isHeard(suspect) && !hotNodes.isSuspect(index.memberOf(suspect));
    }

    private void chooseAhead(List<Incarnation> fresh, TableIndex index) {
        Placement placement = new Placement(index, failureDetector, loads);
        // A machine's nodes are suspected a moment apart, and should no more share heirs than if it were at once.
        warned.forEach((earlier, heirs) -> {
            for (Partition partition : index.ownedBy(earlier)) {
                Optional.ofNullable(heirs.get(partition.id())).ifPresent(heir -> placement.give(heir, partition));
            }
        });
        for (Incarnation suspect : fresh) {
            List<Member> elsewhere = placement.roomiestFirst(weightOf(suspect, index)).stream()
                    .filter(member -> !failureDetector.mayFailTogether(member.incarnation(), suspect))
                    .toList();
            Map<Long, Member> planned = new HashMap<>();
            share(suspect, followerOr(elsewhere, suspect), Map.of(), index, placement)
                    .forEach((partition, heir) -> planned.put(partition.id(), heir));
            warned.put(suspect, planned);
            getReadyToClose(suspect);
        }
    }

    private double weightOf(Incarnation node, TableIndex index) {
        return index.ownedBy(node).stream().mapToDouble(loads::weightOf).sum();
    }

    /** Any other heir would have the whole replay before it. */
    private List<Member> followerOr(List<Member> candidates, Incarnation writer) {
        List<Member> followers = followersAmong(candidates, writer).toList();
        return followers.isEmpty() ? candidates : followers;
    }

    private Stream<Member> followersAmong(List<Member> candidates, Incarnation writer) {
        return candidates.stream()
                .filter(member ->
                        failureDetector.followedBy(member.incarnation()).equals(writer))
                .filter(member -> failureDetector.isFit(member.incarnation()));
    }

    /** The answer is of no interest. Asking connects us to the log's bookies, and loads the code that talks to them. */
    private void getReadyToClose(Incarnation writer) {
        var unused = logs.knownDurable(writer.logId());
    }

    /** The log is closed by now, so they can read to its end while the commit that names them is being written. */
    void announce(Incarnation dead, Map<Partition, Member> plan, TableIndex index) {
        Map<Long, Member> others = new HashMap<>();
        plan.forEach((partition, heir) -> others.put(partition.id(), heir));
        // Its own node has closed the log itself.
        others.values().removeIf(heir -> heir.id() == dead.node());
        warn(dead, others, index);
    }

    /** Whoever is taking a range over from the suspect will need its log too. */
    private void warn(Incarnation suspect, Map<Long, Member> planned, TableIndex index) {
        Map<Member, List<HashRange>> shares = new LinkedHashMap<>();
        for (Partition partition : index.ownedBy(suspect)) {
            Member heir = planned.get(partition.id());
            if (heir != null) {
                shares.computeIfAbsent(heir, unused -> new ArrayList<>()).add(partition.range());
            }
        }
        for (Partition partition : index.givenBy(suspect)) {
            if (failureDetector.isHeard(partition.owner()) && !partition.owner().equals(suspect)) {
                shares.computeIfAbsent(index.memberOf(partition.owner()), unused -> new ArrayList<>())
                        .add(partition.range());
            }
        }
        shares.forEach((reader, ranges) -> network.send(reader.info().peer(), new Control.Suspected(suspect, ranges)));
    }

    /** @param planned heirs that were warned, and have read ahead for just those partitions, so they keep them if they can */
    private Map<Partition, Member> share(
            Incarnation dead,
            List<Member> roomiestFirst,
            Map<Long, Member> planned,
            TableIndex index,
            Placement placement) {
        List<Partition> heaviestFirst = index.ownedBy(dead).stream()
                .sorted(Comparator.comparingDouble(loads::weightOf).reversed())
                .toList();
        Set<Member> heirs = new LinkedHashSet<>(
                roomiestFirst.stream().limit(heirsFor(heaviestFirst)).toList());
        Map<Partition, Member> plan = new LinkedHashMap<>();
        if (!heirs.isEmpty()) {
            for (Partition partition : heaviestFirst) {
                long bytes = loads.heapBytesOf(partition);
                // A follower is worth more than the split that its child would have to leave.
                Predicate<Member> apart = apartFromHandOver(partition, index)
                        .or(member ->
                                failureDetector.followedBy(member.incarnation()).equals(dead)
                                        && heirs.contains(member)
                                        && !partition.isGivenBy(member.incarnation()))
                        .and(member -> !failureDetector.gotStuckOn(partition, member.id()));
                // Its own node has held it before, so needs no margin for a wrong guess. A hot suspect and its
                // neighbours still count as fit, but have enough to do without reading its log.
                Predicate<Member> fits = member -> member.id() == dead.node()
                        ? !member.incarnation().equals(dead) && placement.hasRoomWithReserve(member, bytes)
                        : !failureDetector.mayFailTogether(member.incarnation(), dead)
                                && placement.canInherit(member, partition);
                Optional.ofNullable(planned.get(partition.id()))
                        .filter(apart.and(fits))
                        .or(() -> heirFor(partition, fits, apart, heirs, placement))
                        .or(() -> heirs.stream()
                                .filter(heir -> heir.id() == dead.node())
                                .findFirst())
                        .ifPresent(heir -> {
                            heirs.add(heir);
                            placement.give(heir, partition);
                            plan.put(partition, heir);
                        });
            }
        }
        return plan;
    }

    /**
     * If one partition is nearly all the load, more heirs would share out little, and slow the reading for its heir.
     */
    private int heirsFor(List<Partition> heaviestFirst) {
        double total = heaviestFirst.stream().mapToDouble(loads::weightOf).sum();
        return !heaviestFirst.isEmpty() && loads.weightOf(heaviestFirst.get(0)) > DOMINANT_SHARE * total ? 1 : HEIRS;
    }

    /** Keeps the two ends of a hand-over on different nodes, or the split would relieve nobody. */
    private static Predicate<Member> apartFromHandOver(Partition partition, TableIndex index) {
        Split split = index.busyWith(partition.id());
        return member -> !partition.isGivenBy(member.incarnation())
                && (split == null
                        || split.moving().stream()
                                .noneMatch(child -> child.destination().equals(member.incarnation())));
    }

    /** Takes the first of these wishes that any node meets, and prefers the heirs that were chosen already. */
    private Optional<Member> heirFor(
            Partition partition,
            Predicate<Member> fits,
            Predicate<Member> apart,
            Set<Member> heirs,
            Placement placement) {
        long bytes = loads.heapBytesOf(partition);
        for (Predicate<Member> wish :
                List.of(apart.and(fits).and(member -> placement.hasRoom(member, bytes)), apart.and(fits), fits)) {
            Optional<Member> heir = heirs.stream()
                    .filter(wish)
                    .min(Comparator.comparingDouble(placement::weightOf))
                    .or(() -> placement.roomiestFirst(loads.weightOf(partition)).stream()
                            .filter(wish)
                            .findFirst());
            if (heir.isPresent()) {
                return heir;
            }
        }
        return Optional.empty();
    }
}
