package io.cleave.server.peer;

import io.cleave.common.SystemClock;
import io.cleave.core.format.UnsupportedFormatException;
import io.cleave.core.gossip.TableFollower;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.store.StoreException;
import io.cleave.server.util.ConfigException;
import io.cleave.server.util.IntervalLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This process's newest known table. One thread runs the {@link TableFollower}, and another waits on the store, so that
 * gossip goes on while the store is away.
 */
public final class TableFeed implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TableFeed.class);
    private static final int MAX_QUEUED = 8192;
    private static final Duration REFRESH_GAP = Duration.ofMillis(250);

    /** A starting node gives its peers up to this long, so that few nodes of a large cluster load the table from the store. */
    private static final int HEAD_START_MILLIS_PER_NODE = 3;

    /** The store, as far as a follower needs it. */
    public interface Source {
        /**
         * The committed table if it is newer than {@code version}. Blocks, and throws if the store can't be reached.
         */
        Optional<Table> newerThan(long version) throws Exception;

        /** The commits that follow {@code version}, if they can be had instead of the whole table. */
        default List<Commit> commitsAfter(long version) {
            return List.of();
        }

        /** Whether the store is known to be the true one. It may block briefly. */
        default boolean isTrusted() {
            return true;
        }

        /** Hears of each new table before the listeners do, and may block briefly. */
        default void remember(Table table) throws InterruptedException {}

        /** What tokens are checked against while this is the newest table. Any thread may ask. */
        default Table forLogins(Table table) {
            return table;
        }
    }

    private final Source store;
    private final ClusterIdentity identity;
    private final List<Address> contacts;
    private final TableFollower follower;
    private final BlockingQueue<Runnable> inbox = new ArrayBlockingQueue<>(MAX_QUEUED);
    private final Semaphore refreshWanted = new Semaphore(0);
    private final IntervalLimiter refreshes = new IntervalLimiter(REFRESH_GAP);
    private final IntervalLimiter contactAsks = new IntervalLimiter(Duration.ofSeconds(1));
    private final IntervalLimiter storeComplaints = new IntervalLimiter(Duration.ofSeconds(10));
    private final IntervalLimiter refusals = new IntervalLimiter(Duration.ofSeconds(10));
    private final IntervalLimiter untrustedReads = new IntervalLimiter(Duration.ofSeconds(10));
    private final List<Consumer<Table>> listeners = new ArrayList<>();
    private final Random random = new Random();
    private final Thread following = new Thread(this::follow, "table-feed");
    private final Thread loading = new Thread(this::load, "table-loader");
    private long peersHeadStartMillis;
    private volatile Table current = Table.UNSEEDED;
    private volatile boolean closed;

    private TableFeed(Config config, Peers peers, Source store, ClusterIdentity identity) {
        this.store = store;
        this.identity = identity;
        contacts = config.addresses(Setting.PEERS);
        if (!contacts.isEmpty() && !contacts.contains(peers.self().onDisk(Address.ANY_DISK))) {
            peersHeadStartMillis =
                    (long) (random.nextDouble() * HEAD_START_MILLIS_PER_NODE * config.number(Setting.FOUNDING_NODES));
        }
        follower = new TableFollower(
                peers.self(),
                peers,
                SystemClock.INSTANCE,
                random,
                config.duration(Setting.GOSSIP_DELAY),
                this::isOurCluster);
    }

    /** Returns at once. The table is {@link Table#UNSEEDED} until the store or a peer has answered. */
    public static TableFeed start(Config config, Peers peers, Source store, ClusterIdentity identity) {
        TableFeed feed = new TableFeed(config, peers, store, identity);
        peers.on(Gossip.class, (from, message) -> feed.inbox.offer(() -> feed.receive(from, message)));
        for (Thread thread : List.of(feed.following, feed.loading)) {
            thread.setDaemon(true);
            thread.start();
        }
        return feed;
    }

    public Table current() {
        return current;
    }

    /** See {@link Source#forLogins}. */
    public Table forLogins(Table newest) {
        return store.forLogins(newest);
    }

    public Table forLogins() {
        return forLogins(current());
    }

    /** Calls the listener now, and then with ever newer tables, perhaps skipping some. It must only hand them on. */
    public synchronized void onChange(Consumer<Table> listener) {
        listeners.add(listener);
        listener.accept(current);
    }

    /** Spreads what this process's coordinator has committed. A request for it that arrives later will be answered. */
    public void publish(Table after, Commit commit) {
        if (!inbox.offer(() -> follower.committed(after, commit))) {
            refresh();
        }
    }

    /** Asks the leader, a peer and the store for news. Returns at once, and may be called as often as is handy. */
    public void refresh() {
        if (refreshes.isDue()) {
            inbox.offer(follower::askAround);
            refreshWanted.drainPermits();
            refreshWanted.release();
        }
    }

    @Override
    public void close() {
        closed = true;
        loading.interrupt();
    }

    private void follow() {
        long nextTickNanos = System.nanoTime();
        try {
            while (!closed) {
                long restNanos = current.version() == 0 ? 0 : follower.restNanos();
                Runnable task =
                        inbox.poll(Math.max(restNanos, nextTickNanos - System.nanoTime()), TimeUnit.NANOSECONDS);
                if (task != null) {
                    task.run();
                }
                if (System.nanoTime() - nextTickNanos >= 0) {
                    nextTickNanos = System.nanoTime() + TableFollower.TICK.toNanos();
                    tick();
                }
                if (follower.table() != current) {
                    announce(follower.table());
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    private void tick() {
        unlessInvalid("a rumour", follower::tick);
        if (follower.table().version() == 0 && !contacts.isEmpty() && contactAsks.isDue() && mayTakeATable()) {
            follower.ask(contacts.get(random.nextInt(contacts.size())));
        }
    }

    /** It may block briefly. Any table would be refused until then, and a large one costs its sender dearly. */
    private boolean mayTakeATable() {
        return identity.clusterId().isEmpty() || store.isTrusted();
    }

    private void receive(Address from, Gossip message) {
        unlessInvalid("gossip from " + from, () -> follower.receive(from, message));
    }

    private void unlessInvalid(String what, Runnable step) {
        try {
            step.run();
        } catch (IllegalStateException brokenRule) {
            if (refusals.isDue()) {
                LOG.error("ignored {} that breaks a rule of the table: {}", what, brokenRule.getMessage());
            }
        }
    }

    private synchronized void announce(Table table) throws InterruptedException {
        identity.format().raiseTo(table.formatLevel());
        store.remember(table);
        if (current.version() == 0) {
            identity.endFork();
        }
        current = table;
        listeners.forEach(listener -> listener.accept(table));
    }

    /** The first table waits for the store, so a process with the wrong store never learns where the cluster is. */
    private boolean isOurCluster(String clusterId) {
        try {
            identity.adopt(clusterId);
            return store.isTrusted();
        } catch (ConfigException stranger) {
            if (refusals.isDue()) {
                LOG.error("refused a table: {}", stranger.getMessage());
            }
            return false;
        }
    }

    /** Reads the store until there is a table, and from then on when asked to. */
    private void load() {
        try {
            while (!closed) {
                readStore();
                Thread.sleep(REFRESH_GAP.toMillis());
                if (current.version() > 0) {
                    refreshWanted.acquire();
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    /** A store that isn't trusted is still read now and then, to say so if it is another cluster's. */
    private boolean shouldReadFirstTable() throws InterruptedException {
        if (!mayTakeATable()) {
            return untrustedReads.isDue();
        }
        Thread.sleep(peersHeadStartMillis);
        peersHeadStartMillis = 0;
        return current.version() == 0;
    }

    private void readStore() throws InterruptedException {
        if (current.version() > 0 ? !store.isTrusted() : !shouldReadFirstTable()) {
            return;
        }
        // A peer may tell it its cluster while the read is failing.
        boolean wasNew = identity.clusterId().isEmpty();
        try {
            List<Commit> commits = store.commitsAfter(current.version());
            if (commits.isEmpty()) {
                store.newerThan(current.version()).ifPresent(table -> inbox.offer(() -> follower.learn(table)));
            } else {
                inbox.offer(() -> unlessInvalid("the store's answer", () -> follower.learn(commits)));
            }
        } catch (InterruptedException stopping) {
            throw stopping;
        } catch (UnsupportedFormatException unreadable) {
            // Ends the process. Only the store's word does that: the same news from a peer closes a connection.
            throw new ConfigException(String.valueOf(unreadable.getMessage()));
        } catch (Exception e) {
            if (!closed && storeComplaints.isDue()) {
                explain(e, wasNew);
            }
        }
    }

    /** In a new cluster, the store has no quorum until its last machines have been started. */
    private void explain(Exception storeFailure, boolean wasNew) {
        if (wasNew && storeFailure instanceof StoreException) {
            LOG.info("this process is new, and waits for a quorum of the store's members");
        } else {
            LOG.warn(
                    "can't read the table from the store, and will rely on peers meanwhile: {}",
                    storeFailure.toString());
        }
    }
}
