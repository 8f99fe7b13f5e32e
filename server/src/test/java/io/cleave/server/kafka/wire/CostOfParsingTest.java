package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.common.Tags;
import io.cleave.core.access.Scope;
import io.cleave.core.bytes.MalformedException;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.security.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CostOfParsingTest {
    private static final short FLEXIBLE = 6;

    @Test
    void taggedFieldsThatMeanNothingAreNotKept() {
        ListOffsetsRequestData parsed = parsedWith(IntStream.range(0, 127));

        assertThat(parsed.topics().get(0).partitions())
                .hasSize(100)
                .allMatch(partition -> partition.timestamp() == 5
                        && partition.unknownTaggedFields().isEmpty());
        assertThat(parsed.unknownTaggedFields()).extracting(RawTaggedField::tag).containsExactly(Tags.LIVE);
    }

    @Test
    void cleavesOwnTagsAreLimitedToo() {
        assertThatThrownBy(() -> parsedWith(IntStream.of(Tags.LIVE))).isInstanceOf(MalformedException.class);
    }

    @Test
    void eachPartitionMayHaveTheTagsThatAGatewayAdds() {
        ListOffsetsRequestData parsed = parsedWith(IntStream.of(Tags.TOPIC_ID, Tags.PRODUCER_KIND, Tags.FOUND_END));

        assertThat(parsed.topics().get(0).partitions())
                .allMatch(partition -> partition.unknownTaggedFields().size() == 3);
    }

    /** The limit only tells a moment from hours. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aRefusalTakesNoTimeHoweverOftenANameIsRepeated() {
        int names = 50_000;
        // Version 4, no client id, and then empty names without partitions.
        ByteBuffer body = ByteBuffer.allocate(20 + 3 * names);
        ByteBufferAccessor out = new ByteBufferAccessor(body);
        body.putShort(Api.DESCRIBE_LOG_DIRS.key().id).putShort((short) 4).putInt(1);
        body.putShort((short) -1).put((byte) 0);
        out.writeUnsignedVarint(names + 1);
        for (int i = 0; i < names; i++) {
            body.put(new byte[] {1, 1, 0});
        }
        body.put((byte) 0).flip();
        EmbeddedChannel channel = new EmbeddedChannel();
        Principal tenant = new Principal("a", Scope.NOTHING, AuditLog.NONE);
        channel.pipeline()
                .addLast(new Connection(channel, Limits.SMALL, MemoryPools.of(Limits.SMALL), new Unreached(), tenant));

        channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        channel.runPendingTasks();

        ByteBuf answer = channel.readOutbound();
        var response = new DescribeLogDirsResponseData(
                new ByteBufferAccessor(answer.skipBytes(9).nioBuffer()), (short) 4);
        answer.release();
        assertThat(response.errorCode()).isEqualTo(Errors.CLUSTER_AUTHORIZATION_FAILED.code());
        channel.finishAndReleaseAll();
    }

    private static ListOffsetsRequestData parsedWith(IntStream tagsOfEachPartition) {
        ListOffsetsPartition partition = new ListOffsetsPartition().setTimestamp(5);
        tagsOfEachPartition.forEach(tag -> partition.unknownTaggedFields().add(new RawTaggedField(tag, new byte[1])));
        ListOffsetsRequestData sent = new ListOffsetsRequestData()
                .setTopics(List.of(
                        new ListOffsetsTopic().setName("t").setPartitions(Collections.nCopies(100, partition))));
        sent.unknownTaggedFields().add(new RawTaggedField(Tags.LIVE, new byte[0]));
        return new ListOffsetsRequestData(
                new BoundedReader(
                        MessageUtil.toByteBufferAccessor(sent, FLEXIBLE).buffer()),
                FLEXIBLE);
    }

    private static final class Unreached implements ConnectionHandler {
        @Override
        public void handle(KafkaRequest request) {
            throw new AssertionError("the request wasn't refused");
        }

        @Override
        public void end() {}
    }
}
