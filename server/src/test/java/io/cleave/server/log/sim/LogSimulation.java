package io.cleave.server.log.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LogReader;
import io.cleave.core.sim.BackgroundFaults;
import io.cleave.core.sim.Cluster;
import io.cleave.core.sim.ClusterShape;
import io.cleave.core.sim.Host;
import io.cleave.core.sim.Nemesis;
import io.cleave.core.sim.Operator;
import io.cleave.core.sim.World;
import io.cleave.core.table.Member;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.server.log.retention.CopyReport;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One run, drawn wholly from its seed: the core's simulated cluster on the shipped log, under traffic and faults. After
 * the faults the cluster must serve again, every entry must read back, and every ledger must get its three copies.
 */
final class LogSimulation {
    /** Several times the log's longest timeouts, and enough for a full disk's entries to expire. */
    private static final long RECOVERY_BOUND = 90 * SECOND;

    private static final long POLL = 100 * MS;

    /** What a run got to do, which shows that passing means something. */
    record Reach(Set<LogMoment> moments, Set<StorageNemesis.Fault> faults, long entries, long endedAtNanos) {}

    private final World world;
    private final Cluster cluster;
    private final Setup setup;
    final RealLogs logs;
    private final Set<StorageNemesis.Fault> struck = EnumSet.noneOf(StorageNemesis.Fault.class);

    private LogSimulation(World world, Function<World, Setup> setups) {
        this(world, Setup.drawShape(world), setups);
    }

    LogSimulation(World world, ClusterShape shape, Function<World, Setup> setups) {
        this.world = world;
        setup = setups.apply(world);
        world.trace(() -> shape + " " + setup);
        logs = RealLogs.underNewCluster(world, shape, setup);
        cluster = logs.cluster;
    }

    static Reach run(long seed, @Nullable Consumer<String> trace) {
        return run(new LogSimulation(new World(seed, trace), Setup::draw), false);
    }

    static Reach runInZones(long seed, @Nullable Consumer<String> trace) {
        LogSimulation simulation = new LogSimulation(new World(seed, trace), Setup::draw);
        simulation.logs.configureZones();
        simulation.cluster.nodes.forEach(Host::crash);
        simulation.cluster.nodes.forEach(Host::start);
        return run(simulation, false);
    }

    /** Something expires in every such run, and from some moment on it goes in rounds. */
    static Reach runWithRounds(long seed, @Nullable Consumer<String> trace) {
        return run(new LogSimulation(new World(seed, trace), Setup::drawExpiring), true);
    }

    /** An orchestrator restarts each node in turn, mostly on an empty disk, beside splits and kills. */
    static void runRolling(long seed, @Nullable Consumer<String> trace) {
        LogSimulation simulation = new LogSimulation(new World(seed, trace), Setup::draw);
        simulation.await("the ring is dealt out", simulation.cluster::isAtRest);
        if (!simulation.setup.hasSmallDisks()) {
            simulation.roll();
        }
    }

    private static Reach run(LogSimulation simulation, boolean withRounds) {
        simulation.await("the ring is dealt out", simulation.cluster::isAtRest);
        if (withRounds) {
            simulation.world.after(simulation.world.between(MS, 12 * SECOND), simulation.cluster::askForTheGate);
        }
        // Once repair is done the next disk may fail, which shows whether the copies were really made.
        do {
            simulation.strikeAndRecover();
        } while (simulation.world.chance(0.15));
        if (withRounds) {
            simulation.requireExpiry();
        }
        return new Reach(
                simulation.logs.moments.seen(),
                simulation.struck,
                simulation.logs.audit.acknowledgedEntries(),
                simulation.world.now());
    }

    void strikeAndRecover() {
        StorageNemesis nemesis = new StorageNemesis(logs, struck);
        runWithFaults(nemesis);
        requireRecovery(nemesis);
    }

    private void roll() {
        cluster.traffic.touchAll();
        cluster.traffic.start(world.between(100 * MS, 500 * MS), 0);
        Operator operator = new Operator(cluster, cluster.traffic.topics(), world.between(SECOND, 20 * SECOND));
        cluster.audit.expectCalmFrom(Long.MAX_VALUE);
        for (Machine machine : logs.machines()) {
            await("a restart may go on", this::isSafeToRoll);
            if (world.chance(0.7)) {
                machine.beforeNextStart(() -> machine.disk = logs.newDisk());
            }
            machine.host.crash();
            world.runFor(world.between(MS, 3 * SECOND));
            machine.host.start();
            if (world.chance(0.3)) {
                cluster.nemesis.strike(Nemesis.Fault.KILL, world.any(cluster.hosts()), world.between(MS, 3 * SECOND));
            }
        }
        operator.stop();
        cluster.traffic.stop();
        cluster.heal();
        requireRecovery(new StorageNemesis(logs, struck));
    }

