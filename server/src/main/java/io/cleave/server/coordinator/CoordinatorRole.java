package io.cleave.server.coordinator;

import io.cleave.common.SystemClock;
import io.cleave.core.coordinator.Coordinator;
import io.cleave.core.format.UnsupportedFormatException;
import io.cleave.core.listing.ListPage;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Quotas;
import io.cleave.core.quota.QuotaServer;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Table;
import io.cleave.server.admin.AdminServer;
import io.cleave.server.admin.Candidate;
import io.cleave.server.admin.api.GroupListView;
import io.cleave.server.config.Role;
import io.cleave.server.config.Setting;
import io.cleave.server.context.ProcessContext;
import io.cleave.server.health.ClusterSymptoms;
import io.cleave.server.listing.GroupLister;
import io.cleave.server.listing.TopicLister;
import io.cleave.server.log.LedgerExtent;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.log.retention.ExpiryForecast;
import io.cleave.server.metrics.Monitored;
import io.cleave.server.metrics.Samples;
import io.cleave.server.security.Keys;
import io.cleave.server.security.TokenDirectory;
import io.cleave.server.store.Lease;
import io.cleave.server.store.StoreException;
import io.cleave.server.store.TableReader;
import io.cleave.server.store.health.MemberHealth;
import io.cleave.server.util.ConfigException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A candidate for the lease: one thread that campaigns, serves a {@link Term} when it wins, and campaigns again. */
public final class CoordinatorRole implements Candidate, Monitored, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorRole.class);
    private static final Duration WHILE_NODES_ARE_HEARD = Duration.ofMillis(200);
    private static final Duration LOOK_AGAIN = Duration.ofSeconds(5);
    private static final Duration AFTER_STORE_ERROR = Duration.ofMillis(50);
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);
    private static final Duration STAND_ASIDE = Duration.ofSeconds(1);
    private static final Duration ANNOUNCE_EVERY = Duration.ofMillis(200);
    private static final Duration STANDBY_REFRESH_EVERY = Duration.ofSeconds(1);
    private static final Duration WATCH_HOLDER_EVERY = Duration.ofMillis(200);
    private static final int USUAL_DEDICATED_CANDIDATES = 5;
    private static final int CHECKS_UNTIL_LEASE_IS_GIVEN_UP = 5;
    private static final int MAX_QUEUED_REPORTS = 2048;
    private static final Duration SHUTDOWN = Duration.ofSeconds(2);

    private final ProcessContext process;
    private final Supplier<Optional<String>> livenessProblem;
    private final Lease lease;
    private final Takeover takeover;
    private final LostHolderDetector lostHolders;
    private final ScheduledExecutorService listingThread =
            Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "admin-list"));
    private final TopicLister lister;
    private final GroupLister groups;
    private final QuotaServer quotas;

    /** Nodes repeat their reports, so those that don't fit are dropped. */
    private final ExecutorService quotaThread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_REPORTS),
            task -> new Thread(task, "quotas"),
            new ThreadPoolExecutor.DiscardPolicy());

    private final AdminServer admin;
    private final Thread thread = new Thread(this::run, "coordinator");
    private volatile @Nullable Term term;
    private volatile boolean closed;

    /** Whether its last term ended because it heard too few nodes. If so, every other candidate goes first. */
    private boolean madeWay;

    private CoordinatorRole(ProcessContext process, boolean founding, Supplier<Optional<String>> livenessProblem) {
        this.livenessProblem = livenessProblem;
        this.process = process;
        lease = new Lease(process.store(), process.peers().self().toString());
        takeover = new Takeover(process, founding);
        lostHolders = new LostHolderDetector(process.peers(), this::table, lease::holderHasGone);
        Optional<Keys> keys = process.config().keys();
        quotas = new QuotaServer(process.peers(), SystemClock.INSTANCE, token -> TokenDirectory.hasEnded(token, keys));
        groups = new GroupLister(process.peers(), this::table);
        lister = new TopicLister(
                process.peers(), SystemClock.INSTANCE, this::table, process.tables()::refresh, listingThread);
        admin = AdminServer.start(
                process.config().address(Setting.ADMIN_PORT),
                Stream.concat(
                                process.config().words(Setting.ADMIN_HOSTS).stream(),
                                Stream.of(process.config()
                                        .advertised(Setting.ADMIN_PORT)
                                        .host()))
                        .toList(),
                this,
                process.config().keys(),
                process.audit());
    }

    /** For a new cluster. */
    public static CoordinatorRole start(ProcessContext process) {
        return start(process, true, Optional::empty);
    }

    /**
     * @param founding whether an operator says that the cluster is new
     * @param livenessProblem what is wrong with the rest of this process, for {@code /livez}
     */
    public static CoordinatorRole start(
            ProcessContext process, boolean founding, Supplier<Optional<String>> livenessProblem) {
        CoordinatorRole role = new CoordinatorRole(process, founding, livenessProblem);
        process.peers().on(Control.class, role::receive);
        process.peers().on(Directory.class, role.lister::receive);
        process.peers().on(Directory.Lags.class, role.groups::receive);
        process.peers().on(Quotas.class, role::receiveReport);
        process.peers()
                .onVanished(
                        peer -> role.term != null
                                || role.table().leader().peer().equals(peer),
                        role::vanished);
        process.peers().repeat(WATCH_HOLDER_EVERY, role.lostHolders::watch);
        if (!process.config().flag(Setting.SMALL)) {
            TermWarmup.startWhenReady(process, role.lease);
        }
        if (!process.config().roles().contains(Role.NODE)) {
            process.peers().repeat(ANNOUNCE_EVERY, role::announceFormatLevel);
            // Gossip stops reaching a standby if every node that it knows has changed its address.
            process.peers().repeat(STANDBY_REFRESH_EVERY, role::refreshUnlessLeading);
        }
        role.thread.start();
        return role;
    }

    /**
     * For the watchdog, once a second. The store's client keeps the lease alive whatever the coordinator's thread does,
     * so a term whose thread is stuck is abandoned from here. It never blocks.
     *
     * @return for how many checks the thread has been stuck in a term
     */
    public int checkProgress() {
        Term serving = term;
        if (serving == null) {
            return 0;
        }
        int checks = serving.checkProgress();
        if (checks > 0 && checks % CHECKS_UNTIL_LEASE_IS_GIVEN_UP == 0) {
            Thread release = new Thread(() -> abandon(serving, checks), "lease-release");
            release.setDaemon(true);
            release.start();
        }
        return checks;
    }

    private void abandon(Term stuck, int checks) {
        IllegalStateException where = new IllegalStateException("the coordinator's thread is here");
        where.setStackTrace(thread.getStackTrace());
        LOG.warn("gives up the lease, because the coordinator's thread has been stuck for {} s", checks, where);
        try {
            stuck.abandon();
        } catch (StoreException e) {
            LOG.debug("the lease may not have been released yet", e);
        }
    }

    @Override
    public Table table() {
        Term serving = term;
        Table heard = process.tables().current();
        return serving != null && serving.table().version() > heard.version() ? serving.table() : heard;
    }

    @Override
    public Table tableForLogins() {
        return process.tables().forLogins(table());
    }

    @Override
    public boolean whileLeading(Consumer<Coordinator> task) {
        Term serving = term;
        return serving != null && serving.submit(task);
    }

    @Override
    public boolean afterCheckingFence(BiConsumer<Coordinator, Standing> task) {
        Term serving = term;
        return serving != null && serving.submitAfterCheck(task);
    }

    @Override
    public CompletableFuture<CopyReport> copies(Map<Integer, List<Integer>> laggingByWriter) {
        Term serving = term;
        return serving != null
                ? serving.copies(laggingByWriter)
                : CompletableFuture.failedFuture(new IllegalStateException("no lease"));
    }

    @Override
    public List<MemberHealth> storeMembers() {
        Term serving = term;
        return serving != null ? serving.storeMembers() : List.of();
    }

    @Override
    public List<MemberHealth> storeMembersAfresh() {
        Term serving = term;
        return serving != null ? serving.storeMembersAfresh() : List.of();
    }

    @Override
    public ClusterSymptoms symptoms() {
        Term serving = term;
        return serving != null ? serving.symptoms() : ClusterSymptoms.NONE;
    }

    @Override
    public CompletableFuture<ListPage> listTopics(ListQuery query) {
        return lister.list(query);
    }

    @Override
    public GroupListView groupsFurthestBehind(int limit) {
        return groups.furthestBehind(limit);
    }

    @Override
    public CompletableFuture<List<LedgerExtent>> extents() {
        Term serving = term;
        return serving != null
                ? serving.extents()
                : CompletableFuture.failedFuture(new IllegalStateException("no lease"));
    }

    @Override
    public CompletableFuture<ExpiryForecast> forecastExpiry(Duration age) {
        Term serving = term;
        return serving != null
                ? serving.forecastExpiry(age)
                : CompletableFuture.failedFuture(new IllegalStateException("no lease"));
    }

    @Override
    public long committedVersion() {
        return new TableReader(process.store()).newestVersion();
    }

    @Override
    public List<Commit> commitsAfter(long version, int limit) {
        TableReader reader = new TableReader(process.store());
        long forgotten = Math.min(limit, Math.max(0, reader.oldestCommit() - 1 - version));
        return reader.commitsAfter(version + forgotten, (int) (limit - forgotten));
    }

    @Override
    public Optional<String> livenessProblem() {
        return livenessProblem.get();
    }

    @Override
    public Optional<String> readinessProblem() {
        if (!process.store().isConnected()) {
            return Optional.of("it has no connection to the store");
        }
        return storeObstacle().or(() -> table().version() > 0 ? Optional.empty() : Optional.of("it has no table yet"));
    }

    @Override
    public Optional<String> storeObstacle() {
        return process.store().trust().obstacle();
    }

    @Override
    public void collect(Samples samples) {
        admin.collect(samples);
    }

    private void receive(Address from, Control message) {
        Term serving = term;
        if (serving != null) {
            serving.receive(from, message);
        }
    }

    private void receiveReport(Address from, Quotas message) {
        if (message instanceof Quotas.RateReport || message instanceof Quotas.TopicReport) {
            quotaThread.execute(() -> quotas.receive(from, message, table()));
        }
    }

    private void vanished(Address peer) {
        Leader leader = table().leader();
        if (leader.peer().equals(peer)) {
            LOG.info("the process that held the lease with fence {} has gone", leader.fence());
            lease.holderHasGone(leader.fence());
        }
        Term serving = term;
        if (serving != null) {
            serving.vanished(peer);
        }
    }

    /**
     * A node's level is in the table, so only a process without that role has to say it. Like a node's heartbeats, this
     * also tests the connection.
     */
    private void announceFormatLevel() {
        Leader leader = table().leader();
        if (leader.fence() > 0) {
            process.peers().send(leader.peer(), new Control.Standby(FormatLevel.newest()));
        }
    }

    private void refreshUnlessLeading() {
        if (term == null) {
            process.tables().refresh();
        }
    }

    private void run() {
        try {
            while (!closed) {
                Thread.sleep(campaignOnce().toMillis());
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns how long to wait before the next attempt. */
    private Duration campaignOnce() throws InterruptedException {
        try {
            if (!process.store().isConnected()) {
                return AFTER_STORE_ERROR;
            }
            if (lease.awaitFree(LOOK_AGAIN)) {
                if (takeover.finishFork(lease)) {
                    return Duration.ZERO;
                }
                takeover.checkFitToLead();
                if (!takeover.awaitConfirmedStore()) {
                    return AFTER_STORE_ERROR;
                }
                if (takeover.awaitsSettings()) {
                    return WHILE_NODES_ARE_HEARD;
                }
                Thread.sleep(headStartForOthersMs() + (madeWay ? STAND_ASIDE.toMillis() : 0));
                OptionalLong fence = lease.take();
                if (fence.isPresent()) {
                    serve(fence.getAsLong());
                }
            } else {
                takeover.checkForkHasACopy();
            }
            return Duration.ZERO;
        } catch (StoreException e) {
            LOG.debug("can't campaign", e);
            return AFTER_STORE_ERROR;
        } catch (Takeover.Unfit e) {
            LOG.error("{}", e.getMessage());
            return LOOK_AGAIN;
        } catch (UnsupportedFormatException unreadable) {
            throw new ConfigException(String.valueOf(unreadable.getMessage()));
        } catch (RuntimeException e) {
            // Everything that a coordinator knows is in the table, so a fresh start is always safe.
            LOG.error("gave up the lease after an internal error", e);
            return AFTER_FAILURE;
        }
    }

    /**
     * Spreads the candidates a millisecond apart, so that nearly all of them find the lease taken and write nothing.
     */
    private long headStartForOthersMs() {
        int rivals = process.config().roles().contains(Role.NODE)
                ? Math.max(
                        process.config().number(Setting.FOUNDING_NODES),
                        table().members().size())
                : USUAL_DEDICATED_CANDIDATES;
        return ThreadLocalRandom.current().nextInt(rivals + 1);
    }

    private void serve(long fence) throws InterruptedException {
        try {
            Takeover.Lead lead = takeover.lead(fence).orElse(null);
            if (lead != null) {
                LOG.info(
                        "holds the lease with fence {}, from table version {}",
                        fence,
                        lead.table().version());
                try (Term serving = new Term(process, lease, lead.table())) {
                    term = serving;
                    // Nodes answer the news with a heartbeat. If no term were there to take it, a failover would wait
                    // for the next.
                    process.tables().publish(lead.table(), lead.commit());
                    for (Address lost : lostHolders.lostWith(fence - 1)) {
                        serving.submit(coordinator -> coordinator.vanished(lost));
                    }
                    madeWay = serving.serve(madeWay);
                }
            }
        } finally {
            term = null;
            LOG.info("stepped down from fence {}", fence);
            if (process.store().isConnected()) {
                lease.release(fence);
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        admin.close();
        listingThread.shutdownNow();
        quotaThread.shutdownNow();
        thread.interrupt();
        try {
            thread.join(SHUTDOWN.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
