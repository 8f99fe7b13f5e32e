package io.cleave.server.peer;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.server.config.ConfigException;
import io.cleave.server.security.Keys;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Carries messages between processes, on one I/O thread. A connection is made for the first message to a peer, carries
 * messages one way, and is dropped when idle or dead. Nothing is ever resent: the state machines repeat themselves.
 */
public final class Peers implements Network, AutoCloseable {
    private static final int MAX_QUEUED_SENDS = 16_384;
    private static final int MAX_HELLO_BYTES = 1024;

    /** The sender hangs up first, so that no message is sent into a connection that the other end is closing. */
    private static final Duration SENDER_IDLE = Duration.ofSeconds(60);

    private static final Duration RECEIVER_IDLE = SENDER_IDLE.multipliedBy(2);

    private final ClusterIdentity identity;
    private final Address self;
    private final Optional<Keys> keys;
    private final EventLoopGroup thread = Transport.oneThread();
    private final Bootstrap dialer;
    private final Semaphore room = new Semaphore(MAX_QUEUED_SENDS);
    private final List<BiConsumer<Address, Message>> handlers = new CopyOnWriteArrayList<>();
    private final Map<Address, Link> links = new HashMap<>();
    private final Encodings encodings = new Encodings();
    private volatile Consumer<Address> onHangUp = peer -> {};

    /** Listens at once. */
    public Peers(Address self, ClusterIdentity identity, Optional<Keys> keys) {
        this.keys = keys;
        keys.ifPresent(own ->
                List.of(Keys.Side.SERVING_MEMBERS, Keys.Side.CALLING_MEMBERS).forEach(own::prepare));
        this.identity = identity;
        this.self = self;
        dialer = Transport.dialer(thread)
                .localAddress(self.host(), 0)
                .handler(initializer(
                        Keys.Side.CALLING_MEMBERS,
                        channel -> Connection.install(channel, SENDER_IDLE, this::hello, this::deliver, peer -> {})));
        ChannelFuture bound = Transport.listener(thread)
                .childHandler(initializer(Keys.Side.SERVING_MEMBERS, this::accept))
                .bind(self.host(), self.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new ConfigException("can't listen on " + self + " (host and peer.port): " + bound.cause());
        }
    }

    public Address self() {
        return self;
    }

    /**
     * Gives every message of a kind, which may be a record or a sealed interface, to a handler, along with the address
     * that its sender listens on. Handlers run on the I/O thread, and must only hand the message on.
     */
    public <M extends Message> void on(Class<M> kind, BiConsumer<Address, M> handler) {
        handlers.add((from, message) -> {
            if (kind.isInstance(message)) {
                handler.accept(from, kind.cast(message));
            }
        });
    }

    /**
     * Tells a handler, on the I/O thread, of each peer whose process seems to have died: a connection that it had made
     * has closed, and a new one to it is refused. A firewall that turns only this process away shows just the second sign.
     *
     * @param wanted whether to find out, which costs a connection
     */
    public void onVanished(BooleanSupplier wanted, Consumer<Address> handler) {
        onHangUp = peer -> {
            if (wanted.getAsBoolean()) {
                Knock.at(peer, dialer, () -> handler.accept(peer));
            }
        };
    }

    @Override
    public void send(Address to, Message message) {
        if (!room.tryAcquire()) {
            return;
        }
        try {
            thread.execute(() -> {
                room.release();
                if (to.equals(self)) {
                    deliver(self, message);
                } else {
                    linkTo(to).send(encodings.of(message));
                }
            });
        } catch (RejectedExecutionException closed) {
            room.release();
        }
    }

    /**
     * Asks the process at {@code peer} which cluster its data folder belongs to. Blocks for a few seconds at most.
     *
     * @return empty if it has never been part of one
     * @throws IOException if it didn't say, which proves nothing
     */
    public String clusterIdAt(Address peer) throws IOException {
        try (Socket socket = Keys.socketToMember(keys)) {
            socket.connect(new InetSocketAddress(peer.host(), peer.port()), Transport.PATIENCE_MS);
            socket.setSoTimeout(2 * Transport.PATIENCE_MS);
            DataInputStream in = new DataInputStream(socket.getInputStream());
            int length = in.readInt();
            if (length < 0 || length > MAX_HELLO_BYTES) {
                throw new IOException(peer + " is not a Cleave process's peer port");
            }
            return Hello.parse(in.readNBytes(length)).clusterId();
        } catch (MalformedException e) {
            throw new IOException(peer + " can't be understood: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    private Hello hello() {
        return new Hello(identity.clusterId(), self);
    }

    private void accept(Channel channel) {
        Connection.install(channel, RECEIVER_IDLE, this::hello, this::deliver, peer -> onHangUp.accept(peer));
        channel.writeAndFlush(Transport.frame(hello().toBytes()));
    }

    private void deliver(Address from, Message message) {
        handlers.forEach(handler -> handler.accept(from, message));
    }

    private Link linkTo(Address peer) {
        Link known = links.get(peer);
        if (known != null && known.hello().equals(hello())) {
            return known;
        }
        if (known != null) {
            known.close(); // It was opened before this process had a cluster, and would pass for anybody's.
        }
        ChannelFuture connecting = dialer.connect(peer.host(), peer.port());
        Link link = new Link(connecting, hello());
        if (connecting.cause() == null) {
            links.put(peer, link);
            connecting.channel().closeFuture().addListener(closed -> links.remove(peer, link));
        }
        return link;
    }

    private ChannelHandler initializer(Keys.Side side, Consumer<Channel> setUp) {
        return new ChannelInitializer<Channel>() {
            @Override
            protected void initChannel(Channel channel) {
                keys.ifPresent(own -> channel.pipeline().addLast(own.handler(side, channel.alloc())));
                setUp.accept(channel);
            }
        };
    }
}
