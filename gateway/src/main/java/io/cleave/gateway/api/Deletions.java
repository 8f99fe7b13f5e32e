package io.cleave.gateway.api;

import io.cleave.client.internal.net.ClientLoop;
import io.cleave.client.internal.transport.Activity;
import io.cleave.client.internal.transport.Guest;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.Clock;
import io.cleave.core.ring.TopicNames;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.topic.DeleteTopicsRequest;
import io.cleave.server.kafka.topic.DeletionStamps;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.Retirable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.Struct;
import org.jspecify.annotations.Nullable;

/**
 * Passes deletions to the controller without weakening its promise, that a late request can't delete a topic begun after
 * its retry was confirmed.
 *
 * <p>The controller takes a request to be younger than the connection that it came on. A gateway that was paused could
 * open a new connection for an old request. So it keeps a spare connection to the controller, and a client may delete
 * only over a spare that the controller had answered before the client connected. That connection is then the client's
 * own. Any other client gets a new connection, which the controller backdates to a stamp that it had given before the
 * client connected. If that fails, the client is told to connect again, just as the controller tells one that may be late.
 */
public final class Deletions implements Activity {
    private static final long CONTROLLER = TopicNames.hash(TopicNames.CONTROLLER);
    private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The controller tries for up to 10 s, and then finishes its round. */
    private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** How long a response waits for the next spare, which the client's next connection will need. */
    private static final long SPARE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** How long a token's first logins, or a deletion that needs a new connection, wait for the controller. */
    private static final long CONTROLLER_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int STAMPS_KEPT = 1024;
    private static final long PROBE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final Refusal CONNECT_AGAIN =
            new Refusal(Errors.NOT_CONTROLLER, "the gateway can't tell that this request is recent; ask again");

    /** What one client connection deletes over. */
    public static final class Client {
        private final Guest guest;
        private final long connectedAtNanos;
        private final OptionalLong stamp;
        private @Nullable Link link;

        /** If it is librdkafka's admin client, which would report its next deletion's refusal. */
        private @Nullable Retirable socket;

        private Client(Guest guest, long connectedAtNanos, OptionalLong stamp) {
            this.guest = guest;
            this.connectedAtNanos = connectedAtNanos;
            this.stamp = stamp;
        }

        public Guest guest() {
            return guest;
        }
    }

    private record HeldResponse(Runnable send, long untilNanos) {}

    private final ClientLoop engine;
    private final Clock clock;
    private final List<HeldResponse> held = new ArrayList<>();

    /** By the time at which they came. */
    private final NavigableMap<Long, Long> stamps = new ConcurrentSkipListMap<>();

    private final CompletableFuture<Void> ready =
            new CompletableFuture<Void>().completeOnTimeout(null, CONTROLLER_WAIT_NANOS, TimeUnit.NANOSECONDS);

    /** Those with a socket to close, once they could delete over a new one but not over that. */
    private final Set<Client> admins = new HashSet<>();

    private boolean hasLostTheController;
    private @Nullable Link spare;
    private long nextSpareAtNanos = Long.MIN_VALUE;

    public Deletions(ClientLoop engine, Clock clock) {
        this.engine = engine;
        this.clock = clock;
    }

    /** For any thread. Completes once a client that is answered from then on can delete, or that has taken too long. */
    public CompletableFuture<Void> ready() {
        return ready;
    }

    /** For any thread. */
    public Client newClient(Guest guest) {
        long connectedAtNanos = guest.connectedAtNanos() - guest.backlogNanos();
        Map.Entry<Long, Long> earlier = stamps.lowerEntry(connectedAtNanos);
        return new Client(
                guest, connectedAtNanos, earlier == null ? OptionalLong.empty() : OptionalLong.of(earlier.getValue()));
    }

    /** Call it before {@link #delete}, and for any other change to topics. */
    public void changesTopics(Client client, @Nullable Retirable socket) {
        client.socket = socket;
        if (socket != null) {
            admins.add(client);
        }
    }

