package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.SystemClock;
import io.cleave.core.access.Scope;
import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupList;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.quota.WriteLimiter;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Table;
import io.cleave.server.audit.AuditEvent;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.group.GroupApis;
import io.cleave.server.kafka.group.GroupRelay;
import io.cleave.server.kafka.group.Surveyor;
import io.cleave.server.kafka.memory.CostlyRequests;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.order.Senders;
import io.cleave.server.listing.GroupShares;
import io.cleave.server.security.Principal;
import io.cleave.server.security.Throttles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real handlers, and a node's thread that answers when the test says so. */
class CostlyRequestsTest implements GroupBroker {
    private static final short VERSION = 2;

    private final MemoryPools budgets = MemoryPools.of(Limits.SMALL);
    private final List<EmbeddedChannel> channels = new ArrayList<>();
    private final Queue<Runnable> atNode = new ArrayDeque<>();
    private final List<AuditEvent> audited = new ArrayList<>();
    private GroupError error = GroupError.NOT_COORDINATOR;
    private Optional<GroupList> list = Optional.of(new GroupList(List.of(), List.of(HashRange.ALL)));
    private String software = "apache-kafka-java";
    private int bytesWrittenByEach;
    private @Nullable Throttles throttles;

    static List<ApiMessage> costly() {
        return List.of(
                new OffsetFetchRequestData().setGroupId("g").setTopics(null),
                new DescribeGroupsRequestData().setGroups(List.of("g")),
                new ListGroupsRequestData(),
                new OffsetDeleteRequestData().setGroupId("g"));
    }

