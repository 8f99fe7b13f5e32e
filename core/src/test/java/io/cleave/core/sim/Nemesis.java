package io.cleave.core.sim;

import io.cleave.core.ring.Address;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/** Strikes at random times, and at the steps of the protocol. Each run uses only some kinds of fault. */
public final class Nemesis {
    public enum Fault {
        CRASH,
        /** A crash on a machine that lives, and so closes the process's connections. */
        KILL,
        /** A living process's connections are reset and refused, for a moment. */
        SEEM_KILLED,
        PAUSE,
        ISOLATE,
        /** All the nodes of a machine are cut off at once, often with the lease holder, whose lease is then taken early. */
        SILENCE_MACHINE,
        CUT_ONE_WAY,
        CUT_FROM_COORDINATORS,
        CUT_FROM_STORE,
        CUT_FROM_LOGS,
        STORE_OUTAGE,
        FULL_RESTART
    }

    private static final List<ProtocolStep> HOUNDED =
            List.copyOf(EnumSet.range(ProtocolStep.PROGRESS_RECORDED, ProtocolStep.INHERITED));

    private static final List<ProtocolStep> WHILE_CONTINUING =
            List.copyOf(EnumSet.range(ProtocolStep.SEALED, ProtocolStep.CONTINUED_AGAIN));

    private final Cluster cluster;
    private final World world;
    private final List<Fault> faults = new ArrayList<>(List.of(Fault.CRASH));
    private boolean striking = true;
    private int mostAtOnce;
    private int underWay;

    Nemesis(Cluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
    }

    /** @param gap the mean time between faults */
    public void start(long gap) {
        Stream.of(Fault.values()).filter(fault -> world.chance(0.5)).forEach(faults::add);
        // A cluster with everything broken at once only waits. It is while it is recovering that it can go wrong.
        mostAtOnce = (int) world.between(1, 8);
        repeat(gap);
        while (world.chance(0.5)) {
            // One new owner after another dies before it has rewritten what it serves.
            hound(
                    world.any(WHILE_CONTINUING),
                    world.chance(0.7) ? Fault.KILL : world.any(faults),
                    world.random.nextDouble(0.2, 0.9));
        }
        while (world.chance(0.5)) {
            hound(
                    world.any(HOUNDED),
                    world.chance(0.5) ? Fault.CRASH : world.any(faults),
                    world.random.nextDouble(0.2, 0.9));
        }
    }

    boolean isAtWork() {
        return striking && mostAtOnce > 0;
    }

    void stop() {
        striking = false;
    }

    /** Does the harm, and undoes it after {@code duration}. */
    public void strike(Fault fault, Host victim, long duration) {
        world.trace(() -> "FAULT " + fault + " " + victim);
        List<Runnable> remedies = new ArrayList<>();
        List<Host> hosts = cluster.hosts();
        switch (fault) {
            case CRASH -> {
                victim.crash();
                remedies.add(victim::start);
            }
            case KILL -> {
                victim.crash();
                cluster.showVanishing(victim);
                remedies.add(victim::start);
            }
            case SEEM_KILLED -> cluster.showVanishing(victim);
            case PAUSE -> {
                victim.pause();
                remedies.add(victim::resume);
            }
            case ISOLATE -> {
                hosts.stream()
                        .filter(other -> other != victim)
                        .forEach(other -> sever(victim, other.address(), remedies));
                sever(victim, SimulatedNetwork.STORE, remedies);
                if (world.chance(0.5)) {
                    sever(victim, SimulatedNetwork.LOGS, remedies);
                }
            }
            case SILENCE_MACHINE -> silenceMachineOf(victim, remedies);
            case CUT_ONE_WAY -> cutOneWay(victim.address(), world.any(hosts).address(), remedies);
            case CUT_FROM_COORDINATORS ->
                cluster.coordinators.forEach(other -> cutOneWay(victim.address(), other.address(), remedies));
            case CUT_FROM_STORE -> cutOneWay(victim.address(), SimulatedNetwork.STORE, remedies);
            case CUT_FROM_LOGS -> cutOneWay(victim.address(), SimulatedNetwork.LOGS, remedies);
            case STORE_OUTAGE -> hosts.forEach(host -> sever(host, SimulatedNetwork.STORE, remedies));
            case FULL_RESTART ->
                hosts.forEach(host -> {
                    host.crash();
                    if (world.chance(0.5)) {
                        cluster.showVanishing(host);
                    }
                    world.after(world.random.nextLong(duration), host::start);
                });
        }
        underWay++;
        remedies.add(() -> underWay--);
        world.after(duration, () -> remedies.forEach(Runnable::run));
    }

