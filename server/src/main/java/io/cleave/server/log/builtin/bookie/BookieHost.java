package io.cleave.server.log.builtin.bookie;

import com.google.common.base.Suppliers;
import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.log.builtin.disk.EntryStore;
import io.cleave.server.log.builtin.disk.FileWatcher;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.builtin.wire.ReservedMemory;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.net.Hello;
import io.cleave.server.store.verify.SettingsFile;
import io.cleave.server.util.ConfigException;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The bookie inside a node's process. It needs no store, and serves reads and recovery from the moment it starts. */
public final class BookieHost implements LocalBookie, AutoCloseable {
    private static final String FOLDER = "bookie";

    private final BookieFolder folder;
    private final DistrustingBookie bookie;
    private final EntryStore store;
    private final LocalRecords records;
    private final BookiePort server;
    private final ReservedMemory memory;
    private final Scheduler.Task fileWatcher;

    private BookieHost(
            BookieFolder folder,
            EntryStore store,
            LocalRecords records,
            DistrustingBookie bookie,
            BookiePort server,
            ReservedMemory memory) {
        this.memory = memory;
        this.store = store;
        this.records = records;
        this.folder = folder;
        this.bookie = bookie;
        this.server = server;
        fileWatcher = FileWatcher.start(store);
    }

    /** The id of this node's disk, which is given one now if it is new. Refuses another node's disk. */
    public static long diskOf(Config config) {
        Path folder = config.dataDir().resolve(FOLDER);
        try {
            return DiskId.of(folder, config.nodeInfo().id());
        } catch (IOException e) {
            throw ConfigException.orPassingFault("can't read or write the disk's id in " + folder + ": " + e);
        }
    }

    /**
     * The cluster that this node's disk belongs to, or empty. Ledgers have the same ids in every cluster, so another
     * cluster's disk is refused.
     *
     * @param expected the data folder's cluster, or empty
     */
    public static String clusterOf(Config config, String expected) {
        Path folder = config.dataDir().resolve(FOLDER);
        try {
            String found = DiskId.clusterOf(folder);
            if (!found.isEmpty() && !expected.isEmpty() && !found.equals(expected)) {
                throw new ConfigException(
                        "%s holds the data of cluster %s, but data.dir belongs to cluster %s. Mount this node's own volume there"
                                .formatted(folder, found, expected));
            }
            return found;
        } catch (IOException e) {
            throw ConfigException.orPassingFault("can't read " + folder + ": " + e);
        }
    }

    /** For a copy of a disk, while its process is stopped. */
    public static void changeCluster(Config config, String clusterId) {
        Path folder = config.dataDir().resolve(FOLDER);
        try {
            if (!DiskId.clusterOf(folder).isEmpty()) {
                DiskId.replaceCluster(folder, clusterId);
            }
        } catch (IOException e) {
            throw ConfigException.orPassingFault("can't read or write " + folder + ": " + e);
        }
    }

    /** Blocks for a sync the first time. */
    public void stampCluster(String clusterId) {
        try {
            DiskId.stampCluster(folder.root(), clusterId);
        } catch (IOException e) {
            throw new UncheckedIOException("can't stamp " + folder.root() + " with its cluster's id", e);
        }
    }

    /**
     * Starts with whatever is sound on the disk. Repair brings back what is missing.
     *
     * @param clusterId empty until this process has been part of a cluster
     */
    public static BookieHost start(Config config, Supplier<String> clusterId) {
        Address address = config.address(Setting.BOOKIE_PORT);
        try {
            BookieFolder folder = new BookieFolder(config.dataDir().resolve(FOLDER));
            try {
                Address self = config.nodeInfo(diskOf(config)).bookie();
                return start(folder, () -> new Hello(clusterId.get(), self, Hello.ANYBODY), config);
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

    @Override
    public LatencyTotal syncLatency() {
        return store.syncLatency();
    }

    public LocalRecords records() {
        return records;
    }

    @Override
    public DistrustingBookie bookie() {
        return bookie;
    }

    public Duration syncingFor() {
        return store.syncingFor();
    }

    public boolean diskHangs() {
        return store.diskHangs();
    }

    /** False once the bookie has stopped itself because its disk failed. */
    public boolean isRunning() {
        return bookie.isRunning();
    }

    @Override
    public void close() {
        server.close();
        records.close();
        memory.close();
        fileWatcher.stop();
        try (folder) {
            store.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static BookieHost start(BookieFolder folder, Supplier<Hello> hello, Config config) throws Exception {
        folder.checkRoom();
        LogResources budget = LogResources.of(config);

        ByteBufAllocator allocator = budget.newAllocator();
        EntryStore store = EntryStore.open(folder.root(), allocator, budget.unsyncedBytes());
        try {
            RecordCutter records = new RecordCutter(store, budget.checksumBytes());
            DistrustingBookie bookie = new DistrustingBookie(
                    store,
                    folder.space(),
                    records,
                    Suppliers.memoizeWithExpiration(
                            () -> SettingsFile.possibleHolders(config.dataDir()), 1, TimeUnit.SECONDS));
            FreshEntries fresh = new FreshEntries(allocator, budget.windowBytes(), System::nanoTime);
            BookiePort server = new BookiePort(
                    config.address(Setting.BOOKIE_PORT),
                    bookie,
                    store.syncer(),
                    fresh::stored,
                    hello,
                    config.keys(),
                    budget,
                    allocator);
            ReservedMemory memory =
                    new ReservedMemory(allocator, config.flag(Setting.SMALL) ? 0 : budget.windowBytes() * 3 / 2);
            return new BookieHost(
                    folder, store, new LocalRecords(store, records, fresh, budget), bookie, server, memory);
        } catch (Exception e) {
            store.close();
            throw e;
        }
    }
}
