package io.cleave.server.log.builtin.write;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Ledger;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a ledger that has to name an evicted node makes that its standby. The two other bookies can then close the
 * ledger without it, even after restarts. An evicted node whose bookie still stores entries counts as any other, since it
 * lets the log bear one more fault.
 *
 * <p>A ledger with two standbys makes nothing durable, so it can be closed whichever of them returns.
 */
final class StandbyChoice {
    /** A node that is shutting down, or about to join again, stores entries for a moment after its eviction. */
    private static final long FIRST_DOUBT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long MAX_DOUBT_NANOS = TimeUnit.HOURS.toNanos(1);

    /** A quiet log would not notice that the bookie has stopped. */
    private static final long EVIDENCE_LASTS_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** While several are evicted, those whose bookies have stored entries. The log needs them, so they count at once. */
    private final Set<Incarnation> storing = new HashSet<>();

    private Incarnation watched = Incarnation.NONE;
    private boolean works;
    private long workedAt;
    private long doubtNanos;
    private long doubtedUntil;

    /** Whether the present ledger should gain a standby, or lose it. To be called at each of the writer's ticks. */
    boolean wantsChange(Table table, WriteQuorum current, long now) {
        List<Member> all = evictedOf(table, current.ledger());
        if (all.size() > 1) {
            return hasStoringStandby(all, current, now);
        }
        storing.clear();
        if (all.isEmpty()) {
            return false;
        }
        Member evicted = all.get(0);
        if (!evicted.incarnation().equals(watched)) {
            watched = evicted.incarnation();
            doubt(FIRST_DOUBT_NANOS, now);
        }
        ReplicaWriter replica = replicaOf(evicted, current);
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
        List<Member> all = evictedOf(table, next);
        Ledger marked = next;
        for (Member evicted : all) {
            Incarnation gone = evicted.incarnation();
            boolean counts = all.size() > 1 ? storing.contains(gone) : works && gone.equals(watched);
            marked = counts ? marked : marked.withStandby(evicted.id());
        }
        return marked;
    }

    private boolean hasStoringStandby(List<Member> evicted, WriteQuorum current, long now) {
        boolean found = false;
        for (Member member : evicted) {
            ReplicaWriter replica = replicaOf(member, current);
            if (replica.isStuck(now)) {
                storing.remove(member.incarnation());
            } else if (replica.hasStoredSince(now - EVIDENCE_LASTS_NANOS)) {
                storing.add(member.incarnation());
                found |= !current.ledger().countedNodes().contains(member.id());
            }
        }
        return found;
    }

    private static ReplicaWriter replicaOf(Member member, WriteQuorum current) {
        return current.replicas().get(current.ledger().nodes().indexOf(member.id()));
    }

    private void doubt(long nanos, long now) {
        works = false;
        doubtNanos = nanos;
        doubtedUntil = now + nanos;
    }

    /** None if the ledger can't have a standby. */
    private static List<Member> evictedOf(Table table, Ledger ledger) {
        if (table.formatLevel() < FormatLevel.SIXTH || ledger.copies().size() != Ledger.COPIES) {
            return List.of();
        }
        return ledger.nodes().stream()
                .map(table::member)
                .filter(member -> member != null && !member.live())
                .toList();
    }
}
