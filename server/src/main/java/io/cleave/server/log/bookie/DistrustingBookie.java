package io.cleave.server.log.bookie;

import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.disk.DamageException;
import io.cleave.server.log.disk.EntryStore;
import io.cleave.server.log.wire.Budget;
import io.cleave.server.log.wire.EntryIds;
import io.cleave.server.log.wire.Envelope;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookieRequestHandler;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;

/**
 * A bookie that doesn't trust its own disk. Nothing on a disk can show that it wasn't rolled back, so for a ledger that
 * began before this process joined the cluster, the bookie may have forgotten both entries and fences. It serves what it
 * has of such a ledger, but takes nothing more from the writer, and never says "no such entry". That is a fence in
 * itself, so fences are kept only in memory.
 */
public final class DistrustingBookie extends PlainBookie {
    private final EntryStore store;
    private final BookieFolder folder;
    private final RecordCutter records;

    /** Held from the look at a writer's fences until its entry is queued, so that no fence comes in between. */
    private final Object door = new Object();

    /** By ledger: how many entries the store had accepted when the fence came. */
    private final Map<Long, Long> fencedAfter = new HashMap<>();

    /** By writer's node. A fence is deleted with its ledger, so this takes its place until a restart distrusts all. */
    private final Map<Integer, Long> deletedThrough = new HashMap<>();

    private volatile long admittedAt = Long.MAX_VALUE;

    DistrustingBookie(EntryStore store, BookieFolder folder, Budget budget) {
        this.store = store;
        this.folder = folder;
        records = new RecordCutter(store, budget.checksumBytes());
    }

    void admit(long tableVersion) {
        admittedAt = Math.min(admittedAt, tableVersion);
    }

    RecordCutter records() {
        return records;
    }

    public EntryStore store() {
        return store;
    }

    public void delete(long ledgerId) throws IOException {
        synchronized (door) {
            deletedThrough.merge(Ledger.writer(ledgerId), ledgerId, Math::max);
            fencedAfter.keySet().removeIf(this::isDeleted);
        }
        store.forget(ledgerId);
    }

    @Override
    public void addEntry(ByteBuf entry, boolean ackBeforeSync, WriteCallback done, Object context, byte[] key)
            throws BookieException, InterruptedException {
        try {
            long ledgerId = Envelope.ledgerOf(entry);
            synchronized (door) {
                refuseIf(isDistrusted(ledgerId) || isDeleted(ledgerId));
                if (fencedAfter.containsKey(ledgerId)) {
                    throw BookieException.create(BookieException.Code.LedgerFencedException);
                }
                queue(entry, done, context);
            }
        } finally {
            entry.release();
        }
    }

    /** A receipt is stamped with the table version at which its repair began, and a restart since then voids it. */
    @Override
    public void recoveryAddEntry(ByteBuf entry, WriteCallback done, Object context, byte[] key)
            throws BookieException, InterruptedException {
        try {
            refuseIf(EntryIds.isReceipt(Envelope.idOf(entry))
                    && Envelope.stampOf(entry).everywhere() < admittedAt);
            queue(entry, done, context);
        } finally {
            entry.release();
        }
    }

    /**
     * BookKeeper reads as soon as this returns, without waiting for the future. So this blocks until every entry that the
     * writer could still have acknowledged is readable.
     */
    @Override
    public CompletableFuture<Boolean> fenceLedger(long ledgerId, byte[] key) throws IOException {
        long accepted;
        synchronized (door) {
            accepted = fencedAfter.computeIfAbsent(ledgerId, id -> store.accepted());
        }
        try {
            if (!store.awaitStored(accepted)) {
                throw new IOException("the disk hasn't yet taken what came before the fence");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public ByteBuf readEntry(long ledgerId, long id) throws IOException, BookieException {
        try {
            Optional<ByteBuf> found = find(ledgerId, id);
            if (found.isEmpty() && !isDistrusted(ledgerId)) {
                throw new NoEntryException(ledgerId, id);
            }
            return found.orElseThrow(DistrustingBookie::unknown);
        } catch (DamageException e) {
            throw unknown();
        }
    }

    @Override
    public boolean isRunning() {
        return store.isRunning();
    }

    /** With only the reserve left, the bookie turns writers away but still serves reads and recovery. */
    @Override
    public boolean isReadOnly() {
        return !folder.hasMoreThanReserve();
    }

    @Override
    public boolean isAvailableForHighPriorityWrites() {
        return folder.hasAnyRoom();
    }

    private Optional<ByteBuf> find(long ledgerId, long id) throws IOException {
        if (EntryIds.isRecord(id)) {
            return records.cut(ledgerId, id);
        }
        return id == EntryIds.LAST ? store.readLast(ledgerId, EntryIds.HIGHEST_ENTRY) : store.read(ledgerId, id);
    }

    private void queue(ByteBuf entry, WriteCallback done, Object context) throws BookieException, InterruptedException {
        long ledgerId = Envelope.ledgerOf(entry);
        long id = Envelope.idOf(entry);
        refuseIf(!store.offer(entry, () -> {
            done.writeComplete(BookieProtocol.EOK, ledgerId, id, null, context);
            // The compact protocol holds its answers back until it is told to send them.
            if (context instanceof BookieRequestHandler connection) {
                connection.flushPendingResponse();
            }
        }));
    }

    private boolean isDistrusted(long ledgerId) {
        return Ledger.tableVersion(ledgerId) < admittedAt;
    }

    private boolean isDeleted(long ledgerId) {
        return ledgerId <= deletedThrough.getOrDefault(Ledger.writer(ledgerId), -1L);
    }

    private static BookieException unknown() {
        return BookieException.create(BookieException.Code.DataUnknownException);
    }

    private static void refuseIf(boolean unwanted) throws BookieException {
        if (unwanted) {
            throw new BookieException.OperationRejectedException();
        }
    }
}
