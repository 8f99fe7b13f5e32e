package io.cleave.server.log.builtin.space;

import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.StoreMoment;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Puts the beginnings and ends of several logs' ledgers into one order, from what their chains say. It needs no clock,
 * and holds whatever has become of the disks.
 */
final class LedgerTimeline {
    /** A {@link StoreMoment}, and an age for the ledgers that have none. */
    private record Moment(long tableVersion, long writeOrder, long ageMs) {}

    private record Span(Moment began, Moment ended) {}

    private static final long NO_AGE = Long.MAX_VALUE;
    private static final Moment NEVER = new Moment(Long.MAX_VALUE, 0, NO_AGE);

    private static final Comparator<Moment> ORDER = Comparator.comparingLong(Moment::tableVersion)
            .thenComparingLong(Moment::writeOrder)
            .thenComparingLong(moment -> -moment.ageMs());

    private final Map<Long, Span> spans = new HashMap<>();
    private final List<Moment> moments;
    private final LongPredicate isLarge;

    /** @param isLarge by id, the ledgers that are too large to date as a whole. Their entries are taken to have come evenly */
    LedgerTimeline(Collection<Chain> chains, LongPredicate isLarge) {
        this.isLarge = isLarge;
        // By series, when its next log began. A log may be closed long after that, but holds nothing younger.
        Map<Integer, Moment> nextLogs = new HashMap<>();
        chains.stream()
                .map(Chain::ledgers)
                .filter(ledgers -> !ledgers.isEmpty())
                .sorted(Comparator.comparingLong(ledgers -> -ledgers.get(0).id()))
                .forEach(ledgers -> {
                    int series = Ledger.series(ledgers.get(0).id());
                    add(ledgers, nextLogs.getOrDefault(series, NEVER));
                    nextLogs.put(series, spanOf(ledgers.get(0)).began());
                });
        moments = spans.values().stream()
                .flatMap(span -> Stream.of(span.began(), span.ended()))
                .distinct()
                .sorted(ORDER)
                .toList();
    }

    /** Times are numbers that mean only their order. */
    double beginningOf(Ledger ledger) {
        return Collections.binarySearch(moments, spanOf(ledger).began(), ORDER);
    }

    double endOf(Ledger ledger) {
        return Collections.binarySearch(moments, spanOf(ledger).ended(), ORDER);
    }

    /** When in doubt an entry is young, so this is its ledger's end unless the ledger is large. */
    double timeOf(Ledger ledger, long entry) {
        double began = beginningOf(ledger);
        double ended = endOf(ledger);
        double share = isLarge(ledger) ? (entry + 1.0 - ledger.first()) / (ledger.end() - ledger.first()) : 1;
        return began + (ended - began) * Math.min(1, share);
    }

    boolean isLarge(Ledger ledger) {
        return !ledger.isOpen() && isLarge.test(ledger.id());
    }

    private Span spanOf(Ledger ledger) {
        return Objects.requireNonNull(spans.get(ledger.id()));
    }

    private void add(List<Ledger> ledgers, Moment endedBy) {
        long ageBefore = NO_AGE;
        for (int i = 0; i < ledgers.size(); i++) {
            Ledger ledger = ledgers.get(i);
            Moment began = new Moment(
                    Math.max(Ledger.tableVersion(ledger.id()), ledger.beganAt().tableVersion()),
                    ledger.beganAt().writeOrder(),
                    ageBefore);
            Moment ended =
                    Collections.min(List.of(endOf(ledger, ledgers.subList(i + 1, ledgers.size())), endedBy), ORDER);
            spans.put(ledger.id(), new Span(began, Collections.max(List.of(began, ended), ORDER)));
            ageBefore = ended.ageMs();
        }
    }

    /** Earlier versions recorded no moment. A log's last ledger lasts until its writer is evicted, which is a commit. */
    private static Moment endOf(Ledger ledger, List<Ledger> later) {
        StoreMoment recorded = ledger.endedAt();
        long begunAt = Ledger.tableVersion(ledger.id());
        if (recorded.tableVersion() >= begunAt) {
            return new Moment(recorded.tableVersion(), recorded.writeOrder(), NO_AGE);
        }
        return later.isEmpty()
                ? new Moment(begunAt + 1, 0, NO_AGE)
                : new Moment(Ledger.tableVersion(later.get(0).id()), 0, ledger.ageMs());
    }
}
