package io.cleave.server.log.retention;

import io.cleave.core.Clock;
import io.cleave.core.log.BackupMark;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Counts how long ago ledgers ended, without believing any date. An age grows only by time that this process has seen
 * pass, on its monotonic clock and on the store's clock alike. Ages are kept in the chains, so the next process or the
 * next keeper counts on from there, and whatever time nobody watched is left out.
 */
final class LedgerAges {
    private final Clock clock;

    /** By log and ledger, a point in the counted time by which that ledger had ended. */
    private final Map<Long, Map<Long, Long>> endedByNanos = new HashMap<>();

    private BackupMark backup = BackupMark.NONE;
    private long backedUpByNanos;

    private long countedNanos;
    private long tickedAtNanos;
    private long storeMillis;

    LedgerAges(Clock clock) {
        this.clock = clock;
        tickedAtNanos = clock.nanos();
    }

    /** Call it at the start of each pass. A jump of either clock costs that pass its share at worst. */
    void tick(ChainStore.Survey survey) {
        long now = clock.nanos();
        long byStore = TimeUnit.MILLISECONDS.toNanos(survey.storeMillis() - storeMillis);
        countedNanos += Math.max(0, Math.min(now - tickedAtNanos, byStore));
        tickedAtNanos = now;
        storeMillis = survey.storeMillis();
        endedByNanos.keySet().retainAll(Set.copyOf(survey.logIds()));
    }

    /** It raises ages and doesn't add to them, so two keepers, or one that repeats itself, count no time twice. */
    Chain raise(long logId, Chain chain) {
        Map<Long, Long> known = endedByNanos.getOrDefault(logId, Map.of());
        return chain.withEach(ledger -> ledger.agedAtLeast(
                TimeUnit.NANOSECONDS.toMillis(countedNanos - known.getOrDefault(ledger.id(), countedNanos))));
    }

    /** A backup is at least as old as this process has known it, and as any noted ledger that began after it. */
    long ageMsOf(BackupMark newest) {
        if (!newest.equals(backup)) {
            backup = newest;
            backedUpByNanos = now();
        }
        return TimeUnit.NANOSECONDS.toMillis(countedNanos - backedUpByNanos);
    }

    private long now() {
        return countedNanos + clock.nanos() - tickedAtNanos;
    }

    /** Takes a chain that has already been read from the store. */
    void note(long logId, Chain chain) {
        long now = now();
        Map<Long, Long> before = endedByNanos.getOrDefault(logId, Map.of());
        Map<Long, Long> after = new HashMap<>();
        for (Ledger ledger : chain.ledgers()) {
            if (!ledger.isOpen()) {
                long endedBy = now - TimeUnit.MILLISECONDS.toNanos(ledger.ageMs());
                after.put(ledger.id(), Math.min(endedBy, before.getOrDefault(ledger.id(), endedBy)));
                if (Ledger.tableVersion(ledger.id()) > backup.tableVersion()) {
                    backedUpByNanos = Math.min(backedUpByNanos, endedBy);
                }
            }
        }
        endedByNanos.put(logId, after);
    }
}
