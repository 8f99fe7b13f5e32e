package io.cleave.lab.cluster;

import io.cleave.core.Invariant;
import io.cleave.core.ring.Address;
import io.cleave.lab.agent.SlowSyncs;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.os.Affinity;
import io.cleave.lab.os.Folders;
import io.cleave.lab.os.Heaps;
import io.cleave.lab.os.LabException;
import io.cleave.lab.os.Proc;
import io.cleave.lab.os.Programs;
import io.cleave.lab.os.Signal;
import io.cleave.lab.os.Threads;
import io.cleave.server.config.Config;
import io.cleave.server.config.Role;
import io.cleave.server.config.Setting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node, coordinator or store member of a {@link LocalCluster}, through all its lives. Any thread may use it.
 *
 * <p>One that lives on another machine is only a stand-in. It notes what is done to it, which that machine's part of
 * the lab is doing to the real one at the same time, so that all parts go on choosing the same victims.
 */
public final class ServerProcess {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final ServerFolder folder;

    private final Sizing sizing;

    private final boolean here;
    private final boolean founding;

    private volatile Host host;
    private volatile Config config;
    private @Nullable Process process;
    private List<Integer> cores = List.of();
    private List<String> jvmOptions = List.of();
    private List<ProcessHandle> stoppedChildren = List.of();
    private boolean killed;
    private boolean retired;
    private int pauses;
    private int withheld;
    private long withheldSince;
    private long withheldMicros;
    private Duration syncDelay = Duration.ZERO;
    private int lives;
    private double cpuOfEarlierLives;
    private double cpuOfThisLife;

    /** @param founding whether its first start is also the cluster's */
    ServerProcess(Path cluster, Layout.Place place, Sizing sizing, boolean here, boolean founding) {
        this.here = here;
        this.founding = founding;
        this.folder = here
                ? ServerFolder.create(cluster, place.name(), place.settings())
                : new ServerFolder(cluster.resolve(place.name()));
        this.host = place.host();
        this.sizing = sizing;
        this.config = here ? folder.config() : place.config();
        if (here) {
            SlowSyncs.reset(folder.path());
        }
    }

    public String name() {
        return folder.name();
    }

    public ServerFolder folder() {
        return folder;
    }

    public Host host() {
        return host;
    }

    public Config config() {
        return config;
    }

    /** The first of a store member's four ports, which is the one for clients. */
    public Address storeAddress() {
        return config.addresses(Setting.STORE_MEMBERS).get(config.number(Setting.STORE_ID) - 1);
    }

    public boolean isHere() {
        return here;
    }

    /** Empty unless it is a node or a bookie. */
    public String machine() {
        return config.text(Setting.NODE_MACHINE);
    }

    /** Empty if the cluster has none. */
    public String zone() {
        return config.text(Setting.NODE_ZONE);
    }

    public boolean has(Role role) {
        return config.roles().contains(role);
    }

    /** Added to the lab's own from its next start on, for example to run it from another class path. */
    public synchronized void setJvmOptions(List<String> options) {
        jvmOptions = List.copyOf(options);
    }

    /** Returns at once, and does nothing if it is running. Only its very first start founds a store. */
    public synchronized void start() {
        start(founding && lives == 0);
    }

    /** Starts a store member as an operator would who took the cluster for a new one. */
    public synchronized void startFounding() {
        start(true);
    }

    private void start(boolean found) {
        if (retired || isRunning()) {
            return;
        }
        awaitExit();
        if (here) {
            process = Programs.startTied(folder.command(host.enter(), sizing, found, jvmOptions));
            confine(cores);
        }
        killed = false;
        pauses = 0;
        lives++;
        cpuOfEarlierLives += cpuOfThisLife;
        cpuOfThisLife = 0;
    }

    /** For its later lives. Kill it first. */
    synchronized void move(Host to, Map<Setting, String> changed) {
        host = to;
        reconfigure(changed);
    }

    /** For its later lives. */
    public synchronized void reconfigure(Map<Setting, String> changed) {
        Map<Setting, String> settings = new EnumMap<>(config.given());
        settings.putAll(changed);
        config = new Layout.Place(name(), host, settings).config();
        if (here) {
            folder.writeConfig(settings);
        }
    }

    /** Holds it to these cores, in later lives too. */
    synchronized void confine(List<Integer> allowed) {
        cores = allowed;
        if (process != null && !cores.isEmpty()) {
            Affinity.confine(process.pid(), cores);
        }
    }

    /** SIGKILL. Returns at once; whatever needs the process gone waits for that. */
    public synchronized void kill() {
        killed |= signal(Signal.KILL) || !here;
    }

    /** SIGTERM, on which a node hands its partitions over. Returns once it has exited. */
    public void stop() {
        Process stopping;
        synchronized (this) {
            killed |= signal(Signal.TERMINATE);
            stopping = process;
        }
        if (stopping != null) {
            Programs.exitCodeOf(stopping);
        }
    }

