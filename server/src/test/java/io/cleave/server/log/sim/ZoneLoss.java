package io.cleave.server.log.sim;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.sim.Cluster;
import io.cleave.core.sim.ClusterShape;
import io.cleave.core.sim.Host;
import io.cleave.core.sim.Nemesis;
import io.cleave.core.sim.Operator;
import io.cleave.core.sim.World;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.retention.CopyReport;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One run: a cluster with records is given zones, loses one under traffic and splits, and gets it back with its disks or without. */
final class ZoneLoss {
    private static final long BOUND = 90 * World.SECOND;
    private static final long BEFORE_A_SECOND_COPY_IS_ASKED = 99 * World.MS;
    private static final long ENTRIES_READ = 192;

    private final World world;
    private final RealLogs logs;
    private final Cluster cluster;

    ZoneLoss(long seed, @Nullable Consumer<String> trace) {
        this(seed, trace, 6, 9);
    }

    ZoneLoss(long seed, @Nullable Consumer<String> trace, int fewestNodes, int mostNodes) {
        world = new World(seed, trace);
        int nodes = world.random.nextInt(fewestNodes, mostNodes + 1);
        ClusterShape shape = new ClusterShape(
                nodes,
                world.random.nextInt(fewestNodes, nodes + 1),
                2,
                nodes,
                20,
                Duration.ZERO,
                new NodeSettings(Duration.ofMillis(1), 16 << 10, Duration.ofSeconds(3), 16),
                new CoordinatorSettings(Duration.ofSeconds(1), Duration.ofSeconds(10), Duration.ofSeconds(30), nodes));
        logs = RealLogs.underNewCluster(
                world, shape, new Setup(Retention.DEFAULT, Duration.ofSeconds(5), 1 << 30, false));
        cluster = logs.cluster;
    }

    void run() {
        List<Machine> zone = loseAZone();
        await(
                "ended ledgers have three copies in the two zones",
                () -> report(ledger -> !ledger.isOpen()).shortLedgers() == 0);

        boolean keptDisks = world.chance(0.5);
        for (Machine machine : zone) {
            if (!keptDisks) {
                machine.beforeNextStart(() -> machine.disk = logs.newDisk());
            }
            machine.host.start();
        }
        await("the zone has its copies back", this::isSpread);
        cluster.settleAndReadBack();
    }

    /** With one zone down, machines of the others restart, and then a second zone is lost. Either zone's return must be enough. */
    void runWithFurtherFaults() {
        List<Machine> first = loseAZone();
        List<Machine> rest =
                logs.machines().stream().filter(each -> !first.contains(each)).toList();
        String restarted = world.any(rest).host.machine();
        boolean all = world.chance(0.3);
        List<Machine> struck = rest.stream()
                .filter(each -> all || each.host.machine().equals(restarted))
                .toList();
        crashUnderTraffic(struck);
        startAndServe(struck);

        List<Machine> second = machinesOf(RealLogs.zoneOf(world.any(rest).host.machine()));
        crashUnderTraffic(second);
        boolean firstReturnsFirst = world.chance(0.5);
        startAndServe(firstReturnsFirst ? first : second);
        startAndServe(firstReturnsFirst ? second : first);
        await("the zones have their copies back", this::isSpread);
    }

    /** For four nodes. Two zones are evicted, and the third one's nodes restart in turn. The second zone's return must be enough. */
    void runWithRestartsInTheLastZone() {
        spreadOverZones();
        List<Machine> machines = logs.machines();
        for (int node : List.of(2, 1)) {
            cluster.settleAndReadBack();
            world.runFor(5 * World.SECOND);
            cluster.nemesis.strike(Nemesis.Fault.KILL, machines.get(node).host, 100 * BOUND);
            await(
                    "it is evicted",
                    () -> !Objects.requireNonNull(cluster.store.table().member(node))
                            .live());
        }
        for (int node : List.of(3, 0)) {
            cluster.nemesis.strike(Nemesis.Fault.KILL, machines.get(node).host, World.SECOND);
            world.runFor(12 * World.SECOND);
        }
        startAndServe(List.of(machines.get(1)));
    }

