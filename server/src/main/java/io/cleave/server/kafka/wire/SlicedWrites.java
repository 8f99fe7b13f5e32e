package io.cleave.server.kafka.wire;

import io.cleave.core.Bugs;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.nio.AbstractNioChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Sends a large response a slice at a time, and lets the thread serve its other connections in between. Otherwise their appends
 * would wait while megabytes go into the socket, and TLS would first encrypt all of the response into a second copy.
 */
public final class SlicedWrites extends ChannelOutboundHandlerAdapter {
    static final int SLICE_BYTES = 256 << 10;

    private record Write(ByteBuf bytes, ChannelPromise promise) {}

    private final Queue<Write> waiting = new ArrayDeque<>(0);
    private boolean slicing;
    private long passedBytes;

    /** About how many bytes the socket has ever taken. It first offers more, since the kernel tells of room only once a third of its buffer is free. */
    static long takenBy(Channel channel) {
        if (channel.isActive() && channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket) {
            socket.forceFlush();
        }
        SlicedWrites writes = channel.pipeline().get(SlicedWrites.class);
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        return writes == null || unsent == null
                ? 0
                : writes.passedBytes - unsent.totalPendingWriteBytes() + unsent.currentProgress();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        ByteBuf bytes = (ByteBuf) message;
        if (!slicing && bytes.readableBytes() <= SLICE_BYTES) {
            passedBytes += bytes.readableBytes();
            context.write(bytes, promise);
            return;
        }
        waiting.add(new Write(bytes, promise));
        if (!slicing) {
            slicing = true;
            sendSlice(context);
        }
    }

    /** A closed channel gets all that is left, since it fails each write and releases its bytes. */
    private void sendSlice(ChannelHandlerContext context) {
        for (Write next = waiting.peek(); next != null; next = waiting.peek()) {
            if (next.bytes().readableBytes() > SLICE_BYTES && context.channel().isActive()) {
                passedBytes += SLICE_BYTES;
                context.writeAndFlush(next.bytes().readRetainedSlice(SLICE_BYTES))
                        .addListener(sent -> goOn(context, sent.isSuccess()));
                return;
            }
            waiting.remove();
            passedBytes += next.bytes().readableBytes();
            context.write(next.bytes(), next.promise());
        }
        slicing = false;
        context.flush();
    }

    private void goOn(ChannelHandlerContext context, boolean sent) {
        if (!sent) {
            // Nothing may follow a hole.
            context.pipeline().firstContext().close();
        }
        // A plain task would run before the thread looks at its sockets again.
        var unused = context.executor().schedule(Bugs.guarded(() -> sendSlice(context)), 0, TimeUnit.NANOSECONDS);
    }
}
