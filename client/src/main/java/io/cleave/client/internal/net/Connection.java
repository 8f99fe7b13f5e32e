package io.cleave.client.internal.net;

import io.cleave.client.internal.transport.Guest;
import io.cleave.client.internal.transport.Transport;
import io.cleave.common.HostNames;
import io.cleave.common.ThrottleTimes;
import io.cleave.core.Invariant;
import io.cleave.core.Release;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.RingUpdate;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One socket, from its opening to its end. It matches answers to requests, and knows for how long it has been silent.
 */
final class Connection {
    static final int ANY_NODE = -1;

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int CONNECT_MILLIS = 900;
    private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private record Expected(
            int correlation, Frames.Layout layout, long timeoutNanos, int bytes, Transport.Reply reply) {}

    private final ClientLoop engine;
    private final Address address;
    private final Runnable tryAnotherAddress;
    private final int node;
    private final Channel channel;
    private final ArrayDeque<Expected> expected = new ArrayDeque<>(4);
    private final BitSet offered = new BitSet();
    private Uploads uploads = new Uploads();
    private int correlation;
    private boolean open;
    private boolean ended;
    private long quietSinceNanos = System.nanoTime();
    private long firstTriedNanos = quietSinceNanos;
    private long oldestSinceNanos;
    private boolean everAnswered;

    private @Nullable Guest guest;

    /** When the node answered the greeting that gave the guest's age. */
    private OptionalLong guestGreetedAtNanos = OptionalLong.empty();

    private long introducedRing = -1;

    /** Until then the node reads nothing, so requests are held back, and its silence doesn't count. */
    private long throttledUntilNanos = quietSinceNanos;

    private boolean throttled;

