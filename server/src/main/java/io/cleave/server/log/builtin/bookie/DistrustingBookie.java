package io.cleave.server.log.builtin.bookie;

import io.cleave.server.log.builtin.disk.DamageException;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.builtin.disk.Entries.StillCheckingException;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.Ledger;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;

/**
 * A bookie that doesn't trust its own disk. Nothing on a disk can show that it wasn't rolled back, so for a ledger that
 * began before this process joined the cluster, the bookie may have forgotten both entries and fences. It serves what it
 * has of such a ledger, but takes nothing more from the writer, and never says "no such entry". That is a fence in
 * itself, so fences are kept only in memory.
 */
public final class DistrustingBookie extends PlainBookie {
    private final Entries store;
    private final DiskSpace space;
    private final RecordSource records;
    private final Supplier<BitSet> possibleHolders;

    /** Held from the look at a writer's fences until its entry is queued, so that no fence comes in between. */
    private final Object door = new Object();

    /** By ledger: how many entries the store had accepted when the fence came. */
    private final Map<Long, Long> fencedAfter = new HashMap<>();

    /** By series. A fence is deleted with its ledger, so this takes its place until a restart distrusts all. */
    private final Map<Integer, Long> deletedThrough = new HashMap<>();

    /** By series. */
    private final Map<Integer, Long> newestLedgers = new HashMap<>();

    private volatile LongConsumer onNewLedger = ledgerId -> {};
    private volatile long disowned = Ledger.UNKNOWN;
    private volatile long admittedAt = Long.MAX_VALUE;

    public DistrustingBookie(Entries store, DiskSpace space, RecordSource records) {
        this(store, space, records, BitSet::new);
    }

    DistrustingBookie(Entries store, DiskSpace space, RecordSource records, Supplier<BitSet> possibleHolders) {
        this.possibleHolders = possibleHolders;
        this.store = store;
        this.space = space;
        this.records = records;
    }

    public void admit(long tableVersion) {
        admittedAt = Math.min(admittedAt, tableVersion);
    }

    /** The listener hears of each ledger that a writer begins here. It must not block. */
    public void onNewLedger(LongConsumer listener) {
        onNewLedger = listener;
    }

    public Entries store() {
        return store;
    }

    public DiskSpace space() {
        return space;
    }

    /** Until the next call it vouches for no entry of this ledger, which is about to be forgotten. */
    public void disown(long ledgerId) {
        disowned = ledgerId;
    }

    public void delete(long ledgerId) throws IOException {
        synchronized (door) {
            deletedThrough.merge(Ledger.series(ledgerId), ledgerId, Math::max);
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
                if (EntryIds.isProbe(Envelope.idOf(entry))) {
                    acknowledge(ledgerId, Envelope.idOf(entry), done, context);
                } else {
                    refuseIf(!space.hasRoomForUrgentWrites());
                    queue(entry, done, context);
                    noteLedger(ledgerId);
                }
            }
        } finally {
            entry.release();
        }
    }

    @Override
    public void recoveryAddEntry(ByteBuf entry, WriteCallback done, Object context, byte[] key)
            throws BookieException, InterruptedException {
        try {
            refuseIf(!space.hasAnyRoom());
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
        } catch (DamageException | StillCheckingException e) {
            throw unknown();
        }
    }

    @Override
    public boolean isRunning() {
        return store.isRunning();
    }

    /** With only the reserve left, BookKeeper turns away every add that isn't urgent, and says why. */
    @Override
    public boolean isReadOnly() {
        return space.isFull();
    }

    /** Each kind of urgent add has a limit of its own, and a probe needs no room at all. */
    @Override
    public boolean isAvailableForHighPriorityWrites() {
        return true;
    }

    private Optional<ByteBuf> find(long ledgerId, long id) throws IOException {
        if (EntryIds.isRecord(id)) {
            return records.cut(ledgerId, id);
        }
        if (EntryIds.isFirstMissing(id)) {
            long from = EntryIds.searchedFrom(id);
            long missing = ledgerId == disowned ? from : store.firstMissing(ledgerId, from);
            return Optional.of(Envelope.stored(ledgerId).wrapFlat(id, Unpooled.copyLong(missing)));
        }
        if (EntryIds.isFirstHeld(id)) {
            return Optional.of(Envelope.stored(ledgerId)
                    .wrapFlat(id, Unpooled.copyLong(firstHeld(ledgerId, EntryIds.searchedFrom(id)))));
        }
        if (id == EntryIds.POSSIBLE_HOLDERS) {
            return Optional.of(Envelope.stored(ledgerId)
                    .wrapFlat(id, Unpooled.wrappedBuffer(possibleHolders.get().toByteArray())));
        }
        return id == EntryIds.LAST ? store.readLast(ledgerId, EntryIds.HIGHEST_ENTRY) : store.read(ledgerId, id);
    }

    /** It fails while the store is still finding out what it has. */
    private long firstHeld(long ledgerId, long from) throws IOException {
        long low = from;
        long high = store.firstMissing(ledgerId, from) > from ? from : EntryIds.HIGHEST_ENTRY;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (mayHoldAny(ledgerId, from, middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    public boolean mayHoldAny(long ledgerId, long lowest, long highest) throws IOException {
        try {
            Optional<ByteBuf> last = store.readLast(ledgerId, highest);
            boolean holds = last.filter(entry -> Envelope.idOf(entry) >= lowest).isPresent();
            last.ifPresent(ByteBuf::release);
            return holds;
        } catch (DamageException whichIsUnknown) {
            return true;
        }
    }

    private void queue(ByteBuf entry, WriteCallback done, Object context) throws BookieException, InterruptedException {
        long ledgerId = Envelope.ledgerOf(entry);
        long id = Envelope.idOf(entry);
        refuseIf(!store.offer(entry, () -> acknowledge(ledgerId, id, done, context)));
    }

    private static void acknowledge(long ledgerId, long id, WriteCallback done, Object context) {
        done.writeComplete(BookieProtocol.EOK, ledgerId, id, null, context);
    }

    private void noteLedger(long ledgerId) {
        Long newest = newestLedgers.get(Ledger.series(ledgerId));
        if (newest == null || ledgerId > newest) {
            newestLedgers.put(Ledger.series(ledgerId), ledgerId);
            onNewLedger.accept(ledgerId);
        }
    }

    private boolean isDistrusted(long ledgerId) {
        return Ledger.tableVersion(ledgerId) < admittedAt;
    }

    private boolean isDeleted(long ledgerId) {
        return ledgerId <= deletedThrough.getOrDefault(Ledger.series(ledgerId), -1L);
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
