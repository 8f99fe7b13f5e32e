package io.cleave.server.kafka.wire;

import io.cleave.common.Tags;
import io.cleave.core.bytes.MalformedException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.jspecify.annotations.Nullable;

/** Stops a frame of tiny elements from becoming a hundred times its size in objects. */
public final class BoundedReader extends ByteBufferAccessor {
    private static final int MAX_ARRAY_LENGTH = 1 << 17;
    private static final int MAX_FIELDS = 1 << 20;

    /** Kafka's class keeps a join's protocols in a hash table, which takes cubic time to fill if their names collide. */
    private static final int MAX_PROTOCOLS = 128;

    /** Of Cleave's own tagged fields, but for those that each topic or partition may have. */
    private static final int MAX_TAGS = 64;

    /** After the API's key, its version and the correlation id. */
    private static final int CLIENT_ID_AT = 8;

    private static final short FIRST_FLEXIBLE_HEADER = 2;

    private final int maxArrayLength;
    private int fields;
    private int tags;

    public BoundedReader(ByteBuffer frame) {
        this(frame, MAX_ARRAY_LENGTH);
    }

    private BoundedReader(ByteBuffer frame, int maxArrayLength) {
        super(frame);
        this.maxArrayLength = maxArrayLength;
    }

    static BoundedReader of(Api api, ByteBuffer frame) {
        return new BoundedReader(frame, api == Api.JOIN_GROUP ? MAX_PROTOCOLS : MAX_ARRAY_LENGTH);
    }

    void skipHeader(short headerVersion) {
        skip(CLIENT_ID_AT);
        skip(Math.max(0, readShort()));
        for (int left = headerVersion >= FIRST_FLEXIBLE_HEADER ? readUnsignedVarint() : 0; left > 0; left--) {
            readUnsignedVarint();
            skip(readUnsignedVarint());
        }
    }

    /** Of a whole frame, or empty. */
    String readClientId() {
        skip(CLIENT_ID_AT);
        return readString(Math.max(0, readShort()));
    }

    private void skip(int bytes) {
        if (bytes < 0 || bytes > buffer().remaining()) {
            throw new MalformedException("a request ends within a field of " + bytes + " bytes");
        }
        buffer().position(buffer().position() + bytes);
    }

    /** The message classes compare an array's length with this before they allocate it. */
    @Override
    public int remaining() {
        return Math.min(super.remaining(), maxArrayLength);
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

    /** A byte that isn't UTF-8 becomes a character of three, so a name can grow too long for the answer that repeats it. */
    @Override
    public String readString(int length) {
        ByteBuffer frame = buffer();
        if (length < 0 || length > frame.remaining()) {
            throw new MalformedException("a request ends within a string of " + length + " bytes");
        }
        String text = new String(frame.array(), frame.arrayOffset() + frame.position(), length, StandardCharsets.UTF_8);
        frame.position(frame.position() + length);
        if (length > Short.MAX_VALUE / 3 && text.getBytes(StandardCharsets.UTF_8).length > Short.MAX_VALUE) {
            throw new MalformedException("a request has a long string that isn't UTF-8");
        }
        return text;
    }

    /** A tagged field takes 2 bytes in a request and 50 on the heap, so only those that mean something here are kept. */
    @Override
    public @Nullable List<RawTaggedField> readUnknownTaggedField(
            @Nullable List<RawTaggedField> kept, int tag, int size) {
        if (!Tags.isCleaves(tag)) {
            skip(size);
            return kept;
        }
        boolean isCountedWithItsEntry =
                Tags.isForEachEntry(tag) && (kept == null || kept.stream().noneMatch(field -> field.tag() == tag));
        if (!isCountedWithItsEntry && ++tags > MAX_TAGS) {
            throw new MalformedException("a request has more than " + MAX_TAGS + " of Cleave's tagged fields");
        }
        return super.readUnknownTaggedField(kept, tag, size);
    }

    private void countField() {
        if (++fields > MAX_FIELDS) {
            throw new MalformedException("a request has more than " + MAX_FIELDS + " fields");
        }
    }
}
