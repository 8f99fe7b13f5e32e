package io.cleave.server.log.builtin.wire;

import io.cleave.common.HostNames;
import io.cleave.server.net.Handshake;
import io.cleave.server.net.Hello;
import io.cleave.server.security.Keys;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.UnknownHostException;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.bookkeeper.auth.AuthProviderFactoryFactory;
import org.apache.bookkeeper.auth.ClientAuthProvider;
import org.apache.bookkeeper.common.util.OrderedExecutor;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.BookieSocketAddress;
import org.apache.bookkeeper.proto.BookieAddressResolver.BookieIdNotResolvedException;
import org.apache.bookkeeper.proto.BookieClientImpl;
import org.apache.bookkeeper.proto.PerChannelBookieClient;
import org.apache.bookkeeper.proto.PerChannelBookieClientPool;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.tls.SecurityException;
import org.apache.bookkeeper.tls.SecurityHandlerFactory;
import org.jspecify.annotations.Nullable;

/** BookKeeper's client, with a {@link Handshake} in front of every connection that it makes. */
final class CheckedBookieClient extends BookieClientImpl {
    private final ClientConfiguration settings;
    private final EventLoopGroup group;
    private final ByteBufAllocator allocator;
    private final OrderedExecutor answers;
    private final Optional<Keys> keys;
    private final Supplier<String> clusterId;
    private final ClientAuthProvider.Factory noAuthentication;
    private volatile boolean closing;

    CheckedBookieClient(
            ClientConfiguration settings,
            EventLoopGroup group,
            ByteBufAllocator allocator,
            OrderedExecutor answers,
            Optional<Keys> keys,
            Supplier<String> clusterId)
            throws IOException {
        super(
                settings,
                group,
                allocator,
                answers,
                group.next(),
                NullStatsLogger.INSTANCE,
                CheckedBookieClient::resolve);
        this.settings = settings;
        this.group = group;
        this.allocator = allocator;
        this.answers = answers;
        this.keys = keys;
        this.clusterId = clusterId;
        noAuthentication = AuthProviderFactoryFactory.newClientAuthProviderFactory(settings);
        keys.ifPresent(own -> own.prepare(Keys.Side.CALLING_MEMBERS));
    }

    /**
     * BookKeeper holds a lock while it waits for the I/O thread to close each connection, and that thread takes the same
     * lock when it turns to a new bookie. So it must have stopped doing that first.
     */
    @Override
    public void close() {
        closing = true;
        if (!group.isShuttingDown()) {
            group.submit(() -> {}).awaitUninterruptibly();
        }
        super.close();
    }

    /** BookKeeper would look a name up on the thread that carries every other bookie's requests too. */
    private static BookieSocketAddress resolve(BookieId bookie) {
        BookieSocketAddress named = Bookies.resolve(bookie);
        return HostNames.SYSTEM
                .lastKnown(Bookies.addressOf(bookie))
                .map(address -> new BookieSocketAddress(address.getHostAddress(), named.getPort()))
                .orElseThrow(
                        () -> new BookieIdNotResolvedException(bookie, new UnknownHostException(named.getHostName())));
    }

    /** Null fails the request, as it does once the client is closed. */
    @Override
    public @Nullable PerChannelBookieClientPool lookupClient(BookieId bookie) {
        return closing ? null : super.lookupClient(bookie);
    }

    @Override
    public PerChannelBookieClient create(
            BookieId bookie, PerChannelBookieClientPool pool, SecurityHandlerFactory noTls, boolean forceV3)
            throws SecurityException {
        return new PerChannelBookieClient(
                settings,
                answers,
                group,
                allocator,
                bookie,
                NullStatsLogger.INSTANCE,
                noAuthentication,
                pool,
                noTls,
                CheckedBookieClient::resolve) {
            /** This object is the last handler of each connection, and is added before it connects. */
            @Override
            public void handlerAdded(ChannelHandlerContext context) {
                Handshake.call(
                        context.channel(),
                        keys,
                        new Hello(clusterId.get(), Hello.ANYBODY, Bookies.addressOf(bookie)),
                        HostNames.SYSTEM);
            }
        };
    }
}
