package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.cleave.cli.Cleave;
import io.cleave.common.Credentials;
import io.cleave.lab.cluster.Host;
import io.cleave.lab.cluster.LoopbackHosts;
import io.cleave.lab.os.Programs;
import io.cleave.server.security.KeyFolder;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Plays an orchestrator: three secure processes have one command line, one key, and environments that differ only in HOSTNAME. */
@Timeout(400)
class OrchestratorIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final List<Integer> PODS = List.of(0, 1, 2);

    private final LoopbackHosts claims = new LoopbackHosts();
    private final Host ports = claims.claim("pods");
    private final int storePort = claims.claimStorePorts(ports);
    private final Map<Integer, Process> running = new HashMap<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private KeyFolder keys;
    private Path sharedKey;
    private String names;

    @BeforeEach
    void makeKeysAndNames() throws IOException {
        keys = new KeyFolder(folder.resolve("keys")).create();
        sharedKey = keys.addHost("*.cleave.test");
        names = "-Djdk.net.hosts.file="
                + Files.write(
                        folder.resolve("hosts"),
                        PODS.stream()
                                .map(pod -> addressOf(pod) + " " + nameOf(pod))
                                .toList());
    }

    @AfterEach
    void stop() {
        running.values().forEach(pod -> Programs.exitCodeOf(pod.destroyForcibly()));
        claims.close();
    }

    @Test
    void itFoundsOnlyWhenTold_andOutlastsARollThatReplacesEveryDisk() throws Exception {
        startAllAndSeeThemWait();
        List<String> members = PODS.stream()
                .map(pod -> nameOf(pod) + ":" + ports.metricsPort())
                .toList();
        cleave("found --timeout=2m " + String.join(" ", members));
        for (int pod : PODS) {
            awaitRollable(pod);
        }
        String asClient = "--bootstrap=%s --client-token-file=%s --timeout=1m "
                .formatted(listOf(ports.kafkaPort()), keys.tokenFile("client"));
        List<String> values = new ArrayList<>(List.of("first"));
        cleave("topic produce " + asClient + "orders first");
        cleave("split start busiest --isolate=orders --wait --timeout=1m");

        var roll = new FutureTask<Boolean>(() -> {
            for (int pod : PODS) {
                loseWithItsDisk(pod);
                start(pod);
                awaitRollable(pod);
            }
            return true;
        });
        new Thread(roll, "roll").start();
        try {
            while (!roll.isDone()) {
                String value = "order-" + values.size();
                cleave("topic produce " + asClient + "orders " + value);
                values.add(value);
            }
        } finally {
            roll.get();
        }

        cleave("found --timeout=2m " + String.join(" ", members));
        assertThat(cleave("topic consume " + asClient + "orders").lines())
                .filteredOn(values::contains)
                .containsExactlyElementsOf(values);
        for (int pod : PODS) {
            loseWithItsDisk(pod);
        }
        startAllAndSeeThemWait();
    }

    private void startAllAndSeeThemWait() throws IOException {
        for (int pod : PODS) {
            start(pod);
        }
        for (int pod : PODS) {
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(logOf(pod)).content().contains("every member's disk is empty"));
        }
        for (int pod : PODS) {
            await().atMost(PATIENCE).ignoreExceptions().until(() -> probe(pod).contains("isn't part of a quorum"));
        }
    }

    private void start(int pod) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(Programs.likeThisJvm(
                        List.of(
                                names,
                                "-XX:+UseSerialGC",
                                "-Xmx768m",
                                "-XX:TieredStopAtLevel=1",
                                "-XX:ActiveProcessorCount=2"),
                        Cleave.class,
                        List.of("server")))
                .redirectErrorStream(true)
                .redirectOutput(logOf(pod).toFile());
        Files.createDirectories(logOf(pod).resolveSibling(""));
        Files.deleteIfExists(logOf(pod));
        builder.environment().put("HOSTNAME", "cleave-" + pod);
        Map.ofEntries(
                        Map.entry("ROLES", "node,coordinator,store"),
                        Map.entry("SMALL", true),
                        Map.entry("HOST", "${HOSTNAME}.cleave.test"),
                        Map.entry("NODE_ID", "${ORDINAL}"),
                        Map.entry("STORE_ID", "auto"),
                        Map.entry("DATA_DIR", folder + "/${HOSTNAME}/data"),
                        Map.entry("SECURITY_DIR", sharedKey),
                        Map.entry("STORE_MEMBERS", listOf(storePort)),
                        Map.entry("CLUSTER_PEERS", listOf(ports.firstPort() + 1)),
                        Map.entry("CLUSTER_PARTITIONS", 3),
                        Map.entry("KAFKA_PORT", ports.kafkaPort()),
                        Map.entry("PEER_PORT", ports.firstPort() + 1),
                        Map.entry("BOOKIE_PORT", ports.firstPort() + 2),
                        Map.entry("ADMIN_PORT", ports.firstPort() + 3),
                        Map.entry("METRICS_PORT", ports.metricsPort()))
                .forEach((key, value) -> builder.environment().put("CLEAVE_CONF_" + key, value.toString()));
        running.put(pod, Programs.startTied(builder));
    }

    private void loseWithItsDisk(int pod) throws IOException {
        Programs.exitCodeOf(Objects.requireNonNull(running.get(pod)).destroyForcibly());
        MoreFiles.deleteRecursively(logOf(pod).resolveSibling("data"), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private void awaitRollable(int pod) {
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(probe(pod)).startsWith("HTTP/1.1 200"));
    }

    /** By its address and without a token, as an orchestrator asks. */
    private String probe(int pod) throws Exception {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, Credentials.trusting(keys.authority()).getTrustManagers(), null);
        try (Socket socket = tls.getSocketFactory().createSocket(addressOf(pod), ports.metricsPort())) {
            socket.setSoTimeout(10_000);
            socket.getOutputStream()
                    .write("GET /rollz HTTP/1.1\r\nConnection: close\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private String cleave(String arguments) throws Exception {
        List<String> all = new ArrayList<>(List.of(arguments.split(" ", -1)));
        all.addAll(List.of(
                "--admin=" + listOf(ports.firstPort() + 3),
                "--ca=" + keys.authority(),
                "--token-file=" + keys.tokenFile("operator")));
        return Invocation.of(List.of(names), all.toArray(String[]::new))
                .succeeded()
                .output();
    }

    private Path logOf(int pod) {
        return folder.resolve("cleave-" + pod).resolve("server.log");
    }

    private static String listOf(int port) {
        return PODS.stream().map(pod -> nameOf(pod) + ":" + port).collect(Collectors.joining(","));
    }

    private static String nameOf(int pod) {
        return "cleave-" + pod + ".cleave.test";
    }

    private static String addressOf(int pod) {
        return "127.0.0." + (pod + 2);
    }
}
