package io.cleave.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * {@link PendingConnections} for a port that Netty serves. It closes a channel that is still pending at its deadline,
 * or that has to make room for a newer one. Call it on the channel's own thread.
 */
public final class PendingChannels {
    /** For all that a caller must do to prove itself, so that sending a byte now and then gains nothing. */
    public static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final int FEW_CLIENTS = 4;

    private final Map<EventLoop, HandshakeTurns> turns = new ConcurrentHashMap<>();
    private final PendingConnections<Channel> pending;
    private final Map<Channel, Future<?>> deadlines = new ConcurrentHashMap<>();

    public PendingChannels(int limit) {
        pending = new PendingConnections<>(limit);
    }

    /** Call it once, when the channel has been accepted. */
    public void accepted(Channel channel) {
        add(channel, TIMEOUT);
        channel.closeFuture().addListener(closed -> remove(channel));
    }

    /** For a client's or an operator's connection. More than a few of those on one thread take turns, or its other work would wait for all. */
    public void beginTls(Channel channel, SslHandler tls) {
        takeTurns(channel, FEW_CLIENTS, () -> channel.pipeline().addFirst(tls));
    }

    void takeTurns(Channel channel, int few, Runnable handshake) {
        turns.computeIfAbsent(channel.eventLoop(), thread -> new HandshakeTurns(thread, System::nanoTime, few))
                .install(channel, sourceOf(channel), handshake);
    }

    /** Makes an accepted channel pending again, or gives it a new deadline. */
    public void add(Channel channel, Duration timeout) {
        remove(channel);
        if (channel.isOpen()) {
            deadlines.put(
                    channel,
                    channel.eventLoop().schedule(() -> drop(channel), timeout.toMillis(), TimeUnit.MILLISECONDS));
            pending.add(channel, sourceOf(channel)).ifPresent(PendingChannels::drop);
        }
    }

    /** Call it when the caller has proved itself. */
    public void remove(Channel channel) {
        pending.remove(channel);
        Future<?> deadline = deadlines.remove(channel);
        if (deadline != null) {
            deadline.cancel(false);
        }
    }

    /** The caller's IP address. */
    public static String sourceOf(Channel channel) {
        return channel.remoteAddress() instanceof InetSocketAddress address
                ? address.getAddress().getHostAddress()
                : "unknown";
    }

    /** Closes from the socket's end of the pipeline, so that TLS doesn't wait to say goodbye. */
    public static void drop(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first == null) {
            channel.close();
        } else {
            first.close();
        }
    }
}
