package io.cleave.server.log;

import io.cleave.core.ring.Address;
import io.cleave.server.Disk;
import io.cleave.server.log.journal.ReusedFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.apache.bookkeeper.conf.ServerConfiguration;

/** A bookie's files, locked against a second process, and the BookKeeper settings that go with them. */
final class BookieFolder implements AutoCloseable {
    private static final String MARK = "ledgers/current/lastMark";
    private static final long MB = 1 << 20;
    private static final long LEAST_FREE_BYTES_TO_START = 16 * MB;
    private static final long ENTRY_LOG_BYTES = 256 * MB;
    private static final long RESERVE_BYTES = 1024 * MB;

    /** After a burst a few are deleted, which stalls every fsync on the disk for a time that grows with their size. */
    private static final int JOURNAL_FILE_MB = 8;

    private static final int SPARE_JOURNAL_FILES = 4;

    /** Left to itself, RocksDB starts 40 threads, reserves hundreds of megabytes, and its manifest grows to 1 GB. */
    private static final String INDEX_OPTIONS = """
            [Version]
             rocksdb_version=9.9.3
             options_file_version=1.1
            [DBOptions]
             create_if_missing=true
             max_background_jobs=2
             max_file_opening_threads=1
             allow_fallocate=false
             keep_log_file_num=2
             max_manifest_file_size=1048576
             stats_dump_period_sec=0
             stats_persist_period_sec=0
             info_log_level=WARN_LEVEL
            [CFOptions "default"]
             write_buffer_size=4194304
            [TableOptions/BlockBasedTable "default"]
             block_cache=4194304
            """;

    private final Path root;
    private final FileChannel lock;

    BookieFolder(Path root) throws IOException {
        this.root = Files.createDirectories(root);
        lock = FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (!Disk.tryLock(lock)) {
            lock.close();
            throw new IOException("another process is using " + root);
        }
    }

    /** Replaying the journal writes, and a failure for want of room must not be taken for damage. */
    void checkRoom() throws IOException {
        if (Files.getFileStore(root).getUsableSpace() < LEAST_FREE_BYTES_TO_START) {
            throw new IOException(
                    "the disk that holds " + root + " is full; free some space on it, but delete nothing in there");
        }
    }

    ServerConfiguration prepare(Address address, Budget budget) throws IOException {
        ServerConfiguration settings = new ServerConfiguration();
        listen(settings, address, budget);
        journal(settings, budget);
        storage(settings, budget);
        // BookKeeper syncs its files, but not the folders that lead to them.
        for (String part : List.of("journal/current", "ledgers/current", "journal", "ledgers", ".", "..")) {
            Disk.sync(Files.createDirectories(root.resolve(part).normalize()));
        }
        if (Files.notExists(root.resolve(MARK))) {
            // "Replay the whole journal", which BookKeeper would assume anyway, but only after logging an error.
            Files.write(root.resolve(MARK), new byte[2 * Long.BYTES]);
        }
        return settings;
    }

    /** Keeps the ledgers, which lack only what was written in the last moments. */
    Path setJournalAside() throws IOException {
        Files.deleteIfExists(root.resolve(MARK));
        return setAside("journal");
    }

    Path setEverythingAside() throws IOException {
        return setAside("journal", "ledgers");
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    /** Damaged files may still hold the last copy of something, so only an operator deletes them. */
    private Path setAside(String... parts) throws IOException {
        Path aside = Files.createTempDirectory(root, "damaged-");
        for (String part : parts) {
            Files.move(root.resolve(part), aside.resolve(part));
        }
        return aside;
    }

    private static void listen(ServerConfiguration settings, Address address, Budget budget) {
        settings.setAdvertisedAddress(address.host());
        settings.setBookiePort(address.port());
        // Naming any interface makes BookKeeper bind to the advertised address, rather than to all.
        settings.setListeningInterface("advertised");
        settings.setAllowLoopback(true);
        settings.setServerNumIOThreads(budget.threads());
        settings.setNumAddWorkerThreads(0);
        settings.setNumReadWorkerThreads(budget.threads());
        settings.setNumHighPriorityWorkerThreads(1);
        settings.setNumLongPollWorkerThreads(0);
        settings.setRequestTimerTickDurationMs(1_000);
        settings.setStatisticsEnabled(false);
    }

    private void journal(ServerConfiguration settings, Budget budget) {
        settings.setJournalDirName(root.resolve("journal").toString());
        settings.setJournalSyncData(true);
        settings.setJournalFlushWhenQueueEmpty(true);
        settings.setJournalRemovePagesFromCache(false);
        settings.setMaxJournalSizeMB(JOURNAL_FILE_MB);
        settings.setMaxBackupJournals(SPARE_JOURNAL_FILES);
        settings.setJournalChannelProvider(ReusedFiles.class.getName());
        // Each file gets a heap buffer of this size. Under ZGC, one of 256 KB can hold the journal up for 30 ms.
        settings.setJournalWriteBufferSizeKB(192);
        settings.setJournalMaxMemorySizeMb(budget.writeCacheMb());
    }

    private void storage(ServerConfiguration settings, Budget budget) throws IOException {
        settings.setLedgerDirNames(new String[] {root.resolve("ledgers").toString()});
        settings.setProperty("dbStorage_writeCacheMaxSizeMb", budget.writeCacheMb());
        // The page cache does this job, and BookKeeper's own would go on serving a damaged entry after its repair.
        settings.setProperty("dbStorage_readAheadCacheMaxSizeMb", 0);
        settings.setProperty("dbStorage_readAheadCacheBatchSize", 0);
        settings.setFlushInterval(budget.idleFlushMillis());
        settings.setEntryLogSizeLimit(ENTRY_LOG_BYTES);
        settings.setEntryLogFilePreAllocationEnabled(false);
        settings.setReadBufferBytes(32 * 1024);
        String options =
                Files.writeString(root.resolve("index.ini"), INDEX_OPTIONS).toString();
        settings.setDefaultRocksDBConf(options);
        settings.setEntryLocationRocksdbConf(options);
        settings.setLedgerMetadataRocksdbConf(options);

        // With only the reserve left, the bookie turns writers away but still serves reads and recovery.
        double reserve = (double) RESERVE_BYTES / Files.getFileStore(root).getTotalSpace();
        float full = (float) Math.min(0.9999, 1 - Math.min(0.05, reserve));
        settings.setDiskUsageThreshold(full);
        settings.setDiskUsageWarnThreshold(full);
        settings.setDiskLowWaterMarkUsageThreshold(full);
        settings.setDiskCheckInterval(1_000);
        settings.setMinUsableSizeForEntryLogCreation(LEAST_FREE_BYTES_TO_START);
        settings.setMinUsableSizeForHighPriorityWrites(LEAST_FREE_BYTES_TO_START);
    }
}