    public void delete(Client client, KafkaRequest request) {
        DeleteTopicsRequest asked = DeleteTopicsRequest.parse(request);
        if (client.link == null) {
            client.link = linkFor(client);
        }
        if (client.link != null && client.link.isUsable()) {
            client.link.send(request);
        } else if (client.link != null && client.link.isBeingBackdated()) {
            client.link.unsent.add(request);
        } else {
            refuse(request, asked);
        }
    }

    private @Nullable Link linkFor(Client client) {
        Link link = null;
        if (spare != null && spare.isUsable() && spare.greetedAtNanos < client.connectedAtNanos) {
            link = spare;
            spare = null;
        } else if (client.stamp.isPresent()) {
            link = engine.start(transport -> new Link(transport, client.stamp));
            engine.stepSoon();
        }
        if (link != null) {
            link.socket = client.socket;
            link.transport.actFor(client.guest);
        }
        return link;
    }

    private void refuse(KafkaRequest request, DeleteTopicsRequest asked) {
        ApiMessage refusal = asked.response(topic -> CONNECT_AGAIN);
        respondSoon(() -> request.guarded(() -> request.answerAndClose(refusal)));
    }

    public void disconnected(Client client) {
        admins.remove(client);
        if (client.link != null) {
            engine.stop(client.link);
        }
    }

    private void stamped(long stamp) {
        stamps.put(clock.nanos(), stamp);
        if (stamps.size() > STAMPS_KEPT) {
            stamps.pollFirstEntry();
        }
        if (hasLostTheController) {
            hasLostTheController = false;
            admins.forEach(Deletions::retire);
        }
        ready.complete(null);
    }

    /** Closing can meet a call on its way, so a client that may never delete is left until it is quiet. */
    private static void retire(Client client) {
        if (client.socket != null && client.link == null) {
            client.socket.retireWhenQuiet();
        } else if (client.socket != null && client.link != null && client.link.spent) {
            client.socket.retireNow();
        }
    }

    private void respondSoon(Runnable send) {
        held.add(new HeldResponse(send, clock.nanos() + SPARE_WAIT_NANOS));
    }

    /** To the controller, a deletion that is newer than the spare could be the retry of a request on it. */
    private void dropSpare() {
        if (spare != null) {
            hasLostTheController |= spare.spent;
            engine.stop(spare);
            spare = null;
        }
    }

    @Override
    public long poll() {
        long now = clock.nanos();
        if (spare == null || (spare.spent && now >= nextSpareAtNanos)) {
            dropSpare();
            spare = engine.start(transport -> new Link(transport, OptionalLong.empty()));
            engine.stepSoon();
        }
        while (!held.isEmpty()
                && (spare.greetedAtNanos != NEVER || now >= held.get(0).untilNanos())) {
            held.remove(0).send().run();
        }
        return Math.min(
                spare.spent ? nextSpareAtNanos : NEVER,
                held.isEmpty() ? NEVER : held.get(0).untilNanos());
    }

    @Override
    public void ringChanged() {}

    @Override
    public void close() {
        held.forEach(response -> response.send().run());
        held.clear();
    }

    /** One connection to the controller. It is never opened a second time. */
    private final class Link implements Activity {
        private final Transport transport;
        private final Queue<KafkaRequest> open = new ArrayDeque<>();

        /** The deletions that wait until the controller has taken the stamp. */
        private final Queue<KafkaRequest> unsent = new ArrayDeque<>();

        private final long giveUpAtNanos = clock.nanos() + CONTROLLER_WAIT_NANOS;

        /** Empty for a spare, and once the controller has taken it. */
        private OptionalLong stampToShow;

        /** Its client's, if that is librdkafka's admin client, which would report its next deletion's refusal. */
        private @Nullable Retirable socket;

        private int node = -1;
        private long greetedAtNanos = NEVER;
        private long keepAliveAtNanos;
        private boolean spent;

        Link(Transport transport, OptionalLong stampToShow) {
            this.stampToShow = stampToShow;
            this.transport = transport;
        }

