package io.cleave.server.store.member;

import io.cleave.common.HostNames;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ring.Address;
import io.cleave.server.process.FailStop;
import io.cleave.server.store.Layout;
import io.cleave.server.store.MemberStatus;
import io.cleave.server.store.PortProbe;
import io.cleave.server.store.StoreRecord;
import io.cleave.server.store.ports.ElectionPort;
import io.cleave.server.store.ports.FollowerPort;
import io.cleave.server.store.ports.PatientLeader;
import io.cleave.server.util.HangDetector;
import io.cleave.server.util.IntervalLimiter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.ExitCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper member that distrusts its disk at every start, since a rolled-back disk looks like any other, and that
 * knows which store it belongs to. Its {@link ElectionGuard} decides whom it follows. A leader can do nothing without a
 * majority of followers, so one that lacks a commit, or is another store's, gets nowhere.
 */
final class VerifyingPeer extends QuorumPeer {
    private static final Logger LOG = LoggerFactory.getLogger(VerifyingPeer.class);
    private static final Duration HUNG_AFTER = Duration.ofSeconds(5);
    private static final Duration MISSED_PINGS = Duration.ofMillis(250);

    private final MemberDatabase database;
    private final MemberDisk disk;
    private final BooleanSupplier founding;
    private final String root;
    private final MemberIdentity identity;
    private final Refusal refusal;
    private final Succession succession;
    private final ElectionGuard guard;
    private final Map<Integer, Address> addresses = new ConcurrentHashMap<>();
    private final AtomicLong heardPromise = new AtomicLong();
    private final IntervalLimiter hangComplaints = new IntervalLimiter(Duration.ofSeconds(10));
    private final CatchUpLimit catchUpLimit = new CatchUpLimit();
    private volatile boolean caughtUp;
    private volatile long heardFromLeaderNanos;

    VerifyingPeer(StatusExchange roll, MemberDisk disk, Refusal refusal, BooleanSupplier founding) throws IOException {
        this.refusal = refusal;
        this.disk = disk;
        this.founding = founding;
        root = roll.ensemble().root();
        MemberFiles files = disk.open(roll.ensemble().size() > 1);
        setTxnFactory(files);
        MemberIdentity own = new MemberIdentity(roll.ensemble(), disk.recordFile());
        identity = own;
        database = new MemberDatabase(files, disk, () -> OwnMembers.answerOf(own));
        setZKDatabase(database);
        succession = new Succession(this, roll, identity);
        guard = new ElectionGuard(this, roll, disk, identity, succession, refusal);
        for (int id = 1; id <= roll.ensemble().size(); id++) {
            addresses.put(id, roll.ensemble().member(id));
        }
    }

    Optional<MemberStatus> standing() {
        return succession.standing();
    }

    void hear(MemberStatus other) throws IOException {
        succession.hear(other);
        MemberStatus own = ownStatus();
        boolean isLeftOut = other.promisedEpoch() > own.promisedEpoch() && !own.isForeignTo(other);
        if (isLeftOut && leader != null && getZabState() == ZabState.BROADCAST) {
            LOG.warn(
                    "store member {} has promised epoch {}, so it can't follow this leader of epoch {}, which steps down",
                    other.id(),
                    other.promisedEpoch(),
                    own.epoch());
            heardPromise.accumulateAndGet(other.promisedEpoch(), Math::max);
            dropFollowers(List.copyOf(addresses.keySet()));
        }
    }

    /** Why its disk keeps it out of the quorum, if it does. Call it every second or so. */
    Optional<String> diskProblem() {
        if (database.writes.waited(System.nanoTime()).compareTo(HUNG_AFTER) >= 0
                || disk.probe().waited().compareTo(HUNG_AFTER) >= 0) {
            return Optional.of("its disk doesn't answer");
        }
        return disk.probe().isFailing() ? Optional.of("its disk refuses writes") : Optional.empty();
    }

