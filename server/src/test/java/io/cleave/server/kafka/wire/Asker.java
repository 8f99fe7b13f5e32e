package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.Tags;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.order.Precedence;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;

/** One connection to a {@link Precedence}, with nothing behind it. */
final class Asker implements ConnectionHandler {
    final MemoryPools budgets = MemoryPools.of(Limits.SMALL);
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final Precedence.Sender sender;
    private final String id;
    private final List<KafkaRequest> unanswered = new ArrayList<>();
    private @Nullable KafkaRequest last;
    private CompletableFuture<Void> mayBegin = new CompletableFuture<>();
    boolean getsAnswers = true;

    Asker(Precedence node, String software, String id) {
        this.id = id;
        sender = node.connected();
        channel.freezeTime();
        channel.pipeline().addLast(new Connection(channel, Limits.SMALL, budgets, this));
        isServed(new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("1"));
    }

    /** A gateway's connection for one of a client's, which began so many seconds ago. */
    static Asker throughGateway(Precedence node, long connection, long ageSeconds) {
        Asker gateway = new Asker(node, "gateway", "gateway");
        ApiMessage introduction = new ApiVersionsRequestData();
        introduction.unknownTaggedFields().add(new RawTaggedField(Tags.CLIENT_KEY, new byte[Long.BYTES]));
        introduction
                .unknownTaggedFields()
                .add(new RawTaggedField(
                        Tags.CLIENT_CONNECTION,
                        ByteBuffer.allocate(2 * Long.BYTES)
                                .putLong(connection)
                                .putLong(ageSeconds * 1_000_000_000)
                                .array()));
        gateway.isServed(introduction);
        return gateway;
    }

    boolean isServed(ApiMessage request) {
        send(request);
        assertThat(channel.isOpen()).isTrue();
        return mayGoOn();
    }

    void send(ApiMessage request) {
        short version = Api.advertised().apiKeys().find(request.apiKey()).maxVersion();
        RequestHeader header = new RequestHeader(ApiKeys.forId(request.apiKey()), version, id, 0);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, version);
        channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        channel.runPendingTasks();
        channel.releaseOutbound();
    }

    /** The connection then goes on to the requests that it had no room for. */
    void answerAll() {
        getsAnswers = true;
        List.copyOf(unanswered).forEach(KafkaRequest::answerNothing);
        unanswered.clear();
        channel.runPendingTasks();
    }

    boolean mayGoOn() {
        return mayBegin.isDone() && last().lateness().actUnlessLate(() -> {}) == null;
    }

    KafkaRequest last() {
        return Objects.requireNonNull(last);
    }

    @Override
    public void handle(KafkaRequest request) {
        last = request;
        mayBegin = sender.admit(request, Runnable::run);
        if (request.api() == Api.API_VERSIONS) {
            sender.hear(request);
            new ApiVersionsApi().answer(request, "cluster", 0);
        } else if (getsAnswers) {
            request.answerNothing();
        } else {
            unanswered.add(request);
        }
    }

    @Override
    public void end() {
        sender.end();
    }
}
