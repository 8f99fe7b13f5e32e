package io.cleave.server.log.builtin.bookie;

import io.cleave.core.Bugs;
import io.cleave.core.table.PackTiers;
import io.cleave.server.log.builtin.disk.EntrySpan;
import io.cleave.server.log.builtin.disk.EntryStore;
import io.cleave.server.log.builtin.disk.FileLocation;
import io.cleave.server.log.builtin.disk.ReadAheadBuffer;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.builtin.wire.RecordOrder;
import io.cleave.server.log.builtin.wire.RecordOrder.Delivery;
import io.cleave.server.log.builtin.wire.RecordOrder.End;
import io.cleave.server.log.chain.Ledger;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one order from the bookie's own disk. Some way ahead of the delivery, it has the {@link Prefetcher} load the entries
 * that are worth reading whole. The odd record of any other entry comes from the {@link RecordCutter}.
 */
final class DiskPass implements Runnable {
    /** An entry is read whole if this fraction of it is wanted. */
    private static final int DENSE = 8;

    /** The same, if its blocks would first have to be brought into the page cache, which is neither paced nor done side by side. */
    private static final int DENSE_WHEN_COLD = 16;

    /** The same for a pack. A topic's blocks lie together there, so its reader won't come back for the rest. */
    private static final int DENSE_IN_PACKS = 2;

    private static final int NEAR_BYTES = 1 << 20;
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** What all passes over one disk share. */
    record Parts(EntryStore store, RecordCutter cutter, EntryCache cache, Prefetcher prefetcher, Executor threads) {}

    /**
     * An entry that the pass will come to.
     *
     * @param after the order's first index beyond it
     * @param bytes what it takes of the allowance for reading ahead
     * @param place null unless the index was asked, and has it
     */
    private record Stop(
            EntryKey key, int after, int bytes, @Nullable FileLocation place) {}

    private final Parts parts;
    private final RecordOrder order;
    private final Delivery delivery;
    private final Runnable finished;
    private final int allowanceBytes;
    private final Deque<Stop> stops = new ArrayDeque<>();

    private int delivered;
    private int planned;
    private long plannedBytes;
    private @Nullable EntrySpan span;
    private @Nullable End end;

    DiskPass(Parts parts, RecordOrder order, Delivery delivery, Runnable finished) {
        this.parts = parts;
        this.order = order;
        this.delivery = delivery;
        this.finished = finished;
        allowanceBytes = parts.cache().aheadBytes();
    }

    @Override
    public void run() {
        CompletableFuture<Void> pause;
        try (ReadAheadBuffer visit = parts.store().beginVisit()) {
            pause = takeTurn(visit);
        } catch (IOException | RuntimeException e) {
            pause = null;
            end = End.LACKING;
        }
        if (pause != null) {
            var unused = pause.thenRun(() -> parts.threads().execute(this)).exceptionally(Bugs::report);
            return;
        }
        finished.run();
        delivery.ended(end == null ? End.ENOUGH : end);
        planAhead();
    }

    /** Returns what to wait for before the next turn, or null at the end. */
    private @Nullable CompletableFuture<Void> takeTurn(ReadAheadBuffer visit) throws IOException {
        long began = System.nanoTime();
        while (end == null && delivered < order.wanted()) {
            if (plannedBytes <= allowanceBytes - allowanceBytes / 4) {
                planAhead();
            }
            Stop stop = stops.element();
            CompletableFuture<Void> load = parts.prefetcher().loadOf(stop.key());
            if (load != null) {
                hastenNextStops();
                return load;
            }
            deliver(stop, visit);
            plannedBytes -= stops.remove().bytes();
            if (System.nanoTime() - began > TURN_NANOS) {
                return CompletableFuture.completedFuture(null);
            }
        }
        return null;
    }

    private void hastenNextStops() {
        long bytes = 0;
        for (Iterator<Stop> next = stops.iterator(); next.hasNext() && bytes < NEAR_BYTES; ) {
            Stop stop = next.next();
            parts.prefetcher().hasten(stop.key());
            bytes += stop.bytes();
        }
    }

    private void deliver(Stop stop, ReadAheadBuffer visit) throws IOException {
        try (EntryCache.Loan entry = parts.cache().lend(stop.key())) {
            while (end == null && delivered < Math.min(stop.after(), order.wanted())) {
                int position = EntryIds.positionOf(order.ids()[delivered++]);
                if (entry != null) {
                    give(Envelope.recordAt(entry.bytes, position));
                } else {
                    giveCut(stop, position, visit);
                }
            }
        }
    }

    private void giveCut(Stop stop, int position, ReadAheadBuffer visit) throws IOException {
        int expectedBytes = isPack(stop.key()) ? order.recordBytes() : 0;
        ByteBuf record = parts.cutter().cut(visit, stop.key(), stop.place(), position, expectedBytes);
        if (record == null) {
            end = End.LACKING;
            return;
        }
        try {
            give(record.nioBuffer());
        } finally {
            record.release();
        }
    }

    private void give(@Nullable ByteBuffer record) {
        if (record == null) {
            end = End.LACKING;
        } else if (!delivery.record(record)) {
            end = End.ENOUGH;
        }
    }

    private void planAhead() {
        while (planned < order.size() && plannedBytes < allowanceBytes) {
            int after = order.afterEntry(planned);
            Stop stop = plan(new EntryKey(order.ledgers()[planned], order.entry(planned)), after);
            stops.add(stop);
            plannedBytes += stop.bytes();
            planned = after;
        }
        loadSpan();
    }

    private Stop plan(EntryKey key, int after) {
        int cachedBytes = parts.cache().sizeOf(key);
        if (cachedBytes >= 0) {
            return new Stop(key, after, cachedBytes, null);
        }
        long worthBytes = (long) denseFraction(key) * (after - planned) * order.recordBytes();
        if (parts.cutter().checkedBytes(key) > worthBytes) {
            return new Stop(key, after, EntryStore.LARGE_ENTRY_BYTES, null);
        }
        FileLocation place = find(key);
        // A large entry without checksums for its blocks has to be read whole once, to be checked.
        if (place == null
                || (place.length() > worthBytes
                        && (place.length() < EntryStore.LARGE_ENTRY_BYTES || place.sums() != null))) {
            return new Stop(key, after, EntryStore.LARGE_ENTRY_BYTES, place);
        }
        if (parts.prefetcher().loadOf(key) == null && (span == null || !span.add(place))) {
            loadSpan();
            span = new EntrySpan(place);
        }
        return new Stop(key, after, Math.max(EntryStore.LARGE_ENTRY_BYTES, place.length()), place);
    }

    private int denseFraction(EntryKey key) {
        if (isPack(key)) {
            return DENSE_IN_PACKS;
        }
        return parts.cutter().wasCached(key) ? DENSE : DENSE_WHEN_COLD;
    }

    private static boolean isPack(EntryKey key) {
        return Ledger.tier(key.ledgerId()) != PackTiers.NONE;
    }

    private @Nullable FileLocation find(EntryKey key) {
        try {
            return parts.store().find(key.ledgerId(), key.entry()).orElse(null);
        } catch (IOException askedAgainOnDelivery) {
            return null;
        }
    }

    private void loadSpan() {
        if (span != null
                && span.bytes() <= EntryCache.SLAB_BYTES
                && !parts.prefetcher().isSwamped()) {
            parts.prefetcher().load(span, plannedBytes + (order.wanted() == 0 ? allowanceBytes : 0));
        }
        span = null;
    }
}
