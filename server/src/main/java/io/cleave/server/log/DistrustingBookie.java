package io.cleave.server.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.bookkeeper.stats.NullStatsLogger;

/**
 * A stock bookie that doesn't trust its own disk. Nothing on a disk can show that it wasn't rolled back, so for a
 * ledger that began before this process joined the cluster, the bookie may have forgotten both entries and fences. It
 * serves what it has of such a ledger, but takes nothing more from the writer, and never says "no such entry".
 */
final class DistrustingBookie extends BookieImpl {
    /** BookKeeper's private names for a file that doesn't hold what its index says. Other read errors may pass. */
    private static final Set<String> DAMAGE = Set.of(
            "EntryLookupException", "MissingEntryException", "InvalidEntryLengthException", "WrongEntryException");

    private final RecordCutter records;
    private final SmoothStorage storage;

    /** By writer's node. A fence is deleted with its ledger, so this takes its place until a restart distrusts all. */
    private final Map<Integer, Long> deletedThrough = new ConcurrentHashMap<>();

    private volatile long admittedAt = Long.MAX_VALUE;

    DistrustingBookie(
            ServerConfiguration settings,
            SmoothStorage storage,
            LedgerDirsManager folders,
            ByteBufAllocator allocator,
            Budget budget)
            throws IOException, InterruptedException, BookieException {
        super(
                settings,
                null,
                storage,
                folders.getDiskChecker(),
                folders,
                folders,
                NullStatsLogger.INSTANCE,
                allocator,
                BookieServiceInfo.NO_INFO);
        this.storage = storage;
        records = new RecordCutter(super::readEntry, storage, budget.checksumBytes());
    }

    void admit(long tableVersion) {
        admittedAt = Math.min(admittedAt, tableVersion);
    }

    RecordCutter records() {
        return records;
    }

    SmoothStorage storage() {
        return storage;
    }

    void delete(long ledgerId) throws IOException {
        deletedThrough.merge(Ledger.writer(ledgerId), ledgerId, Math::max);
        storage.deleteLedger(ledgerId);
    }

    @Override
    public void addEntry(ByteBuf entry, boolean ackBeforeSync, WriteCallback done, Object context, byte[] key)
            throws IOException, BookieException, InterruptedException {
        long ledgerId = Envelope.ledgerOf(entry);
        refuseIf(
                Ledger.tableVersion(ledgerId) < admittedAt
                        || ledgerId <= deletedThrough.getOrDefault(Ledger.writer(ledgerId), -1L),
                entry);
        super.addEntry(entry, false, done, context, key);
    }

    /** A receipt is stamped with the table version at which its repair began, and a restart since then voids it. */
    @Override
    public void recoveryAddEntry(ByteBuf entry, WriteCallback done, Object context, byte[] key)
            throws IOException, BookieException, InterruptedException {
        if (EntryIds.isReceipt(Envelope.idOf(entry))) {
            refuseIf(Envelope.stampOf(entry).everywhere() < admittedAt, entry);
        }
        super.recoveryAddEntry(entry, done, context, key);
    }

    @Override
    public ByteBuf readEntry(long ledgerId, long id) throws IOException, BookieException {
        try {
            return EntryIds.isRecord(id) ? records.cut(ledgerId, id) : super.readEntry(ledgerId, id);
        } catch (NoEntryException | NoLedgerException absent) {
            if (Ledger.tableVersion(ledgerId) < admittedAt) {
                throw BookieException.create(BookieException.Code.DataUnknownException);
            }
            throw absent;
        } catch (IOException e) {
            if (e.getCause() != null && DAMAGE.contains(e.getCause().getClass().getSimpleName())) {
                throw BookieException.create(BookieException.Code.DataUnknownException);
            }
            throw e;
        }
    }

    /** Keeps the journal's exit, during a shutdown, from starting a second one. */
    @Override
    public boolean isRunning() {
        return super.isRunning() && !getStateManager().isShuttingDown();
    }

    /** BookKeeper looks this up for every read, and none of our readers wants it. */
    @Override
    public long readLastAddConfirmed(long ledgerId) {
        return -1;
    }

    private static void refuseIf(boolean unwanted, ByteBuf entry) throws BookieException {
        if (unwanted) {
            entry.release();
            throw new BookieException.OperationRejectedException();
        }
    }
}
