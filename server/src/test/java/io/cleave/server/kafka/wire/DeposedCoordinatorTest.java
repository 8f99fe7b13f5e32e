package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What is heard of a change to a group that was in a node's log when that was closed. */
class DeposedCoordinatorTest {
    private static final ChangeClaim OF_A_GATEWAY = new ChangeClaim() {
        @Override
        public long ring() {
            return 2;
        }

        @Override
        public Attempt attempt() {
            return Attempt.arrivingAt(
                    System.nanoTime(), new ClientConnection(1, 1, System.nanoTime(), ClientConnection.Route.GATEWAY));
        }

        @Override
        public @Nullable String actUnlessLate(Runnable act) {
            act.run();
            return null;
        }
    };

    private final LoneNode node = new LoneNode();

    @BeforeEach
    void commitAndDepose() {
        node.serveOffsets();
        var topic =
                new OffsetCommitRequestTopic().setName("t").setPartitions(List.of(new OffsetCommitRequestPartition()));
        assertThat(call(new OffsetCommitRequestData().setGroupId("g").setTopics(List.of(topic)), (short) 7))
                .isPresent();
        node.closeItsLog();
    }

    @Test
    void aStockClientIsToldWhatKafkaWouldTellIt() {
        assertThat(delete("g")).contains(Errors.NOT_COORDINATOR);
    }

    @Test
    void aGatewayGetsNoAnswerThatItWouldTakeForARefusal() {
        node.claim = OF_A_GATEWAY;

        assertThat(delete("g")).isEmpty();
        assertThat(node.channel.isOpen()).isFalse();
    }

    @Test
    void unlessNothingWasWritten() {
        node.claim = OF_A_GATEWAY;

        assertThat(delete("missing")).contains(Errors.NOT_COORDINATOR);
    }

    private Optional<Errors> delete(String group) {
        return call(new DeleteGroupsRequestData().setGroupsNames(List.of(group)), (short) 1)
                .map(body -> new DeleteGroupsResponseData(new ByteBufferAccessor(body), (short) 1))
                .map(response -> Errors.forCode(response.results().find(group).errorCode()));
    }

    private Optional<ByteBuffer> call(ApiMessage request, short version) {
        ApiKeys key = ApiKeys.forId(request.apiKey());
        RequestHeaderData header =
                new RequestHeaderData().setRequestApiKey(key.id).setRequestApiVersion(version);
        ByteBuffer body = RequestUtils.serialize(header, key.requestHeaderVersion(version), request, version);
        node.channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        for (int turn = 0; turn < 5; turn++) {
            node.pass(Duration.ZERO);
        }
        ByteBuf frame = node.channel.readOutbound();
        if (frame == null) {
            return Optional.empty();
        }
        ByteBuffer response =
                ByteBuffer.allocate(frame.skipBytes(2 * Integer.BYTES).readableBytes());
        frame.readBytes(response).release();
        return Optional.of(response.flip());
    }
}