    /**
     * @param node who should answer there, or {@link #ANY_NODE}
     * @param guest whose changes it carries, if not this client's own
     */
    Connection(ClientLoop engine, Address address, int node, @Nullable Guest guest) {
        this.guest = guest;
        this.node = node;
        this.engine = engine;
        this.address = address;
        Address dialled = engine.toDial(address);
        tryAnotherAddress = HostNames.SYSTEM.onFailure(dialled);
        Login login = engine.login();
        ChannelFuture connecting = new Bootstrap()
                .group(engine.loop())
                .channel(NioSocketChannel.class)
                .resolver(HostNames.SYSTEM.resolver())
                .option(ChannelOption.TCP_NODELAY, true)
                // Or the kernel would go on sending what we gave up on, and it could arrive after its own retry.
                .option(ChannelOption.SO_LINGER, 0)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        if (login != null) {
                            opened.pipeline().addLast(login.encryption(opened, address));
                        }
                        opened.pipeline().addLast(new Inbound());
                    }
                })
                .connect(dialled.host(), dialled.port());
        channel = connecting.channel();
        boolean hasSocket = channel instanceof NioSocketChannel;
        connecting.addListener(done -> engine.later(() -> {
            if (!done.isSuccess()) {
                engine.localFailures().connectFailed(done.cause(), hasSocket);
                end();
            } else if (login == null && !ended) {
                opened();
            } else if (login != null && !ended) {
                logIn(login);
            }
        }));
    }

    /** Makes it the latest in a run of attempts that has already taken so long. */
    Connection after(long triedForNanos) {
        firstTriedNanos -= triedForNanos;
        return this;
    }

    /** Takes over what the connection before it has found out about the way to the node. */
    void succeed(Connection earlier) {
        uploads = earlier.uploads;
    }

    /** Ends it if it has been quiet for so long, unless that may be because its request is still on its way. */
    void endIfQuietFor(long limitNanos, long now) {
        ChannelOutboundBuffer unsent = open ? channel.unsafe().outboundBuffer() : null;
        if (unsent != null) {
            uploads.noteUnsent(unsent.totalPendingWriteBytes() - unsent.currentProgress(), now);
        }
        if (uploads.givesUp(expected.isEmpty() ? 0 : expected.element().bytes, quietNanos(now), limitNanos, now)) {
            end();
        }
    }

    /** For how long it and the attempts before it have tried in vain. */
    long triedForNanos(long now) {
        return everAnswered ? 0 : now - firstTriedNanos;
    }

    Address address() {
        return address;
    }

    boolean isOpen() {
        return open;
    }

    boolean isEnded() {
        return ended;
    }

    boolean isWaiting() {
        return !ended && (!open || !expected.isEmpty());
    }

    /** Since the last bytes came, or since the connection began waiting or ended. */
    long quietNanos(long now) {
        return ended ? now - quietSinceNanos : Math.min(now - quietSinceNanos, now - throttledUntilNanos);
    }

    /** How long it may be quiet, while it is waiting, without anything being wrong. */
    long timeoutNanos() {
        return expected.isEmpty() ? CONNECT_TIMEOUT_NANOS : expected.element().timeoutNanos;
    }

    boolean isThrottled() {
        return throttled && !ended;
    }

    void send(ApiMessage request, long timeoutNanos, Transport.Reply reply) {
        Invariant.check(open, "a request was sent to a node that isn't ready");
        write(request, timeoutNanos, reply);
    }

    /** For a connection that was opened before its guest came. */
    void actFor(Guest client) {
        guest = client;
        introducedRing = -1;
    }

    /** Says who makes the next change, and on which ring, unless the node has been told so on this connection. */
    void introduce(long timeoutNanos) {
        long ring = engine.ring().version();
        if (ring != introducedRing) {
            introducedRing = ring;
            send(
                    guest == null
                            ? Frames.introduction(engine.clientKey(), ring)
                            : Frames.introduction(guest, ring, guestGreetedAtNanos),
                    timeoutNanos,
                    Transport.Reply.IGNORED);
        }
    }

    /** Returns whether the node has ever answered here, and otherwise gives it something to answer. */
    boolean greet() {
        if (!everAnswered && expected.isEmpty()) {
            send(new ApiVersionsRequestData(), CONNECT_TIMEOUT_NANOS, Transport.Reply.IGNORED);
        }
        return guest == null ? everAnswered : guestGreetedAtNanos.isPresent();
    }

    boolean lacks(short apiKey) {
        return !offered.isEmpty() && !offered.get(apiKey);
    }

    /**
     * Says who is meant, since another node or cluster may have this address by now. Requests needn't wait for the
     * answer: a node that isn't the one meant acts on none of them.
     */
    private void opened() {
        open = true;
        String cluster = engine.clusterId();
        ApiVersionsRequestData greeting = new ApiVersionsRequestData().setClientSoftwareName(Release.SOFTWARE_NAME);
        if (cluster != null) {
            greeting.setClusterId(cluster).setNodeId(node);
        }
        if (guest != null) {
            greetFor(guest, greeting);
        } else if (cluster != null) {
            write(greeting, CONNECT_TIMEOUT_NANOS, Transport.Reply.IGNORED);
        }
    }

    /** An age that is read late makes the guest look younger. So the node gets it now, and again after it has answered. */
    private void greetFor(Guest client, ApiMessage greeting) {
        write(Frames.withAge(greeting, client), CONNECT_TIMEOUT_NANOS, new Transport.Reply() {
            @Override
            public void answered(ApiMessage response) {
                guestGreetedAtNanos = OptionalLong.of(System.nanoTime());
            }

            @Override
            public void lost() {}
        });
    }

    private boolean isFromStranger(ApiMessage response) {
        if (response instanceof ApiVersionsResponseData versions) {
            return versions.errorCode() == Errors.REBOOTSTRAP_REQUIRED.code();
        }
        return response instanceof MetadataResponseData metadata && !engine.belongsTo(metadata.clusterId());
    }

    /** Both requests go at once. TLS holds them back until the node has proved who it is. */
    private void logIn(Login login) {
        Transport.Reply verdict = new Transport.Reply() {
            @Override
            public void answered(ApiMessage response) {
                if (response instanceof SaslAuthenticateResponseData answer) {
                    login.answered(address, answer);
                    if (answer.errorCode() == 0) {
                        opened();
                    } else if (login.mayComplain()) {
                        LOG.error("{} refused this client: {}", address, answer.errorMessage());
                    }
                }
            }

            @Override
            public void lost() {}
        };
        write(login.offer(), CONNECT_TIMEOUT_NANOS, verdict);
        write(login.proof(), CONNECT_TIMEOUT_NANOS, verdict);
    }

    private void write(ApiMessage request, long timeoutNanos, Transport.Reply reply) {
        if (expected.isEmpty()) {
            quietSinceNanos = System.nanoTime();
            oldestSinceNanos = quietSinceNanos;
        }
        Frames.nameRoute(request, engine.ring(), node);
        ByteBuf frame = Frames.encode(
                channel.alloc(), ++correlation, request, engine.ring().version());
        expected.add(new Expected(correlation, Frames.responseTo(request), timeoutNanos, frame.readableBytes(), reply));
        channel.write(frame, channel.voidPromise());
        if (!throttled) {
            channel.flush();
        }
    }

    /** Closes the socket. The unanswered requests are reported lost a moment later, not from within this call. */
    void end() {
        if (!ended) {
            ended = true;
            open = false;
            quietSinceNanos = System.nanoTime();
            if (!everAnswered) {
                tryAnotherAddress.run();
            }
            if (channel.isRegistered()) {
                channel.close();
            }
            engine.later(() -> {
                while (!expected.isEmpty()) {
                    expected.remove().reply.lost();
                }
            });
        }
    }

    private void received(ByteBuf frame) {
        Expected request = expected.element();
        ApiMessage response = Frames.decode(frame, request.correlation, request.layout);
        if (isFromStranger(response)) {
            engine.metStranger(address);
            end();
            return;
        }
        if (offered.isEmpty() && response instanceof ApiVersionsResponseData versions) {
            versions.apiKeys().forEach(api -> offered.set(api.apiKey()));
        }
        Optional<RingUpdate> update = Frames.ringUpdate(response);
        expected.remove();
        everAnswered = true;
        uploads.answered(request.bytes, quietSinceNanos - oldestSinceNanos < request.timeoutNanos);
        oldestSinceNanos = quietSinceNanos;
        noteThrottle(response);
        request.reply.answered(response);
        update.ifPresent(engine::learn);
    }

    private void noteThrottle(ApiMessage response) {
        int millis = ThrottleTimes.of(response);
        if (millis > 0) {
            throttledUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
            boolean reads = response.apiKey() == ApiKeys.FETCH.id;
            if (reads || response.apiKey() == ApiKeys.PRODUCE.id) {
                engine.listener().throttled(node, reads, Duration.ofMillis(millis));
            }
            if (!throttled) {
                throttled = true;
                endThrottleWhenDue();
            }
        }
    }

    private void endThrottleWhenDue() {
        long left = throttledUntilNanos - System.nanoTime();
        if (ended) {
            return;
        }
        if (left > 0) {
            var unused = engine.loop().schedule(this::endThrottleWhenDue, left, TimeUnit.NANOSECONDS);
        } else {
            throttled = false;
            channel.flush();
            engine.stepSoon();
        }
    }

    private final class Inbound extends LengthFieldBasedFrameDecoder {
        Inbound() {
            super(engine.maxResponseBytes(), 0, Integer.BYTES, 0, Integer.BYTES);
        }

        @Override
        protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
            quietSinceNanos = System.nanoTime();
            ByteBuf frame = (ByteBuf) super.decode(context, in);
            if (frame != null) {
                try {
                    if (!ended) {
                        received(frame);
                    }
                } finally {
                    frame.release();
                    engine.stepSoon();
                }
            }
            return null;
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            super.channelInactive(context);
            end();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause instanceof IOException) {
                LOG.debug("Lost the connection to {}: {}", address, cause.toString());
            } else {
                LOG.warn("Closing the connection to {}", address, cause);
            }
            end();
        }
    }
}
