package io.cleave.lab.fault;

import io.cleave.lab.agent.SlowSyncs;
import io.cleave.lab.bookkeeper.StockRole;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.Readdressing;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.net.Party;
import io.cleave.lab.net.VirtualNetwork;
import io.cleave.lab.os.Programs;
import io.cleave.lab.os.Signal;
import io.cleave.lab.workload.Action;
import io.cleave.lab.workload.Event;
import io.cleave.lab.workload.StolenCores;
import io.cleave.lab.workload.Target;
import io.cleave.lab.workload.Workload;
import io.cleave.server.config.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a workload's faults ready to strike a local cluster. */
public final class Faults {
    private final LocalCluster cluster;
    private final @Nullable VirtualNetwork network;

    /** @param network needed only for the actions for which {@link #needsSandbox} says so */
    public Faults(LocalCluster cluster, @Nullable VirtualNetwork network) {
        this.cluster = cluster;
        this.network = network;
        Signal.NONE.send(ProcessHandle.current().pid());
    }

    /** Pausing the clients stops the lab itself, which a terminal would mistake for Ctrl-Z outside a sandbox. */
    public static boolean needsSandbox(Action action) {
        return action instanceof Action.Cut
                || action instanceof Action.Slow
                || action instanceof Action.Throttle
                || (action instanceof Action.Kill kill && kill.silent())
                || (action instanceof Action.RestartAll restart && restart.cutFromStore() > 0)
                || (action instanceof Action.Pause pause && pause.target() == Target.CLIENTS);
    }

    /** What the servers must be started with for these events. Files that they need go into {@code folder}. */
    public static List<String> jvmOptions(List<Event> events, Path folder) {
        return events.stream().anyMatch(event -> event.action() instanceof Action.SlowDisk)
                ? SlowSyncs.jvmOptions(folder)
                : List.of();
    }

    /** Starves the machines as the workload's stolen_cores says, from the start of the warm-up to the end of the traffic. */
    public Starvation stealCores(Workload workload, long clockStart) {
        StolenCores stolen = workload.cluster().stolenCores();
        long from = clockStart - LabClock.micros(workload.traffic().warmup());
        long until = clockStart + LabClock.micros(workload.traffic().duration());
        Starvation starvation = new Starvation(workload.seed());
        for (int machine : stolen.byMachine().keySet()) {
            if (cluster.machine(machine).stream().anyMatch(ServerProcess::isHere)) {
                starvation.add(
                        () -> cluster.machine(machine),
                        now -> now < from || now >= until
                                ? 1
                                : stolen.shareOf(machine, (now - from) / LabClock.SECOND));
            }
        }
        starvation.begin();
        return starvation;
    }

    /** Copies the disks that some action may later roll back. One at a time, since each process stops for its copy. */
    public void saveDisks(List<Event> events) {
        Set<Role> roles = EnumSet.noneOf(Role.class);
        for (Event event : events) {
            if (event.action() instanceof Action.Kill kill && kill.disk() == Action.Disk.OLD) {
                roles.addAll(
                        switch (kill.target()) {
                            case STORE, STORE_LEADER, STORE_FOLLOWER -> List.of(Role.STORE);
                            case SOURCE,
                                    SOURCE_MACHINE,
                                    DESTINATION,
                                    HOT_OWNER,
                                    HOT_MACHINE,
                                    HOT_COPY,
                                    HOT_RELAY,
                                    NODE,
                                    MACHINE,
                                    BOOKIE -> List.of(Role.NODE);
                            case COORDINATOR -> List.of(Role.COORDINATOR);
                            case ZONE, SOURCE_ZONE, COORDINATOR_ZONE, STORE_LEADER_ZONE, ALL, CLIENTS ->
                                List.of(Role.values());
                        });
            }
        }
        cluster.processes().stream()
                .filter(process -> roles.stream().anyMatch(process::has)
                        || (roles.contains(Role.NODE) && process.folder().is(StockRole.BOOKIE)))
                .forEach(ServerProcess::saveDisk);
    }

    /** Changes nothing. Empty if nobody plays the target's part just now, as while the store elects a leader. */
    public Optional<Fault> aim(Action action, RoleAssignment assignment, long seed) {
        return aim(action, new Victims(cluster, assignment, seed), seed)
                .map(fault -> new Fault(fault.detail() + assignment.hot().note(), fault.strike(), fault.repairs()));
    }

