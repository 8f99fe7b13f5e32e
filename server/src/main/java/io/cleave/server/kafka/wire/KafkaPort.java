package io.cleave.server.kafka.wire;

import io.cleave.core.ring.Address;
import io.cleave.server.security.Keys;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listening socket and its I/O threads. */
public final class KafkaPort implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaPort.class);

    private final Limits limits;
    private final Budgets budgets;
    private final Optional<Keys> keys;
    private final Supplier<Conversation> conversations;
    private final EventLoopGroup threads;
    private final AtomicInteger connections = new AtomicInteger();

    public KafkaPort(Limits limits, Budgets budgets, Optional<Keys> keys, Supplier<Conversation> conversations) {
        this.keys = keys;
        keys.ifPresent(own -> own.prepare(Keys.Side.SERVING_CLIENTS));
        this.limits = limits;
        this.budgets = budgets;
        this.conversations = conversations;
        threads = new MultiThreadIoEventLoopGroup(
                limits.threads(), new DefaultThreadFactory("kafka-io", true), NioIoHandler.newFactory());
    }

    public void listen(Address address) {
        ChannelFuture bound = new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(address.host(), address.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IllegalStateException(
                    "can't listen for clients on " + address + ": " + bound.cause(), bound.cause());
        }
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    private void accept(Channel channel) {
        channel.closeFuture().addListener(closed -> connections.decrementAndGet());
        if (connections.incrementAndGet() > limits.connections()) {
            LOG.warn("Refusing {}: {} clients are connected already", channel.remoteAddress(), limits.connections());
            channel.close();
        } else if (keys.isEmpty()) {
            channel.pipeline().addLast(new Connection(channel, limits, budgets, conversations.get()));
        } else {
            // A conversation must begin before the client gets any answer, even the doorman's.
            Conversation conversation = conversations.get();
            channel.pipeline()
                    .addLast(keys.get().handler(Keys.Side.SERVING_CLIENTS, channel.alloc()))
                    .addLast(new Doorman(keys.get(), () -> new Connection(channel, limits, budgets, conversation)));
        }
    }
}
