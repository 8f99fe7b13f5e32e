package io.cleave.server.kafka.login;

import io.cleave.core.protocol.TurnedAway;
import io.cleave.core.ring.Address;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.clients.ClientKind.Greeted;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.wire.Connection;
import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.kafka.wire.RequestMetrics;
import io.cleave.server.kafka.wire.SlicedWrites;
import io.cleave.server.kafka.wire.ThreadChoice;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Samples;
import io.cleave.server.net.PendingChannels;
import io.cleave.server.security.Principal;
import io.cleave.server.util.IntervalLimiter;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.ChannelMatchers;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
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
    private final MemoryPools budgets;
    private final Optional<Logins> security;
    private final AuditLog audit;
    private final Supplier<ConnectionHandler> conversations;
    private final IoThreads threads;
    private final Optional<QuietThread> quiet;
    private final ChannelGroup sockets = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final Socket reservation = new Socket();
    private final AtomicInteger connections = new AtomicInteger();
    private final PendingChannels unauthenticated;
    private final IntervalLimiter refusalWarnings = new IntervalLimiter(Duration.ofSeconds(1));

    private volatile long reportedUntilNanos = System.nanoTime();

    public KafkaPort(
            Limits limits, MemoryPools budgets, Optional<Logins> security, Supplier<ConnectionHandler> conversations) {
        this(limits, budgets, security, AuditLog.NONE, conversations);
    }

    public KafkaPort(
            Limits limits,
            MemoryPools budgets,
            Optional<Logins> security,
            AuditLog audit,
            Supplier<ConnectionHandler> conversations) {
        this.security = security;
        this.audit = audit;
        this.limits = limits;
        this.budgets = budgets;
        this.conversations = conversations;
        unauthenticated = new PendingChannels(limits.unauthenticatedConnections());
        threads = new IoThreads(limits.threads(), connections::get);
        quiet = budgets.appends().clock().map(clock -> new QuietThread(clock, connections::get));
    }

    /**
     * Holds the address until it listens, and clients are refused meanwhile. Listening and closing again would be no test of it, since
     * a selector lets go of a closed socket only in its next turn.
     */
    public void reserve(Address address) {
        try {
            reservation.setReuseAddress(true);
            reservation.bind(new InetSocketAddress(address.host(), address.port()));
        } catch (IOException e) {
            throw unusable(address, e);
        }
    }

    public void listen(Address address) {
        endReservation();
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
            throw unusable(address, bound.cause());
        }
        sockets.add(bound.channel());
    }

    private static IllegalStateException unusable(Address address, Throwable cause) {
        return new IllegalStateException("can't listen for clients on " + address + ": " + cause, cause);
    }

    private void endReservation() {
        try {
            reservation.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The connections stay. */
    public void stopAccepting() {
        sockets.close(ChannelMatchers.isServerChannel()).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    /** Closes every connection too. It may listen again afterwards, but an attempt at once can fail. */
    public void stopListening() {
        sockets.close().awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    /** Whether no more than so many connections are in use. If more are, it counts as refusing clients. */
    public boolean hasAtMostInUse(int most) {
        boolean hasRoom = connections.get() - budgets.idle().count() <= most;
        if (!hasRoom) {
            reportedUntilNanos = System.nanoTime() + TurnedAway.REPORTED_FOR.toNanos();
        }
        return hasRoom;
    }

    /** Whether it has lately been too full for a new client. */
    public boolean isRefusingClients() {
        return reportedUntilNanos - System.nanoTime() > 0;
    }

    public void collect(Samples samples) {
        samples.add(Metric.CLIENT_CONNECTIONS, connections.get());
        samples.add(
                Metric.REQUEST_BACKLOG_BYTES,
                budgets.arrived().used()
                        + budgets.arriving().used()
                        + budgets.large().used());
        samples.add(Metric.RESPONSE_BACKLOG_BYTES, budgets.responses().used());
        samples.add(Metric.THROTTLED_REQUESTS_TOTAL, RequestMetrics.THROTTLED.sum());
        RequestMetrics.PRODUCE_ERRORS.collect(samples);
    }

    @Override
    public void close() {
        endReservation();
        quiet.ifPresent(QuietThread::close);
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    private void accept(Channel channel) {
        if (connections.get() >= limits.connections() && budgets.idle().count() == 0) {
            refuse(channel);
            return;
        }
        sockets.add(channel);
        // A conversation must begin before the client gets any answer, even the authenticator's.
        ConnectionHandler handler = conversations.get();
        if (security.isEmpty()) {
            admit(channel, handler, Principal.anonymous(audit), Optional.empty());
        } else {
            Logins logins = security.get();
            unauthenticated.beginTls(channel, logins.identities().newTls(channel.alloc()));
            channel.pipeline()
                    .addLast(new SaslAuthenticator(logins, audit, handler::awaitsItsLogin, (entry, greeted) -> {
                        handler.authenticated(entry.secret());
                        ConnectionHandler watched = entry.proof()
                                .<ConnectionHandler>map(proof -> new ExpiringLogin(channel, handler, logins, proof))
                                .orElse(handler);
                        admit(channel, watched, entry.principal(), greeted);
                    }));
            unauthenticated.accepted(channel);
        }
    }

    /** Only now does the connection count against the clients' limit, so callers without a token can't use that up. */
    private void admit(Channel channel, ConnectionHandler handler, Principal principal, Optional<Greeted> bySasl) {
        unauthenticated.remove(channel);
        channel.closeFuture().addListener(closed -> connections.decrementAndGet());
        int free = limits.connections() - connections.incrementAndGet();
        if (!budgets.idle().makeRoom(principal, free)) {
            if (free < 0) {
                refuse(channel);
            } else {
                refuseTenant(channel, principal);
            }
        } else {
            ThreadChoice choice = new ThreadChoice(
                    threads.of(channel), quiet.map(QuietThread::seat).orElse(null));
            Connection connection = new Connection(channel, limits, budgets, handler, principal, choice);
            channel.pipeline()
                    .addLast(new SlicedWrites())
                    .addLast(bySasl.map(connection::afterLogin).orElse(connection));
        }
    }

    private void refuseTenant(Channel channel, Principal principal) {
        if (refusalWarnings.isDue()) {
            LOG.warn(
                    "Refusing {}: the token '{}' has more connections than are left for others",
                    channel.remoteAddress(),
                    principal.name());
        }
        PendingChannels.drop(channel);
    }

    private void refuse(Channel channel) {
        reportedUntilNanos = System.nanoTime() + TurnedAway.REPORTED_FOR.toNanos();
        if (refusalWarnings.isDue()) {
            LOG.warn(
                    "Refusing {}: {} clients are connected already, and none is idle",
                    channel.remoteAddress(),
                    limits.connections());
        }
        PendingChannels.drop(channel);
    }
}
