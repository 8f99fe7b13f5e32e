package io.cleave.server.peer;

import io.cleave.core.bytes.Codec;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.server.Sparingly;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Either end of a peer connection: says hello, checks the other's, and hands on the messages that follow it. */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final Sparingly COMPLAINTS = new Sparingly(Duration.ofSeconds(10));

    private final Supplier<Hello> ours;
    private final BiConsumer<Address, Message> deliver;
    private final Consumer<Address> hungUp;
    private @Nullable Hello theirs;

    private Connection(Supplier<Hello> ours, BiConsumer<Address, Message> deliver, Consumer<Address> hungUp) {
        this.hungUp = hungUp;
        this.ours = ours;
        this.deliver = deliver;
    }

    static void install(
            Channel channel,
            Duration idle,
            Supplier<Hello> ours,
            BiConsumer<Address, Message> deliver,
            Consumer<Address> hungUp) {
        channel.pipeline()
                .addLast(new IdleStateHandler(0, 0, idle.toMillis(), TimeUnit.MILLISECONDS) {
                    @Override
                    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
                        context.close();
                    }
                })
                .addLast(
                        new LengthFieldBasedFrameDecoder(Transport.MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES))
                .addLast(new Connection(ours, deliver, hungUp));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        if (!context.channel().isOpen()) {
            return; // What was read together with a refused frame.
        }
        byte[] bytes = ByteBufUtil.getBytes(frame);
        boolean first = theirs == null;
        if (theirs == null) {
            theirs = Hello.parse(bytes);
        }
        // Checked for every message, because this process may have learned its id since the hello.
        String clusterId = ours.get().clusterId();
        if (theirs.isStrangerTo(clusterId)) {
            refuse(
                    context,
                    "%s is in cluster %s, and this process in cluster %s; check cluster.peers and data.dir on both"
                            .formatted(theirs.from(), theirs.clusterId(), clusterId));
        } else if (!first) {
            deliver.accept(theirs.from(), Codec.decode(Message.class, bytes));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (theirs != null && !theirs.isStrangerTo(ours.get().clusterId())) {
            hungUp.accept(theirs.from());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), cause);
        } else if (cause.getCause() instanceof SSLException failure) {
            // Not its message, which may quote what a stranger sent.
            refuse(context, failure.getClass().getSimpleName() + "; check that both ends have keys from one authority");
        } else if (cause instanceof IOException) {
            context.close();
        } else {
            refuse(context, cause.toString());
        }
    }

    private static void refuse(ChannelHandlerContext context, String why) {
        if (COMPLAINTS.isDue()) {
            LOG.warn("refused the connection with {}: {}", context.channel().remoteAddress(), why);
        }
        context.close();
    }
}
