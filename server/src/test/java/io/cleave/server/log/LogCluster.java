package io.cleave.server.log;

import io.cleave.core.format.Formats;
import io.cleave.core.log.BackupMark;
import io.cleave.core.log.Logs;
import io.cleave.core.ring.Address;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.log.builtin.bookie.BookieHost;
import io.cleave.server.log.builtin.close.LogCloser;
import io.cleave.server.log.builtin.objects.Bucket;
import io.cleave.server.log.builtin.wire.AddLinks;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.PausedChains;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.net.Sockets;
import io.cleave.server.store.Backup;
import io.cleave.server.store.Layout;
import io.cleave.server.store.StoreRecord;
import io.cleave.server.store.StoreSession;
import io.cleave.server.util.Disk;
import io.netty.channel.EventLoop;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.commons.io.FileUtils;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.DataTree.ProcessTxnResult;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.txn.TxnHeader;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Real bookies and a real store in this process, each behind a {@link Gate}. Every node is a machine of its own. */
public final class LogCluster implements AutoCloseable {
    public final Members members = new Members();
    public final Gate storeGate = new Gate();
    final StoreSession session;
    public final ChainStore chains;
    public volatile Duration storeClockError = Duration.ZERO;

    private final Path folder;
    private final ServerCnxnFactory store;
    private final List<Gate> gates = new ArrayList<>();
    private final Map<Integer, BookieHost> running = new HashMap<>();
    private final Deque<AutoCloseable> opened = new ArrayDeque<>();

