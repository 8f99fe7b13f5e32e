package io.cleave.server.store;

import io.cleave.core.Bugs;
import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.security.Keys;
import io.cleave.server.util.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A process's connection to the store. It connects in the background, and replaces a session that has expired. */
public class StoreSession implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoreSession.class);

    private static final int MAX_ANSWER_BYTES = 64 << 20;
    private static final Duration REPEAT_FOR = Duration.ofSeconds(60);
    private static final Duration REPEAT_AFTER = Duration.ofMillis(100);

    private final StoreLocation location;
    private final String members;
    private final String root;
    private final int timeoutMs;
    private final int clusterSize;
    private final UnansweredCalls unanswered = new UnansweredCalls(this::leaveIfSilent);
    private final AtomicBoolean isProbing = new AtomicBoolean();
    private final Optional<Keys> keys;
    private final ZKClientConfig settings;
    private final Supplier<String> clusterId;
    private final StoreTrust trust = new StoreTrust();
    private volatile @Nullable ZooKeeper verified;
    private volatile @Nullable InetSocketAddress member;
    private ZooKeeper client;
    private boolean closed;
    private volatile boolean connected;
    private volatile boolean repeatsLostCalls;
    private final AtomicLong connections = new AtomicLong();

    /** Unlike {@link #connections}, it has risen before any answer comes over a new connection. */
    private final AtomicLong connectionAttempts = new AtomicLong();

    private volatile @Nullable MemberCheck memberCheck;
    private volatile long checkedAttempt = -1;
    private long clients;
    private long lastConnectedNanos;

    /** For a tool, which works on whatever cluster it finds. */
    public StoreSession(Config config) {
        this(config, () -> "");
    }

    /** @param clusterId of this process's data folder, and empty until that has been part of a cluster */
    public StoreSession(Config config, Supplier<String> clusterId) {
        this(config, StoreLocation.of(config), clusterId);
    }

    StoreSession(Config config, StoreLocation location, Supplier<String> clusterId) {
        this.clusterId = clusterId;
        this.location = location;
        members = location.connectString();
        clusterSize = config.number(Setting.FOUNDING_NODES);
        keys = config.keys();
        settings = clientSettings(config);
        root = location.root();
        if (!root.matches("(/[\\w-]+)+")) {
            throw new ConfigException("store.root can't be '" + root + "': it is a path such as /cleave");
        }
        // The lease is an ephemeral node, so it lasts as long as a silent session does.
        timeoutMs = (int) config.duration(Setting.LEASE).toMillis();
        synchronized (this) {
            client = connect();
        }
    }

    /** The newest session, connected or not. Ask again for every operation. */
    public synchronized ZooKeeper current() {
        if (!closed && (!client.getState().isAlive() || isLockedOut())) {
            closeInBackground(client);
            setConnected(false);
            client = connect();
        }
        return client;
    }

    /**
     * Members turn away a client that has seen later transactions than they have, and the client then tries for ever.
     * That happens when the store's data is exchanged under it.
     */
    private boolean isLockedOut() {
        return !connected && System.nanoTime() - lastConnectedNanos > TimeUnit.MILLISECONDS.toNanos(2L * timeoutMs);
    }

    private static void closeInBackground(ZooKeeper replaced) {
        Thread closing = new Thread(() -> close(replaced), "store-close");
        closing.setDaemon(true);
        closing.start();
    }

    Optional<Keys> keys() {
        return keys;
    }

    public StoreTrust trust() {
        return trust;
    }

    /** Counts the connections made so far, over all sessions. */
    public long connections() {
        return connections.get();
    }

    /** A question for the server at the other end of a connection. */
    public interface MemberQuestion<T> {
        T ask(ZooKeeper client, Supplier<InetSocketAddress> member) throws KeeperException, InterruptedException;
    }

    /** Gives the reason not to use a server, if there is one. */
    public interface MemberCheck extends MemberQuestion<Optional<StoreException>> {}

    /** From now on, every call fails unless its connection has passed that check. */
    public StoreSession checkingEachMember(MemberCheck check) {
        memberCheck = check;
        return this;
    }

    /** Throws if the present connection fails its check. It blocks once for each connection. */
    public void checkMember() {
        call(client -> client);
    }

    /** The answer of one member, over one connection. Blocks. */
    public <T> T askMember(MemberQuestion<T> question) {
        return call(client -> askOneMember(client, question).answer());
    }

    private record Answered<T>(T answer, long attempt) {}

    private <T> Answered<T> askOneMember(ZooKeeper over, MemberQuestion<T> question)
            throws KeeperException, InterruptedException {
        while (true) {
            long attempt = connectionAttempts.get();
            T answer = question.ask(over, () -> Objects.requireNonNull(member));
            if (attempt == connectionAttempts.get()) {
                return new Answered<>(answer, attempt);
            }
        }
    }

    private ZooKeeper checkedClient() throws KeeperException, InterruptedException {
        ZooKeeper newest = current();
        MemberCheck check = memberCheck;
        if (check != null && checkedAttempt != connectionAttempts.get()) {
            Answered<Optional<StoreException>> verdict = askOneMember(newest, check);
            if (verdict.answer().isPresent()) {
                throw verdict.answer().get();
            }
            checkedAttempt = verdict.attempt();
        }
        return newest;
    }

    public StoreLocation location() {
        return location;
    }

    /** Blocks until there is a connection or the time is up. If the store doesn't answer, the first operation says so. */
    public StoreSession awaitConnection(Duration timeout) {
        long deadline = System.nanoTime() + timeout.toNanos();
        while (!connected && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
        return this;
    }

    /** A write goes through a quorum even if it fails, so the reads after it aren't stale. Blocks. */
    public void catchUp() {
        call(store -> {
            try {
                return store.setData(root + "/never-made", new byte[0], -1);
            } catch (KeeperException.NoNodeException expected) {
                return new Stat();
            }
        });
    }

    /**
     * Gives back a session once it is known to be with this cluster's store. Another store may have come up at the
     * members' addresses, and what that says of logs would pass for ours. A session never moves to another store.
     */
    public CompletableFuture<ZooKeeper> verify(ZooKeeper session) {
        Optional<String> marker = marker();
        if (session.equals(verified) || marker.isEmpty()) {
            return CompletableFuture.completedFuture(session);
        }
        CompletableFuture<ZooKeeper> result = new CompletableFuture<>();
        session.exists(
                marker.get(),
                false,
                (code, path, context, stat) -> {
                    switch (KeeperException.Code.get(code)) {
                        case OK -> {
                            verified = session;
                            result.complete(session);
                        }
                        case NONODE ->
                            result.completeExceptionally(
                                    new StoreException("the store at %s is empty or another cluster's: it has no %s"
                                            .formatted(members, path)));
                        default ->
                            result.completeExceptionally(KeeperException.create(KeeperException.Code.get(code), path));
                    }
                },
                null);
        return result;
    }

    /** Whether the store lacks the marker of this process's cluster. Blocks. */
    public boolean isForeign() {
        return marker().filter(path -> call(store -> store.exists(path, false) == null))
                .isPresent();
    }

    Optional<String> marker() {
        return Optional.of(clusterId.get()).filter(id -> !id.isEmpty()).map(new Layout(root)::marker);
    }

    /** The clusters that have a marker here: one, unless there is no table. Blocks. */
    public List<String> clustersInStore() {
        String prefix = new Layout(root).marker("");
        return ownNodes().stream()
                .filter(path -> path.startsWith(prefix))
                .map(path -> path.substring(prefix.length()))
                .toList();
    }

    /** The paths just below the root that a cluster has made. Others there may be the roots of other clusters or programs. Blocks. */
    List<String> ownNodes() {
        Layout layout = new Layout(root);
        return children(root).stream()
                .map(name -> root + "/" + name)
                .filter(path -> layout.isFolder(path)
                        || (layout.isLeaf(path) && children(path).isEmpty()))
                .toList();
    }

    /** Their names, or none if the node is missing. Blocks. */
    List<String> children(String path) {
        return call(store -> {
            try {
                return store.getChildren(path, false);
            } catch (KeeperException.NoNodeException absent) {
                return List.of();
            }
        });
    }

    public String root() {
        return root;
    }

    /** For every node that is created. With security on, only the cluster's certificates may read or write it. */
    public List<ACL> acl() {
        return keys.isPresent() ? ZooDefs.Ids.CREATOR_ALL_ACL : ZooDefs.Ids.OPEN_ACL_UNSAFE;
    }

    /** An edit that creates a node with those rights. */
    public Op creation(String path, byte[] data) {
        return Op.create(path, data, acl(), CreateMode.PERSISTENT);
    }

    /** A hint, for deciding whether an operation is worth trying. */
    public boolean isConnected() {
        return connected;
    }

    interface Operation<T> {
        T on(ZooKeeper client) throws KeeperException, InterruptedException;
    }

    /**
     * From now on, a call whose connection breaks is made again. Its first copy may have landed, so this is only for a
     * procedure whose writes find that out, as those of a {@link Claim} do.
     */
    public StoreSession repeatingLostCalls() {
        repeatsLostCalls = true;
        return this;
    }

    /** The client gives up on a silent member within the session's timeout, which bounds the wait. */
    <T> T call(Operation<T> operation) {
        long deadline = System.nanoTime() + REPEAT_FOR.toNanos();
        while (true) {
            try {
                return callOnce(operation);
            } catch (StoreException e) {
                boolean mayRepeat = repeatsLostCalls && connections() > 0 && System.nanoTime() - deadline < 0;
                if (!mayRepeat || !e.isForWantOfAConnection()) {
                    throw e;
                }
                LockSupport.parkNanos(REPEAT_AFTER.toNanos());
            }
        }
    }

    private <T> T callOnce(Operation<T> operation) {
        unanswered.began();
        try {
            return operation.on(checkedClient());
        } catch (KeeperException e) {
            throw new StoreException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException(e);
        } finally {
            unanswered.ended();
        }
    }

    /** For a call that is made without {@link #call}, so that it doesn't wait for a lost machine either. */
    public <T> CompletableFuture<T> awaiting(CompletableFuture<T> answer) {
        unanswered.began();
        return answer.whenComplete((value, failure) -> unanswered.ended());
    }

    /** Leaves the present member if its machine doesn't answer, though no call is waiting. It doesn't block. */
    public void suspectMember() {
        if (isProbing.compareAndSet(false, true)) {
            PortProbe.THREADS.execute(Bugs.guarded(() -> {
                try {
                    leaveIfSilent();
                } finally {
                    isProbing.set(false);
                }
            }));
        }
    }

    /** The client would stay for two thirds of the session's timeout. The session goes on at another member. */
    private void leaveIfSilent() {
        long attempt = connectionAttempts.get();
        long answers = unanswered.endedSoFar();
        InetSocketAddress suspect = member;
        if (connected
                && suspect != null
                && PortProbe.isSilentBeside(
                        suspect, location.members().stream().map(Address::parse).toList())
                && attempt == connectionAttempts.get()
                && answers == unanswered.endedSoFar()) {
            LOG.info("the machine of the store member at {} doesn't answer", suspect);
            hangUp();
        }
    }

    /** Fails the calls that are waiting, and has the session go on over a new connection. */
    void hangUp() {
        ZooKeeper stuck = current();
        try {
            stuck.getTestable().closeSocket();
        } catch (IOException e) {
            LOG.debug("can't hang up on that member", e);
        }
        // The client notices a closed socket only when it has something to send, and its next ping may be far off.
        stuck.exists(root, false, (code, path, context, stat) -> {}, null);
    }

    /** Makes an empty node, and those above it, wherever they are absent. That says nothing, so it needs no {@link Fence}. */
    void createPath(String path) {
        String reached = "";
        for (String step : path.substring(1).split("/")) {
            reached += "/" + step;
            createIfAbsent(reached);
        }
    }

    private void createIfAbsent(String path) {
        call(store -> {
            try {
                return store.exists(path, false) != null
                        ? path
                        : store.create(path, new byte[0], acl(), CreateMode.PERSISTENT);
            } catch (KeeperException.NodeExistsException madeMeanwhile) {
                return path;
            }
        });
    }

    public static ZKClientConfig clientSettings(Config config) {
        String authority = config.text(Setting.STORE_AUTHORITY);
        ZKClientConfig settings = new ZKClientConfig();
        config.keys()
                .ifPresent(own -> StoreTls.require(
                        settings, own, authority.isEmpty() ? own.authorityFile() : Path.of(authority)));
        // All logs are listed in one answer, and the usual mebibyte would hold only about 70,000.
        settings.setProperty(ZKClientConfig.JUTE_MAXBUFFER, Integer.toString(MAX_ANSWER_BYTES));
        // Looking for a Kerberos principal costs a reverse name look-up on every connection.
        settings.setProperty(
                ZKClientConfig.ENABLE_CLIENT_SASL_KEY,
                String.valueOf(System.getProperty("java.security.auth.login.config") != null));
        return settings;
    }

    private ZooKeeper connect() {
        long number = ++clients;
        lastConnectedNanos = System.nanoTime();
        try {
            return new ZooKeeper(
                    members,
                    timeoutMs,
                    event -> stateChanged(number, event),
                    false,
                    new MemberRotation(members, clusterSize, this::trying),
                    settings);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void trying(InetSocketAddress next) {
        connectionAttempts.incrementAndGet();
        member = next;
    }

    private synchronized void stateChanged(long clientNumber, WatchedEvent event) {
        // This replaces a session that has expired, whose last events then say nothing of the present.
        boolean alive = current().getState().isConnected();
        if (event.getType() == Watcher.Event.EventType.None && clientNumber == clients) {
            setConnected(alive && event.getState() != Watcher.Event.KeeperState.Disconnected);
        }
    }

    private void setConnected(boolean now) {
        if (now == connected) {
            return;
        }
        if (!closed) {
            LOG.info(now ? "connected to the store at {}" : "lost the connection to the store at {}", members);
        }
        lastConnectedNanos = System.nanoTime();
        if (now) {
            connections.incrementAndGet();
        }
        connected = now;
        trust.doubt();
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        close(current());
    }

    private static void close(ZooKeeper client) {
        try {
            client.close();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
