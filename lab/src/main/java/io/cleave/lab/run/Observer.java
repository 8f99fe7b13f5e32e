package io.cleave.lab.run;

import io.cleave.core.metrics.ClusterWaits;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.Observations;
import io.cleave.lab.history.Observations.CoreUse;
import io.cleave.lab.history.Observations.HostTime;
import io.cleave.lab.history.Observations.WaitsSeen;
import io.cleave.lab.os.Proc;
import io.cleave.lab.os.Threads;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.config.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Gathers the {@link Observations} of one lab process. It asks the nodes for nothing: the kernel tells of their threads, and
 * the lease holder knows their stages from the heartbeats.
 */
final class Observer implements AutoCloseable {
    private static final long PROBE_EVERY = 500 * LabClock.MILLISECOND;

    /** With hundreds of servers a census takes long, so it may have only one part in so many of a core. */
    private static final int CENSUS_RESTS = 30;

    private static final double TICKS_PER_SECOND = 100;

    private final LocalCluster cluster;
    private final long from;
    private final long until;
    private final BareProbes probes;
    private final List<WaitsSeen> waits = new CopyOnWriteArrayList<>();
    private final List<HostTime> host = new CopyOnWriteArrayList<>();
    private final List<Thread> threads = new ArrayList<>();

    private interface Work {
        void run() throws InterruptedException;
    }

    Observer(LocalCluster cluster, long clockStart, long trafficEnd, PartRole duty) {
        this.cluster = cluster;
        from = Math.max(clockStart, LabClock.now());
        until = trafficEnd;
        probes = new BareProbes(cluster);
        if (from < until) {
            start(this::watchHost);
            start(() -> repeat(PROBE_EVERY, probes::timeRoundTrip));
            start(() -> repeat(PROBE_EVERY, probes::timeSync));
        }
        if (duty.operates()) {
            AdminClient admin = cluster.admin(Duration.ofMillis(900));
            start(() -> repeat(LabClock.SECOND, () -> askForWaits(admin)));
        }
    }

    /** Waits for the end of traffic. */
    Observations observations() throws InterruptedException {
        for (Thread thread : threads) {
            thread.join();
        }
        return new Observations(List.copyOf(host), List.copyOf(waits));
    }

    private void start(Work work) {
        threads.add(Threads.start("observer", () -> {
            try {
                work.run();
            } catch (InterruptedException closed) {
                Thread.currentThread().interrupt();
            }
        }));
    }

    private void repeat(long period, Runnable step) throws InterruptedException {
        for (long next = from + period; next <= until; next = Math.max(next + period, LabClock.now())) {
            LabClock.sleepUntil(next);
            step.run();
        }
    }

    private void askForWaits(AdminClient admin) {
        try {
            ClusterWaits told = admin.waits();
            if (!told.nodes().isEmpty()) {
                waits.add(WaitsSeen.of(told, LabClock.now()));
            }
        } catch (AdminException noLeaseHolder) {
            // Appends are then divided by the nearest answer, or not at all.
        }
    }

    private void watchHost() throws InterruptedException {
        LabClock.sleepUntil(from);
        long[] ticksBefore = Proc.machineTicks();
        Map<String, Long> stoppedBefore = stoppedMicros();
        ThreadCensus census = new ThreadCensus();
        for (long began = from; began < until; began = LabClock.now()) {
            census.read(roles());
            long rest = Math.max(LabClock.SECOND, CENSUS_RESTS * (LabClock.now() - began));
            LabClock.sleepUntil(Math.min(until, LabClock.now() + rest));
        }
        long[] ticks = Proc.machineTicks();
        double seconds = (double) (LabClock.now() - from) / LabClock.SECOND;
        census.read(roles());
        Map<String, Double> starved = new TreeMap<>();
        stoppedMicros()
                .forEach((machine, micros) ->
                        starved.put(machine, (micros - stoppedBefore.getOrDefault(machine, 0L)) / 1e6 / seconds));
        host.add(new HostTime(
                coresOf(ticksBefore, ticks, seconds),
                census.coresOver(seconds),
                starved,
                List.copyOf(probes.roundTrips),
                List.copyOf(probes.syncs)));
    }

    private static Map<CoreUse, Double> coresOf(long[] before, long[] after, double seconds) {
        Map<CoreUse, Double> cores = new TreeMap<>();
        for (int column = 0; column < Math.min(before.length, after.length); column++) {
            CoreUse use = switch (column) {
                case 3 -> CoreUse.IDLE;
                case 4 -> CoreUse.DISK;
                case 7 -> CoreUse.STOLEN;
                default -> CoreUse.BUSY;
            };
            cores.merge(use, (after[column] - before[column]) / TICKS_PER_SECOND / seconds, Double::sum);
        }
        return cores;
    }

    private Map<String, Long> stoppedMicros() {
        Map<String, Long> byMachine = new HashMap<>();
        cluster.nodes().stream()
                .filter(ServerProcess::isHere)
                .forEach(node -> byMachine.merge(node.machine(), node.withheldMicros(), Math::max));
        return byMachine;
    }

    /** Only nodes' threads are told apart. */
    private Map<Long, String> roles() {
        Map<Long, String> roles = new HashMap<>(Map.of(ProcessHandle.current().pid(), "(the lab and its clients)"));
        for (ServerProcess process : cluster.processes()) {
            if (process.isHere() && process.isRunning()) {
                roles.put(process.pid(), process.has(Role.NODE) ? "" : "(" + ThreadCensus.kindOf(process.name()) + ")");
            }
        }
        cluster.gateways().stream()
                .filter(GatewayProcess::isRunning)
                .forEach(gateway -> roles.put(gateway.pid(), "(gateway)"));
        return roles;
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
