package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.memory.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** What other people's clients need in order not to fail in silence. */
class OtherClientsRequestsTest {
    private final LoneNode node = new LoneNode();

    @Test
    void aCommitInSaramasDefaultVersionIsRead() {
        ByteBuf body = header(ApiKeys.OFFSET_COMMIT);
        string(body, "group").writeInt(7);
        string(body, "member").writeInt(1);
        string(body, "t").writeInt(1).writeInt(3).writeLong(42).writeLong(-1);
        string(body, "note");
        List<OffsetCommitRequestData> read = new ArrayList<>();
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.pipeline().addLast(new Connection(channel, Limits.SMALL, node.budgets, new ConnectionHandler() {
            @Override
            public void handle(KafkaRequest request) {
                read.add(request.parse(new OffsetCommitRequestData()));
            }

            @Override
            public void end() {}
        }));

        channel.writeInbound(framed(body));

        OffsetCommitRequestPartition partition = new OffsetCommitRequestPartition()
                .setPartitionIndex(3)
                .setCommittedOffset(42)
                .setCommittedMetadata("note");
        assertThat(read)
                .containsExactly(new OffsetCommitRequestData()
                        .setGroupId("group")
                        .setGenerationIdOrMemberEpoch(7)
                        .setMemberId("member")
                        .setTopics(List.of(
                                new OffsetCommitRequestTopic().setName("t").setPartitions(List.of(partition)))));
    }

    @Test
    void belowLevelFourASearchForATransactionsCoordinatorGetsAnErrorThatLibrdkafkaDoesNotRetry() {
        node.channel.writeInbound(
                framed(string(header(ApiKeys.FIND_COORDINATOR), "billing").writeByte(1)));
        node.pass(Duration.ZERO);

        ByteBuf response = node.channel.readOutbound();
        // After the length, the correlation id and the throttling time.
        assertThat(response.getShort(12)).isEqualTo(Errors.CLUSTER_AUTHORIZATION_FAILED.code());
        response.release();
    }

    private static ByteBuf header(ApiKeys key) {
        return string(Unpooled.buffer().writeShort(key.id).writeShort(1).writeInt(0), "client");
    }

    private static ByteBuf string(ByteBuf out, String text) {
        return out.writeShort(text.length()).writeBytes(text.getBytes(StandardCharsets.US_ASCII));
    }

    private static ByteBuf framed(ByteBuf body) {
        return Unpooled.buffer().writeInt(body.readableBytes()).writeBytes(body);
    }
}