    /**
     * ZooKeeper never notices a leader's own disk, since the followers make a majority without it, and a follower's only
     * if something is written. Either would go on saying that it serves.
     */
    void leaveIfDiskFails() throws IOException {
        Optional<String> problem = diskProblem();
        if (problem.isEmpty()) {
            return;
        }
        dropFollowers(List.copyOf(addresses.keySet()));
        dropLeaderIf(any -> true);
        if (hangComplaints.isDue()) {
            LOG.warn("store member {} stays out of the quorum, since {}", getMyId(), problem.get());
        }
    }

    /** A follower's thread asks this after every packet from its leader, and ZooKeeper gives no other sign of those. */
    @Override
    public boolean isRunning() {
        if (equals(Thread.currentThread())) {
            heardFromLeaderNanos = System.nanoTime();
        }
        return super.isRunning();
    }

    /** A frozen leader's machine still accepts connections, so that one keeps its two seconds. It may block briefly. */
    void leaveIfLeadersMachineIsSilent() throws IOException {
        long heardAt = heardFromLeaderNanos;
        if (follower == null
                || getZabState() != ZabState.BROADCAST
                || System.nanoTime() - heardAt < MISSED_PINGS.toNanos()) {
            return;
        }
        int leaderId = (int) getCurrentVote().getId();
        if (PortProbe.isSilentBeside(
                        HostNames.SYSTEM.resolve(addressOf(leaderId)),
                        addresses.keySet().stream()
                                .filter(id -> id != getMyId() && id != leaderId)
                                .map(this::addressOf)
                                .toList())
                && heardAt == heardFromLeaderNanos) {
            LOG.info("the machine of the store's leader, member {}, doesn't answer", leaderId);
            dropLeaderIf(id -> id == leaderId);
        }
    }

    /** Before an election, so that the next leader's epoch is one that every member may follow. */
    void matchHeardPromise() throws IOException {
        if (heardPromise.get() > getAcceptedEpoch()) {
            setAcceptedEpoch(heardPromise.get());
        }
    }

    /** Before an election. A transfer that broke off leaves no tree, and one that differs may be sound on the disk. */
    void reloadIfNeeded() {
        if (database.needsReloading()) {
            database.clear();
        }
        try {
            getLastLoggedZxid();
        } catch (RuntimeException unreadable) {
            FailStop.report(unreadable);
            throw unreadable;
        }
    }

    CheckedTree tree() {
        return database.tree();
    }

    /** Where that member last answered. */
    Address addressOf(int id) {
        return Objects.requireNonNull(addresses.get(id));
    }

    /** Has ZooKeeper look for a member where it has just answered. */
    void findAt(int id, Address there) {
        if (!there.equals(addresses.put(id, there))) {
            QuorumServer moved = Ensemble.server(id, there);
            QuorumServer listed = Objects.requireNonNull(getView().get((long) id));
            listed.addr = moved.addr;
            listed.electionAddr = moved.electionAddr;
            LOG.info("store member {} has found member {} at {}", getMyId(), id, there);
        }
    }

    /** False if the leader's name has been pointed at another machine since this follower connected. */
    boolean isConnectedToAddressOf(int leaderId) {
        Follower following = follower;
        Socket connection = following == null ? null : following.getSocket();
        return connection != null
                && Objects.equals(
                        connection.getInetAddress(),
                        Ensemble.rollAddress(addressOf(leaderId)).getAddress());
    }

    void dropFollowers(List<Integer> ids) throws IOException {
        Leader leading = leader;
        for (LearnerHandler each : leading == null ? List.<LearnerHandler>of() : leading.getLearners()) {
            if (each.getLearnerHandlerInfo().get("sid") instanceof Long id && ids.contains(id.intValue())) {
                hangUp(each.getSocket());
            }
        }
    }

    /** A follower that has no connection yet has still to confirm its leader. */
    void dropLeaderIf(IntPredicate unwanted) throws IOException {
        Follower following = follower;
        Socket connection = following == null ? null : following.getSocket();
        if (connection != null
                && !connection.isClosed()
                && unwanted.test((int) getCurrentVote().getId())) {
            hangUp(connection);
        }
    }

