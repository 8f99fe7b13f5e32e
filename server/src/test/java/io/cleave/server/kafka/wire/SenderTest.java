package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.Tags;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.order.Sender;
import io.cleave.server.kafka.order.Senders;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a node tells an owner of a change's sender, and which changes it refuses by itself. */
class SenderTest {
    private static final long MINUTE = 60_000_000_000L;
    private static final ApiMessage EDIT = new IncrementalAlterConfigsRequestData();
    private static final ApiMessage COMMIT = new OffsetCommitRequestData().setGroupId("g");

    private final Senders node = new Senders();

    @Test
    void aClientIsKnownByItsIdAtEveryNodeAndThroughAGateway() {
        Link direct = new Link(node, "one");
        long client = direct.attemptOf(EDIT).connection().client();
        Link atGateway = new Link(new Senders(), "one");
        atGateway.send(EDIT);
        Link fromGateway = new Link(node, "cleave").actingFor(atGateway.sender.clientKey(atGateway.last()), 1);

        assertThat(List.of(new Link(new Senders(), "one"), fromGateway))
                .allMatch(link -> link.attemptOf(EDIT).connection().client() == client);
        assertThat(new Link(node, "two").attemptOf(EDIT).connection().client()).isNotEqualTo(client);
    }

    /** The greeting was read a minute late, so it alone would make the connection look that much younger. */
    @Test
    void aGatewaysClientIsDatedFromBothSides() {
        long before = System.nanoTime();
        Link link = new Link(node, "cleave");
        link.greet(tag(Tags.CLIENT_CONNECTION, 1, 0));
        link.greet(
                tag(Tags.CLIENT_KEY, 7),
                tag(Tags.CLIENT_CONNECTION, 1, MINUTE),
                tag(Tags.CLIENT_GATEWAY, 8, 9),
                tag(Tags.CLIENT_AGE_WHEN_GREETED, 2 * MINUTE));
        Attempt attempt = link.attemptOf(EDIT);
        long after = System.nanoTime();

        assertThat(attempt.beganByNanos()).isBetween(before - MINUTE, after - MINUTE);
        assertThat(attempt.beganAfterNanos()).isBetween(before - 2 * MINUTE, after - 2 * MINUTE);
        assertThat(attempt.connection())
                .isEqualTo(new ClientConnection(attempt.connection().client(), 8, 9, ClientConnection.Route.GATEWAY));
    }

    @Test
    void aMemberThatJoinsThroughAGatewayKeepsItsOwnName() {
        Link gateway = new Link(node, "cleave").actingFor(7, 1);
        gateway.greet(new RawTaggedField(Tags.CLIENT_NAME, "10.1.2.3 billing a".getBytes(StandardCharsets.UTF_8)));

        gateway.send(new JoinGroupRequestData());

        assertThat(gateway.last().origin()).isEqualTo(new KafkaRequest.Origin("10.1.2.3", "billing a"));
    }

    @Test
    void anEvictionVoidsTheConnectionsFromBeforeItUnlessTheOwnerChecksTheirRing() {
        Link old = new Link(node, "one");
        Link gateway = new Link(node, "cleave").actingFor(7, 1);
        node.evicted(5);

        assertThat(List.of(old.isServed(EDIT), old.isServed(COMMIT), gateway.isServed(EDIT)))
                .containsOnly(false);
        assertThat(gateway.isServed(COMMIT)).isTrue();
        assertThat(new Link(node, "one").isServed(EDIT)).isTrue();
    }

    @Test
    void aGatewaysNewConnectionForAClientVoidsItsOldOne() {
        Link old = new Link(node, "cleave").actingFor(7, 1);
        Link forDeletions = new Link(node, "cleave").actingFor(7, 1);
        Link forAnother = new Link(node, "cleave").actingFor(7, 2);
        var deletion = new DeleteTopicsRequestData();
        assertThat(forDeletions.isServed(deletion) && old.isServed(COMMIT)).isTrue();

        Link newer = new Link(node, "cleave").actingFor(7, 1);
        assertThat(newer.isServed(COMMIT)).isTrue();
        newer.channel.close();

        assertThat(old.isServed(COMMIT)).isFalse();
        assertThat(forDeletions.isServed(deletion) && forAnother.isServed(COMMIT))
                .isTrue();
    }

    @Test
    void aGatewayOfTheFirstReleaseDeletesNoRecords() {
        Link link = new Link(node, "cleave").actingFor(7, 1);
        assertThat(link.isServed(new DeleteRecordsRequestData())).isFalse();
        assertThat(link.isServed(EDIT)).isTrue();
        link.greet(tag(Tags.CLIENT_GATEWAY, 8, 9));
        assertThat(link.isServed(new DeleteRecordsRequestData())).isTrue();
    }

    private static RawTaggedField tag(int tag, long... values) {
        ByteBuffer bytes = ByteBuffer.allocate(values.length * Long.BYTES);
        Arrays.stream(values).forEach(bytes::putLong);
        return new RawTaggedField(tag, bytes.array());
    }

    /** One connection, with nothing behind it. */
    private static final class Link implements ConnectionHandler {
        final EmbeddedChannel channel = new EmbeddedChannel();
        final Sender sender;
        private final String id;
        private @Nullable KafkaRequest last;

        Link(Senders server, String id) {
            this.id = id;
            sender = server.connected();
            channel.pipeline().addLast(new Connection(channel, Limits.SMALL, MemoryPools.of(Limits.SMALL), this));
        }

        Link actingFor(long clientKey, long connection) {
            greet(
                    tag(Tags.RING_VERSION, 5),
                    tag(Tags.CLIENT_KEY, clientKey),
                    tag(Tags.CLIENT_CONNECTION, connection, 0));
            return this;
        }

        void greet(RawTaggedField... tags) {
            ApiMessage greeting = new ApiVersionsRequestData();
            greeting.unknownTaggedFields().addAll(List.of(tags));
            send(greeting);
        }

        Attempt attemptOf(ApiMessage change) {
            send(change);
            return last().lateness().attempt();
        }

        boolean isServed(ApiMessage change) {
            send(change);
            return last().lateness().actUnlessLate(() -> {}) == null;
        }

        void send(ApiMessage request) {
            short version = Api.advertised().apiKeys().find(request.apiKey()).maxVersion();
            RequestHeader header = new RequestHeader(ApiKeys.forId(request.apiKey()), version, id, 0);
            ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, version);
            channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
            channel.runPendingTasks();
            assertThat(channel.isOpen()).isTrue();
        }

        KafkaRequest last() {
            return Objects.requireNonNull(last);
        }

        @Override
        public void handle(KafkaRequest request) {
            last = request;
            sender.admit(request, Runnable::run);
            if (request.api() == Api.API_VERSIONS) {
                sender.hear(request);
            }
            request.answerNothing();
        }

        @Override
        public void end() {
            sender.end();
        }
    }
}
