package io.cleave.lab.drill;

import static io.cleave.lab.drill.Drill.await;
import static io.cleave.lab.drill.Drill.awaitLogged;
import static io.cleave.lab.drill.Drill.begin;
import static io.cleave.lab.drill.Drill.only;
import static io.cleave.lab.drill.Drill.timesLogged;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.client.CheckedWriter;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.net.Party;
import io.cleave.server.admin.api.StatusView;
import io.cleave.server.config.Setting;
import io.cleave.server.store.StoreException;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.TableReader;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The coordinator and the store are frozen, cut off and wiped, under load. */
@ExtendWith(Sandboxed.class)
class ControlPlaneIT {
    @Test
    void aWokenCoordinatorsWriteAndMessageAreBothRefused(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(Drill.PLAIN);
        CheckedWriter load = drill.load();
        long split = drill.startSplit(5);
        ServerProcess sleeper = drill.leaseHolder();
        long fence = cluster.admin().status().fence();

        sleeper.pause();
        load.awaitProgress();
        await("a successor leads", () -> cluster.admin().status().fence() > fence);
        load.awaitProgress();
        sleeper.resume();

        awaitLogged(sleeper, "stepped down from fence " + fence);
        assertThat(String.join("\n", sleeper.folder().logged("fence " + fence)))
                .containsSubsequence("was rejected by the store: lower fence", "stepped down")
                .containsSubsequence("was refused by node", "stepped down");
        drill.awaitDone(split);
        load.finishAndCheck();
    }

    /** The lease outlasts the test's patience, so only taking it early lets the appends go on. */
    @Test
    void aSilentMachineLosesTheLeaseWithoutWaitingForIt(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(Drill.PLAIN.withCoordinators(0).with(Setting.LEASE, "10m"));
        CheckedWriter load = drill.load();
        ServerProcess holder = drill.leaseHolder();

        begin(drill.network.cut(only(holder), new Party(drill.allBut(holder).processes(), true), false));

        load.awaitProgress();
        load.finishAndCheck();
        assertThat(timesLogged(cluster.nodes(), "doesn't answer")).isPositive();
    }

    @Test
    void aCandidateThatIsCutOffFromEveryNodeLeavesTheLeaseAlone(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(Drill.PLAIN);
        ServerProcess holder = drill.leaseHolder();
        long fence = cluster.admin().status().fence();
        Party candidate = Party.of(cluster.coordinators()).without(only(holder));

        Runnable heal = begin(drill.network.cut(
                candidate,
                Party.of(cluster.processes()).without(candidate).without(Party.of(cluster.storeMembers())),
                false));
        // Twice the time in which it would have taken the lease. Nothing shows that it has decided not to.
        Thread.sleep(4000);
        heal.run();

        assertThat(cluster.admin().status().fence()).isEqualTo(fence);
    }

    /** Progress is demanded while they are away, so an append that needed either would wait for ever. */
    @Test
    void appendsGoOnWithTheStoreAndEveryCoordinatorFrozenOrDead(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(Drill.PLAIN);
        CheckedWriter load = drill.load();
        List<ServerProcess> control =
                Party.of(cluster.processes()).without(Party.of(cluster.nodes())).processes();
        // A busy machine can have had a node evicted as the cluster started.
        int deposed = timesLogged(cluster.nodes(), "was deposed");

        cluster.storeMembers().forEach(ServerProcess::pause);
        // Two leases, so that every session has run out. A frozen store can't say when that is.
        Thread.sleep(6000);
        load.awaitProgress();
        control.forEach(ServerProcess::kill);
        load.awaitProgress();
        load.finishAndCheck();
        drill.load().finishAndCheck();

        control.forEach(ServerProcess::start);
        cluster.awaitServing();
        assertThat(timesLogged(cluster.nodes(), "was deposed")).isEqualTo(deposed);
    }

