package io.cleave.server.coordinator;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Table;
import io.cleave.server.config.Setting;
import io.cleave.server.context.ProcessContext;
import io.cleave.server.log.LogEngine;
import io.cleave.server.store.CarriedSettings;
import io.cleave.server.store.ForkGuard;
import io.cleave.server.store.Lease;
import io.cleave.server.store.NewEpoch;
import io.cleave.server.store.StoreRecord;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.StoreTrust;
import io.cleave.server.store.TableReader;
import io.cleave.server.store.TableWriter;
import io.cleave.server.store.member.StoreFork;
import io.cleave.server.util.ConfigException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** From a new fence to a table that names this process as its leader. That first write seeds the table, if it may. */
final class Takeover {
    private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);
    private static final Duration WAIT_FOR_PEERS = Duration.ofSeconds(5);
    private static final Duration WAIT_FOR_SETTINGS = Duration.ofSeconds(15);
    private static final Duration ASK_PEERS_EVERY = Duration.ofMillis(100);

    /** Leading would risk data. The message says what an operator can do about it. */
    static final class Unfit extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unfit(String message) {
            super(message);
        }
    }

    /** The first commit under a new fence, and the table that it made. */
    record Lead(Commit commit, Table table) {}

    private final ProcessContext process;
    private final boolean founding;
    private final TableReader reader;

    /** The first version of the epoch whose nodes are being waited for, and since when. */
    private long awaitedEpoch;

    private long awaitedSinceNanos;

    /** @param founding whether an operator says that the cluster is new */
    Takeover(ProcessContext process, boolean founding) {
        this.founding = founding;
        this.process = process;
        reader = new TableReader(process.store());
    }

    /** Keeps a process that could only refuse from raising the fence over and over. */
    void checkFitToLead() {
        String own = process.identity().clusterId();
        if (!own.isEmpty() && reader.version() == 0) {
            throw wiped("this process", own);
        }
        if (!hasSomebodysWord() && reader.version() == 0) {
            throw unvouched();
        }
        if (process.store().isForeign()) {
            reader.load().ifPresent(stored -> checkIsOurs(stored, 0));
        }
        if (process.tables().current().version() == 0) {
            reader.load(); // Throws if the store is another version's, which should be left as it is.
        }
    }

    /** Whether enough nodes have found the store up to date, or it has no table yet. It waits briefly for that. */
    boolean awaitConfirmedStore() {
        StoreTrust trust = process.store().trust();
        return trust.isAtLeast(StoreTrust.Level.CONFIRMED)
                || reader.version() == 0
                || trust.await(StoreTrust.Level.CONFIRMED);
    }

    /** Whether a new epoch's first commit should wait a little longer for the nodes to say which retention they remember. */
    boolean awaitsSettings() {
        long epoch = process.store().trust().epochBeganAt();
        if (epoch == 0 || reader.version() != epoch) {
            return false;
        }
        if (awaitedEpoch != epoch) {
            awaitedEpoch = epoch;
            awaitedSinceNanos = System.nanoTime();
        }
        return System.nanoTime() - awaitedSinceNanos < WAIT_FOR_SETTINGS.toNanos()
                && new CarriedSettings(process.store())
                        .pending()
                        .flatMap(pending -> reader.load().map(pending::unheard))
                        .filter(nodes -> !nodes.isEmpty())
                        .isPresent();
    }

    /**
     * If {@code cleave fork} has given this folder a new cluster, and the store is still a copy of the original's, gives
     * the store to the new cluster too. Says whether that was called for.
     */
    boolean finishFork(Lease lease) {
        Optional<String> original = checkIsCopy();
        if (original.isEmpty()) {
            return false;
        }
        // Another coordinator may have finished it meanwhile.
        if (process.store().isForeign() && lease.take().isPresent()) {
            new NewEpoch(process.store())
                    .fork(original.get(), process.identity().clusterId());
            LOG.info(
                    "the store is no longer a copy of cluster {}'s, but cluster {}'s own",
                    original.get(),
                    process.identity().clusterId());
        }
        return true;
    }

    /** While somebody else holds the lease, which may be the original's coordinator: throws if the store isn't a copy. */
    void checkForkHasACopy() {
        checkIsCopy();
    }

    /** The original's id, if a fork is still to be finished here. Throws if the store is the original's own. */
    private Optional<String> checkIsCopy() {
        StoreSession store = process.store();
        if (store.trust().refusal().isEmpty() || !process.identity().isForking() || !store.isForeign()) {
            return Optional.empty();
        }
        // Not from the table, which an interrupted attempt may have given the new id already.
        String original = store.clustersInStore().stream().findFirst().orElse("");
        Optional<StoreRecord.Stored> stored = StoreRecord.read(store, original, null);
        if (stored.isEmpty() || original.equals(process.identity().clusterId())) {
            return Optional.empty();
        }
        String fork = process.identity().clusterId();
        if (ForkGuard.isOriginal(store, stored.get(), () -> StoreFork.isForked(store, process.config(), fork))) {
            throw new Unfit(("refusing to lead: data.dir was forked, but store.members names a store that cluster %s"
                            + " uses, or has barred. Give the copy a store of its own, at addresses that the original never had, and"
                            + " run 'cleave fork' on each of its members. If the original's store"
                            + " is barred, settle that and take the snapshots again")
                    .formatted(original));
        }
        return Optional.of(original);
    }

    /** Nothing if the write was rejected or has to wait. One that got no answer is barred by the next fence. */
    Optional<Lead> lead(long fence) throws InterruptedException {
        long heard = process.tables().current().version();
        // Taking the lease was a write, so this read isn't stale.
        Table before = reader.load().orElse(Table.UNSEEDED);
        Leader self = new Leader(
                fence,
                process.peers().self().toString(),
                process.peers().self(),
                process.config().advertised(Setting.ADMIN_PORT));
        CarriedSettings carried = new CarriedSettings(process.store());
        Optional<CarriedSettings.Pending> pending = Optional.empty();
        List<Change> settings = List.of();
        Commit commit;
        if (before.version() > 0) {
            checkIsOurs(before, heard);
            if (!mayChange(before)) {
                return Optional.empty();
            }
            pending = before.tableEpoch() > 0 ? carried.pending() : Optional.empty();
            List<Change> instalment = new ArrayList<>(
                    pending.map(each -> each.instalmentFor(before)).orElse(List.of()));
            if (!instalment.isEmpty()) {
                // No term begins, so no node is admitted before the last token is in the table.
                LOG.info("the new epoch takes over {} later changes of tokens, and more follow", instalment.size());
                instalment.add(new Change.Lead(self));
                carried.applyInstalment(
                        next(before, self, "took over changes of tokens", instalment), pending.orElseThrow());
                return Optional.empty();
            }
            settings = pending.map(each -> each.changesTo(before)).orElse(List.of());
            List<Change> changes = new ArrayList<>(settings);
            changes.add(new Change.Lead(self));
            commit = next(before, self, "took the lease", changes);
        } else if (nobodyHoldsData()) {
            commit = seeding(self);
        } else {
            return Optional.empty();
        }
        TableWriter.Verdict verdict = pending.isEmpty()
                ? new TableWriter(process.store()).write(commit)
                : carried.applyWith(commit, pending.get());
        if (verdict != TableWriter.Verdict.COMMITTED) {
            return Optional.empty();
        }
        Table after = before.apply(commit);
        if (!settings.isEmpty()) {
            LOG.info(
                    "the new epoch has a retention of {}, and takes over {} later changes of tokens",
                    after.retention().describe(),
                    settings.stream().filter(Change.PutToken.class::isInstance).count());
        }
        pending.filter(each -> !each.unheard(before).isEmpty())
                .ifPresent(each -> LOG.warn(
                        "nothing will expire until you run 'cleave retention set', because nodes {} weren't heard and may"
                                + " remember a longer retention. The longest that the others know is {}",
                        each.unheard(before),
                        each.settings().retention().describe()));
        process.identity().adopt(after.clusterId());
        return Optional.of(new Lead(commit, after));
    }

    /** The record is read again, since the news of an objection from just before the lease may still be on its way. */
    private boolean mayChange(Table stored) {
        return process.store().trust().await(StoreTrust.Level.CONFIRMED)
                && StoreRecord.read(process.store(), stored.clusterId(), null)
                        .filter(record -> !record.value().isBarred())
                        .isPresent();
    }

    /** A commit that leaves the ring as it is. */
    static Commit next(Table before, Leader by, String why, List<Change> changes) {
        long random = ThreadLocalRandom.current().nextLong();
        long id = changes.stream().anyMatch(Change.Lead.class::isInstance)
                ? random
                : Commit.idAfter(before.snapshot().commitId(), random);
        return commit(by, id, before.version() + 1, before.ringVersion(), why, changes);
    }

    private Commit seeding(Leader self) {
        Change seed = new Change.Seed(
                UUID.randomUUID().toString(),
                process.config().initialPartitions(),
                process.config().logEngine());
        Change retention = new Change.PutRetention(process.config().initialRetention());
        return commit(
                self,
                ThreadLocalRandom.current().nextLong(),
                1,
                1,
                "seeded the ring",
                List.of(seed, new Change.RaiseFormatLevel(FormatLevel.newest()), retention, new Change.Lead(self)));
    }

    private static Commit commit(Leader by, long id, long version, long ringVersion, String why, List<Change> changes) {
        return new Commit(version, ringVersion, by.fence(), id, System.currentTimeMillis(), by.name(), why, changes);
    }

    private void checkIsOurs(Table stored, long heard) {
        try {
            process.identity().adopt(stored.clusterId());
            LogEngine.checkSameAs(stored, process.config());
        } catch (ConfigException stranger) {
            throw new Unfit("refusing to lead: " + stranger.getMessage());
        }
        if (stored.version() < heard) {
            process.store().trust().doubt();
            throw new Unfit(("refusing to lead: the store has table version %d, but version %d was committed. Put back"
                            + " the store members' newest data. If it is gone, run 'cleave table accept-loss'.")
                    .formatted(stored.version(), heard));
        }
    }

    /** An empty store proves only that it is empty now. Whether a ring ever existed is on the nodes' disks. */
    private boolean nobodyHoldsData() throws InterruptedException {
        if (!process.identity().clusterId().isEmpty()) {
            throw wiped("this process", process.identity().clusterId());
        }
        if (!hasSomebodysWord()) {
            throw unvouched();
        }
        List<Address> silent = new ArrayList<>(process.config().addresses(Setting.PEERS));
        long deadline = System.nanoTime() + WAIT_FOR_PEERS.toNanos();
        while (true) {
            silent.removeIf(this::saysItIsEmpty);
            if (silent.isEmpty()) {
                return true;
            }
            if (System.nanoTime() - deadline > 0) {
                LOG.warn(
                        "the store has no table; waiting to seed one until {} in cluster.peers say that they hold no data",
                        silent);
                return false;
            }
            Thread.sleep(ASK_PEERS_EVERY.toMillis());
        }
    }

    /** This process's own empty disk says nothing, since it may be a new one. */
    private boolean hasSomebodysWord() {
        return founding
                || process.config().addresses(Setting.PEERS).stream()
                        .anyMatch(peer -> !peer.equals(process.config().advertised(Setting.PEER_PORT)));
    }

    private Unfit unvouched() {
        return new Unfit(
                ("refusing to seed: the store has no table under %s, and cluster.peers names no other process that"
                                + " could say whether a cluster has existed. List a few nodes there. If the cluster is new, you may"
                                + " instead start this process once with --found.")
                        .formatted(process.store().root()));
    }

    private boolean saysItIsEmpty(Address peer) {
        try {
            String theirs = process.peers().clusterIdAt(peer);
            if (!theirs.isEmpty()) {
                throw wiped(peer.toString(), theirs);
            }
            return true;
        } catch (IOException silent) {
            return false;
        }
    }

    private Unfit wiped(String holder, String clusterId) {
        return new Unfit(("refusing to seed: the store has no table under %s, but %s holds data of cluster %s. Either"
                        + " store.members or store.root is wrong, or the store was wiped: put its members' data folders"
                        + " back. To give up all the data and begin a new cluster, empty every process's data.dir.")
                .formatted(process.store().root(), holder, clusterId));
    }
}
