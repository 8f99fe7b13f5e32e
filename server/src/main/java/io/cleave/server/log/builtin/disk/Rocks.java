package io.cleave.server.log.builtin.disk;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.cleave.server.util.UnpackedLibraries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.commons.io.FileUtils;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A RocksDB with no log of its own, so that after a crash it is as it was at some earlier moment. Once it has met damage
 * in its files it starts empty the next time. Thread-safe, also against being closed, which would otherwise crash the JVM.
 */
final class Rocks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Rocks.class);
    private static final String DAMAGED = "DAMAGED";
    private static final long MB = 1 << 20;
    private static final long MAX_BYTES_CHECKED = 256 * MB;

    interface Use<T> {
        T of(RocksDB db) throws RocksDBException;
    }

    interface Iteration<T> {
        T over(RocksIterator keys) throws RocksDBException;
    }

    interface Change {
        void addTo(WriteBatch batch) throws RocksDBException;
    }

    static {
        try {
            // Under a fixed name if it is given a folder, which several processes may share.
            Optional<Path> elsewhere = UnpackedLibraries.elsewhere();
            if (elsewhere.isPresent()) {
                Path own = Files.createTempDirectory(elsewhere.get(), "rocksdb");
                NativeLibraryLoader.getInstance().loadLibrary(own.toString());
                MoreFiles.deleteRecursively(own, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        RocksDB.loadLibrary();
        UnpackedLibraries.deleteFiles();
    }

    private final Path folder;
    private final Options options = smallOptions();
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final AtomicBoolean damageReported = new AtomicBoolean();
    private final RocksDB db;
    private volatile boolean refusedByDisk;

    Rocks(Path folder) throws IOException {
        this.folder = folder;
        if (Files.exists(folder.resolve(DAMAGED))) {
            LOG.warn("the bookie's index is damaged, so all its files are read to make it again");
            // Moved first, so that a crash in the middle leaves no half of a database in its place.
            FileUtils.deleteDirectory(discarded().toFile());
            Files.move(folder, discarded());
        }
        FileUtils.deleteDirectory(discarded().toFile());
        try {
            db = RocksDB.open(options, Files.createDirectories(folder).toString());
        } catch (RocksDBException e) {
            unlogged.close();
            options.close();
            throw translate(e);
        }
    }

    <T> T use(Use<T> use) throws IOException {
        lock.readLock().lock();
        try {
            if (!db.isOwningHandle()) {
                throw new IOException("the index is closed");
            }
            return use.of(db);
        } catch (RocksDBException e) {
            throw translate(e);
        } finally {
            lock.readLock().unlock();
        }
    }

    <T> T iterate(Iteration<T> iteration) throws IOException {
        return use(open -> {
            try (RocksIterator keys = open.newIterator()) {
                return iteration.over(keys);
            }
        });
    }

    /** Fails if its files are damaged. A large one would delay a start, and is checked only as it is read. */
    void checkIfSmall() throws IOException {
        use(open -> {
            if (open.getLongProperty("rocksdb.live-sst-files-size") <= MAX_BYTES_CHECKED) {
                open.verifyChecksum();
            }
            return true;
        });
    }

    void write(Change change) throws IOException {
        use(open -> {
            try (WriteBatch batch = new WriteBatch()) {
                change.addTo(batch);
                open.write(unlogged, batch);
                return true;
            }
        });
    }

    /** Doesn't wait for it. */
    void beginFlush() throws IOException {
        flush(false);
    }

    void flush() throws IOException {
        flush(true);
    }

    boolean hasMetDamage() {
        return damageReported.get() || refusedByDisk;
    }

    private void flush(boolean waiting) throws IOException {
        use(open -> {
            try (FlushOptions how = new FlushOptions().setWaitForFlush(waiting).setAllowWriteStall(true)) {
                open.flush(how);
                return true;
            }
        });
    }

    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            db.close();
            unlogged.close();
            options.close();
        } finally {
            lock.writeLock().unlock();
        }
    }

    private Path discarded() {
        return folder.resolveSibling(folder.getFileName() + ".discarded");
    }

    /** Anything but proven damage, such as a lack of memory or of file handles, may pass. */
    private IOException translate(RocksDBException failure) throws IOException {
        boolean corrupt = failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption;
        String message = String.valueOf(failure.getMessage());
        if (!corrupt && !message.contains("No such file") && !message.contains("does not exist")) {
            if (message.contains("Input/output error")) {
                LOG.error("the disk refuses the bookie's index: {}", message);
                refusedByDisk = true;
            }
            return new IOException("the index failed: " + message, failure);
        }
        if (!damageReported.getAndSet(true)) {
            LOG.error("the bookie has met damage in its index, which only a start mends: {}", message);
        }
        Files.write(folder.resolve(DAMAGED), new byte[0], StandardOpenOption.CREATE);
        return new DamageException("the index is damaged, and the next start makes it again: " + message, failure);
    }

    /** Left to itself, RocksDB starts 40 threads, reserves hundreds of megabytes, and its manifest grows to 1 GB. */
    private static Options smallOptions() {
        Options options = new Options();
        options.setCreateIfMissing(true);
        options.setMaxBackgroundJobs(2);
        options.setMaxFileOpeningThreads(1);
        options.setAllowFAllocate(false);
        options.setKeepLogFileNum(2);
        options.setMaxManifestFileSize(MB);
        options.setStatsDumpPeriodSec(0);
        options.setStatsPersistPeriodSec(0);
        options.setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
        options.setWriteBufferSize(4 * MB);
        options.setMaxWriteBufferNumber(4);
        // Each flush spans all keys, so the whole first level is often rewritten. Deleting a large file stalls fsyncs
        // too.
        options.setMaxBytesForLevelBase(2 * MB);
        options.setTargetFileSizeBase(2 * MB);
        options.setMaxOpenFiles(128);
        try (Cache blocks = new LRUCache(4 * MB)) {
            options.setTableFormatConfig(new BlockBasedTableConfig().setBlockCache(blocks));
        }
        return options;
    }
}
