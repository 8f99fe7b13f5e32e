package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.server.config.Setting;
import io.cleave.server.kafka.wire.Api;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever kind of request is malformed, neither it nor those around it keep memory or a turn. */
@Timeout(120)
class MalformedRequestsIT {
    /** It makes a DescribeConfigs a costly request. */
    private static final String LONG_CLIENT_ID = "c".repeat(600);

    private static final List<Api> COSTLY =
            List.of(Api.LIST_GROUPS, Api.DESCRIBE_GROUPS, Api.OFFSET_DELETE, Api.DESCRIBE_CONFIGS);
    private static final int CONNECTIONS = 12;

    private static Stock stock;
    private static GatewayProcess gateway;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = Stock.start(folder);
        gateway = stock.cluster().startGateway();
    }

    @AfterAll
    static void stop() {
        if (stock != null) {
            stock.close();
        }
    }

    @ParameterizedTest
    @EnumSource(Api.class)
    void itsServerGoesOnAsBefore(Api api) throws IOException {
        for (Address server : List.of(stock.cluster().kafkaAddresses().get(0), gateway.address())) {
            sendAmongSoundOnes(server, api);

            for (Api costly : COSTLY) {
                // A list of groups is refused with a hang-up while the cluster is starting.
                await().atMost(Stock.TIMEOUT)
                        .pollDelay(Duration.ZERO)
                        .ignoreException(EOFException.class)
                        .until(() -> isAnswered(server, costly));
            }
        }
        await().atMost(Stock.TIMEOUT)
                .untilAsserted(() ->
                        assertThat(metricsOfNode()).containsPattern("(?m)^cleave_request_backlog_bytes 0(\\.0)?$"));
    }

    /** A node would hang up on it, and the gateway would take that for a failure and go on trying. */
    @ParameterizedTest
    @EnumSource(names = {"DESCRIBE_CONFIGS", "DESCRIBE_CLUSTER"})
    void aGatewayRefusesItWithoutAskingANode(Api api) throws IOException {
        try (RawClient client = new RawClient(gateway.address())) {
            client.send(frame(api, 1));
            assertThat(client.isClosedByNode()).isTrue();
        }
        await().atMost(Stock.TIMEOUT)
                .untilAsserted(() -> assertThat(Files.readString(gateway.log()))
                        .contains(api.key().name + " v" + api.newest() + " failed"));
    }

    private static boolean isAnswered(Address server, Api api) throws IOException {
        try (RawClient client = new RawClient(server)) {
            client.send(frame(api, 0));
            return client.receiveFrame().hasRemaining();
        }
    }

    private static void sendAmongSoundOnes(Address server, Api api) throws IOException {
        ByteArrayOutputStream burst = new ByteArrayOutputStream();
        burst.writeBytes(frame(api, 0));
        burst.writeBytes(frame(api, 1));
        COSTLY.forEach(costly -> burst.writeBytes(frame(costly, 0)));
        List<RawClient> clients = new ArrayList<>();
        try {
            for (int i = 0; i < CONNECTIONS; i++) {
                clients.add(new RawClient(server));
            }
            for (RawClient client : clients) {
                client.send(burst.toByteArray());
            }
            for (RawClient client : clients) {
                // The first answer or the hang-up shows that the server has read the requests.
                client.isClosedByNode();
            }
        } finally {
            for (RawClient client : clients) {
                client.close();
            }
        }
    }

    private static byte[] frame(Api api, int bytesCutOff) {
        ApiMessage request = ApiMessageType.fromApiKey(api.key().id).newRequest();
        RequestHeader header = new RequestHeader(api.key(), api.newest(), LONG_CLIENT_ID, 0);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, api.newest());
        body.limit(body.limit() - bytesCutOff);
        return ByteBuffer.allocate(Integer.BYTES + body.remaining())
                .putInt(body.remaining())
                .put(body)
                .array();
    }

    private static String metricsOfNode() throws IOException {
        Address address = stock.cluster().node(0).config().address(Setting.METRICS_PORT);
        try (InputStream in =
                URI.create("http://" + address + "/metrics").toURL().openStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