    /** A zone falls silent. A first read of any log there, as an heir makes it, must go to another zone. */
    void runWithAReadAfterTheLoss() {
        spreadOverZones();
        cluster.traffic.start(20 * World.MS, 0);
        await(
                "each copy of a log has its turn to be read first",
                () -> longLog().isPresent());
        long logId = longLog().orElseThrow();
        String lost = cluster.store.table().zoneOf(Incarnation.ofLog(logId).node());
        Machine heir = world.any(logs.machines().stream()
                .filter(each -> !machinesOf(lost).contains(each))
                .toList());
        machinesOf(lost).forEach(machine -> cluster.nemesis.strike(Nemesis.Fault.PAUSE, machine.host, BOUND));

        CompletableFuture<?> read = CompletableFuture.allOf(LongStream.range(0, Ledger.COPIES)
                .mapToObj(turn -> logs.readerOf(heir.host).readEntry(logId, turn * ENTRIES_READ / Ledger.COPIES))
                .toArray(CompletableFuture<?>[]::new));
        world.runFor(BEFORE_A_SECOND_COPY_IS_ASKED);
        world.require(read.isDone() && !read.isCompletedExceptionally(), () -> "a read waits for the lost zone");
    }

    private Optional<Long> longLog() {
        return cluster.store.table().members().stream()
                .map(member -> member.incarnation().logId())
                .filter(logId -> logs.audit.readableEnd(logId) > ENTRIES_READ)
                .findFirst();
    }

    private void crashUnderTraffic(List<Machine> machines) {
        cluster.traffic.start(100 * World.MS, 0);
        world.runFor(world.between(World.SECOND, 2 * World.SECOND));
        machines.forEach(machine -> machine.host.crash());
        world.runFor(world.between(World.MS, 15 * World.SECOND));
    }

    private void startAndServe(List<Machine> machines) {
        machines.forEach(machine -> machine.host.start());
        cluster.traffic.stop();
        cluster.traffic.touchAll();
        await("every append is acknowledged", cluster.traffic::isDrained);
        cluster.settleAndReadBack();
    }

    private void spreadOverZones() {
        await("the ring is dealt out", cluster::isAtRest);
        cluster.traffic.touchAll();
        await("the first appends are acknowledged", cluster.traffic::isDrained);
        logs.configureZones();
        cluster.restartEverything();
        cluster.audit.expectCalmFrom(Long.MAX_VALUE);
        await("the old ledgers are spread", this::isSpread);
    }

    private List<Machine> loseAZone() {
        spreadOverZones();
        List<Machine> zone = machinesOf("zone" + world.random.nextInt(3));
        loseUnderTraffic(zone);
        cluster.settleAndReadBack();
        return zone;
    }

    private void loseUnderTraffic(List<Machine> zone) {
        cluster.traffic.start(100 * World.MS, 0);
        Operator operator = new Operator(cluster, cluster.traffic.topics(), World.SECOND);
        world.runFor(world.between(3 * World.SECOND, 5 * World.SECOND));
        operator.stop();
        await("the operator's drains and restarts are over", this::isSpread);
        zone.forEach(machine -> machine.host.crash());
        world.after(
                3 * World.SECOND,
                () -> world.require(
                        zone.stream().noneMatch(this::ownsAnything), () -> "partitions still wait for the zone"));
        world.runFor(4 * World.SECOND);
    }

    private boolean ownsAnything(Machine machine) {
        return cluster.store.table().partitions().stream()
                .anyMatch(partition -> partition.owner().node() == machine.host.id());
    }

    private List<Machine> machinesOf(String zone) {
        return logs.machines().stream()
                .filter(machine -> RealLogs.zoneOf(machine.host.machine()).equals(zone))
                .toList();
    }

    private boolean isSpread() {
        Table table = cluster.store.table();
        return table.members().stream()
                        .allMatch(member -> member.live()
                                && !member.draining()
                                && !member.info().zone().isEmpty())
                && cluster.nodes.stream().allMatch(Host::isRunning)
                && report(ledger -> true).problems().isEmpty()
                && logs.audit.allLedgers().stream()
                        .allMatch(ledger -> ledger.copies().size() == Ledger.COPIES
                                && ledger.nodes().stream()
                                                .map(table::zoneOf)
                                                .distinct()
                                                .count()
                                        == Ledger.COPIES);
    }

    private CopyReport report(Predicate<Ledger> which) {
        return CopyReport.of(logs.audit.allLedgers().stream().filter(which).toList(), cluster.store.table());
    }

    private void await(String what, BooleanSupplier condition) {
        for (long end = world.now() + BOUND; !condition.getAsBoolean(); world.runFor(100 * World.MS)) {
            world.require(
                    world.now() < end, () -> "stuck: waited until %s, with %s".formatted(what, report(ledger -> true)));
        }
    }
}
