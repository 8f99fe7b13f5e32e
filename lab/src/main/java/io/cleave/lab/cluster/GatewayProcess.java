package io.cleave.lab.cluster;

import io.cleave.core.ring.Address;
import io.cleave.lab.os.Proc;
import io.cleave.lab.os.Programs;
import io.cleave.lab.os.Signal;
import io.cleave.lab.os.Threads;
import io.cleave.server.security.KeyFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A gateway beside a {@link LocalCluster}'s clients, through all its lives. Any thread may use it. */
public final class GatewayProcess {
    /** What every gateway's name starts with. */
    public static final String PREFIX = "gateway-";

    private final GatewayFolder folder;
    private final LoopbackHosts ports = new LoopbackHosts();
    private final Host host = ports.claim("gateway");
    private final int port = host.kafkaPort();
    private final Function<List<String>, ProcessBuilder> command;
    private @Nullable Process process;
    private List<String> jvmOptions = List.of();
    private boolean retired;
    private double cpuOfEarlierLives;
    private double cpuOfThisLife;

    GatewayProcess(Path path, Supplier<List<Address>> nodes, @Nullable KeyFolder keys, Sizing sizing) {
        folder = new GatewayFolder(path);
        command = options -> folder.command(port, host.metricsPort(), nodes.get(), keys, sizing, options);
    }

    public String name() {
        return folder.path().getFileName().toString();
    }

    public Address address() {
        return new Address("127.0.0.1", port);
    }

    public Address metricsAddress() {
        return new Address("127.0.0.1", host.metricsPort());
    }

    public Path log() {
        return folder.log();
    }

    /** Added to the lab's own from its next start on. */
    public synchronized void setJvmOptions(List<String> options) {
        jvmOptions = List.copyOf(options);
    }

    /** Returns once it listens. Does nothing if it is running. */
    public void start() {
        Process started;
        synchronized (this) {
            if (retired || isRunning()) {
                return;
            }
            cpuOfEarlierLives += cpuOfThisLife;
            cpuOfThisLife = 0;
            started = Programs.startTied(command.apply(jvmOptions));
            process = started;
        }
        folder.awaitListening(started, port);
    }

    /** SIGKILL. Returns once it has gone. */
    public synchronized void kill() {
        cpuSeconds();
        signal(Signal.KILL);
        if (process != null) {
            Programs.exitCodeOf(process);
        }
    }

    /** SIGTERM. Returns once it has gone. */
    public synchronized void stop() {
        cpuSeconds();
        if (signal(Signal.TERMINATE)) {
            Programs.exitCodeOf(Objects.requireNonNull(process));
        }
    }

    /** SIGSTOP. Returns once that has taken hold. */
    public synchronized void pause() {
        if (signal(Signal.STOP)) {
            long pid = Objects.requireNonNull(process).pid();
            Threads.await(Duration.ofMinutes(1), Duration.ofMillis(1), () -> Proc.isStopped(pid));
        }
    }

    public synchronized void resume() {
        signal(Signal.CONTINUE);
    }

    public synchronized boolean isRunning() {
        return process != null && process.isAlive();
    }

    /** Of its latest life. */
    public synchronized long pid() {
        return Objects.requireNonNull(process).pid();
    }

    /** Over all its lives. */
    public synchronized double cpuSeconds() {
        if (process != null && process.isAlive()) {
            process.info().totalCpuDuration().ifPresent(cpu -> cpuOfThisLife = cpu.toMillis() / 1e3);
        }
        return cpuOfEarlierLives + cpuOfThisLife;
    }

    public synchronized double rssMib() {
        return process != null && process.isAlive() ? Proc.rssMib(process.pid()) : 0;
    }

    synchronized void retire() {
        retired = true;
        kill();
        ports.close();
    }

    private boolean signal(Signal signal) {
        return process != null && process.isAlive() && signal.send(process.pid());
    }
}
