package io.cleave.server.log.sim;

import io.cleave.core.log.BackupMark;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.Logs;
import io.cleave.core.node.Node;
import io.cleave.core.ring.Address;
import io.cleave.core.sim.Cluster;
import io.cleave.core.sim.ClusterShape;
import io.cleave.core.sim.FollowingHost;
import io.cleave.core.sim.Host;
import io.cleave.core.sim.LogLayer;
import io.cleave.core.sim.NodeHost;
import io.cleave.core.sim.World;
import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.log.builtin.objects.Bucket;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Znodes;
import io.cleave.server.loss.NoLosses;
import io.cleave.server.store.Backup;
import io.cleave.server.store.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.zookeeper.Op;
import org.jspecify.annotations.Nullable;

/** Gives each node and each coordinator's term the shipped {@link BookieLogs}, wired as the server's roles wire them. */
final class RealLogs implements LogLayer {
    private static final int BOOKIE_PORT = 9631;

    final Cluster cluster;
    final LogMoments moments;
    final LogAudit audit;
    final HealthRule health;
    final FakeBucket bucket;

    private final World world;
    final Setup setup;
    private final FakeZooKeeper zooKeeper;
    private final BlockedRounds blocked;
    private final List<Machine> machines = new ArrayList<>();
    private final List<FakeDisk> disks = new ArrayList<>();
    private final Set<Long> admittedDisks = new HashSet<>();
    private final Map<Host, SimulatedProcess> terms = new HashMap<>();
    private final Map<Host, Logs> newestLogs = new HashMap<>();
    private Consumer<Host> onAppend = writer -> {};
    private boolean zoned;
    int packsDropped;

    private RealLogs(Cluster cluster, Setup setup) {
        this.cluster = cluster;
        this.setup = setup;
        world = cluster.world;
        moments = new LogMoments(world);
        health = new HealthRule(this);
        bucket = new FakeBucket(world);
        blocked = new BlockedRounds(world);
        zooKeeper = new FakeZooKeeper(world, cluster.wire);
        cluster.store.observe((before, commit) -> {
            zooKeeper.tableCommitted(commit);
            cluster.store
                    .table()
                    .members()
                    .forEach(member -> admittedDisks.add(member.info().disk()));
            health.committed(cluster.store.table());
        });
        audit = new LogAudit(this, zooKeeper);
    }

    static RealLogs underNewCluster(World world, ClusterShape shape, Setup setup) {
        List<RealLogs> made = new ArrayList<>();
        var unused = new Cluster(world, shape, unfinished -> {
            made.add(new RealLogs(unfinished, setup));
            return made.get(0);
        });
        return made.get(0);
    }

    /** Leaves the mark of a backup that is taken in no time. */
    void backUp() {
        Znodes store = zooKeeper.instant();
        String path = new Layout(store.root()).newestBackup();
        byte[] mark =
                Backup.MARK_FORMAT.encode(new BackupMark(cluster.store.table().version(), world.now()));
        boolean exists = store.get(path).join().isPresent();
        var unused = store.transact(List.of(exists ? Op.setData(path, mark, -1) : store.creation(path, mark)));
        audit.uploadRule.backUp(audit.allLedgers());
    }

    /** By node id. */
    List<Machine> machines() {
        return machines;
    }

    FakeDisk newDisk() {
        disks.add(new FakeDisk(disks.size() + 1, setup.roomBytes(), setup.blockBytes()));
        return disk(disks.size());
    }

    FakeDisk disk(long id) {
        return disks.get((int) id - 1);
    }

    boolean wasAdmitted(FakeDisk disk) {
        return admittedDisks.contains((long) disk.number);
    }

    /** What the host's newest life reads with. */
    LogReader readerOf(Host host) {
        return Objects.requireNonNull(newestLogs.get(host));
    }

    @Nullable
    SimulatedBookie listeningAt(Address address) {
        return machines.stream()
                .flatMap(machine -> machine.livingBookie().stream())
                .filter(bookie -> bookie.address.host().equals(address.host()))
                .findFirst()
                .orElse(null);
    }

    @Override
    public List<Change> foundingChanges() {
        return List.of(new Change.PutRetention(setup.retention()));
    }

