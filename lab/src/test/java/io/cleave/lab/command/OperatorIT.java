package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.cli.Cleave;
import io.cleave.client.CleaveClient;
import io.cleave.core.Release;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Phase;
import io.cleave.lab.client.CheckedWriter;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.admin.api.Json;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.SplitView;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands against real processes, while a client writes and checks every append. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OperatorIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final LocalCluster cluster;
    private final CleaveClient client;

    OperatorIT(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        cluster = LocalCluster.start(
                folder,
                ClusterSpec.ofNodes(4)
                        .withMachines(4)
                        .withStoreMembers(1)
                        .withCoordinators(2)
                        .withPartitions(8));
        client = CleaveClient.connect(cluster.bootstrapServers());
    }

    @BeforeEach
    void awaitCalm() {
        cluster.awaitServing();
        await().atMost(TIMEOUT)
                .during(Duration.ofMillis(500))
                .until(() -> cluster.admin().status().openSplits() == 0);
    }

    @AfterAll
    void stop() {
        client.close();
        List<ServerProcess> crashed =
                cluster.processes().stream().filter(ServerProcess::hasCrashed).toList();
        cluster.close();
        assertThat(crashed).isEmpty();
    }

    @Test
    void aSplitIsPlannedSteeredFinishedAndUndone() throws Exception {
        try (CheckedWriter writer = writer("steered")) {
            PartitionView parent = partitionOf("steered-0");
            SplitView plan = split("split start " + parent.id() + " --ways 3 --dry-run");
            assertThat(plan.children()).hasSize(3);
            assertThat(cluster.admin().splits()).noneMatch(split -> split.parent() == parent.id());

            String start = "split start " + parent.id() + " --topics-per-s 1 --hold --key once";
            long id = split(start).id();
            assertThat(split(start).id()).isEqualTo(id);
            split("split pace " + id + " 0");
            await().atMost(TIMEOUT).until(() -> cluster.admin().split(id).progress() > 0.9);
            assertThat(cleave("split show " + id).succeeded().output()).contains("held before cutover");
            split("split release " + id);
            assertThat(cleave("split wait " + id).succeeded().output()).contains("write pause");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(cleave("split show " + id).output())
                            .containsPattern("during .* ms\\Rafter .* ms"));
            assertThat(cleave("split show " + id + " -o json").output()).contains("\"pause_micros\"", "\"during\"");
            assertThat(cleave("top").succeeded().output()).contains("P99", "S marks a split");
            assertThat(cleave("split abort " + id)).satisfies(refusal("too late"));

            List<SplitView.ChildView> halves = cluster.admin().split(id).children();
            split("partition merge %d %d --wait"
                    .formatted(halves.get(0).partition(), halves.get(1).partition()));
            PartitionView merged = partitionOf("steered-0");
            assertThat(merged.first() + merged.last()).isEqualTo(parent.first() + parent.last());
            assertThat(cleave("ring history").succeeded().output()).contains("cutover of split " + id);
            writer.awaitProgress();
            writer.finishAndCheck();
        }
    }

    @Test
    void aHotTopicIsFoundIsolatedAndMoved() throws Exception {
        try (CheckedWriter writer = writer("hot")) {
            await().atMost(TIMEOUT)
                    .until(() -> cleave("top -n 1").succeeded().output().contains("hot-0 "));
            long parent = partitionOf("hot-0").id();
            // The load of the test before this one has to fade first.
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(cleave("split start " + parent + " --dry-run")
                                    .output())
                            .contains("--isolate hot-0"));
            assertThat(split("split start " + parent + " --isolate hot-0 --wait")
                            .children())
                    .filteredOn(SplitView.ChildView::moves)
                    .singleElement()
                    .satisfies(child -> assertThat(child.topics()).isOne());

            PartitionView alone = partitionOf("hot-0");
            int to = (alone.owner() + 1) % 4;
            split("partition move %d --to %d --wait".formatted(alone.id(), to));
            assertThat(cleave("topic locate hot-0").succeeded().output()).containsPattern("(?m)^node +" + to + ",");
            writer.awaitProgress();
            writer.finishAndCheck();
        }
    }

    @Test
    void anAbortedSplitLeavesItsPartitionServing() throws Exception {
        try (CheckedWriter writer = writer("aborted")) {
            PartitionView parent = partitionOf("aborted-1");
            long id = split("split start " + parent.id() + " --hold").id();
            assertThat(cleave("split start " + parent.id())).satisfies(refusal("split " + id));
            assertThat(split("split abort " + id).phase()).isEqualTo(Phase.ABORTED);
            assertThat(cleave("split wait " + id).exitCode()).isOne();
            assertThat(partitionOf("aborted-1").epoch()).isEqualTo(parent.epoch());
            writer.awaitProgress();
            writer.finishAndCheck();
        }
    }

    @Test
    void aNodeIsDrainedRestartedAndFilledAgain() throws Exception {
        try (CheckedWriter writer = writer("rolled")) {
            assertThat(cleave("node drain 2 --wait").succeeded().output())
                    .contains("is drained", "unless its process is also a member of the store");
            assertThat(cleave("node drain 1")).satisfies(refusal("2 machines"));
            cluster.node(2).kill();
            writer.awaitProgress();
            cluster.node(2).start();
            cleave("node undrain 2").succeeded();
            await().atMost(TIMEOUT)
                    .until(() -> cluster.admin().status().nodes().get(2).partitions() >= 2);
            writer.finishAndCheck();
        }
    }

    @Test
    void aWaitForADrainThatIsCalledOffFails() {
        PartitionView kept = cluster.admin().partitions().get(0);
        // A held move keeps the drain from finishing.
        long move = split("partition move " + kept.id() + " --hold").id();
        int node = cluster.admin().split(move).source();
        var waiting = CompletableFuture.supplyAsync(() -> cleave("node drain " + node + " --wait"));
        await().atMost(TIMEOUT)
                .until(() -> cluster.admin().status().nodes().get(node).draining());
        cluster.admin().drain(node, false);
        Invocation waited = waiting.join();
        cluster.admin().abort(move);

        assertThat(waited).satisfies(refusal("no longer draining"));
    }

    @Test
    void aNodeThatAHeldMoveIsCopyingToIsNotDrained() {
        PartitionView moved = cluster.admin().partitions().get(0);
        long move = split("partition move " + moved.id() + " --hold").id();
        int node = cluster.admin().split(move).children().get(0).node();
        try {
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(
                                    cleave("node drain " + node).succeeded().output())
                            .contains("is draining: it owns 0 partitions", "held splits [" + move + "]"));
        } finally {
            cluster.admin().drain(node, false);
            cluster.admin().abort(move);
        }
    }

    @Test
    void aLossThatIsRefusedForOneNodeIsAcceptedForNone() {
        assertThat(cleave("node accept-loss 1 99 --yes")).satisfies(refusal("there is no node 99"));
        assertThat(cleave("ring history").succeeded().output()).doesNotContain("accepted the loss");
    }

    @Test
    void everyCoordinatorAnswersAndRefusesClearly() {
        for (Address endpoint : cluster.adminAddresses()) {
            assertThat(run("status --admin " + endpoint).output()).contains("4 of 4 live");
            assertThat(run("split start 9999 --admin " + endpoint)).satisfies(refusal("no partition 9999"));
        }
        assertThat(cleave("split start busiest --by weight")).satisfies(refusal("'load' or by 'topics'"));
        assertThat(cleave("node list").output()).contains(" " + Release.VERSION + " ", "FREE");
        assertThat(cleave("split start").exitCode()).isEqualTo(2);
        assertThat(run("status --admin 127.0.0.1:1 --timeout 200ms").exitCode()).isEqualTo(4);
    }

    private CheckedWriter writer(String prefix) {
        CheckedWriter writer = new CheckedWriter(
                client, IntStream.range(0, 1000).mapToObj(i -> prefix + "-" + i).toList());
        writer.awaitProgress();
        return writer;
    }

    private PartitionView partitionOf(String topic) {
        return cluster.admin().locate(topic).partition();
    }

    private SplitView split(String command) {
        return Json.readAnswer(
                cleave(command + " -o json").succeeded().output().getBytes(StandardCharsets.UTF_8), SplitView.class);
    }

    private Invocation cleave(String command) {
        return run(
                command + " --timeout 60s --admin " + cluster.adminAddresses().get(0));
    }

    private static Invocation run(String command) {
        StringWriter output = new StringWriter();
        PrintWriter both = new PrintWriter(output, true);
        int exitCode = Cleave.commandLine().setOut(both).setErr(both).execute(command.split(" ", -1));
        return new Invocation(exitCode, output.toString());
    }

    private static Consumer<Invocation> refusal(String saying) {
        return invocation -> {
            assertThat(invocation.output()).contains(saying);
            assertThat(invocation.exitCode()).isOne();
        };
    }
}
