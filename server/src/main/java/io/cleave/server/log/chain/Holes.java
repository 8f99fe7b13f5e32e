package io.cleave.server.log.chain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The runs of an ended ledger's entries that are gone for good. A copy is whole without them, so repair gives the other entries
 * their three copies, and a drain can end. They need format level 6.
 *
 * @param runs in order, and without overlaps
 */
public record Holes(List<Run> runs) {
    public static final Holes NONE = new Holes(List.of());

    /** @param isReclaimed whether they had expired in a history that a restore gave up. Otherwise an operator has given them up */
    public record Run(long from, long to, boolean isReclaimed) {}

    public boolean isEmpty() {
        return runs.isEmpty();
    }

    public Optional<Run> at(long entry) {
        return runs.stream()
                .filter(run -> run.from() <= entry && entry < run.to())
                .findFirst();
    }

    /** The first entry from this one on that is in no hole. */
    public long skip(long entry) {
        long next = entry;
        for (Run run : runs) {
            next = run.from() <= next ? Math.max(next, run.to()) : next;
        }
        return next;
    }

    /** The entry after the last that had expired, or 0. */
    long reclaimedTo() {
        return runs.stream().filter(Run::isReclaimed).mapToLong(Run::to).max().orElse(0);
    }

    /** What is known of an entry stays, so the new run counts only up to the next of these. */
    public Holes with(Run found) {
        long from = skip(found.from());
        long to =
                runs.stream().mapToLong(Run::from).filter(first -> first > from).reduce(found.to(), Math::min);
        if (from >= to) {
            return this;
        }
        List<Run> all = new ArrayList<>(runs);
        Optional<Run> joined = at(from - 1).filter(before -> before.isReclaimed() == found.isReclaimed());
        joined.ifPresent(all::remove);
        all.add(new Run(joined.map(Run::from).orElse(from), to, found.isReclaimed()));
        all.sort(Comparator.comparingLong(Run::from));
        return new Holes(List.copyOf(all));
    }
}
