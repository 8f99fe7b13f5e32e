package io.cleave.server.kafka.wire;

import io.cleave.core.bytes.MalformedException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/** Stops a frame of tiny elements from becoming a hundred times its size in objects. */
final class BoundedReader extends ByteBufferAccessor {
    private static final int MAX_ARRAY_LENGTH = 1 << 17;
    private static final int MAX_FIELDS = 1 << 20;

    private int fields;

    BoundedReader(ByteBuffer frame) {
        super(frame);
    }

    /** The message classes compare an array's length with this before they allocate it. */
    @Override
    public int remaining() {
        return Math.min(super.remaining(), MAX_ARRAY_LENGTH);
    }

    @Override
    public short readShort() {
        countField();
        return super.readShort();
    }

    @Override
    public int readInt() {
        countField();
        return super.readInt();
    }

    @Override
    public int readUnsignedVarint() {
        countField();
        return super.readUnsignedVarint();
    }

    private void countField() {
        if (++fields > MAX_FIELDS) {
            throw new MalformedException("a request has more than " + MAX_FIELDS + " fields");
        }
    }
}
