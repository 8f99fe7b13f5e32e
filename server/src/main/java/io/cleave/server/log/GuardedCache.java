package io.cleave.server.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.bookkeeper.bookie.storage.ldb.WriteCache;
import org.jspecify.annotations.Nullable;

/**
 * BookKeeper's write cache, which can't be emptied while it is in use. Stock BookKeeper lets a thread claim room in a
 * cache, sleep through the flush that empties it, and then write there. Later entries get the same room, and one of the
 * two reaches the disk as garbage. With flushes as short as {@link SmoothStorage}'s, losing the CPU once is enough.
 */
final class GuardedCache extends WriteCache {
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    GuardedCache(ByteBufAllocator allocator, long bytes) {
        super(allocator, bytes);
    }

    @Override
    public boolean put(long ledgerId, long entryId, ByteBuf entry) {
        lock.readLock().lock();
        try {
            return super.put(ledgerId, entryId, entry);
        } finally {
            lock.readLock().unlock();
        }
    }

    @Override
    public @Nullable ByteBuf get(long ledgerId, long entryId) {
        lock.readLock().lock();
        try {
            return super.get(ledgerId, entryId);
        } finally {
            lock.readLock().unlock();
        }
    }

    @Override
    public void clear() {
        lock.writeLock().lock();
        try {
            super.clear();
        } finally {
            lock.writeLock().unlock();
        }
    }
}
