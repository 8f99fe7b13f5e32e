package io.cleave.server.kafka.wire;

import io.cleave.common.ThrottleTimes;
import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.wire.OpenRequests.Slot;
import io.cleave.server.security.Throttles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/** Charges one request's answer to its token's quota, encodes it, and hands it to the connection. For any thread. */
record Responder(Connection connection, Slot slot, Api api, short version, int correlationId, long arrivedAtNanos) {
    void answer(ApiMessage response) {
        Throttles throttles = connection.throttlesFor(api);
        int pauseMillis = throttles == null
                ? 0
                : chargeForResponse(throttles, () -> response.size(new ObjectSerializationCache(), version));
        if (pauseMillis > 0) {
            ThrottleTimes.set(response, version, pauseMillis);
        }
        if (connection.wrongNode().isLastResponse(response, arrivedAtNanos)) {
            slot.last = true;
        }
        send(response, version);
    }

    /** The caller must have waited for the budget for responses. */
    void answer(SharedResponse response) {
        ByteBuffer body = response.body(version);
        ByteBuffer header = MessageUtil.toByteBufferAccessor(
                        new ResponseHeaderData().setCorrelationId(correlationId),
                        api.key().responseHeaderVersion(version))
                .buffer();
        int size = header.remaining() + body.remaining();
        Throttles throttles = connection.throttlesFor(api);
        if (throttles != null) {
            chargeForResponse(throttles, () -> size);
        }
        connection.finish(
                slot,
                connection
                        .outbox()
                        .allocateInTurn(Integer.BYTES + size)
                        .writeInt(size)
                        .writeBytes(header)
                        .writeBytes(body));
    }

    void send(ApiMessage response, short layout) {
        connection.finish(slot, encode(response, layout));
    }

    /** Has the connection wait as long as its token's quota demands, and returns that time in milliseconds. */
    private int chargeForResponse(Throttles throttles, IntSupplier bytes) {
        Throttles.Kind kind = api.quota();
        long nanos = throttles.of(kind).charge(kind == Throttles.Kind.WRITE ? 0 : bytes.getAsInt());
        long millis = Math.min(TimeUnit.NANOSECONDS.toMillis(nanos), Integer.MAX_VALUE);
        if (millis > 0) {
            RequestMetrics.THROTTLED.increment();
            connection.throttle(TimeUnit.MILLISECONDS.toNanos(millis));
        }
        return (int) millis;
    }

    private ByteBuf encode(ApiMessage response, short layout) {
        if (slot.partBytes > 0) {
            connection.outbox().account(slot).giveBack(slot.partBytes);
            slot.partBytes = 0;
        }
        ByteBuf flat = Responses.encodeFlat(correlationId, api.key(), response, layout);
        if (flat != null) {
            return flat;
        }
        try {
            return Responses.encode(
                    (totalBytes, newBytes) -> connection.outbox().allocate(slot, totalBytes, newBytes),
                    correlationId,
                    response,
                    layout);
        } catch (MalformedException tooLarge) {
            connection.hangUp(api.key().name + " v" + version + " failed: " + tooLarge.getMessage());
            return Unpooled.EMPTY_BUFFER;
        }
    }
}
