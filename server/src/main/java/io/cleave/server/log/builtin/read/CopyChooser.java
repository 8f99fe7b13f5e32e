package io.cleave.server.log.builtin.read;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses the copy of a ledger to read in bulk: this node's own, or else one in its zone, or else any that answers. Thread-safe. */
final class CopyChooser {
    private static final long MIN_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Its own disk may be held back for the writers' sake, and another copy costs the network too. */
    private static final long LOCAL_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MAX_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** One node's bookie, and how it has been answering. */
    static final class Source {
        final Address peer;
        final boolean isLocal;
        private long patienceNanos = MIN_PATIENCE_NANOS;
        private boolean silent;
        private long silentAt;

        private Source(Address peer, boolean isLocal) {
            this.peer = peer;
            this.isLocal = isLocal;
        }

        /** How long to wait for its next record. */
        synchronized long patienceNanos() {
            return isLocal ? Math.max(LOCAL_PATIENCE_NANOS, patienceNanos) : patienceNanos;
        }

        /** A bookie that has been slow is given longer, or load would breed more load. */
        synchronized void answeredAfter(long nanos) {
            silent = false;
            long fitting = Math.max(4 * nanos, patienceNanos - patienceNanos / 16);
            patienceNanos = Math.max(MIN_PATIENCE_NANOS, Math.min(MAX_PATIENCE_NANOS, fitting));
        }

        synchronized void fellSilent(long now) {
            silent = true;
            silentAt = now;
        }

        private synchronized boolean isShunned(long now) {
            return silent && now - silentAt <= SHUN_NANOS;
        }
    }

    private final int self;
    private final Supplier<Table> tables;
    private final Map<Address, Source> sources = new ConcurrentHashMap<>();

    CopyChooser(int self, Supplier<Table> tables) {
        this.self = self;
        this.tables = tables;
    }

    /** Among equals a node keeps to one copy of a ledger, since that bookie has read ahead for it. Null if none will do. */
    @Nullable
    Source choose(Ledger ledger, long entry, Set<Source> excluded, long now) {
        return choose(ledger, entry, excluded, now, false);
    }

    /** The same, but the writer's own copy comes last. A log is replayed because its writer is busy or has failed. */
    @Nullable
    Source chooseForReplay(Ledger ledger, long entry, Set<Source> excluded, long now) {
        return choose(ledger, entry, excluded, now, true);
    }

    private @Nullable Source choose(Ledger ledger, long entry, Set<Source> excluded, long now, boolean sparesWriter) {
        Table table = tables.get();
        Source best = null;
        int bestRank = Integer.MAX_VALUE;
        int copies = ledger.copies().size();
        for (int i = 0; i < copies; i++) {
            Copy copy = ledger.copies().get(Math.floorMod(Long.hashCode(ledger.id()) + self + i, copies));
            Member member = table.member(copy.node());
            if (member == null || !member.live() || !(ledger.isOpen() || entry < copy.whole())) {
                continue;
            }
            int distance = copy.node() == self ? 0 : member.info().zone().equals(table.zoneOf(self)) ? 1 : 2;
            Source source = sources.computeIfAbsent(member.info().peer(), peer -> new Source(peer, distance == 0));
            int rank = sparesWriter && distance > 0 && copy.node() == Ledger.writer(ledger.id()) ? 3 : distance;
            if (rank < bestRank && !excluded.contains(source) && !source.isShunned(now)) {
                best = source;
                bestRank = rank;
            }
        }
        return best;
    }
}
