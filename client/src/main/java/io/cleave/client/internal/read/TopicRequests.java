package io.cleave.client.internal.read;

import io.cleave.client.internal.transport.Activity;
import io.cleave.client.internal.transport.Backoff;
import io.cleave.client.internal.transport.BackoffQueue;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.Clock;
import io.cleave.core.ring.PartitionRef;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiMessage;

/** Takes requests of one kind to their topics' owners, many in a request, through refusals and changes of owner. */
public final class TopicRequests<E extends TopicRequest> implements Activity {
    private static final int MAX_REQUESTS_PER_NODE = 2;
    private static final int EXPIRY_CHECKS_PER_TIMEOUT = 16;
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Transport transport;
    private final Clock clock;
    private final TopicRequestKind<E> kind;
    private final long timeoutNanos;
    private final Map<Integer, NodeRequests> byNode = new TreeMap<>();
    private final BackoffQueue<E> resting = new BackoffQueue<>();
    private int unfinished;
    private long nextExpiryNanos = Long.MIN_VALUE;

    public TopicRequests(Transport transport, Clock clock, TopicRequestKind<E> kind, Duration timeout) {
        this.transport = transport;
        this.clock = clock;
        this.kind = kind;
        this.timeoutNanos = timeout.toNanos();
    }

    public void add(E request) {
        add(request, clock.nanos() + timeoutNanos);
    }

    void add(E request, long deadlineNanos) {
        request.deadlineNanos = deadlineNanos;
        unfinished++;
        route(request);
    }

    int unfinished() {
        return unfinished;
    }

    private int ownerOf(E request) {
        return transport.ring().routeOf(kind.destinationOf(request)).node();
    }

    private void route(E request) {
        queueOf(request).add(request);
    }

    private ArrayDeque<E> queueOf(E request) {
        return byNode.computeIfAbsent(ownerOf(request), NodeRequests::new).queue;
    }

    @Override
    public long poll() {
        if (unfinished == 0) {
            return NEVER;
        }
        long now = clock.nanos();
        if (!resting.isEmpty()) {
            transport.doubtRing();
            resting.wake(now, this::route);
        }
        if (now >= nextExpiryNanos) {
            nextExpiryNanos = now + timeoutNanos / EXPIRY_CHECKS_PER_TIMEOUT;
            byNode.values().forEach(ofNode -> ofNode.extendQueuedIfProgressing(now));
            withdraw((node, request) -> request.deadlineNanos <= now)
                    .forEach(request -> fail(request, transport.timeoutReason()));
        }
        for (NodeRequests ofNode : byNode.values()) {
            while (!ofNode.queue.isEmpty()
                    && ofNode.unanswered.size() < MAX_REQUESTS_PER_NODE
                    && kind.maySend(transport, ofNode.node)) {
                ofNode.send(now);
            }
        }
        return Math.min(nextExpiryNanos, resting.nextNanos());
    }

    @Override
    public void ringChanged() {
        withdraw((node, request) -> ownerOf(request) != node).forEach(this::route);
        resting.wake(NEVER, this::route);
    }

    @Override
    public void close() {
        resting.wake(NEVER, this::route);
        withdraw((node, request) -> true).forEach(request -> fail(request, "the client was closed"));
    }

    private void fail(E request, String reason) {
        unfinished--;
        request.fail(request.failure(reason));
    }

    /** Takes requests back, whether queued or sent. An answer that still comes for one is ignored. */
    private List<E> withdraw(BiPredicate<Integer, E> chosen) {
        List<E> taken = new ArrayList<>();
        for (NodeRequests ofNode : byNode.values()) {
            List<Collection<E>> places = new ArrayList<>(List.of(ofNode.queue));
            for (SentRequests sent : ofNode.unanswered) {
                places.add(sent.requests);
                sent.requests.stream()
                        .filter(request -> chosen.test(ofNode.node, request))
                        .forEach(this::goesUnanswered);
            }
            for (Collection<E> place : places) {
                place.stream()
                        .filter(request -> chosen.test(ofNode.node, request))
                        .forEach(taken::add);
                place.removeIf(request -> chosen.test(ofNode.node, request));
            }
        }
        return taken;
    }

    private void goesUnanswered(E request) {
        request.inDoubt |= kind.isChange(request);
    }

    /** The requests for one node. */
    private final class NodeRequests {
        final int node;
        final ArrayDeque<E> queue = new ArrayDeque<>();
        final List<SentRequests> unanswered = new ArrayList<>();

        long progressingUntilNanos = Long.MIN_VALUE;

        NodeRequests(int node) {
            this.node = node;
        }

        /** A node may take longer than the timeout to get through a bulk job, and that must not fail the job's last topics. */
        void extendQueuedIfProgressing(long now) {
            if (now < progressingUntilNanos) {
                queue.stream()
                        .filter(TopicRequest::isPartOfBulkJob)
                        .forEach(request -> request.deadlineNanos += timeoutNanos / EXPIRY_CHECKS_PER_TIMEOUT);
            }
        }

        void send(long now) {
            SentRequests sent = new SentRequests(this, transport.ring().version(), now);
            Set<PartitionRef> partitions = new HashSet<>();
            for (int left = Math.min(queue.size(), kind.maxPerRequest()); left > 0; left--) {
                E request = queue.remove();
                (partitions.add(request.partition) ? sent.requests : queue).add(request);
            }
            unanswered.add(sent);
            transport.send(node, kind.request(sent.requests), SILENCE_TIMEOUT_NANOS, sent);
        }
    }

    /** One request. */
    private final class SentRequests implements Transport.Reply {
        final List<E> requests = new ArrayList<>();
        private final NodeRequests ofNode;
        private final long ringVersion;
        private final long sentAtNanos;

        SentRequests(NodeRequests ofNode, long ringVersion, long sentAtNanos) {
            this.ofNode = ofNode;
            this.ringVersion = ringVersion;
            this.sentAtNanos = sentAtNanos;
        }

        @Override
        public void answered(ApiMessage response) {
            end(kind.outcomes(response, ofNode.node, sentAtNanos));
        }

        @Override
        public void lost() {
            requests.forEach(TopicRequests.this::goesUnanswered);
            end(request -> TopicRequest.Next.RETRY);
        }

        private void end(Function<E, TopicRequest.Next> outcomes) {
            ofNode.unanswered.remove(this);
            long now = clock.nanos();
            ArrayDeque<E> crowdedOut = new ArrayDeque<>();
            for (E request : requests) {
                TopicRequest.Next next = outcomes.apply(request);
                if (next != TopicRequest.Next.RETRY) {
                    ofNode.progressingUntilNanos = now + timeoutNanos / 4;
                }
                switch (next) {
                    case DONE -> unfinished--;
                    case MORE -> {
                        request.retries = 0;
                        request.deadlineNanos = now + timeoutNanos;
                        route(request);
                    }
                    case CROWDED_OUT -> crowdedOut.push(request);
                    case RETRY -> retry(request, now);
                }
            }
            crowdedOut.forEach(request -> queueOf(request).push(request));
        }

        private void retry(E request, long now) {
            if (request.deadlineNanos <= now) {
                fail(request, transport.timeoutReason());
            } else if (transport.ring().version() > ringVersion) {
                route(request);
            } else {
                resting.add(request, now + Backoff.nanos(request.retries++));
            }
        }
    }
}
