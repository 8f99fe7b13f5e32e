package io.cleave.lab.audit;

import io.cleave.core.ring.Address;
import io.cleave.core.table.FormatLevel;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.os.Programs;
import io.cleave.lab.os.Threads;
import io.cleave.lab.upgrade.Build;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What the operator of an {@link UpgradeAudit} does. A step that doesn't come to its end throws. */
final class UpgradeSteps {
    private static final Duration TIMEOUT = Duration.ofSeconds(120);

    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

    private final LocalCluster cluster;
    private final Path keys;
    private final Build old;
    private final Workers clients;
    private final Evidence evidence;
    private final AdminClient admin;
    private final Random random;

    UpgradeSteps(LocalCluster cluster, Path keys, Build old, Workers clients, Evidence evidence, long seed) {
        this.cluster = cluster;
        this.keys = keys;
        this.old = old;
        this.clients = clients;
        this.evidence = evidence;
        admin = cluster.admin(Duration.ofSeconds(3));
        random = new Random(seed);
    }

    /** One process at a time, in any order. Some are killed, so that the builds also replay each other's logs. */
    void rollTo(Build build) {
        List<Runnable> restarts = new ArrayList<>();
        List<ServerProcess> processes = new ArrayList<>(cluster.processes());
        Collections.shuffle(processes, random);
        boolean kill = false;
        for (ServerProcess process : processes) {
            boolean isNode = cluster.nodes().contains(process);
            kill = isNode ? !kill : kill;
            boolean killed = isNode && kill;
            restarts.add(() -> restart(process, build, killed));
        }
        // The second gateway is never upgraded, since the raise doesn't wait for gateways.
        restarts.add(
                random.nextInt(restarts.size()),
                () -> restart(cluster.gateways().get(0), build));
        for (Runnable restart : restarts) {
            restart.run();
            awaitHealthy();
            awaitEveryClient();
        }
    }

    private void restart(ServerProcess process, Build build, boolean killed) {
        evidence.tell("%s is %s, and starts as %s".formatted(process, killed ? "killed" : "stopped", build.name()));
        if (killed) {
            process.kill();
        } else {
            process.stop();
        }
        process.setJvmOptions(build.jvmOptions());
        process.start();
    }

    private void restart(GatewayProcess gateway, Build build) {
        evidence.tell("%s is killed, and starts as %s".formatted(gateway.name(), build.name()));
        checkIsRunning(gateway);
        gateway.kill();
        gateway.setJvmOptions(build.jvmOptions());
        gateway.start();
    }

    void expectLevel(int level) {
        int found = cluster.admin().format().level();
        if (found != level) {
            evidence.complain("wrong level: %d instead of %d".formatted(found, level));
        }
    }

    void raiseLevel() {
        await("all can read the newest level", () -> admin.format().readableByAll() == FormatLevel.newest());
        evidence.tell("the level is raised");
        cluster.admin().raiseFormatLevel(FormatLevel.newest());
        awaitEveryClient();
    }

    /** Meanwhile an heir replays the node's log, which has entries of both levels. */
    void refuseTheOldBuild() {
        ServerProcess node = Workers.any(cluster.nodes(), random);
        restart(node, old, true);
        if (!Threads.await(TIMEOUT, Duration.ofMillis(100), node::hasCrashed)
                || node.folder()
                        .logged("is at format level " + FormatLevel.newest())
                        .isEmpty()) {
            throw new IllegalStateException("the old build wasn't refused at " + node);
        }
        node.setJvmOptions(Build.THIS.jvmOptions());
        node.start();
        awaitHealthy();
    }

    void restartAll() {
        evidence.tell("every process is killed");
        cluster.processes().forEach(ServerProcess::kill);
        cluster.processes().forEach(ServerProcess::start);
        awaitHealthy();
    }

    /** Programs that were built with the old client go on working, and so do scripts. */
    void useTheOldCommands() {
        cluster.gateways().forEach(this::checkIsRunning);
        List<String> client = List.of(
                "--bootstrap", cluster.bootstrapServers(),
                "--client-token-file", keys.resolve("client.token").toString());
        runOld(List.of("topic", "consume", ValueSource.COLD.get(0), "--group", "old-command"), client);
        runOld(List.of("topic", "create", "crowd-of-the-old-command", "--partitions", "3"), client);
        runOld(List.of("topic", "describe", "crowd-of-the-old-command"), client);
        runOld(List.of("group", "list"), client);
        runOld(List.of("node", "list"), List.of());
        runOld(List.of("split", "list"), List.of());
    }

    private void runOld(List<String> words, List<String> options) {
        List<String> command = new ArrayList<>(List.of(Programs.java()));
        command.addAll(old.jvmOptions());
        command.add("io.cleave.cli.Cleave");
        command.addAll(words);
        command.addAll(options);
        command.addAll(List.of(
                "--admin",
                        cluster.adminAddresses().stream().map(Address::toString).collect(Collectors.joining(",")),
                "--ca", keys.resolve("ca.pem").toString(),
                "--token-file", keys.resolve("operator.token").toString(),
                "--timeout", "60s"));
        Programs.run(command, "");
    }

    /** As the guide's loop waits for {@code cleave status}. */
    private void awaitHealthy() {
        cluster.awaitServing();
        await("the cluster is healthy", () -> admin.status().healthy());
    }

    /** Clients repeat what is refused, so otherwise a mix of builds that can't serve some request would go unnoticed. */
    private void awaitEveryClient() {
        long since = System.nanoTime();
        Supplier<List<String>> unserved = () -> clients.withoutProgressSince(since);
        if (!Threads.await(
                PROGRESS_TIMEOUT, Duration.ofMillis(100), () -> unserved.get().isEmpty())) {
            evidence.complain("not served: " + unserved.get());
        }
    }

    private void checkIsRunning(GatewayProcess gateway) {
        if (!gateway.isRunning()) {
            evidence.complain(gateway.name() + " exited by itself");
        }
    }

    void await(String what, BooleanSupplier condition) {
        if (!Threads.await(TIMEOUT, Duration.ofMillis(100), () -> holds(condition))) {
            throw new IllegalStateException(
                    "waited in vain until " + what + ": " + admin.status().problems());
        }
    }

    private boolean holds(BooleanSupplier condition) {
        cluster.processes().stream().filter(ServerProcess::hasCrashed).findAny().ifPresent(process -> {
            throw new IllegalStateException(process + " exited by itself");
        });
        try {
            return condition.getAsBoolean();
        } catch (AdminException away) {
            return false;
        }
    }
}
