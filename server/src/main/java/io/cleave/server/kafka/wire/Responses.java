package io.cleave.server.kafka.wire;

import io.cleave.common.Tags;
import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.memory.Limits;
import io.netty.buffer.ByteBuf;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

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
