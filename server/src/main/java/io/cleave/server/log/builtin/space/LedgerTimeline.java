package io.cleave.server.log.builtin.space;

import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Puts the beginnings and ends of several logs' ledgers into one order, from what their chains say. It needs no clock,
 * and holds whatever has become of the disks.
 */
final class LedgerTimeline {
    /** The table's version comes first, since a restored store numbers its writes anew. Ages order older chains. */
    private record Moment(long tableVersion, long writeOrder, long ageMs) {
        static Moment ofCommit(long tableVersion) {
            return new Moment(tableVersion, 0, Long.MAX_VALUE);
        }
    }

    private record Span(Moment began, Moment ended) {}

    private static final Comparator<Moment> ORDER = Comparator.comparingLong(Moment::tableVersion)
            .thenComparingLong(Moment::writeOrder)
            .thenComparingLong(moment -> -moment.ageMs());

    private final Map<Long, Span> spans = new HashMap<>();
    private final List<Moment> moments;

    LedgerTimeline(Collection<Chain> chains) {
        chains.forEach(chain -> add(chain.ledgers()));
        moments = spans.values().stream()
                .flatMap(span -> Stream.of(span.began(), span.ended()))
                .distinct()
                .sorted(ORDER)
                .toList();
    }

    /** A number that is lower for an older entry. Within a ledger, it takes the entries to have come at an even pace. */
    double timeOf(Ledger ledger, long entry) {
        Span span = Objects.requireNonNull(spans.get(ledger.id()));
        int began = Collections.binarySearch(moments, span.began(), ORDER);
        int ended = Collections.binarySearch(moments, span.ended(), ORDER);
        double share = ledger.isOpen() ? 0 : (entry + 1.0 - ledger.first()) / (ledger.end() - ledger.first());
        return began + (ended - began) * Math.min(1, share);
    }

    private void add(List<Ledger> ledgers) {
        Moment began = null;
        for (int i = 0; i < ledgers.size(); i++) {
            Ledger ledger = ledgers.get(i);
            long version = Ledger.tableVersion(ledger.id());
            began = began == null ? Moment.ofCommit(version) : began;
            // A log's last ledger lasts until its writer is evicted, which takes a commit.
            Moment recorded = i + 1 < ledgers.size()
                    ? new Moment(Ledger.tableVersion(ledgers.get(i + 1).id()), ledger.endOrder(), ledger.ageMs())
                    : Moment.ofCommit(version + 1);
            Moment ended = Collections.max(List.of(began, recorded), ORDER);
            spans.put(ledger.id(), new Span(began, ended));
            began = ended;
        }
    }
}
