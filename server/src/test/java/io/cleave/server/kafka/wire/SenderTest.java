package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.Tags;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.order.FirstLevelNews;
import io.cleave.server.kafka.order.Sender;
import io.cleave.server.kafka.order.Senders;
import io.cleave.server.log.Members;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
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
    private static final Address OLD_NODE = new Address("127.0.0.1", 2);
    private static final ApiMessage EDIT = new IncrementalAlterConfigsRequestData();
    private static final ApiMessage COMMIT = new OffsetCommitRequestData().setGroupId("g");

    /** What that commit's own code makes of a commit by the member "m" of the group "g". */
    private static final long SUBJECT_AT_5AD369D = -5296901214618271578L;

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
    void nodesOfTheFirstReleaseHoldEditsAndTheirEndVoidsOlderConnections() {
        Table mixed = withNodeOfLevel(FormatLevel.FIRST);
        node.tableChanged(mixed);
        Link during = new Link(node, "one");
        assertThat(during.holdOn(EDIT)).contains("node 1 still runs");
        assertThat(during.isServed(new CreateTopicsRequestData())).isTrue();

        node.tableChanged(withNodeOfLevel(FormatLevel.FOURTH));
        assertThat(List.of(during.isServed(EDIT), during.isServed(new CreateTopicsRequestData())))
                .containsOnly(false);
        assertThat(during.isServed(COMMIT)).isTrue();
        Link after = new Link(node, "one");
        assertThat(after.holdOn(EDIT)).isNull();
        assertThat(after.isServed(EDIT)).isTrue();
    }

    @Test
    void aGatewayOfTheFirstReleaseDeletesNoRecords() {
        Link link = new Link(node, "cleave").actingFor(7, 1);
        assertThat(link.holdOn(new DeleteRecordsRequestData())).contains("gateway");
        assertThat(link.holdOn(EDIT)).isNull();
        link.greet(tag(Tags.CLIENT_GATEWAY, 8, 9));
        assertThat(link.holdOn(new DeleteRecordsRequestData())).isNull();
    }

    @Test
    void anOldNodeGetsNoConsentToAnEditOrADeletion() {
        List<Message> answers = new ArrayList<>();
        var news = new FirstLevelNews(0, (to, answer) -> answers.add(answer), () -> withNodeOfLevel(FormatLevel.FIRST));
        news.receive(OLD_NODE, new Directory.Told(1, true));
        assertThat(answers).isEmpty();
        news.receive(OLD_NODE, new Directory.Told(2, false));
        assertThat(answers).hasSize(1);
    }

    @Test
    void aGatewayClientsFirstCommitWaitsUntilTheOldNodesHaveHeardOfIt() {
        List<Directory.Guests> sent = new CopyOnWriteArrayList<>();
        Table mixed = withNodeOfLevel(FormatLevel.FIRST);
        var news = new FirstLevelNews(0, (to, message) -> sent.add((Directory.Guests) message), () -> mixed);
        Link link = new Link(node, "cleave").actingFor(7, 1);

        AtomicBoolean isServed = link.commitAfterTelling(news);
        Directory.Guests first = sent.get(0);
        news.receive(OLD_NODE, new Directory.Heard(first.id(), 1, 0, 99));
        link.channel.runPendingTasks();
        assertThat(isServed).isFalse();
        assertThat(sent).anyMatch(copy -> copy.echo() == 99);
        news.receive(OLD_NODE, new Directory.Heard(first.id(), 1, 0, 0));
        link.channel.runPendingTasks();

        assertThat(isServed).isTrue();
        assertThat(first.changes()).singleElement().returns(SUBJECT_AT_5AD369D, Directory.Guests.Change::subject);
        assertThat(link.commitAfterTelling(news)).isTrue();
    }

    /** As when an upgrade is taken back. */
    @Test
    void anOldNodeThatStartsLaterIsToldWhatAnotherNodeHasSeen() {
        List<Message> sent = new CopyOnWriteArrayList<>();
        Members members = Members.on("a");
        var news = new FirstLevelNews(0, (to, message) -> sent.add(message), members::table);
        var changes = List.of(new Directory.Guests.Change(1, 2, 3, 4, MINUTE));
        long now = System.nanoTime();
        news.receive(OLD_NODE, new Directory.Guests(5, changes, now, now, 0));
        news.receive(OLD_NODE, new Directory.Guests(5, changes, now, now, ((Directory.Heard) sent.get(0)).echo()));

        members.join(new NodeInfo(1, "b", OLD_NODE, OLD_NODE, OLD_NODE, FormatLevel.FIRST, ""));
        news.tableChanged();

        var welcome = (Directory.Guests) sent.get(2);
        news.receive(OLD_NODE, new Directory.Heard(welcome.id(), 1, 0, 0));
        assertThat(welcome.changes()).singleElement().matches(told -> told.subject() == 2 && told.connection() == 4);
    }

    private static Table withNodeOfLevel(int level) {
        Members members = Members.on("a");
        members.join(new NodeInfo(1, "b", OLD_NODE, OLD_NODE, OLD_NODE, level, ""));
        return members.table();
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
        private Consumer<KafkaRequest> next = KafkaRequest::answerNothing;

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

        @Nullable
        String holdOn(ApiMessage change) {
            send(change);
            return last().lateness().upgradeHold();
        }

        AtomicBoolean commitAfterTelling(FirstLevelNews news) {
            AtomicBoolean isServed = new AtomicBoolean();
            next = request -> sender.afterTelling(news, request, Runnable::run, () -> {
                isServed.set(true);
                request.answerNothing();
            });
            send(new OffsetCommitRequestData().setGroupId("g").setMemberId("m"));
            return isServed;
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
            next.accept(request);
        }

        @Override
        public void end() {
            sender.end();
        }
    }
}
