package io.cleave.server.log.builtin.space;

import com.google.common.collect.Sets;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.bookie.DistrustingBookie;
import io.cleave.server.log.builtin.disk.DamageException;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.builtin.disk.FileId;
import io.cleave.server.log.builtin.disk.Stretch;
import io.cleave.server.log.builtin.repair.CopyMover;
import io.cleave.server.log.chain.ChainLookup;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Holes;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Rotation;
import io.cleave.server.log.time.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Gives this disk the room back that copies take which their chains do without: those that have moved away, those that repair has
 * made again during this node's absence, and those that a move left unfinished. It blocks, and one thread uses it.
 */
final class SurplusCopies {
    /** A file is packed once this share of it is unused, so at most seven bytes are copied for each that is freed. */
    private static final int PACKED_FROM_SHARE = 8;

    private final ChainStore chains;
    private final DistrustingBookie bookie;
    private final Entries store;
    private final DiskWitness witness;
    private final CopyMover mover;
    private final Scheduler scheduler;
    private final Rotation rotation;

    /** By ledger, where each copy ended that was surplus at the last look. */
    private Map<Long, Long> lastSeen = Map.of();

    SurplusCopies(
            ChainStore chains, DistrustingBookie bookie, DiskWitness witness, CopyMover mover, Scheduler scheduler) {
        this.chains = chains;
        this.bookie = bookie;
        this.witness = witness;
        this.mover = mover;
        this.scheduler = scheduler;
        store = bookie.store();
        rotation = new Rotation(scheduler);
    }

    /** Looks at a few logs' ledgers. A copy that has grown since the last look is still being made, and stays. */
    void forgetAbandoned(ChainLookup lookup, Table table)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Set<Long> onDisk = store.ledgers();
        Set<Long> logs = rotation.next(
                onDisk.stream().flatMap(id -> lookup.logOf(id).stream()).toList(), Rotation.FEW);
        Map<Long, Long> seen = new HashMap<>();
        for (long ledgerId : onDisk) {
            Long endedAt = lastSeen.get(ledgerId);
            boolean inTurn = endedAt != null
                    || lookup.logOf(ledgerId).filter(logs::contains).isPresent();
            Optional<Ledger> surplus = inTurn ? lookup.ledger(ledgerId).filter(mover::isSurplus) : Optional.empty();
            if (surplus.isPresent() && !witness.showsALoss(ledgerId, lookup, table)) {
                long endsAt = store.firstMissing(ledgerId, surplus.get().first());
                if (endedAt != null && endedAt == endsAt) {
                    forget(ledgerId, lookup);
                } else {
                    seen.put(ledgerId, endsAt);
                }
            }
        }
        lastSeen = seen;
    }

    /**
     * Does nothing unless the ledger has expired or its copy is surplus.
     *
     * <p>Repair may be about to count on this copy again. It asks the bookie between its read of the chain and its write. So it
     * either finds the copy disowned, or wins against the write here, which changes nothing else, or has to ask again.
     */
    void forget(long ledgerId, ChainLookup lookup)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        if (lookup.hasExpired(ledgerId)) {
            bookie.delete(ledgerId);
            return;
        }
        long logId = lookup.logOf(ledgerId).orElseThrow();
        bookie.disown(ledgerId);
        try {
            ChainStore.Stored seen = scheduler.await(chains.fetch(logId));
            Optional<Ledger> surplus = seen.chain().ledger(ledgerId).filter(mover::isSurplus);
            if (surplus.isPresent()
                    && !hasWhatOthersLack(surplus.get())
                    && mover.isConfirmed(surplus.get())
                    && scheduler.await(chains.replace(logId, seen, seen.chain()))) {
                store.forget(ledgerId);
            }
        } finally {
            bookie.disown(Ledger.UNKNOWN);
        }
    }

    /** The other copies count as whole without the ledger's holes, which may have been found while this disk was away. */
    private boolean hasWhatOthersLack(Ledger ledger) throws IOException {
        for (Holes.Run hole : ledger.holes().runs()) {
            if (hole.to() > ledger.first() && bookie.mayHoldAny(ledger.id(), hole.from(), hole.to() - 1)) {
                return true;
            }
        }
        return false;
    }

    /** Deletes the files that forgotten copies have left empty, and those that are partly unused once it has stored the rest again. */
    void freeFiles(ChainLookup lookup) throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Set<Long> held = store.ledgers();
        Map<FileId, Long> sizes = store.fileSizes();
        for (Map.Entry<FileId, Set<Long>> file :
                store.filesUntouchedFor(Duration.ZERO).entrySet()) {
            if (DiskSweeper.haveAllExpired(Sets.difference(file.getValue(), held), lookup)) {
                continue;
            }
            List<Stretch> left = store.stretchesIn(file.getKey(), Integer.MAX_VALUE);
            if (left.isEmpty()
                    || (isWorthPacking(left, sizes.getOrDefault(file.getKey(), 0L), file.getValue(), lookup)
                            && pack(file.getKey()))) {
                store.delete(file.getKey());
            }
        }
    }

    private boolean pack(FileId file) throws IOException, InterruptedException {
        try {
            return store.storeAgain(file);
        } catch (DamageException leftToRepair) {
            return false;
        } finally {
            // Or many would become one, too large for any later move to make a difference to.
            store.beginAnotherFile();
        }
    }

    boolean wouldPackWithout(List<Ledger> going, FileId file, Set<Long> ledgerIds, ChainLookup lookup)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        List<Stretch> left = new ArrayList<>(store.stretchesIn(file, Integer.MAX_VALUE));
        long fileBytes = left.stream().mapToLong(Stretch::endOffset).max().orElse(0);
        going.forEach(ledger -> left.removeIf(stretch -> stretch.ledgerId() == ledger.id()));
        return isWorthPacking(left, fileBytes, ledgerIds, lookup);
    }

    private boolean isWorthPacking(List<Stretch> left, long fileBytes, Set<Long> ledgerIds, ChainLookup lookup)
            throws InterruptedException, ExecutionException, TimeoutException {
        long keptBytes = left.stream().mapToLong(Stretch::bytes).sum();
        return fileBytes - keptBytes >= fileBytes / PACKED_FROM_SHARE
                && FilePacker.hasRoomFor(keptBytes, bookie.space().usage())
                && mayBePacked(ledgerIds, lookup);
    }

    /** A file at which expiry has arrived soon goes by itself, and packing would make its entries young again. */
    private static boolean mayBePacked(Set<Long> ledgerIds, ChainLookup lookup)
            throws InterruptedException, ExecutionException, TimeoutException {
        for (long ledgerId : ledgerIds) {
            if (lookup.hasExpired(ledgerId)) {
                return false;
            }
        }
        return FilePacker.haveEnded(ledgerIds, lookup);
    }
}
