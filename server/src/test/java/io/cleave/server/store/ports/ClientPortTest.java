package io.cleave.server.store.ports;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Keys;
import io.cleave.server.store.StoreTls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** ZooKeeper counts a failed handshake in its server, and so throws if it hears of one while it has no quorum. */
class ClientPortTest {
    private final Properties before = (Properties) System.getProperties().clone();

    @AfterEach
    void restoreProperties() {
        System.setProperties(before);
    }

    @Test
    void zooKeeperNeverHearsOfAFailedHandshakeEvenOnTheFirstConnection(@TempDir Path folder) throws IOException {
        StoreTls.requireOfThisMember(
                new Keys(new KeyFolder(folder.resolve("keys")).create().addHost("127.0.0.1")));
        ZooKeeperServer counting = new ZooKeeperServer();
        ServerCnxnFactory port = ClientPort.secure();
        port.configure(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, 16, true);
        port.setZooKeeperServer(counting);
        port.start();
        try (Socket plain = new Socket(InetAddress.getLoopbackAddress(), port.getLocalPort())) {
            plain.getOutputStream().write("this is no handshake".getBytes(StandardCharsets.UTF_8));
            plain.getInputStream().readAllBytes();
        } finally {
            port.setZooKeeperServer(null);
            port.shutdown();
        }

        assertThat(counting.serverStats().getAuthFailedCount()).isZero();
    }
}
