package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.client.TopicRecord;
import io.cleave.lab.cluster.LoopbackHosts;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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

    private static final String STORE = """
            roles=store
            data.dir=%s
            store.id=1
            store.members=127.0.0.1:%d
            store.root=/apps/cleave
            metrics.port=%d
            """;

    private static final String WAY_OUT = "Moving off a stock ZooKeeper";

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

    /** The stock server runs on a member's files and port, since only 5ad369d could write a cluster into it. */
    @Test
    void aSeparateStoreServesAndAStockZooKeeperIsRefusedButCanBeLeft() throws Exception {
        List<Process> stores = new ArrayList<>();
        try (LoopbackHosts hosts = new LoopbackHosts()) {
            int port = hosts.claim("server").firstPort();
            int first = hosts.claim("first store").firstPort();
            int second = hosts.claim("second store").firstPort();
            Path before = configure("before", first, port);
            Path after = configure("after", second, port);
            String backup = folder.resolve("table.backup").toString();
            stores.add(startStore(first));
            stores.add(startStore(second));
            appendRecord(0, port, "--config", before.toString(), "--found");
            stores.get(0).destroyForcibly().waitFor();

            File files = folder.resolve("store-" + first + "/store/data").toFile();
            ServerCnxnFactory stock = ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", first), 100);
            stock.startup(new ZooKeeperServer(files, files, 500));
            try {
                Invocation refused = Invocation.of("server", "--config", before.toString());
                assertThat(refused.output()).contains(WAY_OUT).doesNotContain("Exception");
                assertThat(refused.exitCode()).isEqualTo(2);

                await().atMost(Duration.ofSeconds(60))
                        .until(() -> Invocation.of("table", "backup", backup, "--config", before.toString())
                                .succeeded()
                                .output()
                                .contains("complete"));
                assertThat(restore(backup, before).output()).contains(WAY_OUT);
                assertThat(restore(backup, after).succeeded().output()).contains("is retired");
            } finally {
                stock.shutdown();
            }

            appendRecord(1, port, "--config", after.toString());
            appendRecord(2, port, "--config", after.toString());
        } finally {
            for (Process store : stores) {
                store.destroyForcibly().waitFor();
            }
        }
    }

    private Path configure(String name, int store, int port) throws IOException {
        return Files.writeString(
                folder.resolve(name + ".properties"),
                CONFIGURATION.formatted(folder.resolve("data"), store, port, port + 1, port + 2, port + 3, port + 4));
    }

    private Process startStore(int port) throws IOException {
        Path data = folder.resolve("store-" + port);
        Path file = Files.writeString(folder.resolve(port + ".properties"), STORE.formatted(data, port, port + 4));
        return Invocation.start(folder.resolve(port + ".log"), "server", "--config", file.toString(), "--found");
    }

    private static Invocation restore(String backup, Path config) throws Exception {
        return Invocation.of("table", "restore", backup, "--config", config.toString(), "--stayed-stopped");
    }

    /** In a life of the server that ends with a kill. */
    private void appendRecord(int offset, int port, String... options) throws Exception {
        Process server = Invocation.start(
                folder.resolve("server.log"),
                Stream.concat(Stream.of("server"), Stream.of(options)).toArray(String[]::new));
        try (CleaveClient client = CleaveClient.connect("127.0.0.1:" + port)) {
            assertThat(client.append("diary", new byte[] {(byte) offset}).get()).isEqualTo(offset);
            assertThat(client.read("diary", 0).get())
                    .first()
                    .extracting(TopicRecord::value)
                    .isEqualTo(new byte[] {0});
        } finally {
            server.destroyForcibly().waitFor();
        }
    }
}
