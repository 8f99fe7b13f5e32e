package io.cleave.server.store.member;

import io.cleave.core.Bugs;
import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Monitored;
import io.cleave.server.metrics.Samples;
import io.cleave.server.process.FailStop;
import io.cleave.server.store.MemberStatus;
import io.cleave.server.store.StoreTls;
import io.cleave.server.store.ports.ClientPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.zookeeper.metrics.impl.NullMetricsProvider;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ServerMetrics;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of the store, in this process: a stock ZooKeeper server but for {@link VerifyingPeer}'s care at the start. */
public final class EmbeddedStore implements Monitored, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EmbeddedStore.class);

    private static final int TICK_MS = 100;
    /** A killed leader is missed at once. This is for a frozen one, and leaves room for a slow fsync. */
    private static final int SILENCE_TICKS = 20;

    private static final int MAX_SESSION_MS = 600_000;
    private static final int CONNECTION_BACKLOG = 1024;
    private static final int ANY_NUMBER_OF_CLIENTS = 0;
    private static final int FAST_LEADER_ELECTION = 3;
    private static final int PURGE_EVERY_MINUTES = 1;
    private static final int RECHECK_EVERY_SECONDS = 1;
    private static final int PROBE_EVERY_SECONDS = 2;

    /** ZooKeeper takes these only from system properties. */
    private static final Map<String, String> TUNING = Map.ofEntries(
            Map.entry("zookeeper.admin.enableServer", "false"),
            Map.entry("zookeeper.jmx.log4j.disable", "true"),
            Map.entry("zookeeper.preAllocSize", "1024"),
            Map.entry("zookeeper.snapCount", "20000"),
            Map.entry("zookeeper.snapSizeLimitInKb", "65536"),
            // A leader always sends its whole tree. MemberDatabase says why.
            Map.entry("zookeeper.forceSnapshotSync", "true"),
            Map.entry("zookeeper.nio.numSelectorThreads", "1"),
            Map.entry("zookeeper.nio.numWorkerThreads", "2"),
            Map.entry("zookeeper.commitProcessor.numWorkerThreads", "2"),
            // No limit. ZooKeeper warns about 0, which means the same.
            Map.entry("zookeeper.maxCnxns", Integer.toString(Integer.MAX_VALUE)),
            // The defaults back off for up to a minute, which a healed cut would have to wait out.
            Map.entry("zookeeper.fastleader.maxNotificationInterval", "800"),
            Map.entry("zookeeper.cnxTimeout", "1000"));

    private final Ensemble ensemble;
    private final MemberDisk disk;
    private volatile boolean founding;
    private final String zone;
    private final Refusal refusal;
    private final ConfigGate gate;

    /** Three threads, since a disk that hangs would hold up the purge's and the probe's. */
    private final ScheduledExecutorService chores =
            Executors.newScheduledThreadPool(3, task -> new Thread(task, "store-chores"));

    /** Null while the configuration is refused. */
    private volatile @Nullable VerifyingPeer peer;

    // Guarded by this.
    private @Nullable StatusExchange roll;
    private boolean closed;

    private EmbeddedStore(Config config, Ensemble ensemble, boolean founding) throws IOException {
        this.ensemble = ensemble;
        this.founding = founding;
        zone = config.text(Setting.NODE_ZONE);
        disk = new MemberDisk(config.dataDir());
        refusal = new Refusal(ensemble.self());
        gate = new ConfigGate(config, ensemble, refusal);
    }

    /**
     * Returns once the member listens, without waiting for a quorum. A member whose configuration doesn't fit its data
     * returns too, and goes on saying so, since the process's other roles may well work.
     *
     * @param founding whether an operator says that the store is new. It counts only if every member is empty and was
     *     told so.
     */
    public static EmbeddedStore start(Config config, boolean founding) {
        RoutineMessages.quieten();
        // Or else ZooKeeper logs an error about a store of one member, and then runs it all the same.
        QuorumPeerConfig.setStandaloneEnabled(false);
        TUNING.forEach(System.getProperties()::putIfAbsent);
        ServerMetrics.metricsProviderInitialized(NullMetricsProvider.INSTANCE);
        config.keys().ifPresent(StoreTls::requireOfThisMember);
        Ensemble ensemble = Ensemble.of(config);
        try {
            EmbeddedStore store = new EmbeddedStore(config, ensemble, founding);
            store.startUnlessRefused();
            return store;
        } catch (IOException e) {
            throw new UncheckedIOException("can't start the store member at " + ensemble.clientAddress() + ": " + e, e);
        }
    }

    /** What an embedded member says of itself, such as why it refuses to take part. Empty if it doesn't answer. */
    public static Optional<MemberStatus> statusOf(Address member, Config config) {
        return StatusExchange.fetch(member, config.keys());
    }

    /** As if it had been started as a founder. Nothing of that outlasts this process. */
    public void mayFound() {
        founding = true;
    }

    /** Whether this member is part of a working quorum. */
    public boolean isServing() {
        VerifyingPeer running = peer;
        return running != null
                && running.getZabState() == VerifyingPeer.ZabState.BROADCAST
                && running.diskProblem().isEmpty();
    }

    public boolean isLeader() {
        VerifyingPeer running = peer;
        return running != null && isServing() && running.getPeerState() == VerifyingPeer.ServerState.LEADING;
    }

    @Override
    public Optional<String> readinessProblem() {
        if (isServing()) {
            return Optional.empty();
        }
        VerifyingPeer running = peer;
        Optional<String> ofDisk = running == null ? Optional.empty() : running.diskProblem();
        if (ofDisk.isPresent()) {
            return ofDisk;
        }
        return Optional.of(refusal.reason()
                .map(reason -> "it refuses to take part: " + reason)
                .orElse("it isn't part of a quorum; its log says what it is waiting for"));
    }

    @Override
    public void collect(Samples samples) {
        samples.add(Metric.STORE_LEADER, isLeader());
        samples.add(Metric.STORE_MEMBER_REFUSING, refusal.reason().isPresent());
    }

    private synchronized void startUnlessRefused() throws IOException {
        if (closed) {
            return;
        }
        if (gate.isOpen()) {
            startMember();
            return;
        }
        if (roll == null) {
            roll = gate.tryToListen().orElse(null);
            answerPolls();
        }
        chores.schedule(Bugs.guarded(this::tryAgain), RECHECK_EVERY_SECONDS, TimeUnit.SECONDS);
    }

    private void tryAgain() {
        try {
            startUnlessRefused();
        } catch (IOException | RuntimeException e) {
            FailStop.report(e);
        }
    }

    private void startMember() throws IOException {
        boolean wasAnswering = roll != null;
        StatusExchange listening = roll != null ? roll : new StatusExchange(ensemble);
        roll = listening;
        try {
            VerifyingPeer started = startOrResync(listening);
            peer = started;
            listening.onTold(started::hear);
        } catch (IOException | RuntimeException e) {
            listening.close();
            throw e;
        }
        if (!wasAnswering) {
            answerPolls();
        }
        chores.scheduleWithFixedDelay(
                Bugs.guarded(() -> purge(disk)), PURGE_EVERY_MINUTES, PURGE_EVERY_MINUTES, TimeUnit.MINUTES);
        chores.scheduleWithFixedDelay(
                FailStop.guarded(disk.probe()), PROBE_EVERY_SECONDS, PROBE_EVERY_SECONDS, TimeUnit.SECONDS);
        chores.scheduleWithFixedDelay(FailStop.guarded(this::watchDisk), 1, 1, TimeUnit.SECONDS);
        chores.scheduleWithFixedDelay(FailStop.guarded(this::watchLeader), TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
    }

    private void watchLeader() {
        try {
            Objects.requireNonNull(peer).leaveIfLeadersMachineIsSilent();
        } catch (IOException e) {
            LOG.debug("can't hang up on the leader yet", e);
        }
    }

    private void watchDisk() {
        try {
            Objects.requireNonNull(peer).leaveIfDiskFails();
        } catch (IOException e) {
            LOG.debug("can't hang up on another member yet", e);
        }
    }

    private void answerPolls() {
        if (roll != null) {
            roll.answerWith(() -> {
                VerifyingPeer running = peer;
                return (running == null ? Optional.of(gate.status()) : running.standing())
                        .map(status -> status.inZone(zone));
            });
        }
    }

    private VerifyingPeer startOrResync(StatusExchange listening) throws IOException {
        disk.probe().run();
        disk.deleteDraftSnapshots();
        disk.checkThatFilesOpen();
        Optional<LogTail> tail;
        try {
            tail = disk.findLogTail();
        } catch (IOException damaged) {
            disk.checkThatFilesOpen();
            return resync(listening, damaged);
        }
        if (tail.isPresent()) {
            repair(tail.get());
        }
        disk.finishInterruptedCatchUp();
        VerifyingPeer first = configure(listening, () -> founding);
        try {
            first.start();
            return first;
        } catch (RuntimeException unreadable) {
            try {
                // Before the member gives its own file handles back.
                disk.checkThatFilesOpen();
            } finally {
                first.shutdown();
            }
            return resync(listening, unreadable);
        }
    }

    /** At worst the tail had been synced after all. That is a rollback, for which a restarted member is distrusted anyway. */
    private void repair(LogTail tail) throws IOException {
        if (tail.torn()) {
            LOG.info("{} has a torn end, as after a power loss, and is cut to {} bytes", tail.file(), tail.end());
        }
        tail.repair();
        disk.syncNames();
    }

    private VerifyingPeer resync(StatusExchange listening, Exception damage) throws IOException {
        LOG.error(
                "the store's data is damaged; moved it to {}, and will copy it from the other members",
                disk.setAside(),
                damage);
        VerifyingPeer empty = configure(listening, () -> false);
        empty.start();
        return empty;
    }

    private VerifyingPeer configure(StatusExchange listening, BooleanSupplier mayFound) throws IOException {
        VerifyingPeer member = new VerifyingPeer(listening, disk, refusal, mayFound);
        member.setMyid(ensemble.self());
        member.setElectionType(FAST_LEADER_ELECTION);
        // A member has one address. ZooKeeper's check of several throws if a connection ends under it, which ends the
        // process.
        member.setMultiAddressReachabilityCheckEnabled(false);
        member.setTickTime(TICK_MS);
        member.setSyncLimit(SILENCE_TICKS);
        member.setInitLimit(CatchUpLimit.USUAL_TICKS);
        member.setConnectToLearnerMasterLimit(SILENCE_TICKS);
        member.setMaxSessionTimeout(MAX_SESSION_MS);
        member.setQuorumVerifier(ensemble.quorum(), false);
        member.initConfigInZKDatabase();
        boolean secure = ensemble.keys().isPresent();
        member.setSslQuorum(secure);
        ServerCnxnFactory clients = secure ? ClientPort.secure() : ServerCnxnFactory.createFactory();
        clients.configure(ensemble.clientAddress(), ANY_NUMBER_OF_CLIENTS, CONNECTION_BACKLOG, secure);
        if (secure) {
            member.setSecureCnxnFactory(clients);
        } else {
            member.setCnxnFactory(clients);
        }
        member.initialize();
        return member;
    }

    private static void purge(MemberDisk disk) {
        try {
            disk.purge();
        } catch (IOException | RuntimeException e) {
            // An exception that escaped would end the purges for good, and in silence.
            LOG.warn("can't delete the store's old files", e);
        }
    }

    /** Closes it, and then sees to it that it can come back even if another member stays away. That asks the others, and blocks. */
    public synchronized void leave() {
        close();
        VerifyingPeer stopped = peer;
        StatusExchange asking = roll;
        if (stopped != null && asking != null && !stopped.isAlive()) {
            stopped.standingNow()
                    .filter(last -> last.trust() == MemberStatus.Trust.CAUGHT_UP)
                    .ifPresent(last -> Bequests.leave(last, asking));
        }
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        chores.shutdownNow();
        VerifyingPeer running = peer;
        try {
            if (roll != null) {
                roll.close();
            }
            if (running != null) {
                running.shutdown();
                running.join(CatchUpLimit.USUAL_TICKS * TICK_MS);
            }
            disk.probe().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