    /** Half the time it still reaches the store and the logs, so the holder and the nodes go on working. */
    private void silenceMachineOf(Host victim, List<Runnable> remedies) {
        NodeHost node = victim instanceof NodeHost struck ? struck : world.any(cluster.nodes);
        List<Host> silent = new ArrayList<>(cluster.nodes.stream()
                .filter(other -> other.machine().equals(node.machine()))
                .toList());
        if (victim != node || world.chance(0.3)) {
            CoordinatorHost holder = cluster.leader();
            long fence = cluster.store.table().leader().fence();
            List<Host> beside = List.copyOf(silent);
            silent.add(holder);
            // The candidates notice after a while, by when the machine may be back.
            cluster.coordinators.stream()
                    .filter(candidate -> candidate != holder)
                    .forEach(candidate -> world.after(
                            world.between(World.MS, World.SECOND), () -> candidate.findsHolderSilent(fence, beside)));
        }
        List<Address> others = new ArrayList<>(cluster.hosts().stream()
                .filter(host -> !silent.contains(host))
                .map(Host::address)
                .toList());
        if (world.chance(0.5)) {
            others.addAll(List.of(SimulatedNetwork.STORE, SimulatedNetwork.LOGS));
        }
        silent.forEach(host -> others.forEach(other -> sever(host, other, remedies)));
    }

    private void repeat(long gap) {
        world.after(world.random.nextLong(2 * gap), () -> {
            if (striking) {
                if (world.chance(0.25)) {
                    strikeOneOf(cluster.hosts());
                } else {
                    aimAt(world.any(List.of(ProtocolStep.values())));
                }
                repeat(gap);
            }
        });
    }

    /**
     * The same fault at the same step again and again, which is how long lineages and repeated resumptions come about.
     */
    private void hound(ProtocolStep moment, Fault fault, double keenness) {
        cluster.moments.atNext(moment, concerned -> {
            hound(moment, fault, keenness);
            long duration = fault == Fault.CRASH || fault == Fault.KILL
                    ? world.between(World.MS, 2 * World.SECOND)
                    : anyDuration();
            world.after(anyDelay(), () -> {
                if (mayStrike() && world.chance(keenness)) {
                    strike(fault, world.any(concerned), duration);
                }
            });
        });
    }

    private boolean mayStrike() {
        return striking && underWay < mostAtOnce;
    }

    private long anyDelay() {
        return world.chance(0.4)
                ? 0
                : world.random.nextLong(8 * cluster.wire.background().maxLatency());
    }

    /** Often long enough for an eviction, and often not. */
    private long anyDuration() {
        return world.chance(0.4)
                ? world.between(10 * World.MS, World.SECOND)
                : world.between(World.SECOND, 5 * World.SECOND);
    }

    private void aimAt(ProtocolStep moment) {
        cluster.moments.atNext(moment, concerned -> {
            List<Host> victims = world.chance(0.2) ? List.of(cluster.leader()) : concerned;
            world.after(anyDelay(), () -> strikeOneOf(victims));
        });
    }

    private void strikeOneOf(List<Host> victims) {
        if (!mayStrike()) {
            return;
        }
        strike(world.any(faults), world.any(victims), anyDuration());
        if (world.chance(0.3)) {
            aimAt(ProtocolStep.INHERITED); // The heir, too.
        } else if (world.chance(0.2)) {
            world.after(world.between(World.MS, World.SECOND), () -> strikeOneOf(victims));
        }
    }

    private void sever(Host host, Address other, List<Runnable> remedies) {
        remedies.add(cluster.wire.cut(host.address(), other));
        remedies.add(cluster.wire.cut(other, host.address()));
    }

    private void cutOneWay(Address one, Address other, List<Runnable> remedies) {
        remedies.add(world.chance(0.5) ? cluster.wire.cut(one, other) : cluster.wire.cut(other, one));
    }
}
