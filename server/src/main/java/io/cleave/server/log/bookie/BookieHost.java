package io.cleave.server.log.bookie;

import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.log.disk.EntryStore;
import io.cleave.server.log.wire.BookieTls;
import io.cleave.server.log.wire.Budget;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.bookkeeper.bookie.UncleanShutdownDetection;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.stats.NullStatsLogger;

/** The bookie inside a node's process. It needs no store, and serves reads and recovery from the moment it starts. */
public final class BookieHost implements AutoCloseable {
    private final BookieFolder folder;
    private final DistrustingBookie bookie;
    private final BookieServer server;

    private BookieHost(BookieFolder folder, DistrustingBookie bookie, BookieServer server) {
        this.folder = folder;
        this.bookie = bookie;
        this.server = server;
    }

    /** Starts with whatever is sound on the disk. Repair brings back what is missing. */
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

    public RecordCutter records() {
        return bookie.records();
    }

    public DistrustingBookie bookie() {
        return bookie;
    }

    /** False once the bookie has stopped itself because its disk failed. */
    public boolean isRunning() {
        return bookie.isRunning();
    }

    @Override
    public void close() {
        server.shutdown();
        try (folder) {
            bookie.store().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static BookieHost start(BookieFolder folder, Address address, Config config) throws Exception {
        folder.checkRoom();
        Budget budget = Budget.of(config);
        ServerConfiguration settings = settings(address, budget);
        config.keys().ifPresent(keys -> BookieTls.require(settings, keys));
        ByteBufAllocator allocator = budget.newAllocator();
        EntryStore store = EntryStore.open(folder.root(), allocator, budget.unsyncedBytes());
        try {
            DistrustingBookie bookie = new DistrustingBookie(store, folder, budget);
            BookieServer server =
                    new BookieServer(settings, bookie, NullStatsLogger.INSTANCE, allocator, new AlwaysUnclean());
            server.start();
            return new BookieHost(folder, bookie, server);
        } catch (Exception e) {
            store.close();
            throw e;
        }
    }

    private static ServerConfiguration settings(Address address, Budget budget) {
        ServerConfiguration settings = new ServerConfiguration();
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
        return settings;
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
