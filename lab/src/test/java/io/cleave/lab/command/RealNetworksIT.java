package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.cli.Cleave;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.LoopbackHosts;
import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One process with every role, among names, addresses and languages that a developer's machine doesn't have. */
@Timeout(240)
class RealNetworksIT {
    private static final List<String> ARABIC = List.of("-Duser.language=ar", "-Duser.country=EG");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final LoopbackHosts ports = new LoopbackHosts();
    private final int kafkaPort = claimPorts();
    private final int adminPort = claimPorts();
    private final List<Process> started = new ArrayList<>();

    @AfterEach
    void stop() {
        started.forEach(process -> Programs.exitCodeOf(process.destroyForcibly()));
        ports.close();
    }

    @Test
    void commandsGetPastANamesDeadAddressAndStillCheckTheCertificateAgainstTheName() throws Exception {
        String keys = folder.resolve("keys").toString();
        Invocation.of("keys", "create", keys, "--hosts", "127.0.0.1").succeeded();
        startServer("127.0.0.1", "security.dir=" + keys + "/servers/127.0.0.1");
        Path hosts =
                Files.writeString(folder.resolve("hosts"), "127.0.0.9 localhost other\n127.0.0.1 localhost other\n");
        List<String> jvm = List.of("-Djdk.net.hosts.file=" + hosts);
        String secure = " --ca %s/ca.pem --token-file %1$s/operator.token".formatted(keys);

        run(jvm, "node list --timeout 90s --admin localhost:" + adminPort + secure)
                .succeeded();
        run(
                        jvm,
                        "topic list --timeout 90s --client-token-file %s/client.token --bootstrap localhost:%d"
                                        .formatted(keys, kafkaPort)
                                + secure)
                .succeeded();

        assertThat(run(jvm, "node list --timeout 2s --admin other:" + adminPort + secure)
                        .exitCode())
                .isNotZero();
    }

    @Test
    void aClusterOnAnIpv6AddressInALanguageWithOtherDigits() throws Exception {
        Needs.ipv6();
        startServer("::1", "");
        String admin = " --timeout 90s --admin ::1:" + adminPort;

        String bootstrap = " --timeout 90s --bootstrap [::1]:" + kafkaPort;
        run(ARABIC, "topic produce orders hello" + bootstrap).succeeded();

        assertThat(run(ARABIC, "node list" + admin).succeeded().output())
                .contains("[::1]:" + kafkaPort)
                .matches("\\p{ASCII}*");
        assertThat(run(ARABIC, "topic list" + bootstrap).output()).contains("orders");
        run(ARABIC, "keys create %s/keys --hosts [::1]".formatted(folder)).succeeded();
        assertThat(folder.resolve("keys/servers/::1")).isDirectory();
    }

    private void startServer(String host, String setting) throws IOException {
        Path config = Files.write(
                folder.resolve("cleave.properties"),
                List.of(
                        "roles=node,coordinator,store",
                        "small=true",
                        "node.id=0",
                        "store.id=1",
                        "cluster.nodes=1",
                        "cluster.partitions=2",
                        "data.dir=" + folder.resolve("data"),
                        "host=" + host,
                        "store.members=" + (host.contains(":") ? "[" + host + "]" : host) + ":" + claimPorts(),
                        "kafka.port=" + kafkaPort,
                        "admin.port=" + adminPort,
                        "peer.port=" + claimPorts(),
                        "bookie.port=" + claimPorts(),
                        "metrics.port=" + claimPorts(),
                        setting));
        List<String> options =
                Stream.concat(ARABIC.stream(), Stream.of("-Xmx512m")).toList();
        started.add(Programs.startTied(new ProcessBuilder(Programs.likeThisJvm(
                        options, Cleave.class, List.of("server", "--config", config.toString(), "--found")))
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("server.log").toFile())));
    }

    private int claimPorts() {
        return ports.claim("server").firstPort();
    }

    private static Invocation run(List<String> jvm, String line) throws Exception {
        return Invocation.of(jvm, line.split(" ", -1));
    }
}
