package io.cleave.lab.drill;

import static io.cleave.lab.drill.Drill.await;
import static io.cleave.lab.drill.Drill.begin;
import static io.cleave.lab.drill.Drill.only;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveClient;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.Readdressing;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.net.Party;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.SplitView;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * For each kind of fault that the lab can make, {@code cleave status} names it and an alert fires, and both clear afterwards.
 * Every fault begins with all clear. {@link FullDisksIT} does the same for disks.
 */
@ExtendWith(Sandboxed.class)
@SuppressWarnings("NullAway.Init") // The drill arrives with the test, so the fields are set there.
class FaultReportsIT {
    private static final ClusterSpec SPEC =
            Drill.PLAIN.withPartitions(8).with(Setting.GRACE, "2s").with(Setting.SPLIT_DEADLINE, "5m");
    private static final Party CLIENTS = new Party(List.of(), true);
    private static final Duration DELAY = Duration.ofMillis(300);
    private static final int TOPICS = 200;

    private Drill drill;
    private LocalCluster cluster;
    private GatewayProcess gateway;
    private OnCall onCall;

    @BeforeAll
    static void checkNeeds() {
        Needs.program("prometheus", "prometheus");
        Needs.tunnels();
    }

    @Test
    void faultsOfProcessesAreReportedUntilTheyEnd(Drill given) throws Exception {
        start(given);
        aPausedNodeAndStoreMemberAndGateway();
        killedNodesThatComeBackWithAnOldDiskAndAnEmptyOne();
        nodesThatSwapAddresses();
        aKilledLeaseHolder();
        aStoreWithoutAQuorum();
        aRestartOfEverythingWithANodeCutFromTheStore();
        aPausedConsumer();
        assertThat(cluster.processes()).noneMatch(ServerProcess::hasCrashed);
    }

    @Test
    void faultsOfTheNetworkAreReportedUntilTheyEnd(Drill given) throws Exception {
        start(given);
        aNodeAndAStoreMemberThatAreCutOff();
        aNodeAndTheLeaseHolderThatAreCutFromTheStore();
        aOneWayCutBetweenTheNodesOfASplit();
        aSlowNodeAndStoreMember();
        clientsThatAreCutOff();
        tooManyTopics();
        assertThat(cluster.processes()).noneMatch(ServerProcess::hasCrashed);
    }

    private void start(Drill given) throws IOException {
        drill = given;
        cluster = drill.start(SPEC);
        gateway = cluster.startGateway();
        var unused = Executors.newSingleThreadScheduledExecutor()
                .scheduleWithFixedDelay(
                        () -> drill.client()
                                .tryAppend(
                                        "topic-" + ThreadLocalRandom.current().nextInt(TOPICS), new byte[10]),
                        0,
                        5,
                        TimeUnit.MILLISECONDS);
        onCall = new OnCall(drill);
    }

    private void aPausedNodeAndStoreMemberAndGateway() {
        List<ServerProcess> paused =
                List.of(cluster.node(1), cluster.storeMembers().get(1));
        paused.forEach(ServerProcess::pause);
        gateway.pause();
        onCall.awaitStatus("node 1: down");
        onCall.awaitAlert("CleaveNodeIsDown node=1");
        onCall.awaitStatus("store member 2 at \\S+ doesn't answer");
        onCall.awaitAlert("CleaveStoreMemberIsDown member=2");
        // The cluster doesn't know its gateways, so the status can't miss one.
        onCall.awaitAlert("CleaveProcessIsDown instance=" + gateway.metricsAddress());

        paused.forEach(ServerProcess::resume);
        gateway.resume();
        onCall.awaitAllClear();
    }

    private void killedNodesThatComeBackWithAnOldDiskAndAnEmptyOne() {
        cluster.node(2).saveDisk();
        killAndRestart(3, cluster.node(3)::emptyDisk);
        killAndRestart(2, cluster.node(2)::rollBackDisk);
    }

