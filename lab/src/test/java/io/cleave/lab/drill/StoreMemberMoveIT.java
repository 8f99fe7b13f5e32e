package io.cleave.lab.drill;

import static io.cleave.lab.drill.Drill.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.core.ring.Address;
import io.cleave.lab.client.CheckedWriter;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.admin.api.Http;
import io.cleave.server.admin.api.RetentionOrder;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Follows "Replacing a store member at a new address" in docs/operating/runbook-store.md, on the deploying guide's secure layout. */
@ExtendWith(Sandboxed.class)
@SuppressWarnings("NullAway.Init") // The drill arrives with the test, so the fields are set there.
class StoreMemberMoveIT {
    private LocalCluster cluster;
    private CheckedWriter load;

    /** The first member, because ZooKeeper's elections have higher ids connect to it, and they still list its old address. */
    @Test
    void aMachineIsReplacedAtANewAddressWhileAppendsAndCommitsGoOn(Drill drill) throws Exception {
        ClusterSpec spec = ClusterSpec.ofAllRoles().withPartitions(6).securedBy(drill.folder.resolve("keys"));
        cluster = LocalCluster.start(drill.folder, spec, drill.network);
        CleaveClient client = cluster.endpoints().connect(ClientOptions.DEFAULTS);
        load = new CheckedWriter(
                client, IntStream.range(0, 200).mapToObj(i -> "topic-" + i).toList());

        replace(cluster.node(0));

        // The quorum now needs the new member.
        cluster.node(1).kill();
        checkThatItServesAndCommits();
        load.finishAndCheck();
        assertThat(cluster.processes()).noneMatch(ServerProcess::hasCrashed);
    }

    private void replace(ServerProcess lost) {
        int id = lost.config().number(Setting.STORE_ID);
        await("it is healthy", () -> problems().isEmpty());
        lost.kill();
        lost.emptyDisk();
        await("the status names it", () -> problems().stream().anyMatch(each -> each.startsWith("store member " + id)));

        cluster.moveToNewHost(lost);
        List<Address> members = new ArrayList<>(lost.config().addresses(Setting.STORE_MEMBERS));
        members.set(
                id - 1, new Address(lost.host().address(), members.get(id - 1).port()));
        Map<Setting, String> change = Map.of(
                Setting.STORE_MEMBERS, members.stream().map(Address::toString).collect(Collectors.joining(",")));
        startWith(change, lost);

        ServerProcess leader = storeLeader();
        List<ServerProcess> others = new ArrayList<>(cluster.storeMembers());
        others.remove(lost);
        if (others.remove(leader)) {
            others.add(leader);
        }
        for (ServerProcess other : others) {
            other.stop();
            checkThatItServesAndCommits();
            startWith(change, other);
        }
        await("it is healthy", () -> problems().isEmpty());
    }

    private void startWith(Map<Setting, String> change, ServerProcess process) {
        process.reconfigure(change);
        process.start();
        await(process + " is ready", () -> isReady(process));
        await(
                "only the old address is missed",
                () -> problems().stream()
                        .allMatch(each ->
                                each.matches("store member . at \\S+ doesn't answer.*|.*no member to spare.*")));
        checkThatItServesAndCommits();
    }

    private void checkThatItServesAndCommits() {
        load.awaitProgress();
        long before = cluster.admin().status().tableVersion();
        cluster.admin()
                .setRetention(new RetentionOrder(Duration.ofDays(7 + before).toMillis(), null, true, false));
        assertThat(cluster.admin().status().tableVersion()).isGreaterThan(before);
    }

    private ServerProcess storeLeader() {
        return cluster.storeMembers().stream()
                .filter(member -> member.folder().logged("VerifyingPeer - store member ").stream()
                        .reduce((earlier, later) -> later)
                        .orElse("")
                        .endsWith(" is leading"))
                .findFirst()
                .orElseThrow();
    }

    private List<String> problems() {
        return cluster.admin().status().problems();
    }

    private static boolean isReady(ServerProcess process) {
        var tls = process.config().keys().orElseThrow().context().getSocketFactory();
        Address metrics = process.config().address(Setting.METRICS_PORT);
        try {
            return Http.send(tls, metrics, "GET", "/readyz", Map.of(), new byte[0], Duration.ofSeconds(5))
                            .status()
                    == 200;
        } catch (IOException notListeningYet) {
            return false;
        }
    }
}