    @Override
    public NodeInfo starting(NodeHost host, NodeInfo configured) {
        if (host.id() == machines.size()) {
            machines.add(new Machine(host, newDisk()));
        }
        Machine machine = machines.get(host.id());
        machine.prepareStart();
        SimulatedProcess process = new SimulatedProcess(world, host, blocked);
        Address address = addressFor(host.id()).onDisk(machine.disk.number);
        machine.bookie = new SimulatedBookie(
                process, address, machine.disk, new FakeEntryStore(world, process, machine.disk, audit));
        health.started(host.id());
        machine.bookie.store.onDamageSeen(frames -> health.sawDamage(host.id(), zooKeeper.mishapsOf(host), frames));
        world.trace(() -> host + " has its bookie at " + address + ", on " + machine.disk);
        String place = Objects.requireNonNullElse(machine.movedTo, configured.machine());
        return new NodeInfo(
                        configured.id(),
                        place,
                        configured.kafka(),
                        configured.peer().onDisk(address.disk()),
                        address)
                .inZone(zoned ? zoneOf(place) : "");
    }

    /** Deals the machines over three zones. Each node learns its own when it next starts. */
    void configureZones() {
        zoned = true;
    }

    static String zoneOf(String machine) {
        return "zone" + Integer.parseInt(machine.substring("machine".length())) % 3;
    }

    @Override
    public Logs at(FollowingHost host) {
        BookieLogs logs = host instanceof NodeHost node ? startOnNode(node) : startTerm(host);
        Logs audited = new AuditedLogs(logs, audit, () -> onAppend.accept(host), host);
        newestLogs.put(host, audited);
        return audited;
    }

    @Override
    public void afterTask(NodeHost host, Node node) {
        world.require(
                node.displacedBy().isEmpty(), () -> host + " takes itself for displaced, and would stop for good");
        node.incarnation().ifPresent(self -> bookieOf(host).admit(self.joinedAt()));
    }

    @Override
    public LogReader instant() {
        return audit.everythingAppended();
    }

    @Override
    public boolean isClosed(Incarnation writer) {
        return audit.chainOf(writer.logId()).state() == Chain.State.CLOSED;
    }

    @Override
    public void onAppend(Consumer<Host> observer) {
        onAppend = observer;
    }

    private BookieLogs startOnNode(NodeHost host) {
        SimulatedBookie bookie = bookieOf(host);
        BookieLogs logs = newLogs(bookie.process, host.id(), host::table);
        logs.startRepair();
        logs.startShedding(bookie, new NoLosses());
        logs.startScrub(bookie);
        logs.startUploads(bookie, (logId, table) -> PackTiers.of(logId) % 8 != 5);
        logs.startRetention(bookie, new NoLosses());
        return logs;
    }

    private BookieLogs startTerm(FollowingHost coordinator) {
        SimulatedProcess term = new SimulatedProcess(world, coordinator, blocked);
        Optional.ofNullable(terms.put(coordinator, term)).ifPresent(SimulatedProcess::stop);
        return newLogs(term, 0, coordinator::table);
    }

    private BookieLogs newLogs(SimulatedProcess process, int node, Supplier<Table> tables) {
        return new BookieLogs(
                setup.configOf(node, cluster.shape.nodes()),
                tables,
                process,
                new ChainStore(zooKeeper.sessionOf(process), process),
                new SimulatedAdds(newBookies(process, tables, true), newBookies(process, tables, true)),
                newBookies(process, tables, false),
                setup.uploads() ? bucket.seenBy(process) : Bucket.NONE);
    }

    private Bookies newBookies(SimulatedProcess process, Supplier<Table> tables, boolean forWriting) {
        return new Bookies(
                tables,
                HeapAllocator.INSTANCE,
                process,
                resolver -> new FakeBookieClient(this, process, resolver, forWriting).asBookieClient());
    }

    private SimulatedBookie bookieOf(NodeHost host) {
        return Objects.requireNonNull(machines.get(host.id()).bookie);
    }

    /** The pool has one address to spare. */
    private Address addressFor(int node) {
        if (!setup.readdressing()) {
            return pooledAddress(node);
        }
        return world.any(IntStream.rangeClosed(0, cluster.shape.nodes())
                .mapToObj(RealLogs::pooledAddress)
                .filter(address -> listeningAt(address) == null)
                .toList());
    }

    private static Address pooledAddress(int index) {
        return new Address("10.0.0." + (index + 1), BOOKIE_PORT);
    }
}
