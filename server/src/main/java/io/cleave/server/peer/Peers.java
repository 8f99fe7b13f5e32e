package io.cleave.server.peer;

import io.cleave.common.HostNames;
import io.cleave.core.Bugs;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.server.net.Greetings;
import io.cleave.server.net.Handshake;
import io.cleave.server.net.Hello;
import io.cleave.server.net.PendingChannels;
import io.cleave.server.net.Sockets;
import io.cleave.server.process.FailStop;
import io.cleave.server.security.Keys;
import io.cleave.server.util.ConfigException;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Carries messages between processes, on one I/O thread. A connection is made for the first message to a peer, carries
 * messages one way, and is dropped when idle or dead. Nothing is ever resent: the state machines repeat themselves.
 */
public final class Peers implements Network, MachineProbes, AutoCloseable {

    /** The sender hangs up first, so that no message is sent into a connection that the other end is closing. */
    private static final Duration SENDER_IDLE = Duration.ofSeconds(60);

    private static final Duration RECEIVER_IDLE = SENDER_IDLE.multipliedBy(2);

    private final ClusterIdentity identity;
    private final Address self;
    private final Optional<Keys> keys;
    private final EventLoopGroup thread = Sockets.threads("peers", 1);
    private final HostNames names;
    private final Bootstrap dialer;
    private final SendQueueLimit room = new SendQueueLimit();
    private final List<BiConsumer<Address, Message>> handlers = new CopyOnWriteArrayList<>();
    private final Map<Address, Link> links = new HashMap<>();
    private final PendingChannels pending = new PendingChannels(Handshake.MAX_PENDING);
    private final Encodings encodings = new Encodings();
    private final Backlog leaving = new Backlog(System::nanoTime);
    private final Backlog arriving = new Backlog(System::nanoTime);
    private final SocketBuffers buffers = new SocketBuffers();
    private volatile Consumer<Address> onHangUp = peer -> {};
    private volatile Consumer<Channel> onBulkLink = Channel::close;

    public Peers(Address self, ClusterIdentity identity, Optional<Keys> keys) {
        this(self, self, identity, keys);
    }

    /**
     * Listens at once.
     *
     * @param self the address that others use, with this process's disk if it has one
     */
    public Peers(Address local, Address self, ClusterIdentity identity, Optional<Keys> keys) {
        this(local, self, identity, keys, HostNames.SYSTEM);
    }

    Peers(Address local, Address self, ClusterIdentity identity, Optional<Keys> keys, HostNames names) {
        this.keys = keys;
        this.names = names;
        keys.ifPresent(own ->
                List.of(Keys.Side.SERVING_MEMBERS, Keys.Side.CALLING_MEMBERS).forEach(own::prepare));
        this.identity = identity;
        this.self = self;
        dialer = Transport.dialer(thread).resolver(names.resolver()).localAddress(local.host(), 0);
        ChannelFuture bound = Sockets.listener(thread)
                .childHandler(initializer(this::accept))
                .bind(local.host(), local.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw ConfigException.orPassingFault(
                    "can't listen on " + local + " (host and peer.port): " + bound.cause());
        }
    }

    @Override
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
     * has closed, and a new one to it is refused or reaches another process. A firewall that turns only this process away shows just the second sign.
     *
     * @param wanted whether to find out about a peer, which costs a connection
     */
    public void onVanished(Predicate<Address> wanted, Consumer<Address> handler) {
        onHangUp = peer -> {
            if (wanted.test(peer)) {
                names.all(peer.host())
                        .thenAccept(addresses -> new PortProbe(
                                        helloTo(peer), addresses, keys, dialer, () -> handler.accept(peer))
                                .attempt())
                        .exceptionally(Bugs::report);
            }
        };
    }

    /**
     * Keeps a connection to a peer that has none to this process, so that its closing can count for {@link #onVanished}.
     *
     * @param ifLost runs on the I/O thread when a connection that was open has closed or timed out
     */
    @Override
    public void watch(Address peer, Runnable ifLost) {
        withLink(
                peer,
                link -> link.ifLost(() -> {
                    onHangUp.accept(peer);
                    ifLost.run();
                }));
    }

    /** Looks once. The task runs on the I/O thread, if the peer's machine has taken nothing of an open connection for so long. */
    @Override
    public void ifSilentFor(Address peer, Duration time, Runnable task) {
        withLink(peer, link -> {
            if (link.isUnacknowledgedFor(time)) {
                task.run();
            }
        });
    }

    /**
     * Whether the peer's machine accepts or refuses a new connection, as it does even for a frozen process. The answer comes
     * on the I/O thread.
     */
    @Override
    public CompletableFuture<Boolean> machineAnswers(Address peer) {
        CompletableFuture<Boolean> answers = new CompletableFuture<>();
        if (!thread.isShuttingDown()) {
            ChannelFuture connecting =
                    dialer.clone().handler(initializer(channel -> {})).connect(peer.host(), peer.port());
            connecting.addListener(done -> {
                connecting.channel().close();
                answers.complete(done.isSuccess() || PortProbe.isRefusal(done.cause()));
            });
        }
        return answers;
    }