        /** After a connection has ended, the transport says that it isn't ready at least once. */
        boolean isUsable() {
            if (greetedAtNanos != NEVER && !spent && !transport.isReady(node)) {
                spend();
            }
            return greetedAtNanos != NEVER && !spent && stampToShow.isEmpty();
        }

        boolean isBeingBackdated() {
            return !spent && stampToShow.isPresent();
        }

        void send(KafkaRequest request) {
            open.add(request);
            transport.send(node, RawMessage.of(request), HOLD_NANOS, new Transport.Reply() {
                @Override
                public void answered(ApiMessage response) {
                    if (open.remove(request)) {
                        dropSpare();
                        respondSoon(() -> request.guarded(() -> pass(request, (RawMessage) response)));
                    }
                }

                @Override
                public void lost() {
                    spend();
                }
            });
        }

        /**
         * The ring names a new controller before that has taken over, and a connection from that time may never delete.
         * The node says so by hanging up on an empty deletion. Otherwise a client would be the first to find out.
         */
        private void probe() {
            transport.send(node, DeletionStamps.request(stampToShow), HOLD_NANOS, new Transport.Reply() {
                @Override
                public void answered(ApiMessage response) {
                    OptionalLong stamp = DeletionStamps.in(response);
                    if (stampToShow.isEmpty()) {
                        stamp.ifPresent(Deletions.this::stamped);
                    } else if (stamp.equals(stampToShow)) {
                        stampToShow = OptionalLong.empty();
                        while (isUsable() && !unsent.isEmpty()) {
                            send(unsent.remove());
                        }
                    } else {
                        spend();
                    }
                }

                @Override
                public void lost() {
                    nextSpareAtNanos = clock.nanos() + PROBE_GAP_NANOS;
                    spend();
                }
            });
        }

        private void pass(KafkaRequest request, RawMessage response) {
            // Read by its schema, since Kafka's own class for it is slow with names whose hash codes collide.
            Object[] results = (Object[]) DeleteTopicsResponseData.SCHEMAS[response.version()]
                    .read(response.body())
                    .get("responses");
            if (Arrays.stream(results)
                    .anyMatch(result -> ((Struct) result).get("error_code").equals(Errors.NOT_CONTROLLER.code()))) {
                request.answerAndClose(response);
            } else {
                request.answer(response);
            }
        }

        @Override
        public long poll() {
            long now = clock.nanos();
            if (isBeingBackdated() && now >= giveUpAtNanos) {
                spend();
            }
            if (spent) {
                return NEVER;
            }
            if (greetedAtNanos == NEVER) {
                node = transport.ring().routeOf(CONTROLLER).node();
                if (transport.isReady(node) && transport.greet(node)) {
                    greetedAtNanos = now;
                    keepAliveAtNanos = now + KEEP_ALIVE_NANOS;
                    probe();
                    engine.stepSoon();
                }
                return now + CHECK_NANOS;
            }
            if (!open.isEmpty() || isBeingBackdated()) {
                transport.doubtRing();
                return now + CHECK_NANOS;
            }
            if (isUsable() && now >= keepAliveAtNanos) {
                keepAliveAtNanos = now + KEEP_ALIVE_NANOS;
                transport.send(node, new ApiVersionsRequestData(), SPARE_WAIT_NANOS, Transport.Reply.IGNORED);
            }
            return spent ? NEVER : keepAliveAtNanos;
        }

        @Override
        public void ringChanged() {
            if (greetedAtNanos != NEVER && transport.ring().routeOf(CONTROLLER).node() != node) {
                spend();
            }
        }

        @Override
        public void close() {
            unsent.forEach(request -> request.hangUp("its deletion was never passed on"));
            unsent.clear();
            spend();
        }

        private void spend() {
            spent = true;
            open.forEach(request -> request.hangUp("the controller didn't answer its deletion"));
            open.clear();
            unsent.forEach(request -> request.guarded(() -> refuse(request, DeleteTopicsRequest.parse(request))));
            unsent.clear();
            if (socket != null) {
                socket.retireWhenQuiet();
            }
            engine.stepSoon();
        }
    }
}
