package io.cleave.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.ring.Address;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Keys;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** kafkajs never tries again if its connection ends after it has sent its token. */
@Timeout(120)
class LoginWithoutNodesTest {
    private static final int HUNG_UP = -1;

    private final String host = "127.1.%d.%d"
            .formatted(
                    ThreadLocalRandom.current().nextInt(2, 255),
                    ThreadLocalRandom.current().nextInt(2, 255));
    private final Address node = new Address(host, 12_100);
    private final Address front = new Address(host, 12_101);

    @Test
    void aGatewayAsksForNoTokenWhileItReachesNoNode(@TempDir Path folder) throws Exception {
        Keys keys = keysIn(folder);
        try (Gateway gateway = gatewayWith(keys)) {
            gateway.start();
            await().atMost(Duration.ofSeconds(30)).until(() -> answerToOffer(keys) == HUNG_UP);

            try (ServerSocket listener = muteNode()) {
                listener.accept().close();
                await().atMost(Duration.ofSeconds(30)).until(() -> answerToOffer(keys) != HUNG_UP);
            }
        }
    }

    @Test
    void norDoesItWhileItsNodesOnlyAcceptConnections(@TempDir Path folder) throws Exception {
        Keys keys = keysIn(folder);
        try (ServerSocket listener = muteNode();
                Gateway gateway = gatewayWith(keys)) {
            gateway.start();
            listener.accept().close();
            int answer = answerToOffer(keys);

            KnownBug.stillShows(
                    "starting-node-ends-kafkajs", () -> assertThat(answer).isEqualTo(HUNG_UP));
        }
    }

    private Keys keysIn(Path folder) throws Exception {
        return new Keys(new KeyFolder(folder.resolve("keys")).create().addHost(host));
    }

    private Gateway gatewayWith(Keys keys) {
        return new Gateway(new GatewayOptions(List.of(node), front, front, Optional.of(keys), Limits.SMALL));
    }

    private ServerSocket muteNode() throws IOException {
        return new ServerSocket(node.port(), 1000, InetAddress.getByName(host));
    }

    private int answerToOffer(Keys keys) throws IOException {
        try (Socket client = keys.context().getSocketFactory().createSocket(host, front.port())) {
            client.getOutputStream().write(offerOfPlain());
            return client.getInputStream().read();
        }
    }

    private static byte[] offerOfPlain() {
        return ByteBuffer.allocate(21)
                .putInt(17)
                .putShort(ApiKeys.SASL_HANDSHAKE.id)
                .putShort((short) 1)
                .putInt(0)
                .putShort((short) 0)
                .putShort((short) 5)
                .put("PLAIN".getBytes(StandardCharsets.UTF_8))
                .array();
    }
}
