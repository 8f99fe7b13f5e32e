package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.node.state.Broker;
import io.cleave.core.node.warmup.MemoryLogs;
import io.cleave.core.table.Table;
import io.cleave.core.topic.PartitionPage;
import io.cleave.server.kafka.admin.AdminApis;
import io.cleave.server.kafka.memory.CostlyRequests;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that fail, or that nobody waits for, give back their memory and their turns. */
class UnansweredRequestsTest {
    private static final short VERSION = 2;

    private final MemoryPools budgets = MemoryPools.of(Limits.SMALL);
    private final List<EmbeddedChannel> channels = new ArrayList<>();

    @AfterEach
    void closeAll() {
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @Test
    void aMalformedDescribeConfigsThatWaitedForItsTurnLosesItsConnection() {
        LoneNode node = new LoneNode();
        channels.add(node.channel);
        var resource = new DescribeConfigsResource().setResourceName("t".repeat(1000));
        ByteBuf frame = frame(new DescribeConfigsRequestData().setResources(List.of(resource)));

        node.channel.writeInbound(truncated(frame));
        node.pass(Duration.ofSeconds(1));

        assertThat(node.channel.isOpen()).isFalse();
        assertThat(node.budgets.arrived().used()).isZero();
    }

    @Test
    void aRequestThatItsHandlerForgetsIsGivenUpInTheEndEvenIfItsConnectionStaysOpen() {
        List<KafkaRequest> forgotten = new ArrayList<>();
        EmbeddedChannel channel = connect(request -> {
            var unused = request.memory().awaitTurn();
            forgotten.add(request);
        });
        for (int i = 0; i < CostlyRequests.AT_ONCE; i++) {
            channel.writeInbound(frame(new ListGroupsRequestData()));
        }
        CostlyRequests.Turn next =
                budgets.costly().join(forgotten.get(0).access().principalName(), Api.LIST_GROUPS.key());
        assertThat(next.begun).isNotDone();

        channel.advanceTimeBy(ForgottenRequests.AFTER.toSeconds() + 1, TimeUnit.SECONDS);
        channel.runPendingTasks();

        assertThat(channel.isOpen()).isFalse();
        assertThat(next.begun).isDone();
    }

    @Test
    @SuppressWarnings({"unchecked", "NullAway"}) // A description of disks needs neither a directory nor a table.
    void allWhoAskAboutEveryPartitionDuringOneReportShareTheNext() {
        Queue<Consumer<PartitionPage>> listings = new ArrayDeque<>();
        Broker broker = (Broker) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Broker.class}, (self, method, arguments) -> {
                    listings.add((Consumer<PartitionPage>) arguments[1]);
                    return null;
                });
        AdminApis admin = new AdminApis(LoneNode.INFO, "data", broker, null, new MemoryLogs(), () -> Table.UNSEEDED);
        Queue<Runnable> queryThread = new ArrayDeque<>();
        for (int i = 0; i < 20; i++) {
            connect(request -> request.on(queryThread::add, () -> admin.describeLogDirs(request, queryThread::add)))
                    .writeInbound(frame(new DescribeLogDirsRequestData().setTopics(null)));
            run(queryThread);
        }
        List<EmbeddedChannel> abandoned = channels.subList(5, 15);
        abandoned.forEach(EmbeddedChannel::close);

        int reports = 0;
        for (; !listings.isEmpty(); reports++) {
            listings.remove().accept(new PartitionPage(List.of(), Long.MAX_VALUE));
            run(queryThread);
        }

        assertThat(reports).isEqualTo(2);
        assertThat(channels)
                .allMatch(channel -> channel.outboundMessages().size() == (abandoned.contains(channel) ? 0 : 1));
        assertThat(budgets.arrived().used()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAppendThatItsHandlerForgetsGivesItsMemoryBackInTheEnd(boolean clientGivesUpFirst) {
        EmbeddedChannel channel = connect(request -> {});
        channel.writeInbound(
                Unpooled.buffer().writeInt(8).writeShort(ApiKeys.PRODUCE.id).writeZero(6));
        if (clientGivesUpFirst) {
            // The channel's own close would also cancel every timer of its thread.
            channel.pipeline().close();
        }
        channel.advanceTimeBy(ForgottenRequests.AFTER.toSeconds() - 1, TimeUnit.SECONDS);
        channel.runPendingTasks();
        assertThat(budgets.arrived().used()).isPositive();

        channel.advanceTimeBy(3, TimeUnit.SECONDS);
        channel.runPendingTasks();
        channel.runPendingTasks();

        assertThat(channel.isOpen()).isFalse();
        assertThat(budgets.arrived().used()).isZero();
    }

    private void run(Queue<Runnable> queryThread) {
        while (!queryThread.isEmpty()) {
            queryThread.remove().run();
            channels.forEach(EmbeddedChannel::runPendingTasks);
        }
    }

    private EmbeddedChannel connect(Consumer<KafkaRequest> handler) {
        EmbeddedChannel channel = new EmbeddedChannel();
        channels.add(channel);
        channel.pipeline().addLast(new Connection(channel, Limits.SMALL, budgets, new ConnectionHandler() {
            @Override
            public void handle(KafkaRequest request) {
                handler.accept(request);
            }

            @Override
            public void end() {}
        }));
        return channel;
    }

    static ByteBuf frame(ApiMessage request) {
        short version = (short) Math.min(VERSION, request.highestSupportedVersion());
        RequestHeader header = new RequestHeader(ApiKeys.forId(request.apiKey()), version, "test", 0);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, version);
        return Unpooled.buffer().writeInt(body.remaining()).writeBytes(body);
    }

    static ByteBuf truncated(ByteBuf frame) {
        return frame.setInt(0, frame.getInt(0) - 1).writerIndex(frame.writerIndex() - 1);
    }
}
