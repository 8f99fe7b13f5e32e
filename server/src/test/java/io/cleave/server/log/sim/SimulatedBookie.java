package io.cleave.server.log.sim;

import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.ring.Address;
import io.cleave.server.log.builtin.bookie.DistrustingBookie;
import io.cleave.server.log.builtin.bookie.LocalBookie;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.jspecify.annotations.Nullable;

/** The shipped {@link DistrustingBookie} in one process, called as BookKeeper's request processors call it. */
final class SimulatedBookie implements LocalBookie {
    /** @param entry null unless a read succeeded */
    record Reply(int code, @Nullable ByteBuf entry) {
        static Reply of(int code) {
            return new Reply(code, null);
        }
    }

    final SimulatedProcess process;
    final Address address;
    final FakeDisk disk;
    final FakeEntryStore store;
    private final DistrustingBookie bookie;
    private long admittedAt = Long.MAX_VALUE;

    SimulatedBookie(SimulatedProcess process, Address address, FakeDisk disk, FakeEntryStore store) {
        this.process = process;
        this.address = address;
        this.disk = disk;
        this.store = store;
        bookie = new DistrustingBookie(store, disk.space(), this::cutRecord);
    }

    @Override
    public LatencyTotal syncLatency() {
        return new LatencyTotal();
    }

    @Override
    public DistrustingBookie bookie() {
        return bookie;
    }

    void admit(long tableVersion) {
        admittedAt = Math.min(admittedAt, tableVersion);
        bookie.admit(tableVersion);
    }

    /** Whether this process had joined the cluster by that table version. */
    boolean hasRunSince(long tableVersion) {
        return process.isAlive() && admittedAt <= tableVersion;
    }

    void add(byte[] entry, int flags, Consumer<Reply> reply) {
        boolean urgent = has(flags, BookieProtocol.FLAG_HIGH_PRIORITY);
        if (bookie.isReadOnly() && !(urgent && bookie.isAvailableForHighPriorityWrites())) {
            reply.accept(Reply.of(Code.WriteOnReadOnlyBookieException));
            return;
        }
        WriteCallback stored = (code, ledgerId, id, bookieId, context) -> reply.accept(Reply.of(Code.OK));
        try {
            if (has(flags, BookieProtocol.FLAG_RECOVERY_ADD)) {
                bookie.recoveryAddEntry(Unpooled.wrappedBuffer(entry), stored, this, Envelope.KEY);
            } else {
                bookie.addEntry(Unpooled.wrappedBuffer(entry), false, stored, this, Envelope.KEY);
            }
        } catch (BookieException.LedgerFencedException e) {
            reply.accept(Reply.of(Code.LedgerFencedException));
        } catch (BookieException | InterruptedException e) {
            reply.accept(Reply.of(Code.TooManyRequestsException));
        }
    }

    Reply read(long ledgerId, long id, int flags) {
        try {
            if (has(flags, BookieProtocol.FLAG_DO_FENCING)) {
                var unused = bookie.fenceLedger(ledgerId, Envelope.KEY);
            }
            return new Reply(Code.OK, onHeap(bookie.readEntry(ledgerId, id)));
        } catch (Bookie.NoEntryException e) {
            return Reply.of(Code.NoSuchEntryException);
        } catch (BookieException.DataUnknownException e) {
            return Reply.of(Code.DataUnknownException);
        } catch (IOException | BookieException e) {
            return Reply.of(Code.ReadException);
        }
    }

    static boolean has(int flags, int flag) {
        return (flags & flag) != 0;
    }

    /** A reply may be lost on its way, and a pooled buffer would then leak. */
    private static ByteBuf onHeap(ByteBuf entry) {
        ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(entry));
        entry.release();
        return copy;
    }

    private Optional<ByteBuf> cutRecord(long ledgerId, long recordId) throws IOException {
        Envelope envelope = Envelope.stored(ledgerId);
        long entry = EntryIds.entryOf(recordId);
        return store.read(ledgerId, entry)
                .map(stored -> envelope.unwrap(entry, stored))
                .map(payload -> Envelope.recordAt(payload, EntryIds.positionOf(recordId)))
                .map(record -> envelope.wrapFlat(recordId, record));
    }
}