    private Optional<Fault> aim(Action action, Victims victims, long seed) {
        if (action instanceof Action.Pause pause) {
            return pause.target() == Target.CLIENTS
                    ? Optional.of(pauseClients(pause.length()))
                    : running(victims.of(pause.target())).map(party -> pause(party, pause));
        } else if (action instanceof Action.Starve starve) {
            return running(victims.of(starve.target())).map(party -> starve(party, starve, seed));
        } else if (action instanceof Action.SlowDisk slow) {
            return running(victims.withTheirBookies(victims.of(slow.target()))).map(party -> slowDisk(party, slow));
        } else if (action instanceof Action.Kill kill) {
            Party target = victims.of(kill.target());
            return running(kill.disk() == Action.Disk.KEPT ? target : victims.withTheirBookies(target))
                    .map(party -> kill.silent() ? silenced(kill(party, kill), party, victims) : kill(party, kill));
        } else if (action instanceof Action.Readdress readdress) {
            return running(victims.of(readdress.target()))
                    .map(party -> readdress(victims.withPartner(party), readdress.length()));
        } else if (action instanceof Action.Cut cut) {
            return cut(victims, cut);
        } else if (action instanceof Action.Slow slow) {
            return slow(victims, slow);
        } else if (action instanceof Action.Throttle throttle) {
            return running(victims.of(throttle.target()))
                    .map(party -> lasting(
                            party + ", to " + throttle.mbitPerSecond() + " Mbit/s",
                            network().throttle(party, throttle.mbitPerSecond()),
                            throttle.length()));
        } else if (action instanceof Action.RollingRestart rolling) {
            return Optional.of(new RollingRestart(cluster).fault(rolling.gap()));
        }
        return Optional.of(restartAll(victims, (Action.RestartAll) action));
    }

    private static Optional<Party> running(Party party) {
        return Optional.of(Party.of(party.processes().stream()
                        .filter(ServerProcess::isRunning)
                        .toList()))
                .filter(running -> !running.isEmpty());
    }

    private static Fault pause(Party party, Action.Pause pause) {
        return new Fault(
                party.toString(),
                each(party, pause.target().isWholeMachines() ? ServerProcess::pause : ServerProcess::pauseAlone),
                List.of(new Fault.Repair(pause.length(), each(party, ServerProcess::resume))));
    }

    private static Fault starve(Party party, Action.Starve starve, long seed) {
        Starvation starvation = new Starvation(seed);
        starvation.addAll(party.processes(), starve.share());
        return new Fault(
                party + ", running for " + starve.share() + " of the time",
                starvation::begin,
                List.of(new Fault.Repair(starve.length(), starvation::close)));
    }

    private static Fault slowDisk(Party party, Action.SlowDisk slow) {
        return new Fault(
                party + ", each sync by " + slow.delay().toMillis() + " ms",
                each(party, process -> process.delaySyncs(slow.delay())),
                List.of(new Fault.Repair(
                        slow.length(),
                        each(party, process -> process.delaySyncs(slow.delay().negated())))));
    }

    /** The clients live in this process, so another one stops and wakes it, after a moment to note the time. */
    private static Fault pauseClients(Duration length) {
        long self = ProcessHandle.current().pid();
        String script =
                "sleep 0.05; kill -STOP %d; sleep %s; kill -CONT %d".formatted(self, length.toMillis() / 1e3, self);
        return new Fault(
                "the clients",
                () -> Programs.startTied(new ProcessBuilder("sh", "-c", script)),
                List.of(new Fault.Repair(length, () -> {})));
    }

    private static Fault kill(Party party, Action.Kill kill) {
        Runnable strike = each(party, ServerProcess::kill);
        Duration length = kill.length();
        if (length == null) {
            return new Fault(party + ", for good", strike, List.of());
        }
        Runnable restart = each(party, process -> {
            switch (kill.disk()) {
                case EMPTY -> process.emptyDisk();
                case OLD -> process.rollBackDisk();
                case KEPT -> {}
            }
            process.start();
        });
        String detail = party + ", disk " + kill.disk().name().toLowerCase(Locale.ROOT);
        return new Fault(detail, strike, List.of(new Fault.Repair(length, restart)));
    }

