package io.cleave.server.kafka.wire;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.memory.Limits;
import io.netty.buffer.ByteBuf;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/** Turns a response into the bytes that are sent. */
public final class Responses {
    private Responses() {}

    public static ByteBuf encode(IntFunction<ByteBuf> allocate, int correlationId, ApiMessage response, short layout) {
        ResponseHeaderData header = new ResponseHeaderData().setCorrelationId(correlationId);
        short headerLayout = ApiKeys.forId(response.apiKey()).responseHeaderVersion(layout);
        ObjectSerializationCache cache = new ObjectSerializationCache();
        int size = header.size(cache, headerLayout) + response.size(cache, layout);
        if (size < 0 || size > Limits.MAX_RESPONSE_BYTES) {
            throw new MalformedException("its response would have over " + Limits.MAX_RESPONSE_BYTES + " bytes");
        }
        ByteBuf encoded = allocate.apply(Integer.BYTES + size);
        try {
            ByteBufferAccessor out = new ByteBufferAccessor(encoded.nioBuffer(0, Integer.BYTES + size));
            out.writeInt(size);
            header.write(out, cache, headerLayout);
            response.write(out, cache, layout);
            return encoded.writerIndex(Integer.BYTES + size);
        } catch (RuntimeException e) {
            encoded.release();
            throw e;
        }
    }
}