    private void killAndRestart(int node, Runnable meanwhile) {
        cluster.node(node).kill();
        onCall.awaitStatus("node " + node + ": down");
        onCall.awaitAlert("CleaveNodeIsDown node=" + node);
        onCall.awaitStatus("ledgers are short of copies");
        onCall.awaitAlert("CleaveIsShortOfCopies");

        meanwhile.run();
        cluster.node(node).start();
        onCall.awaitAllClear();
    }

    private void nodesThatSwapAddresses() {
        cluster.nodes().forEach(ServerProcess::kill);
        onCall.awaitStatus("(?s)NOT FULLY SERVING.*no owner that answers.*nodes? [\\d, ]+: (down|silent)");
        onCall.awaitAlert("CleaveIsNotServing");

        Readdressing.rotate(cluster.nodes());
        cluster.nodes().forEach(ServerProcess::start);
        onCall.awaitAllClear();
    }

    private void aKilledLeaseHolder() {
        ServerProcess holder = drill.leaseHolder();
        holder.kill();
        onCall.awaitStatus("only 1 of 2 coordinators are heard");
        onCall.awaitAlert("CleaveCoordinatorIsMissing");

        holder.start();
        onCall.awaitAllClear();
    }

    private void aStoreWithoutAQuorum() {
        List<ServerProcess> majority = cluster.storeMembers().subList(0, 2);
        majority.forEach(ServerProcess::kill);
        onCall.awaitStatus("the store doesn't answer|needs a quorum of the store");
        onCall.awaitAlert("CleaveCannotChangeItsTable");

        majority.forEach(ServerProcess::start);
        onCall.awaitAllClear();
    }

    private void aRestartOfEverythingWithANodeCutFromTheStore() {
        cluster.processes().forEach(ServerProcess::kill);
        onCall.awaitStatus("no lease holder|no coordinator");
        onCall.awaitAlert("CleaveCannotChangeItsTable");

        Runnable heal = begin(drill.network.cut(only(cluster.node(2)), Party.of(cluster.storeMembers()), false));
        cluster.processes().forEach(ServerProcess::start);
        onCall.awaitStatus("node 2: (no connection to the store|down)");
        onCall.awaitAlert("CleaveProcessIsCutFromTheStore instance=" + metricsAddress(cluster.node(2)));

        heal.run();
        onCall.awaitAllClear();
    }

    /** Nothing is wrong with the cluster, so only an alert tells of it. */
    private void aPausedConsumer() {
        CleaveClient client = drill.client();
        client.append("topic-0", new byte[1]).join();
        client.commit("paused", Map.of("topic-0", 0L)).join();
        IntStream.range(0, 100_000).forEach(i -> client.append("topic-0", new byte[1]));
        onCall.awaitAlert("CleaveGroupIsFallingBehind group=paused");

        client.commit("paused", Map.of("topic-0", client.endOffset("topic-0").join()))
                .join();
        onCall.awaitAllClear();
    }

    private void aNodeAndAStoreMemberThatAreCutOff() {
        ServerProcess node = cluster.node(0);
        ServerProcess member = cluster.storeMembers().get(2);
        Runnable healNode = begin(drill.network.cut(only(node), drill.allBut(node), false));
        Runnable healMember = begin(
                drill.network.cut(only(member), Party.of(cluster.storeMembers()).without(only(member)), false));
        onCall.awaitStatus("node 0: down");
        onCall.awaitAlert("CleaveNodeIsDown node=0");
        onCall.awaitAlert("CleaveProcessIsNotReady instance=" + metricsAddress(node) + " role=node");
        onCall.awaitStatus("store member 3 at \\S+ is running, but isn't part of the quorum");
        onCall.awaitAlert("CleaveStoreMemberIsDown member=3");

        healNode.run();
        healMember.run();
        onCall.awaitAllClear();
    }

    /** The lease passes to the other coordinator, which tells of both. */
    private void aNodeAndTheLeaseHolderThatAreCutFromTheStore() {
        ServerProcess holder = drill.leaseHolder();
        Runnable heal = begin(
                drill.network.cut(Party.of(List.of(cluster.node(1), holder)), Party.of(cluster.storeMembers()), false));
        onCall.awaitStatus("node 1: no connection to the store");
        onCall.awaitAlert("CleaveProcessIsCutFromTheStore instance=" + metricsAddress(cluster.node(1)));
        onCall.awaitStatus("coordinator " + holder.host().address()
                + ":\\d+: no connection to the store|only 1 of 2 coordinators");
        onCall.awaitAlert("CleaveProcessIsCutFromTheStore instance=" + metricsAddress(holder));

        heal.run();
        onCall.awaitAllClear();
    }

