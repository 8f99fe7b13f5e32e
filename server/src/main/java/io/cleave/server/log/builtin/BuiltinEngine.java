package io.cleave.server.log.builtin;

import io.cleave.core.Invariant;
import io.cleave.core.log.Logs;
import io.cleave.core.metrics.StageMeter;
import io.cleave.core.protocol.ExpiryTrouble;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.log.CoordinatorLogs;
import io.cleave.server.log.LogEngine;
import io.cleave.server.log.NodeLogs;
import io.cleave.server.log.builtin.bookie.BookieHost;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.builtin.upload.UploadWorker;
import io.cleave.server.log.builtin.wire.ReservedMemory;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.loss.LossFolder;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Samples;
import io.cleave.server.net.Sockets;
import io.cleave.server.peer.ClusterIdentity;
import io.cleave.server.peer.Peers;
import io.cleave.server.peer.TableFeed;
import io.cleave.server.store.StoreRecord;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.TableReader;
import io.cleave.server.store.verify.OwnLedgers;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Cleave's own storage: every node runs a bookie, and the nodes keep each other's logs. */
public final class BuiltinEngine implements LogEngine {
    private final Config config;
    private final ClusterIdentity identity;
    private final CompletableFuture<Entries> disk = new CompletableFuture<>();

    public BuiltinEngine(Config config, ClusterIdentity identity) {
        this.config = config;
        this.identity = identity;
    }

    public static void fork(Config config, String clusterId) {
        BookieHost.changeCluster(config, clusterId);
    }

    @Override
    public Optional<String> shortLedger(StoreSession store) {
        Member listed = new TableReader(store).load().orElse(Table.UNSEEDED).member(config.number(Setting.NODE_ID));
        StoreRecord fork = StoreRecord.read(store, identity.clusterId(), null)
                .map(StoreRecord.Stored::value)
                .orElse(null);
        if (listed == null || fork == null) {
            return Optional.empty();
        }
        Member self = new Member(
                listed.info(),
                listed.run(),
                listed.incarnation(),
                fork.liveAtFork().contains(listed.id()),
                listed.draining());
        Entries entries = disk.join();
        List<Chain> chains = ShortLedgers.asAtFork(
                ChainStore.ofUncheckedStore(store).readAll().join(), fork.epochBeganAt(), fork.liveAtFork());
        try {
            return ShortLedgers.first(
                    chains, self, entries, identity.marks().marks().ledgers());
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    @Override
    public List<OwnLedgers.Held> newestLedgersOnDisk() {
        try {
            return RecentLedgers.on(disk.join()).stream()
                    .map(id -> new OwnLedgers.Held(id, Ledger.tableVersion(id)))
                    .toList();
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    @Override
    public long claimDisk() {
        String cluster = BookieHost.clusterOf(config, identity.clusterId());
        if (!cluster.isEmpty()) {
            identity.adopt(cluster);
        }
        return BookieHost.diskOf(config);
    }

    @Override
    public NodeLogs forNode(StoreSession store, Supplier<Table> tables, EventLoop nodeThread) {
        BookieHost host = BookieHost.start(config, identity::clusterId);
        host.bookie().onNewLedger(identity.marks()::addLedger);
        disk.complete(host.bookie().store());
        return new WithBookie(host, new BookieLogs(config, store, tables, nodeThread));
    }

    @Override
    public CoordinatorLogs forCoordinator(StoreSession store, Supplier<Table> tables) {
        // A coordinator writes no log, so that thread never starts.
        return new BookieLogs(config, store, tables, Sockets.thread("log-write", true));
    }

    @Override
    public void close() {}

    private final class WithBookie implements NodeLogs {
        private final BookieHost bookie;
        private final BookieLogs logs;
        private final ReservedMemory memory;

        WithBookie(BookieHost bookie, BookieLogs logs) {
            this.bookie = bookie;
            this.logs = logs;
            memory = logs.reserveMemory();
        }

        @Override
        public Logs logs() {
            return logs;
        }

        @Override
        public void start(Peers peers, TableFeed tables) {
            logs.startBulkReads(bookie, peers);
            tables.onChange(logs::prepareForReaders);
            logs.startFollowingChains();
            tables.onChange(table -> logs.tableChanged());
            logs.startRepair();
            logs.startShedding(bookie, new LossFolder(config.dataDir()));
            logs.startScrub(bookie);
            logs.startUploads(bookie, UploadWorker.Choice.LONG_STAYS);
            logs.startRetention(bookie, new LossFolder(config.dataDir()));
        }

        @Override
        public void joined(Incarnation first) {
            bookie.stampCluster(identity.clusterId());
            bookie.admit(first.joinedAt());
        }

        @Override
        public void showDiskTo(StageMeter meter) {
            meter.watchDisk(bookie.syncLatency(), bookie::syncingFor);
        }

        @Override
        public boolean diskHangs() {
            return bookie.diskHangs();
        }

        @Override
        public ExpiryTrouble expiryTrouble() {
            return logs.expiryTrouble();
        }

        /** A node that lived on without its bookie would hide the loss of its copies from repair. */
        @Override
        public void checkHealth() {
            Invariant.check(
                    bookie.isRunning(),
                    "the bookie has stopped, most likely because its disk failed, hangs or is full, or its index is damaged");
        }

        @Override
        public void collect(Samples samples) {
            samples.add(Metric.DISK_SYNC_LATENCY_SECONDS, bookie.syncLatency());
            logs.collect(samples);
        }

        @Override
        public void warmUp(long logId) {
            logs.warmUpReads(logId);
        }

        @Override
        public void close() {
            logs.close();
            bookie.close();
            memory.close();
        }
    }
}
