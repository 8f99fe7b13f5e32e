package io.cleave.core.sim;

import io.cleave.core.log.ExpiryWish;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Sweep;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Nodes and coordinators running the shipped state machines, their simulated surroundings, and their clients. */
public final class Cluster {
    /** Long enough for a lease to run out, a grace period to pass and a failover to finish, several times over. */
    static final long RECOVERY_BOUND = 30 * World.SECOND;

    /** How long after healing the faults may still show: late messages, a lease that has to run out, rejoining. */
    private static final long AFTERMATH = 5 * World.SECOND;

    public final World world;
    public final ClusterShape shape;
    public final SimulatedNetwork wire;
    public final FakeStore store;
    final Stores stores;
    final TableMeanings meanings;
    final LogLayer logs;
    public final History history;
    public final TableAudit audit;
    final ProtocolSteps moments;
    public final Nemesis nemesis;
    public final Traffic traffic;

    /** By id. Of a node and its clone, the one that was admitted last. */
    public final List<NodeHost> nodes = new ArrayList<>();

    final List<CoordinatorHost> coordinators = new ArrayList<>();
    private final List<Host> hosts = new ArrayList<>();
    private final boolean verifiesStore;

    Cluster(World world, ClusterShape shape) {
        this(world, shape, cluster -> new FakeLogs(world, cluster.wire, cluster.store::table));
    }

    /** @param logLayer is given a cluster that has only its world, shape, wire and store so far */
    public Cluster(World world, ClusterShape shape, Function<Cluster, LogLayer> logLayer) {
        this(world, shape, logLayer, false);
    }

    /** A cluster whose hosts check the store against their marks. That takes many events, so the others do without. */
    static Cluster verifyingItsStore(World world, ClusterShape shape) {
        return new Cluster(world, shape, ChainedLogs::new, true);
    }

    private Cluster(World world, ClusterShape shape, Function<Cluster, LogLayer> logLayer, boolean verifiesStore) {
        this.verifiesStore = verifiesStore;
        this.world = world;
        this.shape = Boolean.getBoolean("sim.followers") ? shape.withFollowers() : shape;
        wire = new SimulatedNetwork(world);
        wire.mostBytesToLogs = shape.mostBytesUnderWay();
        store = new FakeStore(world, wire);
        stores = new Stores(this);
        meanings = new TableMeanings(world);
        store.observe((before, commit) -> meanings.committed(store.table()));
        logs = logLayer.apply(this);
        history = new History(world);
        audit = new TableAudit(this);
        store.observe(audit::check);
        moments = new ProtocolSteps(this);
        nemesis = new Nemesis(this);
        traffic = new Traffic(this, shape.topics());
        for (int id = 0; id < shape.nodes(); id++) {
            nodes.add(new NodeHost(this, id, "node" + id, "machine" + id % shape.machines()));
        }
        for (int index = 0; index < shape.coordinators(); index++) {
            coordinators.add(new CoordinatorHost(this, index));
        }
        hosts.addAll(nodes);
        hosts.addAll(coordinators);
        hosts.forEach(Host::start);
    }

    public List<Host> hosts() {
        return hosts;
    }

    FakeLogs fakeLogs() {
        return logs instanceof ChainedLogs chained ? chained.entries : (FakeLogs) logs;
    }

    StoreClient newStoreClient(FollowingHost host) {
        return verifiesStore ? new VerifyingStoreClient(this, host) : StoreClient.believing(host, store);
    }

    /** A process with the same id and a copy of the disk, at another address. It hasn't been started. */
    NodeHost cloneOf(NodeHost original) {
        NodeHost clone = new NodeHost(this, original.id(), "clone" + original.id(), original.machine());
        VerifyingStoreClient.of(clone).disk.copyFrom(VerifyingStoreClient.of(original).disk);
        hosts.add(clone);
        store.observe((before, commit) -> {
            Member listed = store.table().member(original.id());
            boolean isClone = listed != null && listed.info().peer().equals(clone.address());
            nodes.set(original.id(), isClone ? clone : original);
        });
        return clone;
    }

    NodeHost hostOf(Incarnation incarnation) {
        return nodes.get(incarnation.node());
    }

    /** The coordinator with the highest fence, or any if none has one. */
    public CoordinatorHost leader() {
        return Collections.max(coordinators, Comparator.comparingLong(CoordinatorHost::fence));
    }

    /** As the owner of a first kept topic does, until the gate is on. */
    public void askForTheGate() {
        Table table = store.table();
        if (!table.rounds().gated()) {
            Sweep sweep = new Sweep(0, List.of(), true, "", false, 0, 0, true, List.of());
            NodeHost asker = world.any(nodes);
            asker.execute(() -> asker.send(
                    table.leader().peer(),
                    new Control.Swept(Incarnation.NONE, table.tableEpoch(), sweep, ExpiryWish.NONE)));
            world.after(100 * World.MS, this::askForTheGate);
        }
    }

    void showVanishing(Host host) {
        coordinators.forEach(coordinator -> coordinator.seesVanish(host));
    }

    public void await(String what, BooleanSupplier condition, long limit) {
        world.require(
                world.runUntil(condition, limit),
                () -> "stuck: waited %d s until %s, with %s"
                        .formatted(limit / World.SECOND, what, store.table().snapshot()));
    }

    /** Whether every partition has a live owner that has adopted it, and no split or failover is under way. */
    public boolean isAtRest() {
        Table table = store.table();
        return table.version() > 0
                && table.evicted().isEmpty()
                && table.openSplits().isEmpty()
                && table.partitions().stream().allMatch(each -> each.isSettled() && table.isLive(each.owner()));
    }

    /** Ends every fault. */
    public void heal() {
        world.trace(() -> "HEALED");
        nemesis.stop();
        audit.expectCalmFrom(world.now() + AFTERMATH);
        wire.heal();
        for (Host host : hosts) {
            host.start();
            host.resume();
        }
    }

    /** Demands that all work in hand gets finished, and that everything reads back. */
    public void settleAndReadBack() {
        traffic.stop();
        await("splits and failovers end", this::isAtRest, RECOVERY_BOUND);
        await("every append is acknowledged", traffic::isDrained, RECOVERY_BOUND);
        traffic.readBack(RECOVERY_BOUND);
    }

    /** What only lived in memory is lost, so reading back afterwards tests the logs. */
    public void restartEverything() {
        hosts.forEach(Host::crash);
        heal();
    }
}