    /** Nobody hears the victims' connections close, or gets a refusal, until they start again. */
    private Fault silenced(Fault kill, Party party, Victims victims) {
        VirtualNetwork.Disturbance cut = network().cut(party, victims.of(Target.ALL), false);
        Runnable strike = () -> {
            cut.begin().run();
            kill.strike().run();
        };
        return new Fault(
                kill.detail() + ", silently",
                strike,
                kill.repairs().stream()
                        .flatMap(restart -> Stream.of(
                                new Fault.Repair(restart.after(), cut.end()),
                                new Fault.Repair(Duration.ZERO, restart.step())))
                        .toList());
    }

    /** From now on, and for the processes that there are now. The clients are in no zone. */
    public void delayBetweenZones(Duration delay) {
        Party all = Party.of(cluster.processes());
        cluster.processes().stream().collect(Collectors.groupingBy(ServerProcess::zone)).values().stream()
                .map(Party::of)
                .forEach(zone -> network()
                        .slow(zone, all.without(zone), delay, 0)
                        .begin()
                        .run());
    }

    private static Fault readdress(Party party, Duration length) {
        Runnable restart = () -> {
            Readdressing.rotate(party.processes());
            party.processes().forEach(ServerProcess::start);
        };
        return new Fault(
                party + ", to swap addresses",
                each(party, ServerProcess::kill),
                List.of(new Fault.Repair(length, restart)));
    }

    private Optional<Fault> cut(Victims victims, Action.Cut cut) {
        Party target = victims.of(cut.target());
        Party from = victims.of(cut.from());
        // Beside another target, "all" means all the others: a machine that is cut off still reaches itself.
        if (cut.from() == Target.ALL && cut.target() != Target.ALL) {
            from = from.without(target);
        } else if (cut.target() == Target.ALL && cut.from() != Target.ALL) {
            target = target.without(from);
        }
        if (target.isEmpty() || from.isEmpty()) {
            return Optional.empty();
        }
        String detail = target + (cut.oneWay() ? " to " : " from ") + from + (cut.oneWay() ? ", one way" : "");
        return Optional.of(lasting(detail, network().cut(target, from, cut.oneWay()), cut.length()));
    }

    private Optional<Fault> slow(Victims victims, Action.Slow slow) {
        Party target = victims.of(slow.target());
        if (target.isEmpty()) {
            return Optional.empty();
        }
        String detail = "%s, by %d ms, losing %s".formatted(target, slow.delay().toMillis(), slow.loss());
        return Optional.of(lasting(
                detail, network().slow(target, victims.of(Target.ALL), slow.delay(), slow.loss()), slow.length()));
    }

    private Fault restartAll(Victims victims, Action.RestartAll restart) {
        // Who is running is settled only by the strike: a process that is down then stays as its own fault left it.
        Party all = victims.of(Target.ALL);
        List<ServerProcess> killed = new CopyOnWriteArrayList<>();
        Runnable strike = each(all, process -> {
            if (process.isRunning()) {
                process.kill();
                killed.add(process);
            }
        });
        List<Fault.Repair> repairs = new ArrayList<>(
                List.of(new Fault.Repair(restart.length(), () -> killed.forEach(ServerProcess::start))));
        if (restart.cutFromStore() == 0) {
            return new Fault("every process", strike, repairs);
        }
        Party cutOff = victims.shareOfNodes(restart.cutFromStore());
        VirtualNetwork.Disturbance cut = network().cut(cutOff, victims.of(Target.STORE), false);
        repairs.add(0, new Fault.Repair(Duration.ZERO, cut.begin()));
        repairs.add(new Fault.Repair(restart.cutFor(), cut.end()));
        return new Fault("every process; " + cutOff + " cut from the store", strike, repairs);
    }

    private static Fault lasting(String detail, VirtualNetwork.Disturbance disturbance, Duration length) {
        return new Fault(detail, disturbance.begin(), List.of(new Fault.Repair(length, disturbance.end())));
    }

    private static Runnable each(Party party, Consumer<ServerProcess> deed) {
        return () -> party.processes().forEach(deed);
    }

    private VirtualNetwork network() {
        return Objects.requireNonNull(network, "this cluster is not on a network that can be disturbed");
    }
}
