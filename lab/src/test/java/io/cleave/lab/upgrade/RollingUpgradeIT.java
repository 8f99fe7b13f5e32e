package io.cleave.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveClient;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Phase;
import io.cleave.lab.client.CheckedWriter;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.command.CleaveCommand;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.admin.api.StatusView;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows {@code docs/operating/upgrading.md} under load, between this version and a {@link NextVersion}. */
class RollingUpgradeIT {
    private static final List<String> THIS_VERSION = List.of();
    private static final String THIS_LEVEL = Integer.toString(FormatLevel.newest());
    private static final String NEXT_LEVEL = Integer.toString(NextVersion.LEVEL);
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final Path folder;
    private final List<String> nextVersion;
    private final LocalCluster cluster;

    RollingUpgradeIT(@TempDir Path folder) throws IOException {
        this.folder = folder;
        nextVersion = NextVersion.buildIn(folder.resolve("next"));
        cluster = LocalCluster.start(
                folder.resolve("cluster"),
                ClusterSpec.ofNodes(4)
                        .withRelief(true)
                        .withMachines(4)
                        .withStoreMembers(1)
                        .withCoordinators(2)
                        .with(Setting.LEASE, "3s"));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void everyAcknowledgedAppendSurvivesAnUpgradeItsRollbackAndTheRaise() throws Exception {
        List<String> topics =
                IntStream.range(0, 1000).mapToObj(i -> "topic-" + i).toList();
        try (CleaveClient client = CleaveClient.connect(cluster.bootstrapServers());
                CheckedWriter load = new CheckedWriter(client, topics)) {
            load.awaitProgress();
            upgradeAllWithoutRaising(load);
            rollBack(load);
            upgradeAndRaise(load);
            refuseTheOldVersion();
            load.finishAndCheck();
        }
        assertThat(cluster.processes()).noneMatch(ServerProcess::hasCrashed);
    }

    private void upgradeAllWithoutRaising(CheckedWriter load) {
        roll(cluster.nodes().subList(0, 2), nextVersion, load);
        await("the old lease holder meets the new message", () -> logged("an unknown kind of control message"));
        split();
        assertThat(status()).contains("level " + THIS_LEVEL + "; versions are mixed, and nodes 2, 3 and coordinator");
        assertThat(cleave(0, "node", "list"))
                .containsPattern("RING +FORMAT")
                .containsPattern("(?m)^1 .* live +\\S+ +\\d+ +" + NEXT_LEVEL + " ")
                .containsPattern("(?m)^2 .* live +\\S+ +\\d+ +" + THIS_LEVEL + " ");
        assertThat(cleave(1, "format", "raise", NEXT_LEVEL))
                .contains("nodes 2, 3", "only up to format level " + THIS_LEVEL);

        roll(cluster.nodes().subList(2, 4), nextVersion, load);
        ServerProcess last = leaseHolder();
        roll(cluster.coordinators().stream().filter(each -> !each.equals(last)).toList(), nextVersion, load);
        last.stop();
        await("the lease moves", () -> !leaseHolder().equals(last));
        last.start();
        String standby = "coordinator " + last.config().address(Setting.PEER_PORT) + " can read only";
        await("the old standby is heard", () -> cleave(0, "format", "show").contains(standby));
        assertThat(cleave(1, "format", "raise", NEXT_LEVEL)).contains(standby);
        roll(List.of(last), nextVersion, load);
        await(
                "all can read the next level",
                () -> cleave(0, "format", "show").contains("'cleave format raise " + NEXT_LEVEL + "'"));
    }

    private void rollBack(CheckedWriter load) {
        roll(cluster.coordinators(), THIS_VERSION, load);
        roll(cluster.nodes(), THIS_VERSION, load);
        await("nothing is mixed", () -> status().contains("format        level " + THIS_LEVEL + "\n"));
        assertThat(logged(NextVersion.WROTE_NEW_ENTRY)).isFalse();
    }

    private void upgradeAndRaise(CheckedWriter load) {
        roll(cluster.coordinators(), nextVersion, load);
        roll(cluster.nodes(), nextVersion, load);
        await("all can read the next level", () -> cluster.admin().format().readableByAll() == NextVersion.LEVEL);
        assertThat(cleave(0, "format", "raise", NEXT_LEVEL)).contains("writes format level " + NEXT_LEVEL);
        await(
                "every node writes the new format",
                () -> cluster.nodes().stream()
                        .noneMatch(node -> node.folder()
                                .logged(NextVersion.WROTE_NEW_ENTRY)
                                .isEmpty()));
        split();
        assertThat(cleave(1, "format", "raise", THIS_LEVEL)).contains("can't be lowered");
    }

    /** A node is stopped by the mark in its folder, and a process with an empty folder by the table. */
    private void refuseTheOldVersion() {
        ServerProcess node = cluster.node(1);
        node.kill();
        assertRefusesToStart(node, "data.dir data is at format level " + NEXT_LEVEL);
        await("an heir replays a log with both formats", () -> logged(NextVersion.READ_NEW_ENTRY));

        ServerProcess coordinator = cluster.coordinators().get(0);
        coordinator.stop();
        coordinator.emptyDisk();
        assertRefusesToStart(coordinator, "the cluster's table is at format level " + NEXT_LEVEL);

        String config = coordinator.folder().configFile().toString();
        assertThat(CleaveCommand.run(
                        1, List.of("table", "backup", folder.resolve("backup").toString(), "--config", config)))
                .contains("the cluster's table is at format level " + NEXT_LEVEL);
        cluster.awaitServing();
    }

    private void assertRefusesToStart(ServerProcess process, String reason) {
        process.setJvmOptions(THIS_VERSION);
        process.start();
        await(process + " stops by itself", process::hasCrashed);
        assertThat(process.folder().logged(reason))
                .singleElement()
                .asString()
                .startsWith("cleave: ")
                .contains("reads only up to level " + THIS_LEVEL);
        process.setJvmOptions(nextVersion);
        process.start();
    }

    /** Odd nodes are killed, so that the versions replay each other's logs as well as hand partitions over. */
    private void roll(List<ServerProcess> processes, List<String> version, CheckedWriter load) {
        for (ServerProcess process : processes) {
            int id = cluster.nodes().indexOf(process);
            if (id % 2 == 1) {
                process.kill();
            } else {
                process.stop();
            }
            process.setJvmOptions(version);
            process.start();
            int level = version.equals(THIS_VERSION) ? FormatLevel.newest() : NextVersion.LEVEL;
            await(process + " is back", () -> {
                StatusView status = cluster.admin().status();
                return status.healthy() && (id < 0 || status.nodes().get(id).newestFormatLevel() == level);
            });
            load.awaitProgress();
        }
    }

    private void split() {
        long id = Awaitility.await()
                .atMost(TIMEOUT)
                .ignoreException(AdminException.class)
                .until(() -> cluster.admin().startSplit(SplitOrder.of("busiest", 4, 0)), Objects::nonNull)
                .id();
        await("the split is done", () -> cluster.admin().split(id).phase() == Phase.DONE);
        await("the cluster is healthy", () -> cluster.admin().status().healthy());
    }

    private ServerProcess leaseHolder() {
        String holder = cluster.admin().status().leaseHolderAdmin();
        return cluster.coordinators().stream()
                .filter(each ->
                        each.config().address(Setting.ADMIN_PORT).toString().equals(holder))
                .findFirst()
                .orElseThrow();
    }

    private boolean logged(String text) {
        return cluster.processes().stream()
                .anyMatch(process -> !process.folder().logged(text).isEmpty());
    }

    /** Waits for exit code 0, as the guide's loop does, which a mix of versions must not prevent. */
    private String status() {
        return Awaitility.await()
                .atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(AssertionError.class)
                .until(() -> cleave(0, "status"), Objects::nonNull);
    }

    private String cleave(int exitCode, String... command) {
        return CleaveCommand.against(cluster, exitCode, command);
    }

    private static void await(String what, Callable<Boolean> condition) {
        Awaitility.await(what).atMost(TIMEOUT).until(condition);
    }
}
