package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.common.Credentials;
import io.cleave.core.access.Right;
import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.Endpoints;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.report.Report;
import io.cleave.lab.run.LabRun;
import io.cleave.lab.run.RunningCluster;
import io.cleave.lab.workload.Workload;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two gateways in front of a secure cluster. */
@Timeout(600)
class GatewayFaultsIT {
    private static final Workload WORKLOAD = Workload.parse("""
            cluster: {nodes: 3, store_members: 1, coordinators: 1, partitions: 3}
            topics: {count: 100, hot: [{topics: 60, share: 0.8}]}
            traffic: {rate: 1000, warmup: 1s, duration: 12s, client: gateway, producers: 4, writers_per_topic: 2}
            events: [{at: 3s, do: split, partition: hot0}]
            """);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path folder;

    private static KeyFolder keys;
    private static RunningCluster stage;
    private static List<GatewayProcess> gateways;

    @BeforeAll
    static void start() throws IOException {
        keys = new KeyFolder(folder.resolve("keys"));
        stage = RunningCluster.start(
                WORKLOAD,
                ClusterSpec.of(WORKLOAD.cluster()).withRelief(false).securedBy(keys.path()),
                folder.resolve("cluster"));
        gateways = List.of(stage.cluster().startGateway(), stage.cluster().startGateway());
    }

    @AfterAll
    static void stop() {
        stage.close();
    }

    @Test
    void killingAndPausingThemUnderLoadBreaksNoPromise() throws Exception {
        CountDownLatch over = new CountDownLatch(1);
        CompletableFuture<Void> loaded = new CompletableFuture<>();
        Future<?> faults = loaded.thenRunAsync(() -> disturbUntil(over));
        LabRun run = new LabRun(
                WORKLOAD,
                stage,
                line -> {
                    if (line.startsWith("sending")) {
                        loaded.complete(null);
                    } else if (line.startsWith("reading")) {
                        over.countDown();
                    }
                },
                folder.resolve("history"));

        Report report = run.check(run.record());

        faults.get();
        assertThat(report.exitCode()).as(report.summary()).isZero();
        assertThat(report.summary()).contains(" refused=0 ");
        assertThat(gateways)
                .allSatisfy(gateway -> assertThat(gateway.log()).content().doesNotContain("Exception"));
    }

    /** Both are hit in each round, since the clients may all have chosen the same one. */
    private static void disturbUntil(CountDownLatch over) {
        try {
            for (int turn = 0; !over.await(1500, TimeUnit.MILLISECONDS); turn++) {
                GatewayProcess victim = gateways.get(turn % 2);
                victim.pause();
                Thread.sleep(300);
                if (turn % 3 == 2) {
                    victim.resume();
                } else {
                    victim.kill();
                    victim.start();
                }
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    @Test
    void aWrongTokenIsRefusedAtTheGateway() {
        assertThatThrownBy(() -> listTopicsWith("cleave1_wrong")).hasCauseInstanceOf(SaslAuthenticationException.class);
    }

    @Test
    void theNodesHaveTheLastWordOnAToken() throws Exception {
        listTopicsWith(keys.credentials(Right.CLIENT).token());
        KeyFolder forged = new KeyFolder(folder.resolve("forged")).create();
        Path accepted = keys.gatewayFolder("127.0.0.1").resolve("tokens");
        String entry = Files.readAllLines(forged.path().resolve("tokens")).stream()
                .filter(line -> line.startsWith("client"))
                .findFirst()
                .orElseThrow();
        Files.writeString(accepted, Files.readString(accepted) + "forged-" + entry + "\n");

        await().atMost(Duration.ofMinutes(1)).until(() -> {
            assertThatThrownBy(
                    () -> listTopicsWith(forged.credentials(Right.CLIENT).token(), 2_000));
            return Files.readString(gateways.get(0).log()).contains("refused this client");
        });
    }

    @Test
    void aGatewaysCertificateOpensNoMembersPort() {
        Address bookie = stage.cluster().node(0).config().address(Setting.BOOKIE_PORT);

        assertThat(Outsider.fence(new Keys(keys.serverFolder("127.0.0.1")).context(), bookie, false))
                .isNotEqualTo(Outsider.NO_ANSWER);
        assertThat(Outsider.fence(new Keys(keys.gatewayFolder("127.0.0.1")).context(), bookie, false))
                .isEqualTo(Outsider.NO_ANSWER);
    }

    private static void listTopicsWith(String token) throws Exception {
        listTopicsWith(token, 60_000);
    }

    private static void listTopicsWith(String token, int timeoutMs) throws Exception {
        Endpoints endpoints = new Endpoints(List.of(), List.of(), new Credentials(keys.authority(), token));
        Admin admin =
                Admin.create(endpoints.stockSettings(List.of(gateways.get(0).address())));
        try {
            admin.listTopics(new ListTopicsOptions().timeoutMs(timeoutMs))
                    .names()
                    .get();
        } finally {
            admin.close(Duration.ZERO);
        }
    }
}
