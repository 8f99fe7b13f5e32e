package io.cleave.client.internal.read;

import io.cleave.client.ClientListener;
import io.cleave.client.RecordHandler;
import io.cleave.client.internal.transport.Activity;
import io.cleave.client.internal.transport.Backoff;
import io.cleave.client.internal.transport.BackoffQueue;
import io.cleave.client.internal.transport.Destinations;
import io.cleave.client.internal.transport.Transport;
import io.cleave.common.CheckTags;
import io.cleave.core.Clock;
import io.cleave.core.ring.PartitionRef;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Keeps one long poll open on each node that owns a followed topic, and moves topics between them as the ring changes.
 */
public final class Tailer implements Activity {
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(FetchSession.MAX_WAIT_MILLIS + 300);

    /** A busy node has news with every log write, and a poll costs about the same whatever it brings. */
    private static final long POLL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final int BYTES_WORTH_A_POLL = 256 << 10;

    private final Transport transport;
    private final Clock clock;
    private final ClientListener listener;
    private final RecordHandler handler;
    private final Map<PartitionRef, TailCursor> followers = new LinkedHashMap<>();
    private final Map<Integer, FetchSession> sessions = new TreeMap<>();
    private final BackoffQueue<TailCursor> resting = new BackoffQueue<>();

    public Tailer(Transport transport, Clock clock, ClientListener listener, RecordHandler handler) {
        this.transport = transport;
        this.clock = clock;
        this.listener = listener;
        this.handler = handler;
    }

    /** @param partition it may name the life that the offset belongs to */
    public void follow(PartitionRef partition, long offset) {
        TailCursor follower = new TailCursor(partition, offset, handler);
        unfollow(follower.partition);
        followers.put(follower.partition, follower);
        route(follower);
    }

    public void unfollow(PartitionRef partition) {
        TailCursor follower = followers.remove(partition);
        if (follower != null && follower.session != null) {
            follower.session.leave(follower);
        }
    }

    private void route(TailCursor follower) {
        int owner = transport.ring().routeOf(follower.partition.hash()).node();
        if (follower.session != null) {
            if (follower.session.node == owner) {
                return;
            }
            follower.session.leave(follower);
        }
        sessions.computeIfAbsent(owner, FetchSession::new).join(follower);
    }

    private void wake(TailCursor follower) {
        if (follower.equals(followers.get(follower.partition))) {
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
                        SILENCE_TIMEOUT_NANOS,
                        new Poll(session, transport.ring().version(), now));
            }
        }
        return next;
    }

    /**
     * A topic that has just moved here mustn't sit out the open poll. Any request behind a poll makes the node end it.
     */
    private void hurryForNewcomers(FetchSession session) {
        if (session.keepsNewcomersWaiting() && !session.hurried && transport.isReady(session.node)) {
            session.hurried = true;
            transport.send(session.node, new ApiVersionsRequestData(), SILENCE_TIMEOUT_NANOS, Transport.Reply.IGNORED);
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
            session.retries = 0;
            session.accepted(response.sessionId());
            Destinations.connect(transport, response);
            long bytes = 0;
            for (var topic : response.responses()) {
                PartitionRef first = PartitionRef.named(topic.topic());
                for (var answer : topic.partitions()) {
                    TailCursor follower = session.awaiting(first.sibling(answer.partitionIndex()));
                    if (follower != null) {
                        bytes += answer.records() == null ? 0 : answer.records().sizeInBytes();
                        take(follower, answer);
                    }
                }
            }
            session.notBeforeNanos = sentAtNanos + (bytes < BYTES_WORTH_A_POLL ? POLL_GAP_NANOS : 0);
        }

        private void take(TailCursor follower, FetchResponseData.PartitionData answer) {
            long before = follower.offset;
            switch (follower.take(answer, listener, session.node, sentAtNanos)) {
                case MORE, CROWDED_OUT -> {
                    long nodesOffset =
                            CheckTags.nextOffsetIn(answer.unknownTaggedFields()).orElse(before);
                    if (follower.offset != nodesOffset) {
                        session.advanced(follower);
                    }
                }
                case RETRY -> {
                    session.leave(follower);
                    if (transport.ring().version() > ringVersion) {
                        route(follower);
                    } else {
                        resting.add(follower, clock.nanos() + Backoff.nanos(follower.retries++));
                    }
                }
                case DONE -> unfollow(follower.partition);
            }
        }

        @Override
        public void lost() {
            session.polling = false;
            session.reset();
            session.notBeforeNanos = clock.nanos() + Backoff.nanos(session.retries++);
        }
    }
}
