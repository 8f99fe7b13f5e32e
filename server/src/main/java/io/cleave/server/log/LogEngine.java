package io.cleave.server.log;

import io.cleave.core.log.BackupMark;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.log.bookkeeper.BookKeeperEngine;
import io.cleave.server.log.builtin.BuiltinEngine;
import io.cleave.server.log.chain.BackedUpChains;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.KnownLedgers;
import io.cleave.server.peer.ClusterIdentity;
import io.cleave.server.store.Backup;
import io.cleave.server.store.BackupFile;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.verify.OwnLedgers;
import io.cleave.server.util.ConfigException;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Where a cluster keeps its logs, as {@code log.engine} chooses. A process opens one engine and shares it among its roles.
 * No code outside this package and those below it knows which engine that is.
 */
public interface LogEngine extends AutoCloseable {
    /** Waits for no connection. Throws {@link ConfigException} if the engine's settings can't work. */
    static LogEngine open(Config config, ClusterIdentity identity) {
        return switch (config.logEngine()) {
            case BUILTIN -> new BuiltinEngine(config, identity);
            case BOOKKEEPER -> new BookKeeperEngine(config, identity);
        };
    }

    /** Throws {@link ConfigException} if this process would look for the cluster's logs in the wrong place. */
    static void checkSameAs(Table table, Config config) {
        if (table.version() > 0 && table.logEngine() != config.logEngine()) {
            throw new ConfigException(
                    "log.engine is %s, but this cluster was founded with log.engine=%s, which can't be changed"
                            .formatted(
                                    config.logEngine().key(), table.logEngine().key()));
        }
    }

    /** Gives the records in a stopped process's copied folder to a new cluster, or throws {@link ConfigException}. */
    static void fork(Config config, String clusterId) {
        switch (config.logEngine()) {
            case BUILTIN -> BuiltinEngine.fork(config, clusterId);
            case BOOKKEEPER ->
                throw new ConfigException("with log.engine=bookkeeper the records aren't in data.dir, so a copy of it"
                        + " would share them with the original and can't be a cluster of its own");
        }
    }

    /** For both engines, since they keep their chains alike. */
    static BackupFile.Chains chainsInBackups() {
        return BackedUpChains::forgottenLedger;
    }

    static List<BackupMark.Replayed> replaysOf(Backup backup) {
        return BackedUpChains.replaysOf(backup);
    }

    /** Blocks to ask a store, which needn't be trusted yet, for the first of some ledgers that never joined a log there. */
    static Function<List<Long>, Optional<Long>> ledgersIn(StoreSession store) {
        KnownLedgers known = new KnownLedgers();
        return ledgerIds -> known.firstUnknown(ChainStore.ofUncheckedStore(store), ledgerIds);
    }

    /**
     * Names a ledger of which this node's disk has fewer entries than the store says. It blocks, and the store
     * needn't be trusted yet. It throws {@link java.util.concurrent.CompletionException} if it can't tell yet.
     */
    default Optional<String> shortLedger(StoreSession store) {
        return Optional.empty();
    }

    /** The newest of each writer's ledgers that this node's disk holds. It blocks and throws as {@link #shortLedger} does. */
    default List<OwnLedgers.Held> newestLedgersOnDisk() {
        return List.of();
    }

    /** The id of the disk that this node runs on, which tells it from another node at the same address. */
    long claimDisk();

    NodeLogs forNode(StoreSession store, Supplier<Table> tables, EventLoop nodeThread);

    CoordinatorLogs forCoordinator(StoreSession store, Supplier<Table> tables);

    @Override
    void close();
}
