package io.cleave.server.log.builtin.bookie;

import io.cleave.server.log.builtin.wire.RecordFrames;
import io.cleave.server.log.builtin.wire.RecordOrder;
import io.cleave.server.log.builtin.wire.RecordOrder.End;
import io.cleave.server.net.HelloReader;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Answers other nodes' orders for records. An answer ends early when the memory for unsent ones is used up, and its reader
 * then asks again, or turns to another copy.
 */
@ChannelHandler.Sharable
public final class RecordServer extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int FIRST_FRAME_BYTES = 16 << 10;
    private static final int FRAME_BYTES = 256 << 10;

    /** A reader that takes nothing for twice so long gives its memory back. */
    private static final int WRITE_CHECK_MILLIS = 2500;

    /** The caller hangs up first. */
    private static final int IDLE_SECONDS = 120;

    private final LocalRecords records;
    private final EventLoopGroup threads;
    private final AtomicLong freeBytes;

    public RecordServer(LocalRecords records, EventLoopGroup threads, long unsentBytes) {
        this.records = records;
        this.threads = threads;
        freeBytes = new AtomicLong(unsentBytes);
    }

    /** Takes over a connection that has passed its handshake, and moves it to its own threads. */
    public void adopt(Channel link) {
        link.pipeline().addLast(RecordFrames.newCutter(), this);
        link.deregister()
                .addListener(left -> threads.register(link).addListener(moved -> {
                    if (moved.isSuccess()) {
                        link.pipeline()
                                .addFirst(
                                        new IdleStateHandler(
                                                /* observeOutput= */ true,
                                                0,
                                                WRITE_CHECK_MILLIS,
                                                0,
                                                TimeUnit.MILLISECONDS),
                                        new ReadTimeoutHandler(IDLE_SECONDS));
                        link.writeAndFlush(RecordFrames.ready(link.alloc()))
                                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
                    }
                }));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        RecordFrames.Frame frame = RecordFrames.check(bytes);
        RecordOrder order = frame.asOrder();
        records.serve(order, new Answer(context.channel(), frame.order(), order));
    }

    /** The first event says only that no frame has left whole. Later ones say that no byte has left. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        ChannelOutboundBuffer unsent = context.channel().unsafe().outboundBuffer();
        if (event instanceof IdleStateEvent idle && !idle.isFirst() && unsent != null && !unsent.isEmpty()) {
            context.pipeline().firstContext().close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        HelloReader.failed(context, cause);
    }

    private final class Answer implements RecordOrder.Delivery {
        private final Channel link;
        private final long number;

        /** Its reader can't call it off, so it stops soon after the size that was expected. */
        private long bytesLeft;

        private int frameBytes = FIRST_FRAME_BYTES;
        private @Nullable ByteBuf frame;

        Answer(Channel link, long number, RecordOrder order) {
            this.link = link;
            this.number = number;
            bytesLeft = (long) order.wanted() * order.recordBytes() * 3 / 2 + FRAME_BYTES;
        }

        @Override
        public boolean record(ByteBuffer record) {
            if (frame != null && !RecordFrames.hasRoom(frame, record)) {
                send(frame, null);
            }
            if (frame == null) {
                if (freeBytes.get() <= 0) {
                    return false;
                }
                frame = begin(Math.max(frameBytes, RecordFrames.OVERHEAD_BYTES + Integer.BYTES + record.remaining()));
                frameBytes = Math.min(FRAME_BYTES, 2 * frameBytes);
            }
            bytesLeft -= record.remaining();
            RecordFrames.add(frame, record);
            return bytesLeft > 0 && link.isActive();
        }

        @Override
        public void ended(End end) {
            send(frame == null ? begin(RecordFrames.OVERHEAD_BYTES) : frame, end);
        }

        private ByteBuf begin(int bytes) {
            freeBytes.addAndGet(-bytes);
            return RecordFrames.begin(link.alloc(), number, bytes);
        }

        private void send(ByteBuf full, @Nullable End end) {
            frame = null;
            int bytes = full.capacity();
            link.writeAndFlush(RecordFrames.sealAnswer(full, end)).addListener(sent -> freeBytes.addAndGet(bytes));
        }
    }
}