    /** Without lingering, since closing a TLS socket would otherwise wait for a writer that a frozen member blocks. */
    private static void hangUp(Socket connection) throws IOException {
        try (connection) {
            connection.setSoLinger(true, 0);
        } catch (SocketException closedAlready) {
            LOG.debug("a connection to another member had ended", closedAlready);
        }
    }

    /** Nothing while a leader is replacing its copy, when it would understate what it has acknowledged. */
    Optional<MemberStatus> standingNow() {
        try {
            CheckedTree tree = database.tree();
            if (!database.isInitialized()) {
                return Optional.empty();
            }
            MemberStatus status = ownStatus();
            boolean isCatchingUp = leader == null && getZabState() == ZabState.SYNCHRONIZATION;
            return isCatchingUp || !database.isInitialized() || !tree.equals(database.tree())
                    ? Optional.empty()
                    : Optional.of(status);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    MemberStatus ownStatus() throws IOException {
        long epoch = getCurrentEpoch();
        long zxid = database.lastHeld();
        Leader leading = leader;
        if (leading != null) {
            // An acknowledgement from the asker's earlier life may yet commit what is only proposed.
            zxid = Math.max(zxid, leading.getLastProposed());
        }
        String clusterId = clusterId();
        return new MemberStatus(
                (int) getMyId(),
                trust(epoch),
                epoch,
                zxid,
                getAcceptedEpoch(),
                clusterId,
                progress(clusterId),
                identity.describe(epoch > 0, clusterId),
                diskProblem().or(refusal::reason).orElse(""));
    }

    boolean hasCaughtUp() {
        return caughtUp && !database.hasGoneBack();
    }

    private MemberStatus.Trust trust(long epoch) {
        if (epoch == 0) {
            return founding.getAsBoolean() ? MemberStatus.Trust.FOUNDING : MemberStatus.Trust.EMPTY;
        }
        return hasCaughtUp() ? MemberStatus.Trust.CAUGHT_UP : MemberStatus.Trust.RESTARTED;
    }

    /** The members are listed in Cleave's own configuration. ZooKeeper gives the same answer, but with a warning. */
    @Override
    public @Nullable String getNextDynamicConfigFilename() {
        return null;
    }

    @Override
    public QuorumCnxManager createCnxnManager() {
        return isSslQuorum() ? new ElectionPort(this, quorumCnxnThreadsSize) : super.createCnxnManager();
    }

    @Override
    protected Leader makeLeader(FileTxnSnapLog files) throws IOException, X509Exception {
        LeaderZooKeeperServer server = new LeaderZooKeeperServer(files, this, getZkDb());
        return isSslQuorum() ? new FollowerPort(this, server) : new PatientLeader(this, server);
    }

    /** ZooKeeper's own explanation doesn't say what to do. */
    private void explainAndExit(int code) {
        if (code == ExitCode.UNABLE_TO_BIND_QUORUM_PORT.getValue()) {
            LOG.error(
                    "store member {} can't listen for votes on {}; stop whatever has that port, or change store.members",
                    getMyId(),
                    getElectionAddress());
        }
        ServiceUtils.SYSTEM_EXIT.accept(code);
    }

    @Override
    public synchronized void start() {
        ServiceUtils.setSystemExitProcedure(this::explainAndExit);
        super.start();
    }

    @Override
    protected Election makeLEStrategy() {
        return guard.around(super.makeLEStrategy());
    }

    /** A follower calls this when it has connected to its leader, and before it takes anything. A failure ends the attempt. */
    @Override
    public void setLeaderAddressAndId(MultipleAddresses address, long leaderId) {
        if (leaderId > 0 && leaderId != getMyId()) {
            try {
                guard.confirmLeader((int) leaderId);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        super.setLeaderAddressAndId(address, leaderId);
    }

    private MemberStatus.Progress progress(String clusterId) {
        return progressUnder(root, clusterId, new HashSet<>());
    }

    /** The table may have been moved to another root of this store, which members that started since then report on. */
    private MemberStatus.Progress progressUnder(String someRoot, String clusterId, Set<String> visited) {
        Layout layout = new Layout(someRoot);
        try {
            StoreRecord record = StoreRecord.decode(database.getData(layout.marker(clusterId), new Stat(), null));
            MemberStatus.Progress moved = record.isRetired() && visited.add(someRoot)
                    ? progressUnder(record.movedToRoot(), clusterId, visited)
                    : MemberStatus.Progress.NONE;
            return !moved.equals(MemberStatus.Progress.NONE)
                    ? moved
                    : new MemberStatus.Progress(
                            record.tableEpoch(),
                            database.statNode(layout.table(), null).getVersion(),
                            record.newestMissing().version());
        } catch (KeeperException.NoNodeException | MalformedException noTable) {
            return MemberStatus.Progress.NONE;
        }
    }

    private String clusterId() {
        try {
            return database.getChildren(root, null, null).stream()
                    .filter(name -> name.startsWith(Layout.MARKER) && isMarker(root + "/" + name))
                    .map(name -> name.substring(Layout.MARKER.length()))
                    .findFirst()
                    .orElse("");
        } catch (KeeperException.NoNodeException unseeded) {
            return "";
        }
    }

    /** Another cluster's root may have a name like a marker's, but it has children. */
    private boolean isMarker(String path) {
        try {
            return database.statNode(path, null).getNumChildren() == 0;
        } catch (KeeperException.NoNodeException deleted) {
            return false;
        }
    }

    @Override
    public void setZabState(ZabState state) {
        setInitLimit(catchUpLimit.ticksOnEntering(state, leader != null));
        if (state == ZabState.SYNCHRONIZATION || state == ZabState.BROADCAST) {
            guard.nowSynchronizing();
        }
        super.setZabState(state);
        if (state == ZabState.BROADCAST) {
            if (!caughtUp) {
                finishCatchingUp();
            }
            caughtUp = true;
            guard.nowServing();
            LOG.info("store member {} is {}", getMyId(), getServerState());
        }
    }

    /**
     * Every start begins a new log file, and ZooKeeper takes a damaged file's first zeros for its end and reads on in
     * the next. After a snapshot only the newest file matters, where such damage is a rollback and not a hole.
     */
    private void finishCatchingUp() {
        try {
            identity.caughtUp();
            getActiveServer().takeSnapshot(true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void setCurrentEpoch(long epoch) throws IOException {
        super.setCurrentEpoch(epoch);
        disk.syncNames();
    }

    @Override
    public void setAcceptedEpoch(long epoch) throws IOException {
        super.setAcceptedEpoch(epoch);
        disk.syncNames();
    }

    /**
     * After a failed sync, stock ZooKeeper joins the next election with what it has in memory. The kernel never writes
     * those pages though, and later syncs succeed, which leaves a hole in the log. A restart ends in a new snapshot.
     */
    static class FailStopDatabase extends ZKDatabase {
        final HangDetector writes = new HangDetector();

        FailStopDatabase(FileTxnSnapLog files) {
            super(files);
        }

        @Override
        public boolean append(Request request) throws IOException {
            writes.writeBegan(System.nanoTime());
            try {
                return super.append(request);
            } catch (IOException e) {
                throw fatal(e);
            } finally {
                writes.writeEnded();
            }
        }

        @Override
        public void rollLog() throws IOException {
            writes.writeBegan(System.nanoTime());
            try {
                super.rollLog();
            } catch (IOException e) {
                throw fatal(e);
            } finally {
                writes.writeEnded();
            }
        }

        @Override
        public void commit() throws IOException {
            writes.writeBegan(System.nanoTime());
            try {
                super.commit();
            } catch (IOException e) {
                throw fatal(e);
            } finally {
                writes.writeEnded();
            }
        }

        /** A failed write can also leave half a transaction, which must stay the log's end. An interrupt is no failure. */
        private static IOException fatal(IOException failure) {
            if (!(failure instanceof ClosedChannelException)) {
                FailStop.report(new IOException("the store member can't write its disk", failure));
            }
            return failure;
        }
    }
}
