package io.cleave.server.log.builtin.space;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.bookie.DistrustingBookie;
import io.cleave.server.log.builtin.bookie.LocalBookie;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.builtin.disk.FileId;
import io.cleave.server.log.builtin.disk.Stretch;
import io.cleave.server.log.chain.ChainLookup;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Rotation;
import io.cleave.server.log.retention.Sweeper;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.loss.Losses;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Deletes from this node's bookie what the store says has expired. It asks about whatever the disk holds, so a bookie
 * that was away, or came back with an old disk, needs nobody to tell it. What the store doesn't mention stays.
 */
public final class DiskSweeper implements Sweeper {
    /** How finely the size limit cuts. */
    private static final int STRETCHES_PER_LIMIT = 128;

    private final int node;
    private final ChainStore chains;
    private final DistrustingBookie bookie;
    private final Entries store;
    private final DiskWitness witness;
    private final Scheduler scheduler;
    private final Rotation rotation;

    private final FileTurns turns;

    private LogCut wantedForSize = LogCut.NONE;
    private boolean awaitsBackup;

    public DiskSweeper(int node, ChainStore chains, LocalBookie host, Losses losses, Scheduler scheduler) {
        this.node = node;
        this.scheduler = scheduler;
        rotation = new Rotation(scheduler);
        this.chains = chains;
        bookie = host.bookie();
        store = bookie.store();
        turns = new FileTurns(store, scheduler);
        witness = new DiskWitness(node, store, losses);
    }

