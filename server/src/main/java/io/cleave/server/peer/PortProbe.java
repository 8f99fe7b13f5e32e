package io.cleave.server.peer;

import io.cleave.core.Bugs;
import io.cleave.server.net.Hello;
import io.cleave.server.net.HelloReader;
import io.cleave.server.security.Keys;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import java.net.ConnectException;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether a peer has left its address: nothing listens there any more, or another process does. It says no
 * hello, so a living peer takes no notice.
 */
final class PortProbe {
    /** A dying process's sockets close one by one, so its port may still let a caller in, and reset it just after. */
    private static final int ATTEMPTS = 3;

    private final Hello ours;
    private final List<InetAddress> addresses;
    private final Optional<Keys> keys;
    private final Bootstrap dialer;
    private final Runnable ifGone;
    private int attemptsLeft = ATTEMPTS;

    /** @param ours names the peer, and is only compared with the answer */
    PortProbe(Hello ours, List<InetAddress> addresses, Optional<Keys> keys, Bootstrap dialer, Runnable ifGone) {
        this.addresses = addresses;
        this.ours = ours;
        this.keys = keys;
        this.dialer = dialer;
        this.ifGone = ifGone;
    }

    void attempt() {
        if (attemptsLeft-- <= 0 || dialer.config().group().isShuttingDown()) {
            return;
        }
        ChannelFuture connecting = dialer.clone()
                .handler(new Listening())
                .connect(addresses.get(0), ours.to().port());
        connecting.addListener(done -> {
            if (done.isSuccess()) {
                linger(connecting.channel(), this::attempt);
            } else if (isRefusal(done.cause())) {
                notHere();
            } else {
                attempt();
            }
        });
    }

    /** It has gone only if it is at none of its name's addresses. */
    private void notHere() {
        if (addresses.size() == 1) {
            ifGone.run();
        } else {
            new PortProbe(ours, addresses.subList(1, addresses.size()), keys, dialer, ifGone).attempt();
        }
    }

    private static void linger(Channel channel, Runnable ifHungUpOn) {
        var leaving = channel.eventLoop()
                .schedule(Bugs.guarded(() -> channel.close()), Transport.TIMEOUT_MS, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(closed -> {
            if (leaving.getDelay(TimeUnit.NANOSECONDS) > 0) {
                leaving.cancel(false);
                ifHungUpOn.run();
            }
        });
    }

    /** A timeout and a lack of local ports have the same class, and say nothing of the peer. The launchers keep the text in English. */
    static boolean isRefusal(Throwable failure) {
        return failure instanceof ConnectException
                && String.valueOf(failure.getMessage()).contains("refused");
    }

    private final class Listening extends HelloReader {
        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            keys.ifPresent(own -> context.pipeline().addFirst(own.handler(Keys.Side.CALLING_MEMBERS, context.alloc())));
        }

        @Override
        protected void received(ChannelHandlerContext context, Hello theirs) {
            if (ours.objectionTo(theirs).isPresent()) {
                attemptsLeft = 0;
                context.close();
                notHere();
            }
        }
    }
}
