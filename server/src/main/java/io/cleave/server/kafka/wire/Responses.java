package io.cleave.server.kafka.wire;

import io.cleave.common.Tags;
import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.memory.LargeResponses;
import io.cleave.server.kafka.memory.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.jspecify.annotations.Nullable;

/** Turns a response into the bytes that are sent. */
public final class Responses {
    /** Gives the buffer for a response of so many bytes in all, of which so many aren't in memory of their own already. */
    interface Room {
        ByteBuf allocate(int totalBytes, int newBytes);
    }

    private Responses() {}

    public static ByteBuf encode(IntFunction<ByteBuf> allocate, int correlationId, ApiMessage response, short layout) {
        return encode((totalBytes, newBytes) -> allocate.apply(newBytes), correlationId, response, layout);
    }

    /** Null unless it is small and can write itself. */
    static @Nullable ByteBuf encodeFlat(int correlationId, ApiKeys key, ApiMessage response, short layout) {
        if (!(response instanceof FlatAnswer flat)) {
            return null;
        }
        Tags.putInOrder(response);
        int body = flat.flatBytes(layout);
        boolean hasTags = key.responseHeaderVersion(layout) > 0;
        int size = Integer.BYTES + (hasTags ? 1 : 0) + body;
        if (body == FlatAnswer.NEEDS_KAFKAS_WRITER || Integer.BYTES + size > LargeResponses.SMALL_BYTES) {
            return null;
        }
        ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + size).putInt(size).putInt(correlationId);
        flat.writeFlat(hasTags ? out.put((byte) 0) : out, layout);
        return Unpooled.wrappedBuffer(out.array());
    }

    static ByteBuf encode(Room room, int correlationId, ApiMessage response, short layout) {
        ResponseHeaderData header = new ResponseHeaderData().setCorrelationId(correlationId);
        short headerLayout = ApiKeys.forId(response.apiKey()).responseHeaderVersion(layout);
        Tags.putInOrder(response);
        ObjectSerializationCache cache = new ObjectSerializationCache();
        int size = header.size(cache, headerLayout) + response.size(cache, layout);
        if (size < 0 || size > Limits.MAX_RESPONSE_BYTES) {
            throw new MalformedException("its response would have over " + Limits.MAX_RESPONSE_BYTES + " bytes");
        }
        int sharedBytes = SharingWriter.sharedBytesOf(response);
        int newBytes = Integer.BYTES + size - sharedBytes;
        ByteBuf encoded = room.allocate(Integer.BYTES + size, newBytes);
        try {
            SharingWriter out = new SharingWriter(encoded, newBytes, sharedBytes > 0);
            out.writeInt(size);
            header.write(out, cache, headerLayout);
            response.write(out, cache, layout);
            return out.finish();
        } catch (RuntimeException e) {
            encoded.release();
            throw e;
        }
    }
}
