package io.cleave.gateway.forward;

import io.cleave.common.CustomRequest;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** The body of a request or a response, which passes through the gateway without being parsed. */
public class RawMessage implements CustomRequest {
    private final short apiKey;
    private final short version;
    private ByteBuffer body;

    public RawMessage(short apiKey, short version, ByteBuffer body) {
        this.apiKey = apiKey;
        this.version = version;
        this.body = body;
    }

    public static RawMessage of(KafkaRequest request) {
        return new RawMessage(
                request.api().key().id,
                request.version(),
                request.body().buffer().slice());
    }

    public static RawMessage of(ApiMessage message, short version) {
        return new RawMessage(
                message.apiKey(),
                version,
                MessageUtil.toByteBufferAccessor(message, version).buffer());
    }

    public ByteBuffer body() {
        return body.duplicate();
    }

    /** Fills in an empty message of the same kind. */
    public <M extends ApiMessage> M parse(M message) {
        message.read(new ByteBufferAccessor(body()), version);
        return message;
    }

    @Override
    public short apiKey() {
        return apiKey;
    }

    @Override
    public short version() {
        return version;
    }

    @Override
    public ApiMessage newResponse() {
        return new RawMessage(apiKey, version, ByteBuffer.allocate(0));
    }

    @Override
    public void read(Readable in, short ignored) {
        body = ByteBuffer.wrap(in.readArray(in.remaining()));
    }

    @Override
    public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short ignored) {
        size.addBytes(body.remaining());
    }

    @Override
    public void write(Writable out, ObjectSerializationCache cache, short ignored) {
        out.writeByteBuffer(body());
    }

    /** Its tags are inside the body. What is added here is not sent. */
    @Override
    public List<RawTaggedField> unknownTaggedFields() {
        return new ArrayList<>(1);
    }

    @Override
    public short lowestSupportedVersion() {
        return version;
    }

    @Override
    public short highestSupportedVersion() {
        return version;
    }

    @Override
    public RawMessage duplicate() {
        return new RawMessage(apiKey, version, body());
    }
}
