package io.cleave.server.log;

import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.UncleanShutdownDetection;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bookie inside a node's process. It needs no store, and serves reads and recovery from the moment it starts. */
public final class BookieHost implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BookieHost.class);

    private final BookieFolder folder;
    private final DistrustingBookie bookie;
    private final BookieServer server;

    private BookieHost(BookieFolder folder, DistrustingBookie bookie, BookieServer server) {
        this.folder = folder;
        this.bookie = bookie;
        this.server = server;
    }

    /** Starts with whatever the disk has, setting damaged files aside. Repair brings back what is missing. */
    public static BookieHost start(Config config) {
        Address address = config.address(Setting.BOOKIE_PORT);
        try {
            BookieFolder folder = new BookieFolder(config.dataDir().resolve("bookie"));
            try {
                return start(folder, address, config);
            } catch (Exception e) {
                folder.close();
                throw e;
            }
        } catch (Exception e) {
            throw new IllegalStateException("can't start the bookie on " + address + ": " + e.getMessage(), e);
        }
    }

    /** Lets writers use this bookie, for ledgers that they begin at or after the version that admitted this process. */
    public void admit(long tableVersion) {
        bookie.admit(tableVersion);
    }

    RecordCutter records() {
        return bookie.records();
    }

    DiskSweeper sweeper(Retention retention, ChainStore chains) {
        return new DiskSweeper(retention, chains, bookie);
    }

    /** False once the bookie has stopped itself because its disk failed. */
    public boolean isRunning() {
        return bookie.isRunning();
    }

    @Override
    public void close() {
        server.shutdown();
        try {
            folder.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static BookieHost start(BookieFolder folder, Address address, Config config) throws Exception {
        Budget budget = Budget.of(config);
        for (int damagedParts = 0; damagedParts <= 2; damagedParts++) {
            folder.checkRoom();
            ServerConfiguration settings = folder.prepare(address, budget);
            config.keys().ifPresent(keys -> BookieTls.require(settings, keys));
            BookieHost host = tryToStart(folder, settings, budget);
            if (host != null) {
                return host;
            }
        }
        throw new IOException("it fails even with its old files set aside");
    }

    /** Null if it found damage and has set it aside. */
    private static @Nullable BookieHost tryToStart(BookieFolder folder, ServerConfiguration settings, Budget budget)
            throws Exception {
        LedgerDirsManager folders = new LedgerDirsManager(
                settings,
                settings.getLedgerDirs(),
                new DiskChecker(settings.getDiskUsageThreshold(), settings.getDiskUsageWarnThreshold()));
        ByteBufAllocator allocator = budget.newAllocator();
        SmoothStorage storage =
                new SmoothStorage(folders.getAllLedgerDirs().get(0).toPath());
        try {
            storage.initialize(settings, null, folders, folders, NullStatsLogger.INSTANCE, allocator);
        } catch (IOException e) {
            if (!isDamage(e)) {
                throw e;
            }
            LOG.error(
                    "the bookie's index is damaged, so it starts empty; its files are kept in {}",
                    folder.setEverythingAside(),
                    e);
            return null;
        }
        DistrustingBookie bookie = new DistrustingBookie(settings, storage, folders, allocator, budget);
        BookieServer server;
        try {
            server = new BookieServer(settings, bookie, NullStatsLogger.INSTANCE, allocator, new AlwaysUnclean());
        } catch (Exception e) {
            storage.shutdown();
            throw e;
        }
        server.start();
        if (server.isRunning()) {
            return new BookieHost(folder, bookie, server);
        }
        server.shutdown();
        storage.shutdown();
        folder.checkRoom();
        LOG.error(
                "the bookie's journal is damaged, so it starts without it; it is kept in {}", folder.setJournalAside());
        return null;
    }

    /** Anything else, such as a lack of memory or of file handles, passes, and must not cost the bookie its data. */
    private static boolean isDamage(IOException failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof RocksDBException rocks && rocks.getStatus() != null) {
                return rocks.getStatus().getCode() == Status.Code.Corruption
                        || String.valueOf(rocks.getMessage()).contains("No such file");
            }
        }
        return false;
    }

    /** Every start is distrusted, so there is nothing to detect. */
    private static final class AlwaysUnclean implements UncleanShutdownDetection {
        @Override
        public void registerStartUp() {}

        @Override
        public void registerCleanShutdown() {}

        @Override
        public boolean lastShutdownWasUnclean() {
            return true;
        }
    }
}