    private void aOneWayCutBetweenTheNodesOfASplit() {
        long split = drill.startSplit(1);
        SplitView plan = cluster.admin().split(split);
        int destination = plan.children().stream()
                .filter(SplitView.ChildView::moves)
                .findFirst()
                .orElseThrow()
                .node();
        Runnable heal =
                begin(drill.network.cut(only(cluster.node(plan.source())), only(cluster.node(destination)), true));
        onCall.awaitStatus("node %d: can't connect to nodes \\[%d]".formatted(destination, plan.source()));
        // Only now, since a destination that has just heard from its source can catch up from the log.
        cluster.admin().setPace(split, 0);
        onCall.awaitAlert("CleaveNodesCannotReachEachOther node=" + destination);
        onCall.awaitStatus("split " + split + ": no progress");
        onCall.awaitAlert("CleaveSplitIsStuck");

        heal.run();
        onCall.awaitAllClear();
    }

    private void aSlowNodeAndStoreMember() {
        ServerProcess node = drill.ownerOf("topic-0");
        String id = node.config().text(Setting.NODE_ID);
        Party slow = Party.of(List.of(node, cluster.storeMembers().get(0)));
        Runnable heal = begin(drill.network.slow(slow, Party.of(cluster.processes()), DELAY, 0));
        onCall.awaitStatus("nodes? [\\d, ]*" + id + "[\\d, ]*: writes to the log are slow");
        onCall.awaitAlert("CleaveLogWritesAreSlow node=" + id);
        onCall.awaitAlert("CleaveAppendsAreSlow instance=" + metricsAddress(node));
        onCall.awaitStatus("store member 1 at \\S+ is \\d+ ms from the lease holder");
        onCall.awaitAlert("CleaveStoreMemberIsSlow member=1");

        heal.run();
        onCall.awaitAllClear();
    }

    /** No server can see this, so only a gateway among the clients tells of it. */
    private void clientsThatAreCutOff() {
        Runnable heal = begin(drill.network.cut(CLIENTS, Party.of(cluster.nodes()), false));
        onCall.awaitAlert("CleaveProcessIsNotReady instance=" + gateway.metricsAddress() + " role=gateway");

        heal.run();
        onCall.awaitAllClear();
    }

    private void tooManyTopics() {
        ServerProcess node = cluster.node(3);
        restart(node, List.of("-Xms64m", "-XX:SoftMaxHeapSize=64m", "-Xmx64m"));
        onCall.awaitAllClear();
        await("it has its share again", () -> viewOf(3).partitions() >= 2);
        await("it is nearly full", () -> {
            createTopicsWithLongNames();
            return viewOf(3).topicMemory().percentUsed() >= 90;
        });
        onCall.awaitStatus("node 3: (no memory for more topics|over 90% of the memory for topics)");
        onCall.awaitAlert("CleaveNodeIsNearItsTopicLimit node=3");

        restart(node, List.of());
        onCall.awaitAllClear();
    }

    private void createTopicsWithLongNames() {
        String prefix = "x".repeat(200) + UUID.randomUUID();
        CompletableFuture.allOf(IntStream.range(0, 4000)
                        .mapToObj(i -> drill.client().append(prefix + i, new byte[1]))
                        .toArray(CompletableFuture<?>[]::new))
                .exceptionally(refused -> null)
                .join();
    }

    private NodeView viewOf(int node) {
        return cluster.admin().status().nodes().get(node);
    }

    private static void restart(ServerProcess node, List<String> jvmOptions) {
        node.kill();
        node.setJvmOptions(jvmOptions);
        node.start();
    }

    private static String metricsAddress(ServerProcess process) {
        return process.config().address(Setting.METRICS_PORT).toString();
    }
}