    @Override
    public void sweep(Table table, List<Long> logIds)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Retention retention = table.logRetention();
        turns.finishThoseDue(table);
        ChainLookup lookup = new ChainLookup(logIds, chains, scheduler);
        Map<FileId, Set<Long>> oldFiles = oldFiles(table);
        Set<Long> ledgers = store.ledgers();
        Set<Long> inTurn = worthAskingAbout(ledgers, oldFiles.values(), lookup);
        boolean cuts = retention.limitsSize() && (inTurn.size() == ledgers.size() || needsRoom(retention));
        // A round on full disks may have released only the fronts of ledgers.
        boolean scrapes = cuts || (table.rounds().gated() && bookie.space().isFull());
        forgetExpiredLedgers(scrapes ? ledgers : inTurn, lookup, table);
        wantedForSize = LogCut.NONE;
        boolean isHeld = false;
        if (cuts) {
            SizeLimiter limiter = new SizeLimiter(node, table, chains, lookup, bookie, scheduler);
            wantedForSize = limiter.dropOldest(keptStretches(retention, lookup));
            forgetExpiredLedgers(store.ledgers(), lookup, table);
            isHeld = limiter.isHeldByBackup() || lookup.hasKeptAnyForBackup();
        }
        if (scrapes) {
            deleteEmptiedFiles(retention, lookup);
        }
        if (cuts && needsRoom(retention)) {
            FilePacker.pack(bookie, retention, stretches(retention), lookup);
        }
        awaitsBackup = isHeld
                && (bookie.space().usage().level() != DiskUsage.Level.OK
                        || retention.isExceededBy(fileBytes() - retention.maxBytes() / 4));
        for (Map.Entry<FileId, Set<Long>> file : oldFiles(table).entrySet()) {
            boolean wasLookedAt =
                    oldFiles.containsKey(file.getKey()) || file.getKey().tier() != PackTiers.NONE;
            if (wasLookedAt && haveAllGone(file.getValue(), lookup)) {
                remove(file.getKey(), table.retention());
            }
        }
    }

    @Override
    public LogCut wantedForSize() {
        return wantedForSize;
    }

    @Override
    public boolean awaitsBackup() {
        return awaitsBackup;
    }

    /**
     * In time a disk holds ledgers of nearly every log. Only those in old files can free any room, so the others' chains
     * take turns to be read. A ledger that is left out just stays for longer.
     */
    private Set<Long> worthAskingAbout(Set<Long> onDisk, Collection<Set<Long>> inOldFiles, ChainLookup lookup) {
        Set<Long> ledgers = new LinkedHashSet<>(onDisk);
        Set<Long> logs = new HashSet<>(rotation.next(
                ledgers.stream().flatMap(id -> lookup.logOf(id).stream()).toList(), Rotation.FEW));
        for (Set<Long> inOldFile : inOldFiles) {
            inOldFile.forEach(id -> lookup.logOf(id).ifPresent(logs::add));
        }
        ledgers.removeIf(
                id -> lookup.logOf(id).filter(log -> !logs.contains(log)).isPresent());
        return ledgers;
    }

    /** Cutting needs the chain of every log on the disk, so a disk with many waits until it has to. */
    private boolean needsRoom(Retention retention) throws IOException {
        return bookie.space().isFull() || retention.isExceededBy(fileBytes());
    }

    private long fileBytes() throws IOException {
        return store.fileSizes().values().stream().mapToLong(Long::longValue).sum();
    }

    private void forgetExpiredLedgers(Set<Long> ledgerIds, ChainLookup lookup, Table table)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        for (long ledgerId : ledgerIds) {
            // In this order, since a log may be closed in between.
            boolean expired = lookup.hasExpired(ledgerId);
            if (!witness.showsALoss(ledgerId, lookup, table) && expired) {
                bookie.delete(ledgerId);
            }
        }
    }

    /** For one of the {@link #oldFiles}, which hold no pack that this disk still serves. It forgets an uploaded ledger only once it may be deleted. */
    private static boolean haveAllGone(Set<Long> ledgerIds, ChainLookup lookup)
            throws InterruptedException, ExecutionException, TimeoutException {
        Set<Long> others = new TreeSet<>();
        for (long ledgerId : ledgerIds) {
            if (Ledger.tier(ledgerId) == PackTiers.NONE
                    || lookup.ledger(ledgerId).filter(Ledger::isUploaded).isEmpty()) {
                others.add(ledgerId);
            }
        }
        return haveAllExpired(others, lookup);
    }

    static boolean haveAllExpired(Set<Long> ledgerIds, ChainLookup lookup)
            throws InterruptedException, ExecutionException, TimeoutException {
        for (long ledgerId : ledgerIds) {
            if (!lookup.hasExpired(ledgerId)) {
                return false;
            }
        }
        return true;
    }

    /**
     * The finished files that may go once their ledgers have expired. A pack's ledgers may go before their stay is over, and their
     * file needn't wait for that once it holds none that this disk still serves.
     */
    private Map<FileId, Set<Long>> oldFiles(Table table) throws IOException {
        Map<FileId, Set<Long>> old =
                new LinkedHashMap<>(store.filesUntouchedFor(table.logRetention().age()));
        Set<Long> held = store.ledgers();
        Map<Integer, Set<FileId>> pastTheirStay = new HashMap<>();
        for (FileId file : List.copyOf(old.keySet())) {
            Set<Long> ledgers = Objects.requireNonNull(old.get(file));
            if (file.tier() == PackTiers.NONE || (!ledgers.isEmpty() && Collections.disjoint(ledgers, held))) {
                continue;
            }
            // The index may list nothing of a damaged file, so only its age can say that it may go.
            if (ledgers.isEmpty() && !pastTheirStay.containsKey(file.tier())) {
                Duration stay = PackTiers.retentionOf(file.tier(), table).age();
                pastTheirStay.put(file.tier(), store.filesUntouchedFor(stay).keySet());
            }
            if (!ledgers.isEmpty()
                    || !pastTheirStay.getOrDefault(file.tier(), Set.of()).contains(file)) {
                old.remove(file);
            }
        }
        return old;
    }

    /** All that the disk holds, once it has forgotten the fronts of ledgers that the size limit has dropped. */
    private List<Stretch> keptStretches(Retention retention, ChainLookup lookup)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Map<Long, Long> lowestByLedger = new TreeMap<>();
        stretches(retention).forEach(stretch -> lowestByLedger.merge(stretch.ledgerId(), stretch.lowest(), Math::min));
        for (Map.Entry<Long, Long> lowest : lowestByLedger.entrySet()) {
            long neededFrom = lookup.neededFrom(lowest.getKey());
            if (lowest.getValue() < neededFrom && !lookup.hasExpired(lowest.getKey())) {
                store.forgetBelow(lowest.getKey(), neededFrom);
            }
        }
        return stretches(retention);
    }

    private List<Stretch> stretches(Retention retention) throws IOException {
        List<Stretch> all = new ArrayList<>();
        long maxBytes =
                retention.limitsSize() ? Math.max(1, retention.maxBytes() / STRETCHES_PER_LIMIT) : Integer.MAX_VALUE;
        for (FileId file : store.fileSizes().keySet()) {
            all.addAll(store.stretchesIn(file, maxBytes));
        }
        return all;
    }

    /** However young they are. A file of which the index knows nothing is left to its age. */
    private void deleteEmptiedFiles(Retention retention, ChainLookup lookup)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Map<FileId, Set<Long>> finished = new LinkedHashMap<>(store.filesUntouchedFor(Duration.ZERO));
        keptStretches(retention, lookup).forEach(stretch -> finished.remove(stretch.file()));
        for (Map.Entry<FileId, Set<Long>> file : finished.entrySet()) {
            if (!file.getValue().isEmpty()) {
                store.delete(file.getKey());
            }
        }
    }

    /** No expired file is kept for reuse where an operator has limited the disk's bytes, or how long they stay. */
    private void remove(FileId file, Retention retention) throws IOException, InterruptedException {
        if (retention.limitsSize() || retention.reclaimAfterMs() != Retention.AUTOMATIC) {
            store.delete(file);
        } else {
            store.recycle(file);
        }
    }
}