    /** etcd-io/etcd#15247. */
    @Test
    void bug4_aStoreLeaderThatWakesRevokesNoLease(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(Drill.PLAIN);
        CheckedWriter load = drill.load();
        ServerProcess sleeper = drill.storeLeader();
        List<ServerProcess> members = cluster.storeMembers();
        int elections = timesLogged(members, " is leading");

        sleeper.pause();
        await("another member leads", () -> timesLogged(members, " is leading") > elections);
        // By the end of this, every session has expired as far as the sleeper knows.
        Thread.sleep(6000);
        drill.awaitDone(drill.startSplit(0));
        long fence = cluster.admin().status().fence();
        int followings = timesLogged(List.of(sleeper), " is following");
        sleeper.resume();
        await("it follows", () -> timesLogged(List.of(sleeper), " is following") > followings);

        drill.awaitDone(drill.startSplit(0));
        assertThat(cluster.admin().status().fence()).isEqualTo(fence);
        load.finishAndCheck();
    }

    @Test
    void aLeaseHolderThatHearsNoNodeMakesWayForOneThatDoes(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(Drill.PLAIN);
        CheckedWriter load = drill.load();
        ServerProcess deaf = drill.leaseHolder();
        long fence = cluster.admin().status().fence();

        begin(drill.network.cut(Party.of(cluster.nodes()), only(deaf), true));
        cluster.node(0).kill();

        awaitLogged(deaf, "offers the lease to another coordinator");
        load.awaitProgress();
        load.finishAndCheck();
        assertThat(drill.leaseHolder()).isNotEqualTo(deaf);
        assertThat(cluster.admin().status().fence()).isEqualTo(fence + 1);
    }

    /** elastic/elasticsearch#37580 and ClickHouse/ClickHouse#91464. */
    @Test
    void bugs24And25_aStoreWipedWholeIsNotSeededAndItsDataCanBePutBack(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(Drill.PLAIN);
        CheckedWriter load = drill.load();
        drill.awaitDone(drill.startSplit(0));
        StatusView before = cluster.admin().status();
        List<ServerProcess> members = cluster.storeMembers();
        members.forEach(ServerProcess::pause);
        members.forEach(ServerProcess::saveDisk);

        wipe(members);
        members.forEach(ServerProcess::start);
        awaitLogged(members.get(0), "the store was wiped: put the members' data folders back");
        load.awaitProgress();

        // An operator founds it again regardless, and the coordinators have forgotten the cluster too.
        wipe(members);
        wipe(cluster.coordinators());
        members.forEach(ServerProcess::startFounding);
        cluster.coordinators().forEach(ServerProcess::start);
        await(
                "a coordinator decides",
                () -> timesLogged(cluster.coordinators(), "refusing to seed") > 0 || isSeeded(cluster));
        assertThat(isSeeded(cluster)).as("seeded again").isFalse();
        assertThat(timesLogged(cluster.coordinators(), "put its members' data folders back"))
                .isPositive();

        members.forEach(ServerProcess::kill);
        members.forEach(ServerProcess::rollBackDisk);
        members.forEach(ServerProcess::start);
        cluster.awaitServing();
        assertThat(cluster.admin().status().clusterId()).isEqualTo(before.clusterId());
        assertThat(cluster.admin().status().ringVersion()).isGreaterThanOrEqualTo(before.ringVersion());
        load.finishAndCheck();
    }

    private static void wipe(List<ServerProcess> processes) {
        processes.forEach(ServerProcess::kill);
        processes.forEach(ServerProcess::emptyDisk);
    }

    private static boolean isSeeded(LocalCluster cluster) {
        try (StoreSession session = new StoreSession(cluster.storeConfig())) {
            return Awaitility.await("the store answers")
                            .atMost(Duration.ofSeconds(90))
                            .ignoreException(StoreException.class)
                            .until(() -> new TableReader(session).version(), Objects::nonNull)
                    > 0;
        }
    }
}
