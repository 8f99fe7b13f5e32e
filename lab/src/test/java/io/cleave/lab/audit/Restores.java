package io.cleave.lab.audit;

import com.google.common.collect.Streams;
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
    private final List<Ballast> ballast;
    private int count;

    Restores(LocalCluster cluster, FaultInjector injector, Evidence evidence, Path folder, List<Ballast> ballast) {
        this.cluster = cluster;
        this.injector = injector;
        this.evidence = evidence;
        this.folder = folder;
        this.ballast = ballast;
    }

    void moveTheStore() throws IOException {
        injector.awaitWhole();
        evidence.tell("everything is killed, and the store is moved");
        count++;
        stopAllButTheStore();
        injector.await("a backup is complete", () -> table("backup", file()).contains("complete"));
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
        List<int[]> backedUp = ballast.stream().map(Ballast::acknowledgedEnds).toList();
        long backupBeganAt = System.nanoTime();
        table("backup", file());
        evidence.tell("a backup is taken");
        meanwhile.run();
        ballast.forEach(Ballast::stopWriting);
        evidence.tell("the store is lost");
        stopAllButTheStore();
        evidence.restores.add(new Evidence.Restore(backupBeganAt, System.nanoTime()));
        restore("--accept-loss", started.get());
        Streams.forEachPair(ballast.stream(), backedUp.stream(), Ballast::resumeAfterRestore);
    }

    private void stopAllButTheStore() {
        List<ServerProcess> stopping = new ArrayList<>(cluster.coordinators());
        stopping.addAll(cluster.nodes());
        stopping.forEach(ServerProcess::kill);
        stopping.forEach(ServerProcess::awaitExit);
    }

    private void restore(String option, List<ServerProcess> nodes) throws IOException {
        cluster.processes().forEach(process -> process.reconfigure(Map.of(Setting.STORE_ROOT, "/restored-" + count)));
        table("restore", option, file())
                .lines()
                .filter(line -> !line.contains(" INFO "))
                .forEach(line -> evidence.tell("  " + line));
        // Otherwise the backup would hold back the expiry of kept records' old copies for good.
        table("forget-backup");
        nodes.forEach(ServerProcess::start);
        cluster.coordinators().forEach(ServerProcess::start);
        injector.await("it serves", () -> cluster.admin().status().serving());
    }

    private String file() {
        return folder.resolve("table-%d.backup".formatted(count)).toString();
    }

    private String table(String... arguments) throws IOException {
        List<String> all = new ArrayList<>(List.of("table"));
        all.addAll(List.of(arguments));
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
