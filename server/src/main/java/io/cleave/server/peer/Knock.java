package io.cleave.server.peer;

import io.cleave.core.ring.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.ConnectException;
import java.util.concurrent.TimeUnit;

/** Finds out whether nothing listens at an address any more. It says no hello, so a living peer takes no notice. */
final class Knock extends SimpleChannelInboundHandler<Object> {
    /** A dying process's sockets close one by one, so its port may still let a caller in, and reset it just after. */
    private static final int ATTEMPTS = 3;

    private Knock() {}

    static void at(Address peer, Bootstrap dialer, Runnable ifRefused) {
        attempt(peer, dialer, ifRefused, ATTEMPTS);
    }

    private static void attempt(Address peer, Bootstrap dialer, Runnable ifRefused, int attemptsLeft) {
        if (attemptsLeft == 0 || dialer.config().group().isShuttingDown()) {
            return;
        }
        ChannelFuture connecting = dialer.clone().handler(new Knock()).connect(peer.host(), peer.port());
        connecting.addListener(done -> {
            if (done.isSuccess()) {
                linger(connecting.channel(), () -> attempt(peer, dialer, ifRefused, attemptsLeft - 1));
            } else if (isRefusal(done.cause())) {
                ifRefused.run();
            } else {
                attempt(peer, dialer, ifRefused, attemptsLeft - 1);
            }
        });
    }

    private static void linger(Channel channel, Runnable ifHungUpOn) {
        var leaving = channel.eventLoop().schedule(() -> channel.close(), Transport.PATIENCE_MS, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(closed -> {
            if (leaving.getDelay(TimeUnit.NANOSECONDS) > 0) {
                leaving.cancel(false);
                ifHungUpOn.run();
            }
        });
    }

    /** A timeout and a lack of local ports have the same class, and say nothing of the peer. */
    private static boolean isRefusal(Throwable failure) {
        return failure instanceof ConnectException
                && String.valueOf(failure.getMessage()).contains("refused");
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object ignored) {}

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
