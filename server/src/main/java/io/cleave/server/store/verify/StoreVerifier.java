package io.cleave.server.store.verify;

import io.cleave.core.access.Token;
import io.cleave.core.ring.Address;
import io.cleave.core.rollback.Marks;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.config.Role;
import io.cleave.server.config.Setting;
import io.cleave.server.store.RollCall;
import io.cleave.server.store.StoreException;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.StoreTrust;
import io.cleave.server.store.StoreTrust.Level;
import io.cleave.server.store.TableReader;
import io.cleave.server.store.member.OwnMembers;
import io.cleave.server.util.ConfigException;
import io.cleave.server.util.IntervalLimiter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.zookeeper.Watcher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the store after every connection and whenever its record changes, and sets the session's {@link StoreTrust}. */
public final class StoreVerifier implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoreVerifier.class);
    private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);
    private static final Duration AFTER_STORE_ERROR = Duration.ofMillis(20);
    private static final Duration EXPLAIN_EVERY = Duration.ofSeconds(10);

    /** The nodes have usually checked by then, and all of them asking would crowd a port that the members need. */
    private static final Duration ASK_MEMBERS_AFTER = Duration.ofSeconds(2);

    private static final long NO_CONNECTION = -1;

    /** Every node counts the witnesses while they arrive, so in a large cluster each must do that seldom. */
    private static final long COUNTING_GAP_MICROS_PER_MEMBER = 250;

    private final Config config;
    private final StoreSession session;
    private final StoreTrust trust;
    private final MarkFile markFile;
    private final SettingsFile settings;
    private final Supplier<String> clusterId;
    private final Function<List<Long>, Optional<Long>> firstUnknownLedger;
    private final OwnLedgers ownLedgers;
    private final int node;
    private final Semaphore wake = new Semaphore(0);
    private final AtomicBoolean checkDue = new AtomicBoolean();
    private final Watcher onWitness = event -> wake.release();
    private final Watcher onChange = event -> checkSoon();
    private final AtomicLong watchedForCalls = new AtomicLong(NO_CONNECTION);
    private final Watcher onRollCall = event -> {
        watchedForCalls.set(NO_CONNECTION);
        wake.release();
    };
    private final Thread thread = new Thread(this::run, "store-verifier");
    private volatile Table table = Table.UNSEEDED;
    private volatile boolean closed;

    // Only for the thread.
    private @Nullable StoreCheck check;
    private long checkedConnection;
    private boolean confirmed;
    private boolean hasUsedStore;
    private boolean isDismissed;
    private final IntervalLimiter explanations = new IntervalLimiter(EXPLAIN_EVERY);
    private long connectedAtNanos = System.nanoTime();
    private long askMembersAtNanos;

    /**
     * @param firstUnknownLedger asks the store, without waiting for it to be trusted
     */
    public StoreVerifier(
            Config config,
            StoreSession session,
            MarkFile markFile,
            Supplier<String> clusterId,
            Function<List<Long>, Optional<Long>> firstUnknownLedger,
            OwnLedgers ownLedgers) {
        this.config = config;
        this.session = session;
        this.markFile = markFile;
        this.clusterId = clusterId;
        this.firstUnknownLedger = firstUnknownLedger;
        this.ownLedgers = ownLedgers;
        settings = new SettingsFile(config.dataDir());
        trust = session.trust();
        node = config.roles().contains(Role.NODE) ? config.number(Setting.NODE_ID) : Incarnation.NONE.node();
    }

    public StoreVerifier start() {
        trust.requireChecks(this::checkSoon);
        thread.setDaemon(true);
        thread.start();
        return this;
    }

    /** Whether the store has all that this process remembers. If a check is under way, it waits briefly for that. */
    public boolean awaitChecked() {
        wake.release();
        return session.isConnected() && trust.await(Level.CHECKED);
    }

    /** To be called, by one thread, with each new table before anything acts on it. */
    public void remember(Table next) throws InterruptedException {
        Table before = table;
        // The mark comes first, or a process whose store is of the old epoch would accept that again after the restart.
        mark(next);
        restartIfEpochEnded(next.tableEpoch());
        table = next;
        // An epoch's first table has yet to get its settings.
        if (next.version() > trust.epochBeganAt()) {
            settings.saw(next.snapshot(), trust.epochBeganAt());
        }
        if (before.version() == 0) {
            wake.release();
        } else if (!incarnationIn(next).equals(incarnationIn(before))) {
            // The table may have come from peers, and the new log's chain must go to the store that admitted it.
            trust.doubt();
        }
        if (givesPartitions(before, next)) {
            // After a power cut on all machines, this may be the only trace of why the records came here.
            markFile.requireSaved();
        }
    }

    /**
     * The table to check tokens against. An epoch's first table counts as none, since it has the tokens of a backup or a
     * snapshot, and what this process remembers as revoked stays so. Any thread may ask.
     */
    public Table forLogins(Table current) {
        boolean awaitsSettings = current.tableEpoch() > 0 && current.version() <= trust.epochBeganAt();
        return settings.withRevocations(awaitsSettings ? Table.UNSEEDED : current, clusterId.get());
    }

    /** The tokens that this process remembers as revoked, and that its table would accept. Any thread may ask. */
    public List<Token> lostRevocations() {
        return settings.lostRevocations();
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        settings.close();
    }

    /** A new disk marks nothing until others have confirmed the store, or it would later vouch for whatever it had read. */
    private void mark(Table seen) {
        markFile.update(
                marks -> marks.ofCluster(seen.clusterId()).tables().isEmpty() && !trust.isAtLeast(Level.CONFIRMED)
                        ? marks
                        : marks.with(seen));
    }

    private boolean isAdmitted() {
        Member self = table.member(node);
        return self != null
                && self.live()
                && self.info().peer().onDisk(Address.ANY_DISK).equals(config.advertised(Setting.PEER_PORT));
    }

    private Incarnation incarnationIn(Table version) {
        Member self = version.member(node);
        return self == null ? Incarnation.NONE : self.incarnation();
    }

    private boolean givesPartitions(Table before, Table next) {
        return next.ringVersion() > before.ringVersion()
                && next.member(node) != null
                && next.partitions().stream()
                        .anyMatch(each -> each.epoch() > before.ringVersion()
                                && each.owner().node() == node);
    }

    /** All that this process has in memory, of the table and of the logs, may belong to the history that was given up. */
    private void restartIfEpochEnded(long tableEpoch) throws InterruptedException {
        if (table.version() > 0 && tableEpoch > table.tableEpoch()) {
            restartForNewEpoch();
        }
    }

    private void restartForNewEpoch() throws InterruptedException {
        markFile.awaitSaved(LOOK_AGAIN);
        throw new IllegalStateException(
                "an operator has begun a new epoch of the table. Start this process again, and it will join that");
    }

    private void checkSoon() {
        checkDue.set(true);
        wake.release();
    }

    private void run() {
        try {
            while (!closed) {
                wake.drainPermits();
                try {
                    verify();
                    boolean unused = wake.tryAcquire(LOOK_AGAIN.toMillis(), TimeUnit.MILLISECONDS);
                } catch (OwnMembers.Refused stock) {
                    if (!hasUsedStore) {
                        throw new ConfigException(String.valueOf(stock.getMessage()));
                    }
                    refuse(trust.round(), String.valueOf(stock.getMessage()));
                    Thread.sleep(LOOK_AGAIN.toMillis());
                } catch (StoreException | CompletionException e) {
                    LOG.debug("can't check the store", e);
                    if (e instanceof StoreException failure && failure.isForWantOfRights()) {
                        refuse(trust.round(), Refusals.otherKeys(session.location()));
                        Thread.sleep(LOOK_AGAIN.toMillis());
                    }
                    checkDue.set(true);
                    Thread.sleep(AFTER_STORE_ERROR.toMillis());
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    private void verify() throws InterruptedException {
        session.current(); // Replaces a session that is locked out, even if nothing else needs the store.
        long round = trust.round();
        String cluster = clusterId.get();
        if (!session.isConnected()) {
            return;
        }
        session.checkMember();
        hasUsedStore = true;
        answerRollCall(cluster);
        if (cluster.isEmpty()) {
            return;
        }
        StoreCheck current = checkOfThisConnection();
        if (checkDue.getAndSet(false) || !trust.isAtLeast(Level.CHECKED)) {
            Optional<String> refusal = current.refusal(cluster, isAdmitted());
            if (refusal.isPresent()) {
                refuse(round, refusal.get());
                return;
            }
            restartIfEpochEnded(current.tableEpoch());
            if (isDismissed) {
                throw new IllegalStateException(
                        "its node was stopped for a new epoch that didn't begin. Start this process again");
            }
            if (trust.refusal().isPresent()) {
                LOG.info("the store is in order again");
            }
        }
        countWitnesses(round, current);
        forgetOlderMarks(round);
    }

    private void answerRollCall(String cluster) throws InterruptedException {
        long connection = session.connections();
        if (node != Incarnation.NONE.node() && watchedForCalls.getAndSet(connection) != connection) {
            try {
                new RollCall(session).answer(node, cluster, this::dismiss, onRollCall);
            } catch (StoreException e) {
                watchedForCalls.set(NO_CONNECTION);
                throw e;
            }
        }
    }

    /**
     * The process runs on until the store is no longer barred, since it may be one of the store's members. One without a table serves
     * nothing, and gets none from a barred store.
     */
    private void dismiss() {
        if (table.version() > 0) {
            isDismissed = true;
            checkDue.set(true);
            trust.dismiss();
        }
    }

    /** A process is slow to notice that its connection has died, so it waits for an answer on the one that was checked. */
    private void forgetOlderMarks(long round) {
        Marks marks = markFile.marks();
        if (marks.tables().size() < 2) {
            return;
        }
        if (new TableReader(session).version() < marks.newest().version()) {
            checkDue.set(true);
        } else if (trust.round() == round) {
            markFile.foundIn(session.location(), marks);
        }
    }

    private StoreCheck checkOfThisConnection() {
        long connection = session.connections();
        if (check == null || connection != checkedConnection) {
            check = new StoreCheck(config, session, markFile, settings, firstUnknownLedger, ownLedgers, onChange);
            checkedConnection = connection;
            confirmed = false;
            connectedAtNanos = System.nanoTime();
            askMembersAtNanos = connectedAtNanos + ASK_MEMBERS_AFTER.toNanos();
        }
        return check;
    }

    private void refuse(long round, String why) {
        if (explanations.isDue() || !trust.refusal().equals(Optional.of(why))) {
            LOG.error("{}", why);
        }
        confirmed = false;
        trust.found(round, Level.REFUSED, why);
    }

    private void countWitnesses(long round, StoreCheck current) throws InterruptedException {
        Table known = table;
        if (!confirmed && System.nanoTime() - askMembersAtNanos > 0) {
            current.askMembersToVouch();
            askMembersAtNanos = System.nanoTime() + EXPLAIN_EVERY.toNanos();
        }
        Optional<String> shortfall = confirmed
                ? Optional.empty()
                : known.version() == 0 ? Optional.of("it has no table yet") : current.shortfall(known, onWitness);
        confirmed = shortfall.isEmpty();
        trust.found(round, confirmed ? Level.CONFIRMED : Level.CHECKED, shortfall.orElse(""));
        if (confirmed) {
            mark(table);
        } else {
            if (System.nanoTime() - connectedAtNanos > EXPLAIN_EVERY.toNanos() && explanations.isDue()) {
                LOG.warn("{}", shortfall.get());
            }
            TimeUnit.MICROSECONDS.sleep(known.members().size() * COUNTING_GAP_MICROS_PER_MEMBER);
        }
    }
}
