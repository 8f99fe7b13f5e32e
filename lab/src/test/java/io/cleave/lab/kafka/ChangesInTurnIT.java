package io.cleave.lab.kafka;

import static io.cleave.lab.kafka.Calls.ask;
import static io.cleave.lab.kafka.Calls.connect;
import static io.cleave.lab.kafka.Calls.versionOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A change to a topic waits for its connection's earlier changes, and for no node that it doesn't concern. */
@Timeout(120)
class ChangesInTurnIT {
    private static Stock stock;
    private static int controller;
    private static Address atController;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = Stock.start(folder);
        controller = stock.ownerOf(TopicNames.CONTROLLER);
        atController = stock.cluster().kafkaAddresses().get(controller);
        awaitDeletions(atController);
    }

    @AfterAll
    static void stop() {
        if (stock != null) {
            stock.close();
        }
    }

    @Test
    void aSilentNodeHoldsUpNoChangeToAnothersTopics() throws Exception {
        List<String> topics = stock.topicsBeside(TopicNames.CONTROLLER, "untold-", 4);
        for (String topic : topics.subList(1, 4)) {
            ask(atController, Changes.creation(topic));
        }
        List<ApiMessage> changes = List.of(
                Changes.creation(topics.get(0)),
                Changes.retention(topics.get(1), 3_600_000),
                LateCreationIT.deletionOfAllRecords(topics.get(2)),
                Changes.deletion(topics.get(3)));
        ServerProcess other = stock.cluster().node((controller + 1) % 3);
        other.freeze();
        try {
            for (ApiMessage change : changes) {
                var answer = AbstractResponse.parseResponse(
                        ApiKeys.forId(change.apiKey()),
                        MessageUtil.toByteBufferAccessor(ask(atController, change), versionOf(change)),
                        versionOf(change));
                assertThat(answer.errorCounts()).containsOnlyKeys(Errors.NONE);
            }
        } finally {
            other.resume();
        }
    }

    @Test
    void aDeletionDoesNotOvertakeTheCreationAheadOfIt() throws IOException {
        assertThat(createAndDelete(atController, "at-a-node")).containsExactly(Errors.NONE, Errors.NONE);
    }

    @Test
    void norAtAGateway() {
        Address gateway = stock.cluster().startGateway().address();
        int[] attempts = {0};
        // A gateway sends a deletion back until it has a spare connection to the controller.
        List<Errors> errors = await().atMost(Stock.TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> createAndDelete(gateway, "at-a-gateway-" + attempts[0]++),
                        each -> each.get(0) == Errors.NONE && each.get(1) != Errors.NOT_CONTROLLER);

        assertThat(errors).containsExactly(Errors.NONE, Errors.NONE);
    }

    @Test
    void editsBehindAMalformedOneGiveTheirMemoryBack() throws IOException {
        var edit = (IncrementalAlterConfigsRequestData) Changes.retention("edited", 0);
        edit.resources().forEach(topic -> topic.configs().forEach(setting -> setting.setValue("1".repeat(2000))));
        byte[] sound = RawClient.frame(edit, versionOf(edit));
        ByteBuffer burst = ByteBuffer.allocate(8 * sound.length);
        int shortened = sound.length - 2 * Integer.BYTES;
        burst.putInt(shortened).put(sound, Integer.BYTES, shortened);
        for (int i = 0; i < 7; i++) {
            burst.put(sound);
        }
        byte[] bytes = Arrays.copyOf(burst.array(), burst.position());

        for (int i = 0; i < 100; i++) {
            try (RawClient client = connect(atController)) {
                client.send(bytes);
                assertThat(client.isClosedByNode()).isTrue();
            } catch (SocketException reset) {
                // The node hung up before all was sent.
            }
        }

        await().atMost(Stock.TIMEOUT)
                .untilAsserted(() -> assertThat(metricsOfController())
                        .containsPattern("(?m)^cleave_request_backlog_bytes 0(\\.0)?$"));
    }

    private static String metricsOfController() throws IOException {
        Address address = stock.cluster().node(controller).config().address(Setting.METRICS_PORT);
        try (InputStream in =
                URI.create("http://" + address + "/metrics").toURL().openStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    /** In one write. */
    private static List<Errors> createAndDelete(Address server, String topic) throws IOException {
        ApiMessage creation = Changes.creation(topic);
        ApiMessage deletion = Changes.deletion(topic);
        byte[] first = RawClient.frame(creation, versionOf(creation));
        byte[] second = RawClient.frame(deletion, versionOf(deletion));
        try (RawClient client = connect(server)) {
            client.send(ByteBuffer.allocate(first.length + second.length)
                    .put(first)
                    .put(second)
                    .array());
            var created = client.receive(new CreateTopicsResponseData(), versionOf(creation));
            var deleted = client.receive(new DeleteTopicsResponseData(), versionOf(deletion));
            return List.of(Errors.forCode(created.topics().iterator().next().errorCode()), errorOf(deleted));
        }
    }

    private static void awaitDeletions(Address server) {
        await().atMost(Stock.TIMEOUT)
                .ignoreExceptions()
                .until(() -> errorOf(ask(server, Changes.deletion("missing"))) == Errors.UNKNOWN_TOPIC_OR_PARTITION);
    }

    private static Errors errorOf(ApiMessage deleted) {
        return Errors.forCode(((DeleteTopicsResponseData) deleted)
                .responses()
                .iterator()
                .next()
                .errorCode());
    }
}
