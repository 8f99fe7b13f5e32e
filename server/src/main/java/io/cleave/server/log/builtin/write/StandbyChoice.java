package io.cleave.server.log.builtin.write;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Ledger;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a ledger that has to name an evicted node makes that its standby. The two other bookies can then close the
 * ledger without it, even after restarts. An evicted node whose bookie still stores entries counts as any other, since it
 * lets the log bear one more fault.
 */
final class StandbyChoice {
    /** A node that is shutting down, or about to join again, stores entries for a moment after its eviction. */
    private static final long FIRST_DOUBT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long MAX_DOUBT_NANOS = TimeUnit.HOURS.toNanos(1);

    /** A quiet log would not notice that the bookie has stopped. */
    private static final long EVIDENCE_LASTS_NANOS = TimeUnit.SECONDS.toNanos(2);

    private Incarnation watched = Incarnation.NONE;
    private boolean works;
    private long workedAt;
    private long doubtNanos;
    private long doubtedUntil;

    /** Whether the present ledger should gain a standby, or lose it. To be called at each of the writer's ticks. */
    boolean wantsChange(Table table, WriteQuorum current, long now) {
        Member evicted = onlyEvicted(table, current.ledger()).orElse(null);
        if (evicted == null) {
            return false;
        }
        if (!evicted.incarnation().equals(watched)) {
            watched = evicted.incarnation();
            doubt(FIRST_DOUBT_NANOS, now);
        }
        ReplicaWriter replica = current.replicas().get(current.ledger().nodes().indexOf(evicted.id()));
        boolean stores = !replica.isStuck(now) && replica.hasStoredSince(now - EVIDENCE_LASTS_NANOS);
        if (stores && replica.hasStoredSince(doubtedUntil)) {
            works = true;
            workedAt = now;
        } else if (works && (replica.isStuck(now) || now - workedAt > EVIDENCE_LASTS_NANOS)) {
            doubt(Math.min(MAX_DOUBT_NANOS, 2 * doubtNanos), now);
        }
        return works == current.ledger().hasStandby();
    }

    Ledger applyTo(Ledger next, Table table) {
        return onlyEvicted(table, next)
                .filter(evicted -> !(works && evicted.incarnation().equals(watched)))
                .map(evicted -> next.withStandby(evicted.id()))
                .orElse(next);
    }

    private void doubt(long nanos, long now) {
        works = false;
        doubtNanos = nanos;
        doubtedUntil = now + nanos;
    }

    private static Optional<Member> onlyEvicted(Table table, Ledger ledger) {
        List<Member> evicted = ledger.nodes().stream()
                .map(table::member)
                .filter(member -> member != null && !member.live())
                .toList();
        return table.formatLevel() >= FormatLevel.SIXTH
                        && ledger.copies().size() == Ledger.COPIES
                        && evicted.size() == 1
                ? Optional.of(evicted.get(0))
                : Optional.empty();
    }
}
