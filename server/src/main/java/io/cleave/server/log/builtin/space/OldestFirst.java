package io.cleave.server.log.builtin.space;

import io.cleave.server.log.builtin.disk.Stretch;
import io.cleave.server.log.chain.Ledger;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Hands out a disk's stretches, oldest first. One node's are in order by their ledgers' and entries' ids. Between nodes,
 * what came from the writers is as old as its place on the disk says. What repair brought may lie anywhere, so its age
 * comes from the {@link LedgerTimeline}.
 */
final class OldestFirst {
    private final Map<Long, Ledger> ledgers;
    private final LedgerTimeline timeline;
    private final Predicate<Stretch> cameByRepair;
    private final Map<Integer, Deque<Stretch>> byWriter = new TreeMap<>();

    // These two hold the oldest stretch of each writer between them.
    private final Queue<Stretch> written = new PriorityQueue<>(Stretch.BY_ARRIVAL);
    private final Queue<Stretch> repaired =
            new PriorityQueue<>(Comparator.comparingDouble(this::timeOf).thenComparing(Stretch.BY_ARRIVAL));

    /** @param ledgers by id, for every stretch */
    OldestFirst(
            List<Stretch> stretches,
            Map<Long, Ledger> ledgers,
            LedgerTimeline timeline,
            Predicate<Stretch> cameByRepair) {
        this.ledgers = ledgers;
        this.timeline = timeline;
        this.cameByRepair = cameByRepair;
        stretches.stream()
                .sorted(Comparator.comparingLong(Stretch::ledgerId).thenComparingLong(Stretch::highest))
                .forEach(stretch -> byWriter.computeIfAbsent(
                                Ledger.writer(stretch.ledgerId()), node -> new ArrayDeque<>())
                        .add(stretch));
        byWriter.keySet().forEach(this::advance);
    }

    Optional<Stretch> next() {
        Optional<Stretch> oldest = Optional.ofNullable((isRepairedOlder() ? repaired : written).poll());
        oldest.ifPresent(stretch -> advance(Ledger.writer(stretch.ledgerId())));
        return oldest;
    }

    private boolean isRepairedOlder() {
        Stretch byRepair = repaired.peek();
        Stretch byWriters = written.peek();
        return byRepair != null
                && (byWriters == null
                        || Stretch.BY_ARRIVAL.compare(byRepair, byWriters) < 0
                        || timeOf(byRepair) < timeOf(byWriters));
    }

    private void advance(int writer) {
        Stretch next = Objects.requireNonNull(byWriter.get(writer)).poll();
        if (next != null) {
            (!ledgerOf(next).isOpen() && cameByRepair.test(next) ? repaired : written).add(next);
        }
    }

    private double timeOf(Stretch stretch) {
        return timeline.timeOf(ledgerOf(stretch), stretch.highest());
    }

    private Ledger ledgerOf(Stretch stretch) {
        return Objects.requireNonNull(ledgers.get(stretch.ledgerId()));
    }
}
