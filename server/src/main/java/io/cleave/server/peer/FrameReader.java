package io.cleave.server.peer;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.net.PendingChannels;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import org.jspecify.annotations.Nullable;

/** Cuts what a peer sends into frames, and passes each on as an array. One that there is no room for is skipped. */
final class FrameReader extends SimpleChannelInboundHandler<ByteBuf> implements Backlog.Holder {
    private final Channel channel;
    private final Backlog backlog;
    private int lengthBytesRead;
    private int length;
    private int bytesRead;
    private byte @Nullable [] frame;

    FrameReader(Channel channel, Backlog backlog) {
        this.channel = channel;
        this.backlog = backlog;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
        while (in.isReadable() && channel.isOpen()) {
            if (lengthBytesRead < Integer.BYTES) {
                length = length << Byte.SIZE | in.readUnsignedByte();
                if (++lengthBytesRead < Integer.BYTES) {
                    continue;
                }
                begin();
            }
            int bytes = Math.min(in.readableBytes(), length - bytesRead);
            if (frame == null) {
                in.skipBytes(bytes);
            } else {
                in.readBytes(frame, bytesRead, bytes);
                backlog.moved(this, true);
            }
            bytesRead += bytes;
            if (bytesRead == length) {
                byte[] whole = frame;
                end();
                if (whole != null) {
                    context.fireChannelRead(whole);
                }
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        end();
        context.fireChannelInactive();
    }

    @Override
    public void giveUp() {
        end();
        PendingChannels.drop(channel);
    }

    private void begin() {
        if (length < 0 || length > Transport.MAX_FRAME_BYTES) {
            throw new MalformedException("it sent a frame of " + Integer.toUnsignedString(length) + " bytes");
        }
        if (length <= Backlog.ALLOWANCE_BYTES || backlog.hasRoomFor(length)) {
            frame = new byte[length];
            backlog.hold(this, frame);
        }
    }

    private void end() {
        if (frame != null) {
            backlog.release(frame);
            backlog.moved(this, false);
        }
        frame = null;
        lengthBytesRead = 0;
        length = 0;
        bytesRead = 0;
    }
}
