package io.cleave.server.log.bookkeeper;

import io.cleave.core.log.Logs;
import io.cleave.core.protocol.ExpiryTrouble;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.config.Role;
import io.cleave.server.config.Setting;
import io.cleave.server.log.CoordinatorLogs;
import io.cleave.server.log.LogEngine;
import io.cleave.server.log.NodeLogs;
import io.cleave.server.log.builtin.bookie.DiskId;
import io.cleave.server.log.builtin.wire.ReservedMemory;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Samples;
import io.cleave.server.peer.ClusterIdentity;
import io.cleave.server.peer.Peers;
import io.cleave.server.peer.TableFeed;
import io.cleave.server.process.FailStop;
import io.cleave.server.store.StoreSession;
import io.cleave.server.util.ConfigException;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.function.Supplier;

/** Keeps the logs on an Apache BookKeeper cluster. Nodes then hold no records. */
public final class BookKeeperEngine implements LogEngine {
    private final Config config;
    private final ClusterIdentity identity;
    private final LedgerClient reading;
    private final LedgerClient writing;

    public BookKeeperEngine(Config config, ClusterIdentity identity) {
        this.config = config;
        this.identity = identity;
        reading = new LedgerClient(config, identity::clusterId);
        boolean writesMuch = config.roles().contains(Role.NODE) && !config.flag(Setting.SMALL);
        writing = writesMuch ? new LedgerClient(config, identity::clusterId) : reading;
    }

    /** The folder holds no records, but its id still tells this node from another that has taken over its address. */
    @Override
    public long claimDisk() {
        try {
            return DiskId.of(config.dataDir(), config.nodeInfo().id());
        } catch (IOException e) {
            throw ConfigException.orPassingFault("can't read or write the disk's id in " + config.dataDir() + ": " + e);
        }
    }

    @Override
    public NodeLogs forNode(StoreSession store, Supplier<Table> tables, EventLoop nodeThread) {
        BookKeeperLogs logs = new BookKeeperLogs(config, store, tables, writing, reading);
        // No disk of the cluster's holds the records, so nothing else would show that the store has lost their ledger.
        logs.onNewLedger(ledger -> {
            identity.marks().addLedger(ledger);
            return identity.marks().whenSaved();
        });
        logs.onWrongCluster(FailStop::report);
        return new WithoutBookie(logs);
    }

    @Override
    public CoordinatorLogs forCoordinator(StoreSession store, Supplier<Table> tables) {
        return new BookKeeperLogs(config, store, tables, writing, reading);
    }

    @Override
    public void close() {
        writing.close();
        reading.close();
    }

    private final class WithoutBookie implements NodeLogs {
        private final BookKeeperLogs logs;
        private final ReservedMemory memory;

        WithoutBookie(BookKeeperLogs logs) {
            this.logs = logs;
            memory = logs.reserveMemory(config.flag(Setting.SMALL));
        }

        @Override
        public Logs logs() {
            return logs;
        }

        @Override
        public void start(Peers peers, TableFeed tables) {
            logs.startFollowingChains(config.number(Setting.NODE_ID), ReadHandles.MAX_KEPT);
            logs.startRetention(config.number(Setting.NODE_ID));
        }

        @Override
        public void collect(Samples samples) {
            samples.add(Metric.BOOKKEEPER_CONNECTED, writing.isConnected());
        }

        @Override
        public ExpiryTrouble expiryTrouble() {
            return logs.expiryTrouble();
        }

        @Override
        public void warmUp(long logId) {
            var unused = logs.knownDurable(logId);
        }

        @Override
        public void close() {
            logs.close();
            memory.close();
        }
    }
}
