package io.cleave.server.peer;

import io.cleave.core.format.Formats;
import io.cleave.core.format.UnknownCaseException;
import io.cleave.core.format.UnsupportedFormatException;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.server.net.Hello;
import io.cleave.server.net.HelloReader;
import io.cleave.server.util.IntervalLimiter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Either end of a peer connection: hands on the messages that follow the handshake. */
final class Connection extends SimpleChannelInboundHandler<byte[]> {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final IntervalLimiter UNKNOWN_MESSAGES = new IntervalLimiter(Duration.ofMinutes(1));

    private final Supplier<String> clusterId;
    private final BiConsumer<Address, Message> deliver;
    private final Consumer<Address> hungUp;
    private @Nullable Hello theirs;
    private Consumer<Channel> bulkTaker = Channel::close;

    private Connection(Supplier<String> clusterId, BiConsumer<Address, Message> deliver, Consumer<Address> hungUp) {
        this.hungUp = hungUp;
        this.clusterId = clusterId;
        this.deliver = deliver;
    }

    static Connection install(
            Channel channel,
            Duration idle,
            Backlog arriving,
            Supplier<String> clusterId,
            BiConsumer<Address, Message> deliver,
            Consumer<Address> hungUp) {
        Connection connection = new Connection(clusterId, deliver, hungUp);
        channel.pipeline()
                .addLast(new IdleStateHandler(0, 0, idle.toMillis(), TimeUnit.MILLISECONDS) {
                    @Override
                    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
                        context.close();
                    }
                })
                .addLast(new FrameReader(channel, arriving))
                .addLast(connection);
        return connection;
    }

    /** Says who gets the channel, without these handlers, if its caller wants it for bulk reads. */
    void ifBulk(Consumer<Channel> taker) {
        bulkTaker = taker;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof Hello hello && hello.bulk() && !hello.isStrangerTo(clusterId.get())) {
            context.pipeline().remove(IdleStateHandler.class);
            context.pipeline().remove(FrameReader.class);
            context.pipeline().remove(this);
            bulkTaker.accept(context.channel());
        } else if (event instanceof Hello hello) {
            theirs = hello;
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, byte[] frame) {
        if (theirs == null || !context.channel().isOpen()) {
            return; // What was read together with a refused frame.
        }
        Address from = theirs.from();
        // Checked for every message, because this process may have learned its cluster since the handshake.
        if (theirs.isStrangerTo(clusterId.get())) {
            HelloReader.refuse(context, from + " is in another cluster, " + theirs.clusterId());
        } else {
            decode(from, frame).ifPresent(message -> deliver.accept(from, message));
        }
    }

    /** Any message may be lost, so one of a kind that only a later version knows is simply dropped. */
    private static Optional<Message> decode(Address from, byte[] bytes) {
        try {
            return Optional.of(Formats.MESSAGE.decode(bytes));
        } catch (UnknownCaseException later) {
            if (UNKNOWN_MESSAGES.isDue()) {
                LOG.info("ignored a message from {}: {}", from, later.getMessage());
            }
            return Optional.empty();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (theirs != null && !theirs.isStrangerTo(clusterId.get())) {
            hungUp.accept(theirs.from());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof UnsupportedFormatException && theirs != null) {
            // The store's word stops this process, and gives the levels. A peer's table may merely arrive first.
            HelloReader.refuse(
                    context,
                    theirs.from() + " sent a table that is too new for this version of Cleave. Install the version that"
                            + " the rest of the cluster runs.");
        } else {
            HelloReader.failed(context, cause);
        }
    }
}
