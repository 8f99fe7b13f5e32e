package io.cleave.server.kafka.wire;

import io.cleave.client.wire.Tags;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.node.Broker;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/**
 * One request, from its arrival until it is answered. Any thread may answer it, once. Work on it goes through {@link
 * #on}, so that a failure closes its connection instead of leaving it unanswered.
 */
public final class Request {
    private final Connection connection;
    private final OpenRequests.Slot slot;
    private final long arrivedAtNanos;
    private final Api api;
    private final short version;
    private final int correlationId;
    private final ByteBuffer frame;
    private OptionalLong ringVersion = OptionalLong.empty();

    Request(Connection connection, OpenRequests.Slot slot, ByteBuffer frame, long arrivedAtNanos) {
        this.connection = connection;
        this.slot = slot;
        this.frame = frame;
        this.arrivedAtNanos = arrivedAtNanos;
        api = Api.withKey(frame.getShort(0));
        version = frame.getShort(2);
        correlationId = frame.getInt(4);
    }

    public Api api() {
        return api;
    }

    public short version() {
        return version;
    }

    public long arrivedAtNanos() {
        return arrivedAtNanos;
    }

    /** Fills in an empty message of this request's kind. */
    public <M extends ApiMessage> M parse(M message) {
        message.read(body(), version);
        noteTags(message.unknownTaggedFields());
        return message;
    }

    /** For a request that isn't parsed whole. Its tagged fields must go to {@link #noteTags}. */
    public ByteBufferAccessor body() {
        if (!api.speaks(version)) {
            throw new MalformedException("version " + version + " of " + api.key().name + " isn't supported");
        }
        BoundedReader reader = new BoundedReader(frame);
        new RequestHeaderData().read(reader, api.key().requestHeaderVersion(version));
        return reader;
    }

    public void noteTags(List<RawTaggedField> fields) {
        for (RawTaggedField field : fields) {
            if (field.tag() == Tags.RING_VERSION) {
                long named = field.size() == Long.BYTES
                        ? ByteBuffer.wrap(field.data()).getLong()
                        : -1;
                if (named < 0) {
                    throw new MalformedException("a ring version must be 8 bytes, and not negative");
                }
                ringVersion = OptionalLong.of(named);
            }
        }
    }

    /** Known once the request is parsed. Stock clients name none. */
    public OptionalLong ringVersion() {
        return ringVersion;
    }

    /** The client's ring version, as a {@link Broker} takes it. */
    public long ring() {
        return ringVersion.orElse(Broker.NO_RING);
    }

    public void answer(ApiMessage response) {
        connection.finish(slot, encode(response, version));
    }

    public void answerAndClose(ApiMessage response) {
        slot.last = true;
        answer(response);
    }

    /** A client that opens with too new a version is told so in the one layout that every client can read. */
    public void answerWithVersions() {
        if (api.speaks(version)) {
            answer(Api.advertised());
        } else {
            connection.finish(
                    slot, encode(Api.advertised().setErrorCode(Errors.UNSUPPORTED_VERSION.code()), (short) 0));
        }
    }

    public void answerNothing() {
        connection.finish(slot, Unpooled.EMPTY_BUFFER);
    }

    public void hangUp(String reason) {
        connection.hangUp(reason);
        answerNothing();
    }

    public void on(Executor thread, Runnable work) {
        try {
            thread.execute(() -> guarded(work));
        } catch (RejectedExecutionException e) {
            hangUp("the node is stopping");
        }
    }

    public void onIoThread(Runnable work) {
        on(connection.thread(), work);
    }

    /** Does slow work elsewhere while the connection starts nothing new, which keeps the order. I/O thread only. */
    public void inTurnOn(Executor thread, Runnable work) {
        connection.hold();
        on(thread, () -> {
            work.run();
            onIoThread(connection::release);
        });
    }

    public void guarded(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException e) {
            hangUp(api.key().name + " v" + version + " failed: " + e);
        }
    }

    private ByteBuf encode(ApiMessage response, short layout) {
        return encode(connection::allocate, correlationId, response, layout);
    }

    static ByteBuf encode(IntFunction<ByteBuf> allocate, int correlationId, ApiMessage response, short layout) {
        ResponseHeaderData header = new ResponseHeaderData().setCorrelationId(correlationId);
        short headerLayout = ApiKeys.forId(response.apiKey()).responseHeaderVersion(layout);
        ObjectSerializationCache cache = new ObjectSerializationCache();
        int size = header.size(cache, headerLayout) + response.size(cache, layout);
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
