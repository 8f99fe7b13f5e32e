package io.cleave.server.admin.http;

import io.cleave.core.Bugs;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Http;
import io.cleave.server.net.PendingChannels;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One socket of the admin API, which carries one request at a time. While it waits for its caller, to send a request or
 * to take a response, it holds no thread, has a deadline, and may be closed to make room for another.
 */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration LINGER = Duration.ofSeconds(1);

    interface Handler {
        /** Must not block, nor keep the request. The reply to a GET is cancelled if its caller hangs up. */
        CompletableFuture<Http.Reply> answer(FullHttpRequest request, String from, BooleanSupplier awaited);
    }

    private final Channel channel;
    private final String from;
    private final PendingChannels waiting;
    private final UnsentResponses unsent;
    private final Handler handler;
    private @Nullable Future<?> answerToGet;
    private boolean answering;
    private boolean pipelined;
    private boolean keepAlive;
    private boolean unreadInput;

    HttpConnection(Channel channel, PendingChannels waiting, UnsentResponses unsent, Handler handler) {
        this.unsent = unsent;
        this.channel = channel;
        this.waiting = waiting;
        this.handler = handler;
        from = PendingChannels.sourceOf(channel);
    }

    /** Whether an earlier request's response has yet to leave. */
    boolean isAnswering() {
        return answering;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        waiting.accepted(channel);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (answering) {
            // Pipelined. HTTP lets a server close after any response, and the caller then sends the rest again.
            keepAlive = false;
            pipelined = true;
            return;
        }
        answering = true;
        unreadInput = request.decoderResult().isFailure();
        keepAlive = !unreadInput && HttpUtil.isKeepAlive(request);
        waiting.remove(channel);
        HttpVersion version =
                HttpVersion.HTTP_1_0.equals(request.protocolVersion()) ? HttpVersion.HTTP_1_0 : HttpVersion.HTTP_1_1;
        CompletableFuture<Http.Reply> answer = handler.answer(request, from, this::isAwaited);
        answerToGet = request.method().equals(HttpMethod.GET) ? answer : null;
        answer.thenAcceptAsync(reply -> send(version, reply), channel.eventLoop())
                .exceptionally(Bugs::report);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (answerToGet != null) {
            answerToGet.cancel(false);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Only the kind of failure, since the messages of some quote what was sent, which may be a token.
        LOG.debug("closing the connection from {}: {}", from, cause.getClass().getSimpleName());
        PendingChannels.drop(channel);
    }

    /**
     * Reads the socket now, since after a pause the caller's hanging up may lie unread behind its request. A caller
     * that has sent anything more doesn't count as waiting, because that could hide the end.
     */
    private boolean isAwaited() {
        return CompletableFuture.supplyAsync(
                        () -> {
                            // With TLS, the first read may find only the notice that comes before the end.
                            for (int reads = 0; reads < 2 && channel.isActive(); reads++) {
                                ((AbstractNioChannel.NioUnsafe) channel.unsafe()).read();
                            }
                            return channel.isActive() && !pipelined;
                        },
                        channel.eventLoop())
                .join();
    }

    private void send(HttpVersion version, Http.Reply reply) {
        answerToGet = null;
        FullHttpResponse response = response(version, reply);
        HttpUtil.setKeepAlive(response, keepAlive);
        waiting.add(channel, RESPONSE_TIMEOUT);
        unsent.add(channel, reply.body().length);
        channel.writeAndFlush(response).addListener(written -> {
            unsent.remove(channel);
            if (written.isSuccess() && keepAlive) {
                answering = false;
                waiting.add(channel, PendingChannels.TIMEOUT);
            } else if (written.isSuccess() && unreadInput) {
                // Closing now would reset the connection, and the caller might never see why it was refused.
                waiting.add(channel, LINGER);
            } else {
                channel.close();
            }
        });
    }

    private static FullHttpResponse response(HttpVersion version, Http.Reply reply) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                version, HttpResponseStatus.valueOf(reply.status()), Unpooled.wrappedBuffer(reply.body()));
        response.headers()
                .set("Content-Type", reply.contentType())
                .set("Content-Length", reply.body().length)
                .set("X-Content-Type-Options", "nosniff")
                .set("Content-Security-Policy", Console.CONTENT_POLICY)
                .set("Cache-Control", "no-store");
        if (!reply.location().isEmpty()) {
            response.headers().set("Location", reply.location());
        }
        if (reply.status() == AdminException.UNAUTHENTICATED) {
            response.headers().set("WWW-Authenticate", "Bearer");
        }
        return response;
    }
}
