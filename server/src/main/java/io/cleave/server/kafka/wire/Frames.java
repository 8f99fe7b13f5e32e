package io.cleave.server.kafka.wire;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.memory.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cuts a connection's bytes into frames, and gives none any memory of its own until it is admitted. */
final class Frames {
    /** A frame must show this much of itself before it is admitted, so that merely naming a length costs nothing. */
    private static final int EARNEST_BYTES = 32 << 10;

    private static final int HEADER_BYTES = 8;

    private ByteBuf unread = Unpooled.EMPTY_BUFFER;
    private @Nullable ByteBuffer filling;

    void add(ByteBufAllocator allocator, ByteBuf bytes) {
        unread = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, unread, bytes);
    }

    /** Whether every byte that has come belongs to a frame that has been taken. */
    boolean isEmpty() {
        return filling == null && !unread.isReadable();
    }

    int unreadBytes() {
        return unread.readableBytes();
    }

    /** The length of the frame that is ready to be admitted, or -1. */
    int waitingLength() {
        if (unread.readableBytes() < Integer.BYTES) {
            return -1;
        }
        int length = unread.getInt(unread.readerIndex());
        if (length < HEADER_BYTES || length > Limits.MAX_PRODUCE_BYTES) {
            throw new MalformedException("a request of %d bytes; they have %d to %d"
                    .formatted(length, HEADER_BYTES, Limits.MAX_PRODUCE_BYTES));
        }
        return unread.readableBytes() - Integer.BYTES >= Math.min(length, EARNEST_BYTES) ? length : -1;
    }

    /** Only if a frame is waiting. */
    short waitingApiKey() {
        return unread.getShort(unread.readerIndex() + Integer.BYTES);
    }

    boolean isWhole(int waitingLength) {
        return unread.readableBytes() - Integer.BYTES >= waitingLength;
    }

    void admit() {
        filling = ByteBuffer.allocate(unread.readInt());
    }

    /** The admitted frame, once all of it has come. */
    @Nullable
    ByteBuffer take() {
        ByteBuffer frame = Objects.requireNonNull(filling);
        int arrived = Math.min(frame.remaining(), unread.readableBytes());
        unread.readBytes(frame.array(), frame.position(), arrived);
        frame.position(frame.position() + arrived);
        if (frame.hasRemaining()) {
            return null;
        }
        filling = null;
        return frame.flip();
    }

    /** Lets go of what has been read. */
    void tidy() {
        if (unread.isReadable()) {
            unread.discardSomeReadBytes();
        } else {
            discard();
        }
    }

    void discard() {
        unread.release();
        unread = Unpooled.EMPTY_BUFFER;
    }
}
