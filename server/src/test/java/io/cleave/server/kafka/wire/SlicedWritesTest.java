package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlicedWritesTest {
    private final Random random = new Random(1);
    private final List<ByteBuf> responses = Stream.of(10, 3_000_000, 20, 2 * SlicedWrites.SLICE_BYTES, 30)
            .map(this::noise)
            .toList();
    private final ByteBuf all = Unpooled.copiedBuffer(responses.toArray(ByteBuf[]::new));
    private final ByteBuf sent = Unpooled.buffer();

    @Test
    void everyByteLeavesInOrderAndASliceAtATime() {
        assertThat(send(-1)).allMatch(ChannelFuture::isSuccess);

        assertThat(sent).isEqualTo(all);
        assertThat(responses).allMatch(response -> response.refCnt() == 0);
    }

    @Test
    void nothingFollowsASliceThatFailed() {
        assertThat(send(3).subList(1, responses.size())).allMatch(write -> write.cause() != null);

        assertThat(sent).isEqualTo(all.slice(0, 10 + 2 * SlicedWrites.SLICE_BYTES));
        assertThat(responses).allMatch(response -> response.refCnt() == 0);
    }

    private List<ChannelFuture> send(int failingWrite) {
        ChannelOutboundHandlerAdapter socket = new ChannelOutboundHandlerAdapter() {
            private int writes;

            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                byte[] bytes = ByteBufUtil.getBytes((ByteBuf) message);
                ((ByteBuf) message).release();
                if (writes++ == failingWrite
                        || !context.channel().isActive()
                        || bytes.length > SlicedWrites.SLICE_BYTES) {
                    promise.tryFailure(new IOException("refused"));
                } else {
                    sent.writeBytes(bytes);
                    promise.trySuccess();
                }
            }
        };
        EmbeddedChannel channel = new EmbeddedChannel(socket, new SlicedWrites());
        List<ChannelFuture> writes = responses.stream().map(channel::write).toList();
        for (int turn = 0; turn < 100; turn++) {
            channel.runPendingTasks();
        }
        return writes;
    }

    private ByteBuf noise(int size) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        return Unpooled.wrappedBuffer(bytes);
    }
}
