package io.cleave.server.log.builtin.space;

import io.cleave.server.log.builtin.disk.Stretch;
import io.cleave.server.log.chain.Ledger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Hands out a disk's stretches, oldest first. Those of one series are in order by their ledgers' and entries' ids. Between series,
 * what came from the writers is as old as its place on the disk says. What repair brought may lie anywhere, so its age
 * comes from the {@link LedgerTimeline}.
 */
final class OldestFirst {
    /** @param noLaterThan the first to reach this disk, of the stretch itself and its writer's later ones */
    private record Placed(Stretch stretch, Ledger ledger, Stretch noLaterThan) {}

    private static final Comparator<Placed> BY_PLACE = Comparator.comparing(Placed::noLaterThan, Stretch.BY_ARRIVAL);

    private final LedgerTimeline timeline;
    private final Predicate<Stretch> cameByRepair;
    private final Map<Integer, Deque<Placed>> bySeries = new TreeMap<>();

    /** The oldest stretch of each series. */
    private final List<Placed> heads = new ArrayList<>();

    private final Set<Stretch> repaired = new HashSet<>();

    private final Set<Stretch> guessed = new HashSet<>();

    /** What is left of the writers' stretches came no earlier than this. */
    private double writtenSince;

    /** @param ledgers by id, for every stretch */
    OldestFirst(
            List<Stretch> stretches,
            Map<Long, Ledger> ledgers,
            LedgerTimeline timeline,
            Predicate<Stretch> cameByRepair) {
        this.timeline = timeline;
        this.cameByRepair = cameByRepair;
        List<Stretch> youngestFirst = new ArrayList<>(stretches);
        youngestFirst.sort(Comparator.comparingLong(Stretch::ledgerId)
                .thenComparingLong(Stretch::highest)
                .reversed());
        for (Stretch stretch : youngestFirst) {
            Deque<Placed> later =
                    bySeries.computeIfAbsent(Ledger.series(stretch.ledgerId()), series -> new ArrayDeque<>());
            Stretch first = later.isEmpty()
                    ? stretch
                    : Collections.min(List.of(stretch, later.element().noLaterThan()), Stretch.BY_ARRIVAL);
            later.addFirst(new Placed(stretch, Objects.requireNonNull(ledgers.get(stretch.ledgerId())), first));
        }
        bySeries.keySet().forEach(this::advance);
    }

    Optional<Stretch> next() {
        Optional<Placed> written = heads.stream()
                .filter(head -> !repaired.contains(head.stretch()))
                .min(BY_PLACE);
        Optional<Placed> oldest = heads.stream()
                .filter(head -> written.isEmpty() || isOlder(head, written.get()))
                .min(Comparator.comparingDouble(this::timeOf).thenComparing(BY_PLACE))
                .or(() -> written);
        if (written.isPresent() && oldest.equals(written)) {
            writtenSince = earliestOf(written.get());
        }
        oldest.ifPresent(head -> {
            if (written.isPresent() && !head.equals(written.get()) && !isSurelyOlder(head, written.get())) {
                guessed.add(head.stretch());
            }
            heads.remove(head);
            advance(Ledger.series(head.ledger().id()));
        });
        return oldest.map(Placed::stretch);
    }

    /** Whether it was handed out ahead of a stretch that may be older. */
    boolean wasGuessed(Stretch stretch) {
        return guessed.contains(stretch);
    }

    /** Only two large ledgers are compared by guesses, since either would be too much to drop ahead of the other. */
    private boolean isOlder(Placed head, Placed written) {
        boolean bothLarge = timeline.isLarge(head.ledger()) && timeline.isLarge(written.ledger());
        return isSurelyOlder(head, written)
                || (bothLarge && repaired.contains(head.stretch()) && timeOf(head) < timeOf(written));
    }

    private boolean isSurelyOlder(Placed head, Placed written) {
        if (head.equals(written) || head.ledger().isOpen()) {
            return false;
        }
        if (!repaired.contains(head.stretch())) {
            // A bookie that lags is given entries after their ledger has ended.
            return timeline.endOf(head.ledger()) <= earliestOf(written);
        }
        return BY_PLACE.compare(head, written) < 0 || timeOf(head) <= earliestOf(written);
    }

    private double earliestOf(Placed written) {
        return Math.max(writtenSince, timeline.beginningOf(written.ledger()));
    }

    private void advance(int series) {
        Placed next = Objects.requireNonNull(bySeries.get(series)).poll();
        if (next != null) {
            heads.add(next);
            if (!next.ledger().isOpen() && cameByRepair.test(next.stretch())) {
                repaired.add(next.stretch());
            }
        }
    }

    private double timeOf(Placed placed) {
        return timeline.timeOf(placed.ledger(), placed.stretch().highest());
    }
}
