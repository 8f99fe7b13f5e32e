package io.cleave.core.coordinator;

import io.cleave.core.log.LogEnds;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses a dead node's heirs. It does so as soon as the node is suspected, and warns them, so that they read its log
 * while the timeout runs out and the log is closed. A warning binds nobody, and a false one costs only that reading.
 */
final class Wills {
    /** Every heir replays the whole dead log, so more of them spread the load but multiply the reading. */
    private static final int HEIRS = 3;

    private static final double DOMINANT_SHARE = 0.8;
    private static final long REMIND_EVERY_MS = 250;
    private static final long STAY_READY_EVERY_MS = 5000;

    private final Attention time;
    private final Liveness liveness;
    private final Loads loads;
    private final Network network;
    private final LogEnds logs;

    /** By suspect: the heirs that have been warned. */
    private final Map<Incarnation, Set<Member>> warned = new LinkedHashMap<>();

    private long remindedAt;
    private long readiedAt;

    Wills(Attention time, Liveness liveness, Loads loads, Network network, LogEnds logs) {
        this.time = time;
        this.liveness = liveness;
        this.loads = loads;
        this.network = network;
        this.logs = logs;
    }

    void tick(Holdings holdings) {
        Table table = holdings.table();
        warned.keySet().removeIf(suspect -> liveness.isHeard(suspect) || table.isBuried(suspect));
        List<Incarnation> fresh = liveness.suspects().stream()
                .filter(suspect -> !warned.containsKey(suspect))
                .toList();
        if (!fresh.isEmpty()) {
            chooseAhead(fresh, holdings);
        }
        if (!fresh.isEmpty() || time.since(remindedAt) >= REMIND_EVERY_MS) {
            remindedAt = time.now();
            warned.forEach((suspect, heirs) -> warn(suspect, heirs, holdings));
        }
        if (time.since(readiedAt) >= STAY_READY_EVERY_MS) {
            readiedAt = time.now();
            // A killed process gives no warning, and the busiest one's log is the one that most appends would wait for.
            Incarnation busiest = loads.busiest(table).owner();
            if (liveness.isFit(busiest)) {
                getReadyToClose(busiest);
            }
        }
    }

    /** Who gets each of its partitions, the heaviest first. Heirs that were warned are preferred, while they are fit. */
    Map<Partition, Member> of(Incarnation dead, Holdings holdings, Placement placement) {
        Member self = holdings.memberOf(dead);
        if (liveness.isFit(self.incarnation()) && !self.draining()) {
            return share(dead, List.of(self), holdings, placement);
        }
        List<Member> fit = placement.roomiestFirst();
        List<Member> ready = fit.stream()
                .filter(warned.getOrDefault(dead, Set.of())::contains)
                .toList();
        return share(dead, ready.isEmpty() ? fit : ready, holdings, placement);
    }

    private void chooseAhead(List<Incarnation> fresh, Holdings holdings) {
        Placement placement = new Placement(holdings, liveness, loads);
        // A machine's nodes are suspected a moment apart, and should no more share heirs than if it were at once.
        warned.keySet().forEach(earlier -> of(earlier, holdings, placement));
        for (Incarnation suspect : fresh) {
            String machine = holdings.memberOf(suspect).info().machine();
            List<Member> elsewhere = placement.roomiestFirst().stream()
                    .filter(member -> !member.info().machine().equals(machine))
                    .toList();
            warned.put(
                    suspect,
                    new LinkedHashSet<>(
                            share(suspect, elsewhere, holdings, placement).values()));
            getReadyToClose(suspect);
        }
    }

    /** The answer is of no interest. Asking connects us to the log's bookies, and loads the code that talks to them. */
    private void getReadyToClose(Incarnation writer) {
        var unused = logs.knownDurable(writer.logId());
    }

    /** Whoever is taking a range over from the suspect will need its log too. */
    private void warn(Incarnation suspect, Set<Member> heirs, Holdings holdings) {
        Stream<Member> takers = holdings.unsettled().stream()
                .filter(partition -> partition.isGivenBy(suspect) && liveness.isHeard(partition.owner()))
                .map(partition -> holdings.memberOf(partition.owner()));
        Stream.concat(heirs.stream(), takers)
                .distinct()
                .forEach(reader -> network.send(reader.info().peer(), new Control.Suspected(suspect)));
    }

    private Map<Partition, Member> share(
            Incarnation dead, List<Member> roomiestFirst, Holdings holdings, Placement placement) {
        List<Partition> heaviestFirst = holdings.ownedBy(dead).stream()
                .sorted(Comparator.comparingDouble(loads::weightOf).reversed())
                .toList();
        List<Member> heirs =
                roomiestFirst.stream().limit(heirsFor(heaviestFirst)).toList();
        Map<Partition, Member> will = new LinkedHashMap<>();
        if (!heirs.isEmpty()) {
            for (Partition partition : heaviestFirst) {
                Member heir = heirOf(partition, heirs, holdings, placement);
                placement.give(heir, loads.weightOf(partition));
                will.put(partition, heir);
            }
        }
        return will;
    }

    /**
     * If one partition is nearly all the load, more heirs would share out little, and slow the reading for its heir.
     */
    private int heirsFor(List<Partition> heaviestFirst) {
        double total = heaviestFirst.stream().mapToDouble(loads::weightOf).sum();
        return !heaviestFirst.isEmpty() && loads.weightOf(heaviestFirst.get(0)) > DOMINANT_SHARE * total ? 1 : HEIRS;
    }

    /** Keeps the two ends of a hand-over on different nodes if it can, or the split would relieve nobody. */
    private static Member heirOf(Partition partition, List<Member> heirs, Holdings holdings, Placement placement) {
        Split split = holdings.busyWith(partition.id());
        Predicate<Member> apart = member -> !partition.isGivenBy(member.incarnation())
                && (split == null
                        || split.moving().stream()
                                .noneMatch(child -> child.destination().equals(member.incarnation())));
        Comparator<Member> byWeight = Comparator.comparingDouble(placement::weightOf);
        return heirs.stream()
                .filter(apart)
                .min(byWeight)
                .or(() -> placement.roomiestFirst().stream().filter(apart).findFirst())
                .orElseGet(() -> Collections.min(heirs, byWeight));
    }
}