    /** Stops it with its sentinel, as a machine's pause does, so it wakes to its clients' connections and requests. */
    public synchronized void pause() {
        pauseAlone();
        if (process != null && stoppedChildren.isEmpty()) {
            stoppedChildren = process.children().toList();
            stoppedChildren.forEach(child -> Signal.STOP.send(child.pid()));
        }
    }

    /** SIGSTOP. Pauses may overlap, and it runs again when each has been resumed. */
    public synchronized void pauseAlone() {
        pauses++;
        signal(Signal.STOP);
    }

    /** Pauses it and waits until that has taken hold. On a busy machine its threads run on for a while after the signal. */
    public void freeze() {
        pause();
        if (!Threads.await(TIMEOUT, Duration.ofMillis(1), this::isStill)) {
            throw new LabException(name() + " didn't stop");
        }
    }

    public synchronized void resume() {
        if (pauses > 0 && --pauses == 0 && withheld == 0) {
            signal(Signal.CONTINUE);
        }
    }

    /** Stops it until {@link #release}, as a busy host would. It doesn't count as paused, since other parts can't know of this. */
    public synchronized void withhold() {
        if (withheld++ == 0) {
            withheldSince = LabClock.now();
        }
        signal(Signal.STOP);
    }

    public synchronized void release() {
        if (--withheld == 0) {
            withheldMicros += LabClock.now() - withheldSince;
            if (pauses == 0) {
                signal(Signal.CONTINUE);
            }
        }
    }

    /** In all the stops that are over. */
    public synchronized long withheldMicros() {
        return withheldMicros;
    }

    /** Delays add up, and a negative one takes one back. It must have been started with {@link SlowSyncs#jvmOptions}. */
    public synchronized void delaySyncs(Duration more) {
        syncDelay = syncDelay.plus(more);
        if (here) {
            SlowSyncs.setDelay(folder.path(), syncDelay);
        }
    }

    /** Whether it has been started and is neither killed nor dead. It may be paused. */
    public synchronized boolean isRunning() {
        return !killed && (here ? process != null && process.isAlive() : lives > 0);
    }

    public synchronized boolean isPaused() {
        return pauses > 0 && isRunning();
    }

    /** Whether it ended without being killed by the lab. */
    public synchronized boolean hasCrashed() {
        return process != null && !killed && !process.isAlive();
    }

    /** Of its latest life, which must have begun on this machine. */
    public synchronized long pid() {
        return Objects.requireNonNull(process).pid();
    }

    /** How often it has been started. */
    public synchronized int lives() {
        return lives;
    }

    /** Copies its disk as a crash would leave it, which stops it for a moment. */
    public void saveDisk() {
        if (!here) {
            return;
        }
        freeze();
        try {
            Folders.copy(folder.data(), folder.oldData());
        } finally {
            resume();
        }
    }

    /** Puts back what {@link #saveDisk} copied, or nothing if it never did. Kill it first. */
    public synchronized void rollBackDisk() {
        emptyDisk();
        if (Files.exists(folder.oldData())) {
            Folders.copy(folder.oldData(), folder.data());
        }
    }

    /** Kill it first. */
    public synchronized void emptyDisk() {
        Invariant.check(!isRunning(), "the disk of a running process can't be changed");
        awaitExit();
        Folders.delete(folder.data());
    }

    /** Over all its lives. A life that has ended counts up to the last call of this. */
    public synchronized double cpuSeconds() {
        if (process != null && process.isAlive()) {
            process.info().totalCpuDuration().ifPresent(cpu -> cpuOfThisLife = cpu.toMillis() / 1e3);
        }
        return cpuOfEarlierLives + cpuOfThisLife;
    }

    /** What is left of the heap after a full collection, which asking causes. 0 if it can't be measured. */
    public double liveHeapMib() {
        Process running;
        synchronized (this) {
            running = isRunning() ? process : null;
        }
        return running == null ? 0 : Heaps.liveMib(running.pid());
    }

    public synchronized double rssMib() {
        return process != null && isRunning() ? Proc.rssMib(process.pid()) : 0;
    }

    /** Kills it for good, so that a restart that is still on its way leaves nothing running. */
    synchronized void retire() {
        retired = true;
        kill();
    }

    synchronized void deleteData() {
        emptyDisk();
        Folders.delete(folder.oldData());
        Folders.delete(folder.scratch());
    }

    public synchronized void awaitExit() {
        if (process != null) {
            Programs.exitCodeOf(process);
        }
    }

    private synchronized boolean isStill() {
        return process == null || Proc.isStopped(process.pid());
    }

    private boolean signal(Signal signal) {
        boolean isSent = process != null && process.isAlive() && signal.send(process.pid());
        if (signal == Signal.CONTINUE || signal == Signal.KILL) {
            stoppedChildren.stream().filter(ProcessHandle::isAlive).forEach(child -> Signal.CONTINUE.send(child.pid()));
            stoppedChildren = List.of();
        }
        return isSent;
    }

    @Override
    public String toString() {
        return name();
    }
}