    /** A model of {@code /rollz}, around the shipped count of copies. The store's members aren't simulated. */
    private boolean isSafeToRoll() {
        Table table = cluster.store.table();
        return haveAllJoined()
                && table.partitions().stream().allMatch(partition -> table.isLive(partition.owner()))
                && CopyReport.of(logs.audit.allLedgers(), table).problems().isEmpty();
    }

    private void runWithFaults(StorageNemesis nemesis) {
        cluster.traffic.touchAll();
        cluster.traffic.start(world.between(30 * MS, 500 * MS), 0);
        Operator operator = new Operator(cluster, cluster.traffic.topics(), world.between(SECOND, 20 * SECOND));
        if (world.chance(0.5)) {
            cluster.wire.setWeather(BackgroundFaults.draw(world));
        }
        world.trace(() -> cluster.wire.background().toString());
        cluster.nemesis.start(world.between(SECOND, 8 * SECOND));

        nemesis.start(world.between(400 * MS, 3 * SECOND));

        // An event of its own, since background work that is blocked keeps the world running beyond any limit.
        long duration = world.between(3 * SECOND, 12 * SECOND);
        world.after(duration, () -> {
            operator.stop();
            cluster.traffic.stop();
            nemesis.stop();
            logs.bucket.setTrouble(0);
            cluster.heal();
            cluster.audit.expectCalmFrom(Long.MAX_VALUE);
        });
        world.runFor(duration);
    }

    private void requireRecovery(StorageNemesis nemesis) {
        DiskOperator operator = new DiskOperator(logs, nemesis::tookSeveralDisksInUse);
        operator.start();
        await("every node joins", this::haveAllJoined);
        operator.stop();
        await("splits and failovers end", cluster::isAtRest);
        if (setup.hasSmallDisks()) {
            cluster.traffic.requireReadsAreServed(RECOVERY_BOUND);
            shortenRetention();
        }
        cluster.traffic.touchAll();
        await("every append is acknowledged", cluster.traffic::isDrained);
        cluster.settleAndReadBack();
        await("every ledger has three whole copies", this::isFullyReplicated);
        await("the bucket has answered", logs.bucket::isCalm);
        readEveryEntry();
    }

    /** Rounds must finish, so that every log but the live ones goes, and leaves the table's cut too. */
    private void requireExpiry() {
        shortenRetention();
        await("the logs of evicted nodes are gone", () -> {
            Table table = cluster.store.table();
            return table.rounds().gated()
                    && logs.audit.logIds().stream()
                            .allMatch(logId -> table.hasEvicted(logId)
                                    ? logs.audit.chainOf(logId).isSpent()
                                            && table.rounds().cut().of(logId) == 0
                                    : logs.audit.chainOf(logId).firstKept() > 0);
        });
    }

    /** What an operator does about full disks. Up to here, reads and failovers have had to do without room. */
    private void shortenRetention() {
        OperatorRequest shorten = new OperatorRequest.SetRetention(
                Setup.drawShortAge(world).toMillis(), Retention.UNLIMITED, true, "operator");
        await("the retention is shortened", () -> {
            boolean done = cluster.store.table().retention().age().compareTo(Setup.LONG_AGE) < 0;
            if (!done) {
                cluster.leader().request(shorten, answer -> {});
            }
            return done;
        });
    }

    private boolean haveAllJoined() {
        Table table = cluster.store.table();
        return logs.machines().stream().allMatch(machine -> {
            Member member = table.member(machine.host.id());
            return member != null
                    && member.live()
                    && machine.livingBookie()
                            .filter(bookie ->
                                    bookie.hasRunSince(member.incarnation().joinedAt()))
                            .isPresent();
        });
    }

    private boolean isFullyReplicated() {
        CopyReport report = CopyReport.of(logs.audit.allLedgers(), cluster.store.table());
        return report.shortLedgers() == 0 && report.unspreadLedgers() == 0 && !logs.health.isDamageLeft();
    }

    /** The audit checks the bytes of each, and any claim that one has expired. */
    private void readEveryEntry() {
        LogReader reader = logs.readerOf(world.any(cluster.nodes));
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (long logId : logs.audit.logIds()) {
            for (long entry = logs.audit.chainOf(logId).firstKept(); entry < logs.audit.readableEnd(logId); entry++) {
                reads.add(reader.readEntry(logId, entry)
                        .whenComplete((bytes, failure) -> world.require(
                                failure == null || Expired.caused(failure), () -> "unreadable: " + failure)));
            }
        }
        await("every entry is read", CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))::isDone);
    }

    private void await(String what, BooleanSupplier condition) {
        await(cluster, what, condition);
    }

    /** Tries the condition now and then, which costs far less than trying it after every step. */
    static void await(Cluster cluster, String what, BooleanSupplier condition) {
        World world = cluster.world;
        for (long end = world.now() + RECOVERY_BOUND; !condition.getAsBoolean(); world.runFor(POLL)) {
            world.require(
                    world.now() < end,
                    () -> "stuck: waited %d s until %s, with %s"
                            .formatted(
                                    RECOVERY_BOUND / SECOND,
                                    what,
                                    cluster.store.table().snapshot()));
        }
    }
}
