package io.cleave.lab.audit;

import io.cleave.cli.Cleave;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.os.Programs;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Backs the table up and restores it under a new root, as docs/operating/backup.md says. */
final class Restores {
    private final LocalCluster cluster;
    private final FaultInjector injector;
    private final Evidence evidence;
    private final Path folder;
    private int count;

    Restores(LocalCluster cluster, FaultInjector injector, Evidence evidence, Path folder) {
        this.cluster = cluster;
        this.injector = injector;
        this.evidence = evidence;
        this.folder = folder;
    }

    void moveTheStore() throws IOException {
        injector.awaitWhole();
        evidence.tell("everything is killed, and the store is moved");
        count++;
        stopAllButTheStore();
        injector.await("a backup is complete", () -> table("backup").contains("complete"));
        restore("--stayed-stopped", cluster.nodes());
        injector.awaitWhole();
    }

    /** What is acknowledged between the backup and the restore may be lost. */
    void loseTheStoreAfter(Runnable meanwhile) throws IOException {
        loseTheStoreAfter(meanwhile, cluster::nodes);
    }

    /** The nodes that are added meanwhile stay stopped. */
    void loseTheStoreAfterGrowth(Runnable meanwhile) throws IOException {
        List<ServerProcess> listed = cluster.nodes();
        loseTheStoreAfter(meanwhile, () -> listed);
    }

    private void loseTheStoreAfter(Runnable meanwhile, Supplier<List<ServerProcess>> started) throws IOException {
        injector.awaitWhole();
        count++;
        table("backup");
        evidence.tell("a backup is taken");
        meanwhile.run();
        evidence.tell("the store is lost");
        stopAllButTheStore();
        restore("--accept-loss", started.get());
    }

    private void stopAllButTheStore() {
        List<ServerProcess> stopping = new ArrayList<>(cluster.coordinators());
        stopping.addAll(cluster.nodes());
        stopping.forEach(ServerProcess::kill);
        stopping.forEach(ServerProcess::awaitExit);
    }

    private void restore(String option, List<ServerProcess> nodes) throws IOException {
        cluster.processes().forEach(process -> process.reconfigure(Map.of(Setting.STORE_ROOT, "/restored-" + count)));
        table("restore", option)
                .lines()
                .filter(line -> !line.contains(" INFO "))
                .forEach(line -> evidence.tell("  " + line));
        nodes.forEach(ServerProcess::start);
        cluster.coordinators().forEach(ServerProcess::start);
        injector.await("it serves", () -> cluster.admin().status().serving());
    }

    private String table(String... arguments) throws IOException {
        List<String> all = new ArrayList<>(List.of("table"));
        all.addAll(List.of(arguments));
        all.add(folder.resolve("table-%d.backup".formatted(count)).toString());
        all.addAll(List.of("--config", cluster.node(0).folder().configFile().toString()));
        List<String> command = Programs.likeThisJvm(List.of("-XX:TieredStopAtLevel=1"), Cleave.class, all);
        Process process = Programs.startTied(new ProcessBuilder(command).redirectErrorStream(true));
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (Programs.exitCodeOf(process) != 0) {
            throw new IOException("cleave %s failed: %s".formatted(all, output));
        }
        return output;
    }
}
