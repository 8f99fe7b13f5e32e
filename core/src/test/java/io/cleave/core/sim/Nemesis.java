package io.cleave.core.sim;

import io.cleave.core.ring.Address;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/** Strikes at random times, and at the steps of the protocol. Each run uses only some kinds of fault. */
final class Nemesis {
    enum Fault {
        CRASH,
        /** A crash on a machine that lives, and so closes the process's connections. */
        KILL,
        /** A living process's connections are reset and refused, for a moment. */
        SEEM_KILLED,
        PAUSE,
        ISOLATE,
        CUT_ONE_WAY,
        CUT_FROM_COORDINATORS,
        CUT_FROM_STORE,
        CUT_FROM_LOGS,
        STORE_OUTAGE,
        FULL_RESTART
    }

    private static final List<Moment> HOUNDED = List.copyOf(EnumSet.range(Moment.PROGRESS_RECORDED, Moment.INHERITED));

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
    void start(long gap) {
        Stream.of(Fault.values()).filter(fault -> world.chance(0.5)).forEach(faults::add);
        // A cluster with everything broken at once only waits. It is while it is recovering that it can go wrong.
        mostAtOnce = (int) world.between(1, 8);
        repeat(gap);
        while (world.chance(0.5)) {
            hound(
                    world.any(HOUNDED),
                    world.chance(0.5) ? Fault.CRASH : world.any(faults),
                    world.random.nextDouble(0.2, 0.9));
        }
    }

    void stop() {
        striking = false;
    }

    /** Does the harm, and undoes it after {@code duration}. */
    void strike(Fault fault, Host victim, long duration) {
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
                sever(victim, Wire.STORE, remedies);
                if (world.chance(0.5)) {
                    sever(victim, Wire.LOGS, remedies);
                }
            }
            case CUT_ONE_WAY -> cutOneWay(victim.address(), world.any(hosts).address(), remedies);
            case CUT_FROM_COORDINATORS ->
                cluster.coordinators.forEach(other -> cutOneWay(victim.address(), other.address(), remedies));
            case CUT_FROM_STORE -> cutOneWay(victim.address(), Wire.STORE, remedies);
            case CUT_FROM_LOGS -> cutOneWay(victim.address(), Wire.LOGS, remedies);
            case STORE_OUTAGE -> hosts.forEach(host -> sever(host, Wire.STORE, remedies));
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

    private void repeat(long gap) {
        world.after(world.random.nextLong(2 * gap), () -> {
            if (striking) {
                if (world.chance(0.25)) {
                    strikeOneOf(cluster.hosts());
                } else {
                    aimAt(world.any(List.of(Moment.values())));
                }
                repeat(gap);
            }
        });
    }

    /**
     * The same fault at the same step again and again, which is how long lineages and repeated resumptions come about.
     */
    private void hound(Moment moment, Fault fault, double keenness) {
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
                : world.random.nextLong(8 * cluster.wire.weather().maxLatency());
    }

    /** Often long enough for an eviction, and often not. */
    private long anyDuration() {
        return world.chance(0.4)
                ? world.between(10 * World.MS, World.SECOND)
                : world.between(World.SECOND, 5 * World.SECOND);
    }

    private void aimAt(Moment moment) {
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
            aimAt(Moment.INHERITED); // The heir, too.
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