    /**
     * Has a peer reported to {@link #onVanished} though it never connects to this process. One that has just been killed
     * may still accept a connection, until its memory has been freed.
     */
    public void checkListening(Address peer) {
        withLink(peer, link -> link.whenClosed(() -> onHangUp.accept(peer)));
    }

    /** Gives away each connection that is made by {@link #dialBulkLink}, with nothing but TLS left in its pipeline. */
    public void onBulkLink(Consumer<Channel> taker) {
        onBulkLink = taker;
    }

    /** Connects to a peer on the caller's own thread, for bytes that mustn't share a thread or a queue with messages. */
    public ChannelFuture dialBulkLink(Address peer, EventLoopGroup on, Consumer<Channel> setUp) {
        Hello hello = new Hello(identity.clusterId(), Hello.ANYBODY, peer, true);
        return dialer.clone(on)
                .handler(initializer(setUp.andThen(channel -> Handshake.call(channel, keys, hello, names))))
                .connect(peer.host(), peer.port());
    }

    /** Runs a task on the I/O thread until this is closed. Like a handler, it must not block. */
    public void repeat(Duration interval, Runnable task) {
        thread.scheduleWithFixedDelay(FailStop.guarded(task), 0, interval.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void send(Address to, Message message) {
        long weight = SendQueueLimit.weightOf(message);
        if (!room.admit(weight)) {
            return;
        }
        try {
            thread.execute(() -> {
                room.release(weight);
                if (to.equals(self)) {
                    deliver(self, message);
                } else {
                    linkTo(to).send(encodings.of(message));
                }
            });
        } catch (RejectedExecutionException closed) {
            room.release(weight);
        }
    }

    /**
     * Asks the process at {@code peer} which cluster its data folder belongs to. Blocks for a few seconds at most. If the name
     * has several addresses, the processes at all of them must say that they have none.
     *
     * @return empty if it has never been part of one
     * @throws IOException if it didn't say, which proves nothing
     */
    public String clusterIdAt(Address peer) throws IOException {
        IOException silence = null;
        for (InetAddress address : addressesOf(peer)) {
            try {
                String id = Greetings.clusterIdAt(peer, address, keys);
                if (!id.isEmpty()) {
                    return id;
                }
            } catch (IOException e) {
                silence = e;
            }
        }
        if (silence != null) {
            throw silence;
        }
        return "";
    }

    private List<InetAddress> addressesOf(Address peer) throws IOException {
        try {
            return names.all(peer.host()).join();
        } catch (CompletionException e) {
            throw new IOException("no address has the name " + peer.host(), e);
        }
    }

    @Override
    public void close() {
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    private void withLink(Address peer, Consumer<Link> action) {
        try {
            if (!peer.equals(self)) {
                thread.execute(() -> action.accept(linkTo(peer)));
            }
        } catch (RejectedExecutionException closed) {
            // Nobody is left to be told.
        }
    }

    private Hello helloTo(Address peer) {
        return new Hello(identity.clusterId(), self, peer);
    }

    private void accept(Channel channel) {
        Connection.install(
                        channel,
                        RECEIVER_IDLE,
                        arriving,
                        identity::clusterId,
                        this::deliver,
                        peer -> onHangUp.accept(peer))
                .ifBulk(link -> onBulkLink.accept(link));
        Handshake.answer(channel, keys, helloTo(Hello.ANYBODY), pending);
    }

    private void deliver(Address from, Message message) {
        handlers.forEach(handler -> handler.accept(from, message));
    }

    private Link linkTo(Address peer) {
        Link known = links.get(peer);
        Hello hello = helloTo(peer);
        if (known != null && known.hello().equals(hello)) {
            return known;
        }
        if (known != null) {
            known.close(); // It was opened before this process had a cluster, and would pass for anybody's.
        }
        ChannelFuture connecting = dialer.clone()
                .handler(initializer(channel -> {
                    Connection.install(
                            channel, SENDER_IDLE, arriving, identity::clusterId, this::deliver, unused -> {});
                    Handshake.call(channel, keys, hello, names);
                }))
                .connect(peer.host(), peer.port());
        Link link = new Link(connecting, hello, leaving, buffers);
        if (connecting.cause() == null) {
            links.put(peer, link);
            connecting.channel().closeFuture().addListener(closed -> links.remove(peer, link));
        }
        return link;
    }

    private static ChannelHandler initializer(Consumer<Channel> setUp) {
        return new ChannelInitializer<Channel>() {
            @Override
            protected void initChannel(Channel channel) {

                setUp.accept(channel);
            }
        };
    }
}
