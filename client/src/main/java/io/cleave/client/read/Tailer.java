package io.cleave.client.read;

import io.cleave.client.ClientListener;
import io.cleave.client.RecordHandler;
import io.cleave.client.wire.Activity;
import io.cleave.client.wire.Backoff;
import io.cleave.client.wire.Resting;
import io.cleave.client.wire.Tags;
import io.cleave.client.wire.Transport;
import io.cleave.core.Clock;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/**
 * Keeps one long poll open on each node that owns a followed topic, and moves topics between them as the ring changes.
 */
public final class Tailer implements Activity {
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(FetchSession.MAX_WAIT_MILLIS + 300);

    /** A busy node has news with every log write, and a poll costs about the same whatever it brings. */
    private static final long POLL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Transport transport;
    private final Clock clock;
    private final ClientListener listener;
    private final RecordHandler handler;
    private final Map<String, Follower> followers = new LinkedHashMap<>();
    private final Map<Integer, FetchSession> sessions = new TreeMap<>();
    private final Resting<Follower> resting = new Resting<>();

    public Tailer(Transport transport, Clock clock, ClientListener listener, RecordHandler handler) {
        this.transport = transport;
        this.clock = clock;
        this.listener = listener;
        this.handler = handler;
    }

    public void follow(String topic, long offset) {
        unfollow(topic);
        Follower follower = new Follower(topic, offset, handler);
        followers.put(topic, follower);
        route(follower);
    }

    public void unfollow(String topic) {
        Follower follower = followers.remove(topic);
        if (follower != null && follower.session != null) {
            follower.session.leave(follower);
        }
    }

    private void route(Follower follower) {
        int owner = transport.ring().routeOf(follower.hash).node();
        if (follower.session != null) {
            if (follower.session.node == owner) {
                return;
            }
            follower.session.leave(follower);
        }
        sessions.computeIfAbsent(owner, FetchSession::new).join(follower);
    }

    private void wake(Follower follower) {
        if (follower.equals(followers.get(follower.topic))) {
            route(follower);
        }
    }

    @Override
    public long poll() {
        long now = clock.nanos();
        if (!resting.isEmpty()) {
            transport.doubtRing();
            resting.wake(now, this::wake);
        }
        long next = resting.nextNanos();
        sessions.values().removeIf(session -> session.isEmpty() && !session.polling);
        for (FetchSession session : sessions.values()) {
            if (session.polling) {
                hurryForNewcomers(session);
            } else if (now < session.notBeforeNanos) {
                next = Math.min(next, session.notBeforeNanos);
            } else if (transport.isReady(session.node)) {
                session.polling = true;
                session.hurried = false;
                transport.send(
                        session.node,
                        session.nextRequest(),
                        PATIENCE_NANOS,
                        new Poll(session, transport.ring().version(), now));
            }
        }
        return next;
    }

    /**
     * A topic that has just moved here mustn't sit out the open poll. Any request behind a poll makes the node end it.
     */
    private void hurryForNewcomers(FetchSession session) {
        if (session.hasUntold() && !session.hurried && transport.isReady(session.node)) {
            session.hurried = true;
            transport.send(session.node, new ApiVersionsRequestData(), PATIENCE_NANOS, Transport.Reply.IGNORED);
        }
    }

    /** Connecting and logging in take longer than a hand-over does, so they are done while the copy runs. */
    private void connectToTakers(FetchResponseData response) {
        for (RawTaggedField field : response.unknownTaggedFields()) {
            if (field.tag() == Tags.TAKERS) {
                for (IntBuffer nodes = ByteBuffer.wrap(field.data()).asIntBuffer(); nodes.hasRemaining(); ) {
                    int node = nodes.get();
                    if (transport.ring().endpoints().containsKey(node) && transport.isReady(node)) {
                        transport.greet(node);
                    }
                }
            }
        }
    }

    @Override
    public void ringChanged() {
        resting.wake(NEVER, this::wake);
        followers.values().forEach(this::route);
    }

    @Override
    public void close() {
        List.copyOf(followers.keySet()).forEach(this::unfollow);
    }

    private final class Poll implements Transport.Reply {
        private final FetchSession session;
        private final long ringVersion;
        private final long sentAtNanos;

        Poll(FetchSession session, long ringVersion, long sentAtNanos) {
            this.session = session;
            this.ringVersion = ringVersion;
            this.sentAtNanos = sentAtNanos;
        }

        @Override
        public void answered(ApiMessage message) {
            FetchResponseData response = (FetchResponseData) message;
            if (response.errorCode() != Errors.NONE.code()) {
                lost();
                return;
            }
            session.polling = false;
            session.setbacks = 0;
            session.notBeforeNanos = sentAtNanos + POLL_GAP_NANOS;
            session.accepted(response.sessionId());
            connectToTakers(response);
            for (var topic : response.responses()) {
                Follower follower = session.awaiting(topic.topic());
                if (follower != null && !topic.partitions().isEmpty()) {
                    take(follower, topic.partitions().get(0));
                }
            }
        }

        private void take(Follower follower, FetchResponseData.PartitionData answer) {
            long before = follower.offset;
            switch (follower.take(answer, listener, session.node, sentAtNanos)) {
                case MORE -> {
                    if (follower.offset > before) {
                        session.advanced(follower);
                    }
                }
                case RETRY -> {
                    session.leave(follower);
                    if (transport.ring().version() > ringVersion) {
                        route(follower);
                    } else {
                        resting.add(follower, clock.nanos() + Backoff.nanos(follower.setbacks++));
                    }
                }
                case DONE -> unfollow(follower.topic);
            }
        }

        @Override
        public void lost() {
            session.polling = false;
            session.reset();
            session.notBeforeNanos = clock.nanos() + Backoff.nanos(session.setbacks++);
        }
    }
}
