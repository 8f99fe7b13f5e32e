package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.rollback.EpochChange;
import io.cleave.core.sim.Stores.Location;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The setting for one of an operator's mistakes: a cluster that verifies its store, under traffic, splits and the
 * ordinary faults, among which are restarts of the store. All of it is drawn from the seed.
 */
final class StoreSimulation {
    final World world;
    final Cluster cluster;
    final Stores stores;

    /** Whether there are faults besides the mistake. They can delay anything for any time. */
    final boolean hasFaults;

    private final @Nullable Operator operator;
    private boolean healed;

    /** Hosts that can't reach anything until they {@link #end} their absence. */
    final class Absence {
        private final List<Runnable> remedies = new ArrayList<>();

        void end() {
            remedies.forEach(Runnable::run);
            remedies.clear();
        }
    }

    StoreSimulation(long seed, @Nullable Consumer<String> trace) {
        world = new World(seed, trace);
        ClusterShape shape = ClusterShape.draw(world);
        world.trace(shape::toString);
        cluster = Cluster.verifyingItsStore(world, shape);
        stores = cluster.stores;
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        startTraffic();
        operator = world.chance(0.85)
                ? new Operator(cluster, cluster.traffic.topics(), world.between(100 * MS, SECOND))
                : null;
        hasFaults = world.chance(0.7);
        if (hasFaults) {
            cluster.wire.setWeather(BackgroundFaults.draw(world));
            cluster.nemesis.start(world.between(300 * MS, 3 * SECOND));
            restartStoresNowAndThen(world.between(2 * SECOND, 20 * SECOND));
        }
        runForUpTo(4 * SECOND);
    }

    void runForUpTo(long most) {
        world.runFor(world.between(most / 30, most));
    }

    List<FollowingHost> hosts() {
        return Stream.<FollowingHost>concat(cluster.nodes.stream(), cluster.coordinators.stream())
                .toList();
    }

    List<NodeHost> nodesCountedOnBy(Table table) {
        return table.members().stream()
                .map(Member::incarnation)
                .filter(incarnation -> !table.isBuried(incarnation))
                .map(cluster::hostOf)
                .toList();
    }

    <T> List<T> some(List<? extends T> choices, int count) {
        List<T> shuffled = new ArrayList<>(choices);
        Collections.shuffle(shuffled, new Random(world.random.nextLong()));
        return List.copyOf(shuffled.subList(0, count));
    }

    /** Each host is crashed, paused or left running. */
    Absence sendAway(List<? extends Host> hosts) {
        Absence absence = isolate(hosts);
        for (Host host : hosts) {
            if (world.chance(0.3)) {
                host.crash();
                absence.remedies.add(host::start);
            } else if (world.chance(0.5)) {
                host.pause();
                absence.remedies.add(host::resume);
            }
        }
        return absence;
    }

    /** Each host is crashed. Starting it does no harm, so the ordinary faults and their remedies can go on. */
    Absence switchOff(List<? extends Host> hosts) {
        Absence absence = isolate(hosts);
        for (Host host : hosts) {
            host.crash();
            absence.remedies.add(host::start);
        }
        return absence;
    }

    Absence cutFromStore(List<? extends Host> hosts) {
        Absence absence = new Absence();
        for (Host host : hosts) {
            absence.remedies.add(cluster.wire.cut(host.address(), SimulatedNetwork.STORE));
            absence.remedies.add(cluster.wire.cut(SimulatedNetwork.STORE, host.address()));
        }
        return absence;
    }

    Absence isolate(List<? extends Host> hosts) {
        Absence absence = cutFromStore(hosts);
        for (Host host : hosts) {
            for (Host other : cluster.hosts()) {
                absence.remedies.add(cluster.wire.cut(host.address(), other.address()));
                absence.remedies.add(cluster.wire.cut(other.address(), host.address()));
            }
        }
        return absence;
    }

    /** Stops the store and starts it with that data, under the running hosts or at a full restart. */
    void restartStoreWith(FakeStore data) {
        stores.stop(Location.FIRST);
        if (world.chance(0.4)) {
            cluster.nemesis.strike(Nemesis.Fault.FULL_RESTART, cluster.leader(), world.between(10 * MS, 3 * SECOND));
        }
        runForUpTo(SECOND);
        stores.start(Location.FIRST, data);
    }

    /** Takes the copy for the true store from now on, and gives up what clients were told so far. */
    void goOnFrom(FakeStore copy) {
        cluster.traffic.giveUpTopics();
        cluster.fakeLogs().giveUpHistory();
        cluster.store.takeDataOf(copy);
        stores.start(Location.FIRST, cluster.store);
    }

    /** @param margin how far the lost history may have gone beyond what the store has been told */
    void beginEpoch(long margin) {
        FakeStore store = cluster.store;
        Table first = new Table(
                EpochChange.after(store.table().snapshot(), store.record().newestMissing(), margin));
        cluster.meanings.epochBegan(first);
        store.beginEpoch(first);
        stores.expectObjection(false);
    }

    /** Once every host has restarted for the new epoch, what is acknowledged must be kept again. */
    void resumeInNewEpoch() {
        heal();
        // Hosts restart for the epoch when they hear of it, which makes evictions that no fault explains.
        cluster.audit.expectCalmFrom(Long.MAX_VALUE);
        long epoch = cluster.store.table().tableEpoch();
        cluster.await(
                "every host is in the new epoch",
                () -> hosts().stream().allMatch(host -> host.table().tableEpoch() == epoch),
                Cluster.RECOVERY_BOUND);
        startTraffic();
        runForUpTo(2 * SECOND);
    }

    /** Begins no more of the ordinary faults. Absences last. */
    void stopFaults() {
        cluster.nemesis.stop();
        cluster.wire.setWeather(BackgroundFaults.FAIR);
    }

    boolean isHealed() {
        return healed;
    }

    void heal() {
        if (!healed && operator != null) {
            operator.stop();
        }
        healed = true;
        cluster.heal();
    }

    /** The cluster must recover by itself, with all that was acknowledged, and then get through ordinary restarts. */
    void finish() {
        heal();
        cluster.settleAndReadBack();
        cluster.await(
                "every host has confirmed the store",
                () -> hosts().stream().allMatch(host -> host.store.isAtLeast(StoreClient.Trust.CONFIRMED)),
                Cluster.RECOVERY_BOUND);
        if (world.chance(0.3)) {
            Stream.of(Location.values()).forEach(stores::restart);
            cluster.restartEverything();
            cluster.settleAndReadBack();
        }
    }

    private void startTraffic() {
        cluster.traffic.touchAll();
        cluster.traffic.start(world.between(30 * MS, SECOND), 0);
    }

    private void restartStoresNowAndThen(long gap) {
        world.after(world.random.nextLong(2 * gap), () -> {
            if (!healed) {
                Stream.of(Location.values()).forEach(stores::restart);
                restartStoresNowAndThen(gap);
            }
        });
    }

    List<NodeHost> nodesCountedOnAroundAMove(Table table) {
        return table.members().stream()
                .filter(member -> !member.draining() || !table.isBuried(member.incarnation()))
                .map(member -> cluster.nodes.get(member.id()))
                .toList();
    }
}
