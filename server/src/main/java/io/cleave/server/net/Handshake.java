package io.cleave.server.net;

import io.cleave.common.HostNames;
import io.cleave.server.security.Keys;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Begins every connection to a peer port or a bookie: TLS if there are keys, and then a {@link Hello} each way. It costs
 * no round trip, because a caller sends its requests right behind its hello. Neither end reads past the other's hello
 * unless it is from the right cluster and disk. Later handlers get that hello as a user event.
 */
public final class Handshake extends HelloReader {
    /** For each port. After a full restart every node may call at once, twice, and none should push another out. */
    public static final int MAX_PENDING = 2048;

    private final Hello ours;
    private final Consumer<Channel> onSuccess;

    private Handshake(Hello ours, Consumer<Channel> onSuccess) {
        this.ours = ours;
        this.onSuccess = onSuccess;
    }

    /** For a channel that is about to connect. Whatever handlers it has already see only what follows the hello. */
    public static void call(Channel channel, Optional<Keys> keys, Hello ours, HostNames names) {
        Runnable tryAnotherAddress = names.onFailure(ours.to());
        ChannelFutureListener failed = closed -> tryAnotherAddress.run();
        channel.closeFuture().addListener(failed);
        new Handshake(ours, proved -> proved.closeFuture().removeListener(failed))
                .install(channel, keys, Keys.Side.CALLING_MEMBERS);
    }

    /** For a channel that has just been accepted. */
    public static void answer(Channel channel, Optional<Keys> keys, Hello ours, PendingChannels pending) {
        pending.accepted(channel);
        Runnable answer = () -> new Handshake(ours, pending::remove).install(channel, keys, Keys.Side.SERVING_MEMBERS);
        if (keys.isPresent()) {
            pending.takeTurns(channel, HandshakeTurns.FEW, answer);
        } else {
            answer.run();
        }
    }

    private void install(Channel channel, Optional<Keys> keys, Keys.Side side) {
        channel.pipeline().addFirst(this);
        keys.ifPresent(own -> channel.pipeline().addFirst(own.handler(side, channel.alloc())));
        byte[] hello = ours.toBytes();
        channel.pipeline()
                .context(this)
                .write(Unpooled.buffer(Integer.BYTES + hello.length)
                        .writeInt(hello.length)
                        .writeBytes(hello));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws Exception {
        context.flush();
        super.channelActive(context);
    }

    @Override
    protected void received(ChannelHandlerContext context, Hello theirs) {
        Optional<String> objection = ours.objectionTo(theirs);
        if (objection.isPresent()) {
            refuse(context, objection.get());
        } else {
            onSuccess.accept(context.channel());
            context.fireUserEventTriggered(theirs);
            context.pipeline().remove(this);
        }
    }
}
