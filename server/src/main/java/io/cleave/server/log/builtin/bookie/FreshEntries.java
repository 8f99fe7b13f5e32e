package io.cleave.server.log.builtin.bookie;

import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.builtin.wire.RecordOrder;
import io.cleave.server.log.builtin.wire.RecordOrder.End;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what the bookie has just stored of the ledgers that somebody follows, so that following a log costs no read of a
 * disk. A ledger counts as followed for a moment after each order for its entries. Thread-safe.
 */
final class FreshEntries implements AutoCloseable {
    static final long FOLLOWED_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Followers read ten times a second. */
    static final long KEPT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Kept(ByteBuf entry, long storedAtNanos) {}

    private final ByteBufAllocator allocator;
    private final long maxBytes;
    private final LongSupplier nanos;

    // Guarded by this.
    private final Map<Long, Long> orderedAtByLedger = new HashMap<>();
    private final Map<EntryKey, Kept> oldestFirst = new LinkedHashMap<>();
    private long bytes;

    FreshEntries(ByteBufAllocator allocator, long maxBytes, LongSupplier nanos) {
        this.allocator = allocator;
        this.maxBytes = maxBytes;
        this.nanos = nanos;
    }

    /** The caller keeps the entry. */
    synchronized void stored(ByteBuf entry) {
        Long orderedAt = orderedAtByLedger.get(Envelope.ledgerOf(entry));
        if (orderedAt != null && isRecent(orderedAt)) {
            EntryKey key = new EntryKey(Envelope.ledgerOf(entry), Envelope.idOf(entry));
            oldestFirst.computeIfAbsent(key, absent -> new Kept(copyOf(entry), nanos.getAsLong()));
        }
        shrinkTo(maxBytes);
    }

    /**
     * Delivers the order's entries, which stay, since the log may have further followers.
     *
     * @param elsewhere delivers one that isn't here. It returns null if the order goes on
     */
    void serve(RecordOrder order, RecordOrder.Delivery delivery, Function<EntryKey, @Nullable End> elsewhere) {
        noteOrder(order.ledgers()[0]);
        End end = null;
        for (int index = 0; end == null && index < order.wanted(); index++) {
            EntryKey key = new EntryKey(order.ledgers()[index], order.ids()[index]);
            ByteBuf entry = retain(key);
            end = entry == null ? elsewhere.apply(key) : deliver(key, entry, delivery);
        }
        delivery.ended(end == null ? End.ENOUGH : end);
    }

    @Override
    public synchronized void close() {
        orderedAtByLedger.clear();
        shrinkTo(0);
    }

    /** Checks a stored entry, and releases it. Null if the order goes on. */
    static @Nullable End deliver(EntryKey key, ByteBuf entry, RecordOrder.Delivery delivery) {
        try {
            ByteBuf payload = Envelope.stored(key.ledgerId()).unwrap(key.entry(), entry);
            if (payload == null) {
                return End.LACKING;
            }
            return delivery.record(payload.nioBuffer()) ? null : End.ENOUGH;
        } finally {
            entry.release();
        }
    }

    private synchronized void noteOrder(long ledgerId) {
        orderedAtByLedger.values().removeIf(orderedAt -> !isRecent(orderedAt));
        orderedAtByLedger.put(ledgerId, nanos.getAsLong());
    }

    private synchronized @Nullable ByteBuf retain(EntryKey key) {
        Kept kept = oldestFirst.get(key);
        return kept == null ? null : kept.entry().retainedDuplicate();
    }

    private boolean isRecent(long orderedAt) {
        return nanos.getAsLong() - orderedAt < FOLLOWED_NANOS;
    }

    private ByteBuf copyOf(ByteBuf entry) {
        int length = entry.readableBytes();
        ByteBuf copy = allocator.directBuffer(length, length).writeBytes(entry, entry.readerIndex(), length);
        bytes += length;
        return copy;
    }

    private void shrinkTo(long mostBytes) {
        while (bytes > 0) {
            Iterator<Kept> entries = oldestFirst.values().iterator();
            Kept oldest = entries.next();
            if (bytes <= mostBytes && nanos.getAsLong() - oldest.storedAtNanos() < KEPT_NANOS) {
                return;
            }
            entries.remove();
            bytes -= oldest.entry().capacity();
            oldest.entry().release();
        }
    }
}
