package io.cleave.server.log.builtin.bookie;

import io.cleave.core.ring.Address;
import io.cleave.server.log.builtin.disk.Syncer;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.net.Handshake;
import io.cleave.server.net.Hello;
import io.cleave.server.net.PendingChannels;
import io.cleave.server.net.Sockets;
import io.cleave.server.security.Keys;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.processor.RequestProcessor;
import org.apache.bookkeeper.proto.BookieProtoEncoding;
import org.apache.bookkeeper.proto.BookieRequestHandler;
import org.apache.bookkeeper.proto.BookieRequestProcessor;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.ByteBufList;

/**
 * The bookie's socket: a {@link Handshake}, and behind it a {@link WriterConnection} or, for all other callers,
 * BookKeeper's own decoders and request processor. BookKeeper's
 * listener has no place for a handshake, and buffers megabytes for a caller that it hasn't authenticated.
 */
final class BookiePort implements AutoCloseable {
    private static final int FLUSHES_GATHERED = 1024;
    /** Small at first, since strangers get one too. It grows with the traffic. */
    private static final int MIN_READ_BYTES = 2048;

    private static final int MAX_READ_BYTES = 1 << 20;

    /** Left to itself this allocator reads a socket once between two syncs, so a slow sync would bound a writer's rate. */
    private static final int READS_PER_TURN = 16;

    private final ServerConfiguration settings;
    private final DistrustingBookie bookie;
    private final Syncer syncer;
    private final Consumer<ByteBuf> whenStored;
    private final Optional<Keys> keys;
    private final Supplier<Hello> hello;
    private final Constructor<BookieRequestHandler> requestHandlers;
    private final BookieRequestProcessor processor;
    private final EventLoopGroup threads;
    private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final PendingChannels pending = new PendingChannels(Handshake.MAX_PENDING);

    /** Listens at once. */
    BookiePort(
            Address local,
            DistrustingBookie bookie,
            Syncer syncer,
            Consumer<ByteBuf> whenStored,
            Supplier<Hello> hello,
            Optional<Keys> keys,
            LogResources budget,
            ByteBufAllocator allocator)
            throws Exception {
        this.bookie = bookie;
        this.syncer = syncer;
        this.whenStored = whenStored;
        this.keys = keys;
        this.hello = hello;
        keys.ifPresent(own -> own.prepare(Keys.Side.SERVING_MEMBERS));
        settings = settings(budget);
        // The class is public, and the processor accepts no other, but its constructor is not.
        requestHandlers = BookieRequestHandler.class.getDeclaredConstructor(
                ServerConfiguration.class, RequestProcessor.class, ChannelGroup.class);
        requestHandlers.setAccessible(true);
        processor =
                new BookieRequestProcessor(settings, bookie, NullStatsLogger.INSTANCE, null, allocator, connections);
        threads = Sockets.threads("bookie-io", budget.threads());
        ChannelFuture bound = Sockets.listener(threads)
                .childOption(ChannelOption.ALLOCATOR, allocator)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES)
                                .maxMessagesPerRead(READS_PER_TURN))
                .childOption(
                        ChannelOption.WRITE_BUFFER_WATER_MARK,
                        new WriteBufferWaterMark(
                                settings.getServerWriteBufferLowWaterMark(),
                                settings.getServerWriteBufferHighWaterMark()))
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) throws ReflectiveOperationException {
                        accept(channel);
                    }
                })
                .bind(local.host(), local.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(bound.cause());
        }
        connections.add(bound.channel());
    }

    private void accept(Channel channel) throws ReflectiveOperationException {
        channel.pipeline()
                .addLast(
                        new WriterConnection(bookie, syncer, whenStored),
                        new FlushConsolidationHandler(FLUSHES_GATHERED, true),
                        ByteBufList.ENCODER,
                        new LengthFieldBasedFrameDecoder(
                                settings.getNettyMaxFrameSizeBytes(), 0, Integer.BYTES, 0, Integer.BYTES),
                        new BookieProtoEncoding.RequestDecoder(),
                        new BookieProtoEncoding.ResponseEncoder(),
                        requestHandlers.newInstance(settings, processor, connections));
        Handshake.answer(channel, keys, hello.get(), pending);
    }

    @Override
    public void close() {
        // The writers' connections can't close while the disk hangs.
        connections.close().awaitUninterruptibly(2, TimeUnit.SECONDS);
        threads.shutdownGracefully(0, 10, TimeUnit.MILLISECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
        processor.close();
    }

    private static ServerConfiguration settings(LogResources budget) {
        ServerConfiguration settings = new ServerConfiguration();
        settings.setNumAddWorkerThreads(0);
        settings.setNumReadWorkerThreads(budget.threads());
        settings.setNumHighPriorityWorkerThreads(1);
        settings.setNumLongPollWorkerThreads(0);
        settings.setRequestTimerTickDurationMs(1_000);
        settings.setStatisticsEnabled(false);
        return settings;
    }
}
