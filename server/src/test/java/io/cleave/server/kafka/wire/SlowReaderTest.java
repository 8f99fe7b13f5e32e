package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client has been sent a megabyte, and others wait for the memory for responses. */
class SlowReaderTest implements ConnectionHandler {
    private static final int RATE = 100_000;

    private final MemoryPools budgets = MemoryPools.of(Limits.SMALL);
    private final List<KafkaRequest> started = new ArrayList<>();
    private long roomInSocket;
    private final EmbeddedChannel channel = new EmbeddedChannel() {
        @Override
        protected void doWrite(ChannelOutboundBuffer unsent) {
            long bytes = roomInSocket;
            roomInSocket = 0;
            if (unsent.current() instanceof ByteBuf first) {
                unsent.removeBytes(Math.min(bytes, first.readableBytes()));
            }
        }
    };

    @BeforeEach
    void answer() {
        channel.pipeline().addLast(new SlicedWrites(), new Connection(channel, Limits.SMALL, budgets, this));
        channel.writeInbound(Unpooled.buffer()
                .writeInt(10)
                .writeShort(Api.SYNC_GROUP.key().id)
                .writeZero(8));
        started.get(0).answer(new SyncGroupResponseData().setAssignment(new byte[1 << 20]));
        channel.runPendingTasks();
        budgets.responses().charge(Limits.SMALL.responseBytes());
        assertThat(budgets.responses().take(1, () -> {})).isFalse();
    }

    @Test
    void aSteadyReaderGetsAllOfItAndThenSmallerResponses() {
        read(RATE, 20);

        assertThat(channel.isOpen()).isTrue();
        assertThat(budgets.responses().used()).isEqualTo(Limits.SMALL.responseBytes());
        assertThat(started.get(0).memory().responseBytesPerSecond()).isBetween(RATE / 2, RATE);
    }

    @Test
    void oneWhoseSocketOnlyFilledUpIsDropped() {
        read(RATE, 1);
        read(0, 2);

        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void soIsOneThatStopsHalfWay() {
        read(RATE, 5);
        assertThat(channel.isOpen()).isTrue();

        read(0, 11);
        assertThat(channel.isOpen()).isFalse();
    }

    private void read(int bytesPerSecond, int seconds) {
        for (int second = 0; second < seconds; second++) {
            roomInSocket = bytesPerSecond;
            channel.flush();
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runPendingTasks();
        }
    }

    @Override
    public void handle(KafkaRequest request) {
        started.add(request);
    }

    @Override
    public void end() {}
}
