package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.order.OtherNodes;
import io.cleave.server.kafka.order.Precedence;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

class LongNamesTest implements ConnectionHandler {
    private final Precedence.Sender sender = new Precedence(OtherNodes.NONE).connected();
    private long allocated = -1;

    /** Each hashing of a name encodes it, so the bytes allocated show the work without a clock. */
    @Test
    void aRequestsClaimHashesANameOnceForAllItsPartitions() {
        var topic = new OffsetCommitRequestTopic()
                .setName("x".repeat(32_000))
                .setPartitions(Collections.nCopies(10_000, new OffsetCommitRequestPartition()));
        var commit = new OffsetCommitRequestData().setGroupId("g").setTopics(List.of(topic));
        RequestHeader header = new RequestHeader(ApiKeys.OFFSET_COMMIT, (short) 3, "test", 0);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), commit, (short) 3);
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.pipeline().addLast(new Connection(channel, Limits.SMALL, MemoryPools.of(Limits.SMALL), this));

        channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));

        assertThat(allocated).isBetween(0L, 100L << 20);
    }

    @Override
    public void handle(KafkaRequest request) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        var unused = sender.admit(request, Runnable::run);
        allocated = threads.getCurrentThreadAllocatedBytes() - before;
    }

    @Override
    public void end() {}
}
