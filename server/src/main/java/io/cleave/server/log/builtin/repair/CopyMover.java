package io.cleave.server.log.builtin.repair;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.pace.Deadline;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Placement;
import io.cleave.server.log.time.Scheduler;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Moves this node's copy of a sound ledger to another node. The new copy is made in full, and then takes the old one's
 * place in one write to the chain, so the chain lists three sound copies throughout. It blocks, and one thread uses it.
 */
public final class CopyMover {
    private static final int SWAP_ATTEMPTS = 10;

    private final int self;
    private final Supplier<Table> tables;
    private final ChainStore chains;
    private final CopyFiller filler;
    private final Deadline deadline;
    private final Scheduler scheduler;
    private long entriesDone;

    public CopyMover(
            int self,
            Supplier<Table> tables,
            ChainStore chains,
            CopyFiller filler,
            Deadline deadline,
            Scheduler scheduler) {
        this.self = self;
        this.tables = tables;
        this.chains = chains;
        this.filler = filler;
        this.deadline = deadline;
        this.scheduler = scheduler;
    }

    /** Whether repair has nothing to do there, and the ledger would be as safe afterwards. */
    public boolean canMove(Ledger ledger, int taker) {
        Table table = tables.get();
        Member target = table.member(taker);
        boolean staysInZone = table.zoneOf(taker).equals(table.zoneOf(self));
        return target != null
                && target.live()
                && !target.draining()
                && staysInZone
                && ledger.copies().size() == Ledger.COPIES
                && ledger.copyOn(self).isPresent()
                && isSound(ledger, table)
                && ledger.without(self).nodes().stream()
                        .noneMatch(node -> Placement.sameMachine(Objects.requireNonNull(table.member(node)), target));
    }

    /** Whether the chain lists three sound copies, and none here. */
    public boolean isSurplus(Ledger ledger) {
        return ledger.copyOn(self).isEmpty() && isSound(ledger, tables.get());
    }

    /** Whether each bookie confirms its copy. A chain hears of damage only a moment after the bookie. */
    public boolean isConfirmed(Ledger ledger) throws InterruptedException, ExecutionException, TimeoutException {
        for (Copy copy : ledger.copies()) {
            if (!filler.stillHolds(
                    copy, ledger, Objects.requireNonNull(tables.get().member(copy.node())))) {
                return false;
            }
        }
        return true;
    }

    /**
     * Says whether the copy has moved.
     *
     * @param backlogBytes all that is to be moved within {@code repair.time}
     */
    public boolean move(long logId, Ledger ledger, int taker, long backlogBytes)
            throws InterruptedException, ExecutionException, TimeoutException {
        Table table = tables.get();
        Member target = Objects.requireNonNull(table.member(taker));
        long whole = ledger.first();
        Copy filled;
        do {
            double entriesPerByte = (double) entriesDone / Math.max(1, filler.bytesDone());
            filler.need(
                    deadline.entriesPerSecond(Math.round(entriesPerByte * (double) backlogBytes), scheduler.nanos()));
            filled = filler.fill(logId, ledger, target, whole, table).orElse(null);
            if (filled == null) {
                return false;
            }
            entriesDone += filled.whole() - whole;
            whole = filled.whole();
        } while (whole < ledger.end());
        return swap(logId, ledger.id(), filled);
    }

    /** The bookies are asked between the chain's read and its write, as for any claim. */
    private boolean swap(long logId, long ledgerId, Copy filled)
            throws InterruptedException, ExecutionException, TimeoutException {
        for (int attempt = 0; attempt < SWAP_ATTEMPTS; attempt++) {
            ChainStore.Stored before = scheduler.await(chains.fetch(logId));
            Ledger moved = before.chain()
                    .ledger(ledgerId)
                    .filter(ledger -> canMove(ledger, filled.node()))
                    .map(ledger -> ledger.with(filled).without(self))
                    .filter(this::isSurplus)
                    .orElse(null);
            if (moved == null || !isConfirmed(moved)) {
                return false;
            }
            if (scheduler.await(chains.replace(logId, before, before.chain().repair(ledgerId, old -> moved)))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isSound(Ledger ledger, Table table) {
        return !ledger.isOpen()
                && !ledger.isUploaded()
                && RepairPlan.soundCopies(ledger, table) >= Ledger.COPIES
                && ledger.copies().stream().allMatch(copy -> RepairPlan.isSound(copy, ledger, table));
    }
}