    @AfterEach
    void closeAll() {
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @ParameterizedTest
    @MethodSource("costly")
    void aTokenHasFewUnderWayAndAllAreAnsweredInTheEnd(ApiMessage request) {
        sendOnManyConnections(request);
        assertThat(atNode).hasSize(CostlyRequests.AT_ONCE);

        send(connect("b"), request);
        assertThat(atNode).hasSize(CostlyRequests.AT_ONCE + 1);

        answerAll();
        assertThat(channels).allMatch(channel -> channel.outboundMessages().size() == 1);
    }

    @ParameterizedTest
    @MethodSource("costly")
    void thoseWhoseClientsHaveGoneNeverBegin(ApiMessage request) {
        sendOnManyConnections(request);
        channels.forEach(EmbeddedChannel::close);

        assertThat(answerAll()).isEqualTo(CostlyRequests.AT_ONCE);
        assertThat(budgets.arrived().used()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"apache-kafka-java", "librdkafka", "another"})
    void aRefusedListOfGroupsGivesUpItsTurn(String client) {
        software = client;
        list = Optional.empty();
        sendOnManyConnections(new ListGroupsRequestData());
        assertThat(atNode).hasSize(CostlyRequests.AT_ONCE);

        for (int served = 0; served < channels.size(); served += CostlyRequests.AT_ONCE) {
            answerAll();
            channels.forEach(channel -> channel.advanceTimeBy(GroupShares.PATIENCE.toNanos(), TimeUnit.NANOSECONDS));
            channels.forEach(EmbeddedChannel::runPendingTasks);
        }
        answerAll();

        assertThat(channels).noneMatch(EmbeddedChannel::isOpen);
        assertThat(budgets.arrived().used()).isZero();
    }

    @Test
    void oneThatFailsWhileItWaitsForItsTurnKeepsNoTurnsForThoseBehindIt() {
        ApiMessage deletion = new OffsetDeleteRequestData().setGroupId("g");
        sendOnManyConnections(deletion);
        ByteBuf burst = UnansweredRequestsTest.truncated(UnansweredRequestsTest.frame(deletion));
        for (int i = 0; i < CostlyRequests.AT_ONCE; i++) {
            burst.writeBytes(UnansweredRequestsTest.frame(new ListGroupsRequestData()));
        }
        connect("a").writeInbound(burst);
        answerAll();

        send(connect("a"), new ListGroupsRequestData());

        assertThat(answerAll()).isOne();
        assertThat(budgets.arrived().used()).isZero();
    }

    @Test
    void aConsumersRequestsDoNotWait() {
        sendOnManyConnections(costly().get(0));

        send(channels.get(channels.size() - 1), new HeartbeatRequestData().setGroupId("g"));
        send(connect("a"), new OffsetFetchRequestData().setGroupId("g"));

        assertThat(atNode).hasSize(CostlyRequests.AT_ONCE + 2);
    }

    @Test
    void aRequestAboutManyGroupsStopsWhenItsClientHasGone() {
        EmbeddedChannel channel = connect("a");
        List<String> groups = IntStream.range(0, 1000).mapToObj(i -> "g" + i).toList();
        send(channel, new DescribeGroupsRequestData().setGroups(groups));
        int firstStep = atNode.size();
        channel.close();

        assertThat(answerAll()).isEqualTo(firstStep).isBetween(2, 100);
    }

    @Test
    void aDeletionOfManyGroupsTakesTheSameWorkForEach() {
        long few = workToDelete(2_000);

        assertThat(workToDelete(100_000)).isLessThan(100 * few);
    }

    private long workToDelete(int groups) {
        List<String> ids = IntStream.range(0, groups).mapToObj(i -> "g" + i).toList();
        EmbeddedChannel channel = connect("a");
        return WideChangesTest.bytesAllocatedBy(() -> {
            send(channel, new DeleteGroupsRequestData().setGroupsNames(ids));
            assertThat(answerAll()).isEqualTo(groups);
        });
    }

    @Test
    void aGroupsDeletionIsAuditedAtOnce_andAlsoIfItsClientHasGone() {
        error = GroupError.NONE;
        EmbeddedChannel channel = connect("a");
        send(channel, new DeleteGroupsRequestData().setGroupsNames(List.of("one", "two", "three")));

        atNode.remove().run();
        channel.runPendingTasks();
        assertThat(audited).extracting(AuditEvent::target).containsExactly("one");

        channel.close();
        answerAll();
        assertThat(audited).extracting(AuditEvent::target).containsExactly("one", "two");
    }

    static List<ApiMessage> changesToAGroup() {
        return List.of(
                new JoinGroupRequestData().setGroupId("g"),
                new SyncGroupRequestData().setGroupId("g"),
                new LeaveGroupRequestData().setGroupId("g"),
                new OffsetDeleteRequestData().setGroupId("g"),
                new DeleteGroupsRequestData().setGroupsNames(List.of("g")));
    }

    @ParameterizedTest
    @MethodSource("changesToAGroup")
    void aChangeThatWritesBeyondTheWriteRateHoldsUpFurtherChangesAlsoOnNewConnections(ApiMessage change) {
        limitTheWriteRate();
        bytesWrittenByEach = 10 << 20;
        send(connect("a"), change);
        assertThat(answerAll()).isPositive();

        send(channels.get(0), change);
        send(connect("a"), change);
        assertThat(atNode).isEmpty();

        send(connect("a"), new HeartbeatRequestData().setGroupId("g"));
        assertThat(atNode).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "librdkafka, THROTTLING_QUOTA_EXCEEDED",
        "another, THROTTLING_QUOTA_EXCEEDED",
        "apache-kafka-java, COORDINATOR_LOAD_IN_PROGRESS"
    })
    void aCommitFarBeyondTheWriteRateIsRefusedOnAnyConnection_inWordsThatBringNoLateRepeat(
            String client, Errors expected) {
        software = client;
        EmbeddedChannel member = commitBeyondTheWriteRate();
        member.releaseOutbound();
        var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic()
                .setName("t")
                .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()));

        for (EmbeddedChannel channel : List.of(member, connect("a"))) {
            send(channel, new OffsetCommitRequestData().setGroupId("g").setTopics(List.of(topic)));
            channel.runPendingTasks();

            assertThat(answerAll()).isZero();
            ByteBuf response = (ByteBuf) channel.outboundMessages().element();
            assertThat(response.getShort(response.writerIndex() - Short.BYTES)).isEqualTo(expected.code());
        }
    }

    @Test
    void aCommitBeyondTheWriteRateHoldsUpNoHeartbeat() {
        EmbeddedChannel member = commitBeyondTheWriteRate();

        send(member, new HeartbeatRequestData().setGroupId("g"));

        assertThat(atNode).isNotEmpty();
    }

    @Test
    void aJoinDoesNotWaitForWhatAnotherGroupHasCommitted() {
        commitBeyondTheWriteRate();

        send(connect("a"), new JoinGroupRequestData().setGroupId("other"));

        assertThat(atNode).isNotEmpty();
    }

    private void limitTheWriteRate() {
        WriteLimiter limiter = new WriteLimiter("a");
        limiter.setQuota(1000, 0);
        throttles = new Throttles(
                bytes -> 0,
                bytes -> 0,
                bytes -> 0,
                bytes -> limiter.chargeGroups(bytes, 0),
                bytes -> 0,
                bytes -> limiter.chargeCommits(bytes, 0));
    }

    private EmbeddedChannel commitBeyondTheWriteRate() {
        limitTheWriteRate();
        bytesWrittenByEach = 10 << 20;
        EmbeddedChannel member = connect("a");
        send(member, new OffsetCommitRequestData().setGroupId("g"));
        assertThat(answerAll()).isOne();
        return member;
    }

    @Test
    void aSearchByTimeWaitsItsTurnAndALookAtTheEndDoesNot() {
        LoneNode node = new LoneNode();
        channels.add(node.channel);
        List<CostlyRequests.Turn> others = new ArrayList<>();
        for (int i = 0; i < CostlyRequests.AT_ONCE; i++) {
            others.add(node.budgets.costly().join(AuditLog.ANONYMOUS, Api.LIST_OFFSETS.key()));
        }

        send(node.channel, offsetAt(ListOffsetsRequest.LATEST_TIMESTAMP));
        send(node.channel, offsetAt(1));
        passSomeTime(node);
        assertThat(node.channel.outboundMessages()).hasSize(1);

        others.get(0).end();
        passSomeTime(node);
        assertThat(node.channel.outboundMessages()).hasSize(2);
    }

    @ParameterizedTest
    @MethodSource("aboutOffsets")
    void manyPartitionsOfAnOverlongNameNeverReachTheNode(BiFunction<String, List<Integer>, ApiMessage> request) {
        List<Integer> many = IntStream.range(0, 8000).boxed().toList();
        EmbeddedChannel hostile = connect("a");

        send(hostile, request.apply("x".repeat(32_000), many));
        hostile.runPendingTasks();
        assertThat(answerAll()).isZero();
        assertThat(hostile.isOpen()).isFalse();

        send(connect("a"), request.apply("x".repeat(249), many));
        send(connect("a"), request.apply("x".repeat(32_000), List.of(0)));
        assertThat(answerAll()).isEqualTo(2);
    }

    static List<BiFunction<String, List<Integer>, ApiMessage>> aboutOffsets() {
        return List.of(CostlyRequestsTest::offsetFetch, CostlyRequestsTest::offsetDeletion);
    }

    private static ApiMessage offsetFetch(String topic, List<Integer> partitions) {
        return new OffsetFetchRequestData()
                .setGroupId("g")
                .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopic()
                        .setName(topic)
                        .setPartitionIndexes(partitions)));
    }

    private static ApiMessage offsetDeletion(String topic, List<Integer> partitions) {
        var request = new OffsetDeleteRequestData().setGroupId("g");
        request.topics()
                .add(new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                        .setName(topic)
                        .setPartitions(partitions.stream()
                                .map(index -> new OffsetDeleteRequestData.OffsetDeleteRequestPartition()
                                        .setPartitionIndex(index))
                                .toList()));
        return request;
    }

    private static void passSomeTime(LoneNode node) {
        for (int i = 0; i < 20; i++) {
            node.pass(Duration.ofMillis(10));
        }
    }

    private static ApiMessage offsetAt(long timestamp) {
        return new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic()
                        .setName("t")
                        .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(timestamp)))));
    }

    private void sendOnManyConnections(ApiMessage request) {
        for (int i = 0; i < 20; i++) {
            send(connect("a"), request);
        }
    }

    private int answerAll() {
        int answered = 0;
        for (; !atNode.isEmpty(); answered++) {
            atNode.remove().run();
            for (int pass = 0; pass < 20; pass++) {
                channels.forEach(EmbeddedChannel::runPendingTasks);
            }
        }
        return answered;
    }

    @SuppressWarnings("NullAway") // The directory needs a broker only for other nodes' questions.
    private EmbeddedChannel connect(String token) {
        EmbeddedChannel channel = new EmbeddedChannel();
        channels.add(channel);
        TopicDirectory directory =
                new TopicDirectory(0, null, (to, message) -> {}, () -> Table.UNSEEDED, channel.eventLoop());
        GroupShares shares = new GroupShares(
                0,
                this::listGroups,
                (to, message) -> {},
                SystemClock.INSTANCE,
                () -> LoneNode.TABLE,
                channel.eventLoop());
        GroupApis groups = new GroupApis(
                this,
                shares,
                new GroupRelay(0, this, (to, message) -> {}, () -> Table.UNSEEDED),
                directory,
                new Surveyor(directory, query -> new CompletableFuture<>(), () -> Table.UNSEEDED, 1, 1),
                () -> Table.UNSEEDED,
                channel.eventLoop());
        ConnectionHandler handler = new ConnectionHandler() {
            @Override
            public void handle(KafkaRequest request) {
                request.connection.noteSoftware(software, "");
                new Senders().connected().admit(request, task -> request.on(channel.eventLoop(), task));
                GroupRequests.servedBy(groups, channel.eventLoop()).accept(request);
            }

            @Override
            public void end() {}
        };
        Principal principal = new Principal(token, Scope.EVERYTHING, audited::add);
        principal.setThrottles(throttles);
        channel.pipeline().addLast(new Connection(channel, Limits.SMALL, budgets, handler, principal));
        return channel;
    }

    static void send(EmbeddedChannel channel, ApiMessage request) {
        short version = (short) Math.min(VERSION, request.highestSupportedVersion());
        RequestHeader header = new RequestHeader(ApiKeys.forId(request.apiKey()), version, "test", 0);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, version);
        channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
    }

    @Override
    public <R> void coordinate(long ringVersion, GroupRequest<R> request, IntConsumer written, Consumer<R> answer) {
        atNode.add(() -> {
            written.accept(bytesWrittenByEach);
            answer.accept(request.failure(error));
        });
    }

    @Override
    public <R> void change(long ringVersion, ClientsChange<R> change, Written written, Consumer<Optional<R>> answer) {
        coordinate(
                ringVersion,
                change.request(),
                bytes -> written.logged(bytes, true),
                result -> answer.accept(Optional.of(result)));
    }

    @Override
    public void listGroups(Consumer<Optional<GroupList>> answer) {
        atNode.add(() -> answer.accept(list));
    }
}
