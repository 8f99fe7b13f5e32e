package io.cleave.server.log.chain;

import io.cleave.core.table.PackTiers;
import io.cleave.server.log.time.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the chain that a ledger belongs to, for one pass over a disk. It reads each chain once, and blocks to do so. */
public final class ChainLookup {
    private final ChainStore chains;
    private final Scheduler scheduler;
    private final Map<Integer, TreeSet<Long>> logsBySeries;
    private final Set<Long> read = new HashSet<>();
    private final List<Long> logIds;
    private @Nullable BackupPins pins;
    private boolean hasKeptAnyForBackup;

    public ChainLookup(List<Long> logIds, ChainStore chains, Scheduler scheduler) {
        this.logIds = logIds;
        this.chains = chains;
        this.scheduler = scheduler;
        logsBySeries = logIds.stream()
                .collect(Collectors.groupingBy(PackTiers::seriesOf, Collectors.toCollection(TreeSet::new)));
    }

    /** Should the ledger's true log be missing, this is an earlier one, and that has dropped no such id. */
    public Optional<Long> logOf(long ledgerId) {
        return Optional.ofNullable(logsBySeries
                .getOrDefault(Ledger.series(ledgerId), new TreeSet<>())
                .floor(Ledger.latestLogOf(ledgerId)));
    }

    public Chain chain(long logId) throws InterruptedException, ExecutionException, TimeoutException {
        if (read.add(logId)) {
            scheduler.await(chains.read(logId));
        }
        return chains.remembered(logId);
    }

    /** Empty unless a chain has it. */
    public Optional<Ledger> ledger(long ledgerId) throws InterruptedException, ExecutionException, TimeoutException {
        Optional<Long> logId = logOf(ledgerId);
        return logId.isEmpty() ? Optional.empty() : chain(logId.get()).ledger(ledgerId);
    }

    /** Whether it may be deleted: it has left its chain, and the newest backup doesn't need it. */
    public boolean hasExpired(long ledgerId) throws InterruptedException, ExecutionException, TimeoutException {
        boolean hasLeft = hasLeftItsChain(ledgerId);
        boolean isPinned = hasLeft && pinnedFrom(ledgerId) < Long.MAX_VALUE;
        hasKeptAnyForBackup |= isPinned;
        return hasLeft && !isPinned;
    }

    public boolean hasKeptAnyForBackup() {
        return hasKeptAnyForBackup;
    }

    /** For a ledger that hasn't expired: the entries before this one may be deleted. */
    public long neededFrom(long ledgerId) throws InterruptedException, ExecutionException, TimeoutException {
        return Math.min(
                pinnedFrom(ledgerId),
                hasLeftItsChain(ledgerId)
                        ? Long.MAX_VALUE
                        : ledger(ledgerId)
                                .filter(ledger -> !ledger.isOpen())
                                .map(Ledger::first)
                                .orElse(0L));
    }

    private boolean hasLeftItsChain(long ledgerId) throws InterruptedException, ExecutionException, TimeoutException {
        Optional<Long> logId = logOf(ledgerId);
        boolean dropped = logId.isPresent() && chain(logId.get()).hasDropped(ledgerId);
        return dropped || chains.removed().hasLedger(ledgerId) || isForgottenPack(ledgerId);
    }

    /**
     * A restore leaves ledgers that no chain lists, which go with a later log of their series. A tier may never be used again, so
     * a pack's go when those of their writer's own log do.
     */
    private boolean isForgottenPack(long ledgerId) throws InterruptedException, ExecutionException, TimeoutException {
        return Ledger.tier(ledgerId) != PackTiers.NONE
                && chains.isRestored(ledgerId)
                && chains.removed().hasLedger(Ledger.id(Ledger.tableVersion(ledgerId), Ledger.writer(ledgerId), 0))
                && ledger(ledgerId).isEmpty();
    }

    private long pinnedFrom(long ledgerId) throws InterruptedException, ExecutionException, TimeoutException {
        if (pins == null) {
            pins = new BackupPins(scheduler.await(chains.recentBackup()), this, chains, logIds);
        }
        return pins.pinnedFrom(ledgerId);
    }
}
