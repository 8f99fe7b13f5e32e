package io.cleave.server.kafka.wire;

import io.cleave.core.access.Scope;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.security.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestUtils;

/** A client's end of a real connection without a socket. It is in this package because connections are made only here. */
public final class ClientEnd {
    public final MemoryPools budgets = MemoryPools.of(Limits.SMALL);
    private final EmbeddedChannel channel = new EmbeddedChannel();

    public ClientEnd(Consumer<KafkaRequest> served) {
        this(AuditLog.ANONYMOUS, served);
    }

    public ClientEnd(String token, Consumer<KafkaRequest> served) {
        ConnectionHandler handler = new ConnectionHandler() {
            @Override
            public void handle(KafkaRequest request) {
                served.accept(request);
            }

            @Override
            public void end() {}
        };
        Principal principal = new Principal(token, Scope.EVERYTHING, AuditLog.NONE);
        channel.pipeline().addLast(new Connection(channel, Limits.SMALL, budgets, handler, principal));
    }

    public void send(ApiMessage request, short version) {
        send(request, version, "");
    }

    public void send(ApiMessage request, short version, String clientId) {
        ApiKeys key = ApiKeys.forId(request.apiKey());
        RequestHeaderData header = new RequestHeaderData()
                .setRequestApiKey(key.id)
                .setRequestApiVersion(version)
                .setClientId(clientId);
        ByteBuffer body = RequestUtils.serialize(header, key.requestHeaderVersion(version), request, version);
        channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
    }

    public boolean isOpen() {
        return channel.isOpen();
    }

    public void runTasks() {
        channel.runPendingTasks();
    }

    /** Fills in the next response, if there is one. */
    public <M extends ApiMessage> Optional<M> receive(M response, short version) {
        channel.runPendingTasks();
        ByteBuf frame = channel.readOutbound();
        if (frame == null) {
            return Optional.empty();
        }
        ByteBufferAccessor in =
                new ByteBufferAccessor(ByteBuffer.wrap(ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES))));
        frame.release();
        new ResponseHeaderData(in, ApiKeys.forId(response.apiKey()).responseHeaderVersion(version));
        response.read(in, version);
        return Optional.of(response);
    }
}
