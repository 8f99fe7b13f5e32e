package io.cleave.server.log;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.CheckpointSource;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.stats.StatsLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * BookKeeper's ledger storage, flushed a little at a time. On a disk that the journal shares, every flush holds up the
 * fsyncs that appends wait for, so its size should not grow with the load as it does with a timer alone.
 */
final class SmoothStorage extends DbLedgerStorage {
    private static final Logger LOG = LoggerFactory.getLogger(SmoothStorage.class);
    private static final long FLUSH_BYTES = 2 << 20;

    private final ExecutorService flusher =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("bookie-flush", true));
    private final AtomicLong unflushedBytes = new AtomicLong();
    private final AtomicBoolean flushQueued = new AtomicBoolean();
    private final Path folder;
    private @Nullable EntryFiles files;
    private volatile boolean started;

    SmoothStorage(Path folder) {
        this.folder = folder;
    }

    EntryFiles files() {
        return Objects.requireNonNull(files);
    }

    /** The one place where BookKeeper shows its entry logger, and lets its write caches be replaced. */
    @Override
    protected SingleDirectoryDbLedgerStorage newSingleDirectoryDbLedgerStorage(
            ServerConfiguration settings,
            LedgerManager ledgers,
            LedgerDirsManager folders,
            LedgerDirsManager indexFolders,
            EntryLogger logger,
            StatsLogger stats,
            long writeCacheBytes,
            long readCacheBytes,
            int readAheadEntries,
            long readAheadBytes)
            throws IOException {
        files = new EntryFiles(folder, logger, List.copyOf(folders.getListeners()));
        return new SingleDirectoryDbLedgerStorage(
                settings,
                ledgers,
                folders,
                indexFolders,
                logger,
                stats,
                allocator,
                writeCacheBytes,
                readCacheBytes,
                readAheadEntries,
                readAheadBytes) {
            {
                writeCache.close();
                writeCache = new GuardedCache(allocator, writeCacheBytes / 2);
                writeCacheBeingFlushed.close();
                writeCacheBeingFlushed = new GuardedCache(allocator, writeCacheBytes / 2);
            }
        };
    }

    /** Where a byte of an entry lies, or empty if the entry has not been flushed yet. */
    Optional<EntryBlocks.Place> placeOf(long ledgerId, long entry, int at) throws IOException {
        long location = getLocation(ledgerId, entry);
        Path file = files().path(location >>> Integer.SIZE);
        return location == 0
                ? Optional.empty()
                : Optional.of(new EntryBlocks.Place(file, (location & 0xffffffffL) + at));
    }

    /**
     * Leaves out BookKeeper's collector, which deletes every ledger that its own metadata doesn't list. We keep none.
     */
    @Override
    public void start() {
        started = true;
    }

    @Override
    public long addEntry(ByteBuf entry) throws IOException, BookieException {
        long id = super.addEntry(entry);
        if (unflushedBytes.addAndGet(entry.readableBytes()) >= FLUSH_BYTES
                && started
                && flushQueued.compareAndSet(false, true)) {
            flusher.execute(this::flushSome);
        }
        return id;
    }

    @Override
    public void checkpoint(CheckpointSource.Checkpoint checkpoint) throws IOException {
        unflushedBytes.set(0);
        super.checkpoint(checkpoint);
    }

    @Override
    public void shutdown() throws InterruptedException {
        started = false;
        flusher.shutdown();
        flusher.awaitTermination(30, TimeUnit.SECONDS);
        super.shutdown();
    }

    private void flushSome() {
        unflushedBytes.set(0);
        flushQueued.set(false);
        try {
            flush();
        } catch (IOException e) {
            LOG.error("can't flush the bookie's ledgers", e);
        }
    }
}
