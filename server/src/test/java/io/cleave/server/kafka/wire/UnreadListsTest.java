package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.ListTags;
import io.cleave.core.access.Scope;
import io.cleave.core.listing.ListQuery;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.security.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One token's clients have left so much unread that it has no memory for responses. Another token lists topics. */
class UnreadListsTest {
    private static final RequestHeader HEADER = new RequestHeader(ApiKeys.METADATA, (short) 12, "test", 0);
    private static final Principal SLOW = new Principal("slow", Scope.EVERYTHING, AuditLog.NONE);

    private final LoneNode node = new LoneNode();
    private final MemoryPool slowShare = node.budgets.responses().shareOf(SLOW);
    private final List<EmbeddedChannel> channels = new ArrayList<>(List.of(node.channel));

    @BeforeEach
    void useUpTheShare() {
        node.pass(Duration.ofSeconds(1));
        slowShare.charge(Limits.SMALL.responseBytes());
    }

    @AfterEach
    void closeAll() {
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theOtherTokenGetsItsListAndTheSlowOneGetsItsOwnLater(boolean seeTheSame) {
        MetadataRequestData all = new MetadataRequestData().setTopics(null);
        List<EmbeddedChannel> slow = List.of(ask(SLOW, all), ask(SLOW, all));
        Scope scope = seeTheSame ? Scope.EVERYTHING : Scope.under("t");

        assertThat(answerOn(ask(new Principal("quick", scope, AuditLog.NONE), all))
                        .topics())
                .hasSize(1);

        assertThat(slow).allMatch(channel -> channel.outboundMessages().isEmpty());
        slowShare.giveBack(Limits.SMALL.responseBytes());
        slow.forEach(channel -> assertThat(answerOn(channel).topics()).hasSize(1));
    }

    @Test
    void theOtherTokenGetsItsPage() {
        MetadataRequestData page = ListTags.request("", ListQuery.START);
        IntStream.range(0, 20).forEach(client -> ask(SLOW, page));

        MetadataResponseData answer = answerOn(ask(new Principal("quick", Scope.EVERYTHING, AuditLog.NONE), page));

        assertThat(ListTags.page(answer)).isPresent();
    }

    private EmbeddedChannel ask(Principal principal, MetadataRequestData request) {
        EmbeddedChannel channel = new EmbeddedChannel();
        channels.add(channel);
        channel.pipeline().addLast(new Connection(channel, Limits.SMALL, node.budgets, node, principal));
        ByteBuffer body = RequestUtils.serialize(HEADER.data(), HEADER.headerVersion(), request, HEADER.apiVersion());
        channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        return channel;
    }

    private MetadataResponseData answerOn(EmbeddedChannel channel) {
        for (int turn = 0; turn < 1000 && channel.outboundMessages().isEmpty(); turn++) {
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            node.pass(Duration.ofMillis(10));
            channels.forEach(EmbeddedChannel::runPendingTasks);
        }
        assertThat(channel.outboundMessages()).hasSize(1);
        ByteBuf frame = channel.readOutbound();
        byte[] response = ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES));
        frame.release();
        return (MetadataResponseData) AbstractResponse.parseResponse(ByteBuffer.wrap(response), HEADER)
                .data();
    }
}
