package io.cleave.lab.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.report.Report;
import io.cleave.lab.workload.Workload;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.CommitView;
import io.cleave.server.admin.api.PolicyOrder;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.admin.api.SplitView;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What operators and the policy do to a running cluster, with every append held to the promises by the checker. */
@Timeout(300)
class MaintenanceIT {
    private static final Workload WORKLOAD = Workload.parse("""
            cluster: {nodes: 4, machines: 4, store_members: 1, coordinators: 1, partitions: 8}
            topics: {count: 3000, hot: [{topics: 2000, share: 0.8}]}
            traffic: {rate: 1000, warmup: 0s, duration: 25s, producers: 4, tailed_topics: 20}
            """);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void splittingMergingMovingAndDrainingLoseNothing() throws Exception {
        underLoad(cluster -> {
            AdminClient admin = cluster.admin();
            admin.setPolicy(new PolicyOrder(650, 0, 2000L, null, null, null));
            eventually(() -> admin.splits().stream().anyMatch(split -> split.phase() == Phase.DONE));
            admin.setPolicy(PolicyOrder.OFF);
            SplitView split = admin.splits().get(0);
            assertThat(split.requestedBy()).isEqualTo(Policy.NAME);

            long upper = split.children().get(1).partition();
            finish(
                    admin.startMerge(SplitOrder.whole(
                            Long.toString(split.children().get(0).partition()), upper)),
                    admin);
            int host = finish(admin.startMove(SplitOrder.whole("busiest", null)), admin)
                    .children()
                    .get(0)
                    .node();

            admin.drain(host, true);
            eventually(() -> admin.status().nodes().get(host).partitions() == 0
                    && admin.status().openSplits() == 0
                    && admin.copies().draining().equals(Map.of(host, 0)));
            cluster.node(host).kill();
            cluster.node(host).emptyDisk();
        });
    }

    @Test
    void nodesThatAreRestartedHandOverFirstAndAreFilledAgain() throws Exception {
        underLoad(cluster -> {
            AdminClient admin = cluster.admin();
            for (int id : List.of(0, 1)) {
                ServerProcess node = cluster.node(id);
                node.stop();
                node.start();
                eventually(() -> admin.status().nodes().get(id).live());
            }
            eventually(() -> admin.status().nodes().stream().allMatch(node -> node.partitions() > 0));

            assertThat(admin.history(1000, false).stream().map(CommitView::why))
                    .noneMatch(why -> why.contains("passed to"))
                    .filteredOn(why -> why.contains("has handed everything over"))
                    .hasSize(2);
        });
    }

    private void underLoad(Consumer<LocalCluster> maintenance) throws Exception {
        try (RunningCluster stage = RunningCluster.start(
                WORKLOAD, ClusterSpec.of(WORKLOAD.cluster()).withRelief(false), folder)) {
            // Records are read back only after the maintenance, however long that takes on this machine.
            CompletableFuture<Void> done = CompletableFuture.runAsync(() -> {
                eventually(() -> stage.cluster().admin().status().topics()
                        >= WORKLOAD.topics().count());
                maintenance.accept(stage.cluster());
            });
            ProgressLog waiting = line -> {
                if (line.startsWith("reading")) {
                    done.join();
                }
            };
            LabRun run = new LabRun(WORKLOAD, stage, waiting, folder.resolve("history"));
            RunRecord record = run.record();
            done.join();
            Report report = run.check(record);

            assertThat(report.exitCode()).as(report.summary()).isZero();
            assertThat(stage.cluster().processes()).noneMatch(ServerProcess::hasCrashed);
        }
    }

    private static SplitView finish(SplitView started, AdminClient admin) {
        eventually(() -> !admin.split(started.id()).phase().isOpen());
        assertThat(admin.split(started.id()).ending()).startsWith("completed");
        return admin.split(started.id());
    }

    private static void eventually(Callable<Boolean> condition) {
        await().atMost(Duration.ofSeconds(90)).until(condition);
    }
}
