package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.ListTags;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.protocol.Directory;
import io.cleave.server.kafka.memory.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which members of an unlisted family are added to the list of a client that would otherwise give them up. */
class SubscribedMembersTest {
    private static final String MEMBER = "unlisted.1";

    private final LoneNode node = new LoneNode();
    private final List<EmbeddedChannel> channels = new ArrayList<>(List.of(node.channel));

    @BeforeEach
    void declareTheFamily() {
        node.serveOffsets();
        node.create(MEMBER, 1);
        node.leaveOutOfLists("unlisted.");
        node.pass(Duration.ofSeconds(1));
    }

    @AfterEach
    void closeAll() {
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @Test
    void aConsumerWithAnIdOfItsOwnKeepsItsMemberAtAnyAddress() {
        String host = join("billing");

        assertThat(membersAddedFor(host, "billing")).containsExactly(MEMBER);
        assertThat(membersAddedFor("elsewhere", "billing")).containsExactly(MEMBER);
        assertThat(membersAddedFor(host, "shipping")).isEmpty();
    }

    @Test
    void soDoesOneWithTheDefaultId() {
        assertThat(membersAddedFor(join("rdkafka"), "rdkafka")).containsExactly(MEMBER);

        List<String> added = membersAddedFor("elsewhere", "rdkafka");

        KnownBug.stillShows(
                "named-unlisted-topic-is-dropped", () -> assertThat(added).contains(MEMBER));
    }

    @Test
    void kafkaPythonKeepsTheMemberOfItsGroup() {
        join("kafka-python-2.0.2");
        Peer older = new Peer("kafka-python-2.0.2");
        older.call(named(), 1);

        assertThat(listOf(older, 1)).contains(MEMBER);
        assertThat(listOf(greetedAs("kafka-python", "kafka-python-2.0.2"), 8)).contains(MEMBER);
        assertThat(membersAddedFor("elsewhere", "kafka-python-2.0.2")).isEmpty();
    }

    @Test
    void soDoesOneWithoutAGroup() {
        Peer reader = greetedAs("kafka-python", "reader");
        reader.call(named(), 8);

        List<String> listed = listOf(reader, 8);

        KnownBug.stillShows(
                "python-drops-unlisted-member", () -> assertThat(listed).contains(MEMBER));
    }

    @Test
    void streamsKeepsItsMembersWhereAnotherJavaConsumerWithAPatternDropsThem() {
        join("app-StreamThread-1-consumer");
        join("plain");

        assertThat(listOf(greetedAs("apache-kafka-java", "app-StreamThread-1-consumer"), 12))
                .contains(MEMBER);
        assertThat(listOf(greetedAs("apache-kafka-java", "plain"), 12)).containsExactly("t");
    }

    @Test
    void aLookupThatFailsCostsNoOtherClientItsList() {
        node.isLost = message -> message instanceof Directory.ListTopics question && question.reader() != null;
        Peer looked = new Peer("karafka");
        Peer other = new Peer("java");
        looked.call(new ApiVersionsRequestData().setClientSoftwareName("karafka"), 3);

        // The two share the list after the first, and the lower version gets it first.
        MetadataRequestData all = new MetadataRequestData().setTopics(null);
        new Peer("first").send(all, 12);
        looked.send(all, 4);
        var list = (MetadataResponseData) other.call(all, 12);

        assertThat(list.topics()).map(MetadataResponseTopic::name).containsExactly("t");
        assertThat(looked.channel.isOpen()).isFalse();
    }

    /** Returns the host by which the group knows it. */
    private String join(String clientId) {
        var join = new JoinGroupRequestData()
                .setGroupId(clientId)
                .setProtocolType("consumer")
                .setSessionTimeoutMs(60_000)
                .setRebalanceTimeoutMs(60_000);
        join.protocols()
                .add(new JoinGroupRequestProtocol()
                        .setName("range")
                        .setMetadata(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(
                                ConsumerProtocol.serializeSubscription(new Subscription(List.of(MEMBER)))))));
        assertThat(((JoinGroupResponseData) new Peer(clientId).call(join, 3)).errorCode())
                .isZero();
        return node.started.get(0).clientHost();
    }

    private Peer greetedAs(String software, String clientId) {
        Peer peer = new Peer(clientId);
        peer.call(new ApiVersionsRequestData().setClientSoftwareName(software), 3);
        return peer;
    }

    private static MetadataRequestData named() {
        return new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(MEMBER)));
    }

    private static List<String> listOf(Peer peer, int version) {
        var list = (MetadataResponseData) peer.call(new MetadataRequestData().setTopics(null), version);
        return list.topics().stream().map(MetadataResponseTopic::name).toList();
    }

    private List<String> membersAddedFor(String host, String clientId) {
        var answer = (MetadataResponseData) new Peer("gateway").call(ListTags.subscribedBy(host, clientId), 12);
        return answer.topics().stream().map(MetadataResponseTopic::name).toList();
    }

    private final class Peer {
        final EmbeddedChannel channel = new EmbeddedChannel();
        private final String clientId;

        Peer(String clientId) {
            this.clientId = clientId;
            channels.add(channel);
            channel.pipeline().addLast(new Connection(channel, Limits.SMALL, node.budgets, node, node.principal));
        }

        RequestHeader send(ApiMessage request, int version) {
            var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, clientId, 1);
            ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
            channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
            return header;
        }

        ApiMessage call(ApiMessage request, int version) {
            RequestHeader header = send(request, version);
            for (int turn = 0; turn < 300 && channel.outboundMessages().isEmpty(); turn++) {
                node.pass(Duration.ofMillis(100));
                channels.forEach(EmbeddedChannel::runPendingTasks);
            }
            assertThat(channel.outboundMessages()).as("answers").hasSize(1);
            ByteBuf frame = channel.readOutbound();
            byte[] response = ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES));
            frame.release();
            return AbstractResponse.parseResponse(ByteBuffer.wrap(response), header)
                    .data();
        }
    }
}
