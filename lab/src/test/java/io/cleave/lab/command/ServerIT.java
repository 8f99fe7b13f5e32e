package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveClient;
import io.cleave.client.TopicRecord;
import io.cleave.lab.cluster.Host;
import io.cleave.lab.cluster.LoopbackHosts;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cleave server}, with a configuration that a person wrote. */
class ServerIT {
    private static final String CONFIGURATION = """
            roles=node,coordinator
            data.dir=%s
            node.id=0
            cluster.nodes=1
            store.members=127.0.0.1:%d
            store.root=/apps/cleave
            kafka.port=%d
            peer.port=%d
            bookie.port=%d
            admin.port=%d
            metrics.port=%d
            """;

    @TempDir
    Path folder;

    @Test
    void aMisspeltKeyIsNamedAndNothingIsWritten() throws Exception {
        Path data = folder.resolve("data");
        Path file = Files.writeString(folder.resolve("cleave.properties"), "data.dir=" + data + "\nkafka.prot=1");

        Invocation run = Invocation.of("server", "--config", file.toString());

        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.output()).contains("kafka.prot").doesNotContain("Exception");
        assertThat(data).doesNotExist();
    }

    /** The shipped unit never restarts a process that exits with 2. */
    @Test
    void aPortThatIsTakenForNowIsNoWrongConfiguration() throws Exception {
        try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Path file = Files.writeString(
                    folder.resolve("cleave.properties"),
                    CONFIGURATION.formatted(folder.resolve("data"), 1, 2, 3, 4, 5, taken.getLocalPort()));

            Invocation run = Invocation.of("server", "--config", file.toString());

            assertThat(run.output()).contains("metrics.port").doesNotContain("Exception");
            assertThat(run.exitCode()).isOne();
        }
    }

    @Test
    void aStockZooKeeperServesAsTheStoreAlsoAfterARestart() throws Exception {
        ServerCnxnFactory store = ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", 0), 100);
        try (LoopbackHosts hosts = new LoopbackHosts()) {
            Path disk = Files.createDirectory(folder.resolve("zookeeper"));
            store.startup(new ZooKeeperServer(disk.toFile(), disk.toFile(), 500));
            Host host = hosts.claim("server");
            int port = host.firstPort();
            Path file = Files.writeString(
                    folder.resolve("cleave.properties"),
                    CONFIGURATION.formatted(
                            folder.resolve("data"),
                            store.getLocalPort(),
                            port,
                            port + 1,
                            port + 2,
                            port + 3,
                            port + 4));

            for (int life = 0; life < 2; life++) {
                Path log = folder.resolve("server.log");
                Process server = life == 0
                        ? Invocation.start(log, "server", "--config", file.toString(), "--found")
                        : Invocation.start(log, "server", "--config", file.toString());
                try (CleaveClient client = CleaveClient.connect("127.0.0.1:" + port)) {
                    assertThat(client.append("diary", new byte[] {(byte) life}).get())
                            .isEqualTo(life);
                    assertThat(client.read("diary", 0).get())
                            .first()
                            .extracting(TopicRecord::value)
                            .isEqualTo(new byte[] {0});
                } finally {
                    server.destroyForcibly().waitFor();
                }
            }
        } finally {
            store.shutdown();
        }
    }
}