    public LogCluster(Path folder, int nodes) throws Exception {
        this.folder = folder;
        store = ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", 0), 0);
        File files = folder.resolve("store").toFile();
        store.startup(new ZooKeeperServer(files, files, 500) {
            @Override
            public ProcessTxnResult processTxn(Request request) {
                TxnHeader header = request.getHdr();
                if (header != null) {
                    header.setTime(header.getTime() + storeClockError.toMillis());
                    request.setTxnDigest(null);
                }
                return super.processTxn(request);
            }
        });
        storeGate.leadTo(store.getLocalPort());
        session = new StoreSession(config(Map.of()));
        session.current().create(session.root(), new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
        chains = new ChainStore(session);
        addNodes(nodes);
    }

    public static ConditionFactory eventually() {
        return Awaitility.await().pollInterval(Duration.ofMillis(10)).atMost(Duration.ofSeconds(30));
    }

    /** A test that counts on one ledger adds its spare nodes after writing, or a slow first write would move the log. */
    public void addNodes(int count) throws IOException {
        for (int i = 0; i < count; i++) {
            gates.add(new Gate());
            start(gates.size() - 1);
        }
    }

    public Gate gate(int node) {
        return gates.get(node);
    }

    public Path disk(int node) {
        return folder.resolve("node" + node);
    }

    /** A client with nothing cached, as in another process. */
    public BookieLogs newLogs() {
        return closedAtEnd(new BookieLogs(config(Map.of()), session, members::table, newAppender()));
    }

    /** Makes the store say that the table has reached this version. */
    public void storeTableVersion(long version) throws Exception {
        String path = session.root() + "/table";
        session.current().create(path, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
        for (int reached = 0; reached < version; reached++) {
            session.current().setData(path, new byte[0], reached);
        }
    }

    public void markBackup(BackupMark mark) throws Exception {
        String path = new Layout(session.root()).newestBackup();
        session.current().multi(List.of(session.creation(path, Backup.MARK_FORMAT.encode(mark))));
    }

    /** A session that checks nothing takes its epoch to begin with the first version. */
    void storeFirstCommitOfEpoch(long atMs) throws Exception {
        String table = session.root() + "/table";
        session.current()
                .multi(List.of(
                        session.creation(table, new byte[0]),
                        session.creation(table + "/commits", new byte[0]),
                        session.creation(
                                table + "/commits/1",
                                Formats.COMMIT.encode(new Commit(1, 1, 1, 1, atMs, "test", "test", List.of())))));
    }

    public void storeNextTableVersion() throws Exception {
        session.current().setData(session.root() + "/table", new byte[0], -1);
    }

    /** As in a store from before the log began. */
    public void forgetChainOf(WrittenLog log) throws Exception {
        session.current().delete(session.root() + "/logs/" + log.id, -1);
    }

    /** The chains of a process that is paused before each of its first deletions, while the store takes a commit. */
    public ChainStore chainsPausedWhileCommitting(int pauses, List<Change> changes) throws Exception {
        storeTableVersion(members.table().version());
        String table = session.root() + "/table";
        ZooKeeper client = session.current();
        client.create(table + "/commits", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
        return PausedChains.of(session, chain -> chain.firstKept() > 0, pauses, () -> {
            int version = client.exists(table, false).getVersion() + 1;
            byte[] commit = Formats.COMMIT.encode(new Commit(version, 1, 1, version, 0, "test", "test", changes));
            return client.multi(List.of(
                    Op.setData(table, new byte[0], -1), session.creation(table + "/commits/" + version, commit)));
        });
    }

    public BookieHost bookie(int node) {
        return Objects.requireNonNull(running.get(node));
    }

    /** With nothing cached, as in another process. */
    public ChainStore newChains() {
        return new ChainStore(session);
    }

    public ChainStore chainsRestoredAt(long tableVersion) {
        StoreRecord record = new StoreRecord(
                1, tableVersion, 0, session.location(), "", "", TableMark.NONE, TableMark.NONE, List.of());
        session.trust().checked(new StoreRecord.Stored(record, session.root(), 0));
        return newChains();
    }

    void rememberTableOn(int node) throws IOException {
        Disk.save(
                disk(node).resolve("last-settings"),
                Formats.SNAPSHOT,
                members.table().snapshot());
    }

    public BookieLogs logsOf(int node) {
        return closedAtEnd(new BookieLogs(
                config(Map.of("node.id", "" + node, "repair.delay", "300ms")), session, members::table, newAppender()));
    }

    public BookieLogs repairing(int node) {
        BookieLogs logs = logsOf(node);
        logs.startRepair();
        return logs;
    }

    /** Starts a repair that is paused once, just before it writes such a chain. */
    public void repairWithPause(int node, Predicate<Chain> pausesAt, Callable<?> meanwhile) {
        logsOn(config(Map.of("node.id", "" + node)), PausedChains.of(session, pausesAt, 1, meanwhile))
                .startRepair();
    }

    void repairOn(int node, Scheduler scheduler) {
        logsOn(config(Map.of("node.id", "" + node)), newChains(), scheduler).startRepair();
    }

    private BookieLogs logsOn(Config config, ChainStore store) {
        return logsOn(config, store, Scheduler.SYSTEM);
    }

    private BookieLogs logsOn(Config config, ChainStore store, Scheduler scheduler) {
        LogResources budget = LogResources.of(config);
        return closedAtEnd(new BookieLogs(
                config,
                members::table,
                scheduler,
                store,
                new AddLinks(newAppender(), Optional.empty(), members::table, budget, budget.newAllocator()),
                Bookies.forReading(Optional.empty(), members::table, budget, budget.newAllocator()),
                Bucket.NONE));
    }

    /** Its writer hears late, once, that the store has taken such a chain. */
    public BookieLogs logsWithLateAnswer(Predicate<Chain> lateAt, CompletableFuture<?> until) {
        return logsOn(config(Map.of()), PausedChains.answeringLate(session, lateAt, until));
    }

    /** A writer whose table stays as it is now, like one that is cut off. */
    public BookieLogs newStaleLogs() {
        Table table = members.table();
        return closedAtEnd(new BookieLogs(config(Map.of()), session, () -> table, newAppender()));
    }

    public Bookies newBookies() {
        LogResources budget = LogResources.of(config(Map.of()));
        return closedAtEnd(Bookies.forReading(Optional.empty(), members::table, budget, budget.newAllocator()));
    }

    public WrittenLog write(int node) {
        return write(node, newLogs());
    }

    public WrittenLog write(int node, Logs logs) {
        return new WrittenLog(logs, members.member(node).incarnation().logId());
    }

    public Chain chain(WrittenLog log) {
        return chains.read(log.id).join();
    }

    public Ledger lastLedger(WrittenLog log) {
        List<Ledger> ledgers = chain(log).ledgers();
        return ledgers.get(ledgers.size() - 1);
    }

    /** What the status would say of the log's copies. */
    public List<String> copyProblems(WrittenLog log) {
        return CopyReport.of(chain(log).ledgers(), members.table()).problems();
    }

    /** A close waits for only two bookies. This also waits until the third has had what was written back, so that it can be deleted. */
    void closeOnEveryBookie(WrittenLog log) {
        Bookies bookies = newBookies();
        new LogCloser(newChains(), members::table, bookies).close(log.id).join();
        chain(log).holding(0).get(0).nodes().forEach(node -> storeCopy(node, log, 0, bookies));
    }

    /** As repair does. */
    public void storeCopy(int node, WrittenLog log, long entry) {
        storeCopy(node, log, entry, newBookies());
    }

    void storeCopy(int node, WrittenLog log, long entry, Bookies bookies) {
        long ledger = chain(log).holding(entry).get(0).id();
        eventually()
                .until(() -> bookies.restore(node, ledger, entry, Envelope.Watermarks.NONE, log.entry(entry), false)
                        .join());
    }

    public void stop(int node) throws IOException {
        Objects.requireNonNull(running.remove(node)).close();
        gate(node).reset();
    }

    public void start(int node) throws IOException {
        join(node, startWithoutJoining(node), gate(node));
    }

    void join(int node, BookieHost host, Gate behind) {
        Address address = behind.address().onDisk(BookieHost.diskOf(config(node, 0)));
        host.admit(members.join(node, "machine" + node, address).joinedAt());
    }

    BookieHost startWithoutJoining(int node) throws IOException {
        return startBehind(node, gate(node));
    }

    /** Behind another node's gate, it has that node's address. */
    BookieHost startBehind(int node, Gate gate) throws IOException {
        int port = Ports.claim();
        BookieHost host = BookieHost.start(config(node, port), () -> "test");
        running.put(node, host);
        gate.leadTo(port);
        return host;
    }

    public void restart(int node) throws IOException {
        stop(node);
        start(node);
    }

    public void restartEmpty(int node) throws IOException {
        stop(node);
        FileUtils.deleteDirectory(disk(node).toFile());
        start(node);
    }

    /** Copies the disk of a quiet but running bookie, which has had no chance to tidy up. */
    public Path snapshot(int node) throws IOException {
        Path copy = Files.createTempDirectory(folder, "snapshot");
        // The index goes first, so that it knows of nothing which the files lack.
        for (String part : List.of("bookie/index", "bookie/entries")) {
            FileUtils.copyDirectory(
                    disk(node).resolve(part).toFile(), copy.resolve(part).toFile());
        }
        Files.copy(disk(node).resolve("bookie/disk-id"), copy.resolve("bookie/disk-id"));
        return copy;
    }

    public void restartFrom(int node, Path snapshot) throws IOException {
        stop(node);
        FileUtils.deleteDirectory(disk(node).toFile());
        Files.move(snapshot, disk(node));
        start(node);
    }

    Config config(int node, int port) {
        return config(Map.of("node.id", "" + node, "data.dir", disk(node).toString(), "bookie.port", "" + port));
    }

    Config config(Map<String, String> extra) {
        Map<String, String> values = new HashMap<>(extra);
        values.put("small", "true");
        values.put("store.members", storeGate.address().toString());
        return new Config(values);
    }

    public AddLinks newAddLinks() {
        LogResources budget = LogResources.of(config(Map.of()));
        return closedAtEnd(
                new AddLinks(newAppender(), Optional.empty(), members::table, budget, budget.newAllocator()));
    }

    /** In place of a node's thread. */
    EventLoop newAppender() {
        EventLoop thread = Sockets.thread("appender", true);
        opened.push(() -> thread.shutdownGracefully(0, 0, TimeUnit.SECONDS));
        return thread;
    }

    <T extends AutoCloseable> T closedAtEnd(T resource) {
        opened.push(resource);
        return resource;
    }

    void closeClients() throws Exception {
        while (!opened.isEmpty()) {
            opened.pop().close();
        }
    }

    @Override
    public void close() throws Exception {
        storeGate.release();
        closeClients();
        running.values().parallelStream().forEach(BookieHost::close);
        session.close();
        store.shutdown();
        storeGate.close();
        for (Gate gate : gates) {
            gate.close();
        }
    }
}
