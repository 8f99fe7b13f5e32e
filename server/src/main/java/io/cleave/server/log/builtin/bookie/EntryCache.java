package io.cleave.server.log.builtin.bookie;

import io.cleave.server.log.builtin.disk.io.Blocks;
import io.cleave.server.log.builtin.wire.EntryIds;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The payloads of checked entries, off the heap, in the slabs that the disk filled. The oldest slab is used again when nobody
 * has any of it on loan. Slabs are made as they are needed and never freed, so the memory is bounded, and is fresh only
 * once. Thread-safe.
 */
final class EntryCache {
    /** The longest entry, with its headers and in whole blocks. */
    static final int SLAB_BYTES = EntryIds.MAX_ENTRY_BYTES + 3 * Blocks.BYTES;

    /** Bounds the heap that tiny entries take. */
    private static final int MAX_ENTRIES_IN_SLAB = 1024;

    private static final int LEAST_AHEAD_BYTES = 256 << 10;
    private static final int MOST_AHEAD_BYTES = 16 << 20;

    private static final class Slab {
        final List<Held> entries = new ArrayList<>();
        private @Nullable ByteBuffer memory;
        int used;
        int loans;

        /** Apart from the cache's lock, since fresh memory is slow. */
        synchronized ByteBuffer slice(int at, int bytes) {
            if (memory == null) {
                memory = Blocks.allocate(SLAB_BYTES);
            }
            return memory.slice(at, bytes);
        }
    }

    private static final class Held {
        final EntryKey key;
        final Slab slab;
        final ByteBuffer payload;
        boolean wasLent;

        Held(EntryKey key, Slab slab, ByteBuffer payload) {
            this.key = key;
            this.slab = slab;
            this.payload = payload;
        }
    }

    /** Bytes that nobody else overwrites until this is closed. */
    final class Loan implements AutoCloseable {
        final ByteBuffer bytes;
        private final Slab slab;

        private Loan(Slab slab, ByteBuffer bytes) {
            this.slab = slab;
            this.bytes = bytes;
        }

        /** Offers a part of these bytes to readers. */
        void publish(EntryKey key, ByteBuffer payload) {
            Held entry = new Held(key, slab, payload);
            synchronized (EntryCache.this) {
                slab.entries.add(entry);
                held.put(key, entry);
            }
        }

        @Override
        public void close() {
            synchronized (EntryCache.this) {
                if (--slab.loans == 0) {
                    EntryCache.this.notifyAll();
                }
            }
        }
    }

    private final int maxSlabs;
    private final int mostAheadBytes;
    private final Map<EntryKey, Held> held = new HashMap<>();

    /** Oldest first. */
    private final Deque<Slab> slabs = new ArrayDeque<>();

    private int aheadBytes;

    EntryCache(long bytes) {
        maxSlabs = (int) Math.max(2, bytes / SLAB_BYTES);
        mostAheadBytes = (int) Math.min(MOST_AHEAD_BYTES, bytes / 8);
        aheadBytes = mostAheadBytes;
    }

    /** How far each reader may read ahead. It shrinks while so many do that entries are dropped before their use. */
    synchronized int aheadBytes() {
        return aheadBytes;
    }

    /** -1 if it isn't here. */
    synchronized int sizeOf(EntryKey key) {
        Held entry = held.get(key);
        return entry == null ? -1 : entry.payload.limit();
    }

    synchronized @Nullable Loan lend(EntryKey key) {
        Held entry = held.get(key);
        if (entry == null) {
            return null;
        }
        entry.wasLent = true;
        entry.slab.loans++;
        return new Loan(entry.slab, entry.payload);
    }

    /** Room for whole blocks, up to {@link #SLAB_BYTES}. It waits while every slab is on loan. */
    Loan reserve(int bytes) throws InterruptedException {
        Slab slab;
        int at;
        synchronized (this) {
            while ((slab = slabWithRoom(bytes)) == null) {
                wait();
            }
            at = slab.used;
            slab.used += bytes;
            slab.loans++;
        }
        return new Loan(slab, slab.slice(at, bytes));
    }

    private @Nullable Slab slabWithRoom(int bytes) {
        Slab newest = slabs.peekLast();
        if (newest != null && newest.used + bytes <= SLAB_BYTES && newest.entries.size() < MAX_ENTRIES_IN_SLAB) {
            return newest;
        }
        Slab next = slabs.size() < maxSlabs
                ? new Slab()
                : slabs.stream().filter(slab -> slab.loans == 0).findFirst().orElse(null);
        if (next != null) {
            empty(next);
            slabs.remove(next);
            slabs.add(next);
        }
        return next;
    }

    private void empty(Slab slab) {
        int unusedBytes = 0;
        for (Held entry : slab.entries) {
            held.remove(entry.key, entry);
            unusedBytes += entry.wasLent ? 0 : entry.payload.limit();
        }
        int change = unusedBytes > slab.used / 4 ? -aheadBytes / 8 : aheadBytes / 64;
        aheadBytes = Math.max(LEAST_AHEAD_BYTES, Math.min(mostAheadBytes, aheadBytes + change));
        slab.entries.clear();
        slab.used = 0;
    }
}
