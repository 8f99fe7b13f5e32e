package io.cleave.core.coordinator;

import io.cleave.core.protocol.Control;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Empties nodes that are draining or being stopped, and fills nodes that came back or were added, by ordinary moves. It
 * starts on a node only when that has under half its share, so it doesn't undo the small differences that splits and
 * operators make.
 */
final class Rebalancer {
    private static final long LOOK_EVERY_MS = 100;
    private static final int FILL_AFTER_TIMEOUTS = 5;

    /** Filling is never urgent, and every node applies every move's commits. So 400 nodes make one move a second. */
    private static final double FILL_GAP_MS_PER_MEMBER = 2.5;

    private static final int TOPICS_PER_SECOND = 20_000;
    private static final int MOST_AT_ONCE = 16;
    private static final Split.Terms TERMS =
            new Split.Terms(TOPICS_PER_SECOND, false, Split.Terms.NO_NEIGHBOUR, Split.REBALANCER, "");

    private final long fillAfterMs;
    private final Attention time;
    private final Liveness liveness;
    private final Loads loads;
    private final Set<Incarnation> filling = new HashSet<>();
    private int share;
    private long lookedAt;
    private long filledAt;
    private boolean due;

    Rebalancer(Settings settings, Attention time, Liveness liveness, Loads loads) {
        this.fillAfterMs = FILL_AFTER_TIMEOUTS * settings.nodeTimeout().toMillis();
        this.time = time;
        this.liveness = liveness;
        this.loads = loads;
    }

    void tick(Holdings holdings) {
        due = time.since(lookedAt) >= LOOK_EVERY_MS;
        if (!due) {
            return;
        }
        lookedAt = time.now();
        List<Incarnation> takers = holdings.table().members().stream()
                .filter(member -> !liveness.isRetiring(member) && liveness.writableForMs(member.incarnation()) >= 0)
                .map(Member::incarnation)
                .toList();
        share = holdings.table().partitions().size() / Math.max(1, takers.size());
        filling.retainAll(new HashSet<>(takers));
        for (Incarnation taker : takers) {
            int owned = holdings.ownedBy(taker).size();
            if (owned >= share) {
                filling.remove(taker);
            } else if (2 * owned < share
                    && liveness.writableForMs(taker) >= fillAfterMs
                    && !wasEmptiedOnPurpose(taker, holdings.table())) {
                filling.add(taker);
            }
        }
    }

    void move(Draft draft, Holdings holdings) {
        Table table = holdings.table();
        int atOnce = Math.min(MOST_AT_ONCE, 2 + table.members().size() / 20);
        long open = holdings.openSplits().stream()
                .filter(split -> split.kind() == Split.Kind.REBALANCE)
                .count();
        if (!due
                || open >= atOnce
                || liveness.inGrace()
                || !holdings.ownedBy(Incarnation.NONE).isEmpty()) {
            return;
        }
        drain(draft, holdings);
        if (!draft.isEmpty()) {
            // A node that is being stopped won't wait long, so the next move doesn't wait for the next look.
            draft.onLanding(() -> lookedAt = time.now() - LOOK_EVERY_MS);
        }
        boolean calm = open == holdings.openSplits().size()
                && table.evicted().isEmpty()
                && holdings.unsettled().stream().allMatch(partition -> holdings.busyWith(partition.id()) != null);
        boolean rested = time.since(filledAt) >= table.members().size() * FILL_GAP_MS_PER_MEMBER;
        if (draft.isEmpty() && calm && rested && !filling.isEmpty()) {
            filledAt = time.now();
            fill(draft, holdings);
        }
    }

    private void drain(Draft draft, Holdings holdings) {
        Optional<Partition> next = holdings.table().members().stream()
                .filter(member -> liveness.isRetiring(member) && liveness.isHeard(member.incarnation()))
                .flatMap(member -> movable(member, holdings))
                .max(Comparator.comparingDouble(loads::weightOf));
        next.ifPresent(partition -> new Placement(holdings, liveness, loads)
                .destination(holdings.memberOf(partition.owner()), List.of(), 0)
                .ifPresent(to -> open(partition, to, "to empty its node", draft, holdings.table())));
    }

    private void fill(Draft draft, Holdings holdings) {
        Set<Incarnation> busy = new HashSet<>();
        for (Split split : holdings.openSplits()) {
            busy.add(split.source());
            split.moving().forEach(child -> busy.add(child.destination()));
        }
        Placement placement = new Placement(holdings, liveness, loads);
        List<Member> free = placement.lightestFirst().stream()
                .filter(member -> !busy.contains(member.incarnation()))
                .toList();
        Optional<Member> taker = free.stream()
                .filter(member -> filling.contains(member.incarnation()))
                .findFirst();
        if (taker.isEmpty()) {
            return;
        }
        Member to = taker.get();
        Member from = Collections.max(free, Comparator.comparingInt(member -> count(member, holdings)));
        if (count(from, holdings) > share && count(to, holdings) < share) {
            // The heaviest that doesn't just carry the heat elsewhere, or else the lightest.
            double room = (placement.weightOf(from) - placement.weightOf(to)) / 2;
            Comparator<Partition> byWeight = Comparator.comparingDouble(loads::weightOf);
            movable(from, holdings)
                    .filter(partition -> loads.weightOf(partition) <= room)
                    .max(byWeight)
                    .or(() -> movable(from, holdings).min(byWeight))
                    .ifPresent(partition -> open(partition, to, "to even out the nodes", draft, holdings.table()));
        }
    }

    private void open(Partition partition, Member to, String why, Draft draft, Table table) {
        Control.PartitionLoad load = loads.of(partition);
        Child child = new Child(
                table.nextId() + 1,
                partition.range(),
                to.incarnation(),
                Incarnation.NONE,
                load.topics(),
                0,
                load.appendsPerSecond());
        Split move = Splits.intent(table.nextId(), partition, List.of(child), TERMS, draft.wallMillis());
        draft.put(move);
        draft.because("%s moves partition %d from node %d to %d, %s"
                .formatted(Splits.name(move), partition.id(), partition.owner().node(), to.id(), why));
    }

    private static int count(Member member, Holdings holdings) {
        return holdings.ownedBy(member.incarnation()).size();
    }

    private static Stream<Partition> movable(Member member, Holdings holdings) {
        return holdings.ownedBy(member.incarnation()).stream().filter(holdings::isFree);
    }

    private static boolean wasEmptiedOnPurpose(Incarnation incarnation, Table table) {
        return table.splits().stream()
                .anyMatch(split ->
                        split.kind() == Split.Kind.MOVE && split.source().equals(incarnation));
    }
}
