package io.cleave.gateway.produce;

import io.cleave.client.internal.transport.Activity;
import io.cleave.client.internal.transport.Backoff;
import io.cleave.client.internal.transport.BackoffQueue;
import io.cleave.client.internal.transport.CarrierLanes;
import io.cleave.client.internal.transport.Destinations;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.Clock;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.Route;
import io.cleave.server.kafka.produce.ProduceApi;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Gathers many clients' batches into one request for each owner, and follows the ring with those that are refused or go
 * unanswered. It numbers nothing: owners see each producer's own id and sequence. {@link PartitionQueue} keeps the order, and
 * {@link Batch} decides what may be sent again.
 */
public final class AppendRouter implements Activity {
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SWEEP_WHEN_CROWDED_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final int MAX_CARRIERS = 1 << 16;

    private final Transport transport;
    private final Clock clock;
    private final AtomicLong heldBytes;
    private final long crowdedBytes;
    private final Map<PartitionQueue.Key, PartitionQueue> queues = new LinkedHashMap<>();
    private final Map<Integer, Outbox> outboxes = new HashMap<>();
    private final Map<Integer, Outbox> outboxesAside = new HashMap<>();
    private final Map<Integer, CarrierLanes<Outbox>> lanes = new HashMap<>();
    private final Set<Outbox> nonEmpty = new LinkedHashSet<>();
    private final BackoffQueue<PartitionQueue> resting = new BackoffQueue<>();
    private final SequenceGaps gaps = new SequenceGaps();

    /** Queues whose attempt is with a former owner and can't be repeated. It will answer soon if it is alive. */
    private final Set<PartitionQueue> stranded = new LinkedHashSet<>();

    /**
     * Routes whose heir has stored nothing yet. An heir holds appends while it reads the old owner's log, and answers a
     * connection in order, so these go over a second connection.
     */
    private final Set<Route> recovering = new HashSet<>();

    /** The hashes of carriers' partitions, as owners have pointed them out. These go over {@link CarrierLanes}. */
    private final Set<Long> carriers = new HashSet<>();

    private Set<Object> gone = new HashSet<>();
    private Ring ring;
    private long sweptAtNanos;

    /** No impatient producer's request is due sooner. It might hang up before the next regular sweep. */
    private long impatientDeadlineNanos = NEVER;

    /**
     * @param heldBytes the size of the unanswered requests of all routers that share the gateway's memory
     * @param crowdedBytes above this, batches for a stalled owner fail at once, which leaves room for the others
     */
    public AppendRouter(Transport transport, Clock clock, AtomicLong heldBytes, long crowdedBytes) {
        this.transport = transport;
        this.clock = clock;
        this.heldBytes = heldBytes;
        this.crowdedBytes = crowdedBytes;
        ring = transport.ring();
        sweptAtNanos = clock.nanos();
    }

    public void add(PendingProduce production) {
        heldBytes.addAndGet(production.bytes);
        production.start(() -> heldBytes.addAndGet(-production.bytes));
        long now = clock.nanos();
        if (now >= production.deadlineNanos) {
            // Its producer may have given up, so the next poll must drop it before it sends anything.
            sweptAtNanos = now - SWEEP_NANOS;
        }
        noteDeadline(production);
        for (Batch batch : production.batches) {
            PartitionQueue.Key key = new PartitionQueue.Key(production.source, batch.partition);
            if (gaps.isBehindGap(key, batch)) {
                batch.giveUp();
            } else {
                PartitionQueue queue = queues.computeIfAbsent(key, PartitionQueue::new);
                queue.batches.add(batch);
                advance(queue);
            }
        }
    }

    /** It takes effect in the next poll, before anything more is sent. */
    public void disconnected(Object source) {
        gone.add(source);
    }

    /**
     * Their producers will send the batches again on new connections, and these copies mustn't follow later ones. It goes through
     * every queue, so it does that once for all who have hung up since the last poll.
     */
    private void dropBatchesOfTheGone() {
        Set<Object> sources = gone;
        gone = new HashSet<>();
        giveUpIf(queue -> sources.contains(queue.key.source()) && queue.batches.get(0).production.isAwaited);
        gaps.forget(sources);
    }

    @Override
    public long poll() {
        if (!gone.isEmpty()) {
            dropBatchesOfTheGone();
        }
        long now = clock.nanos();
        boolean crowded = heldBytes.get() > crowdedBytes;
        long sweepGap = crowded ? SWEEP_WHEN_CROWDED_NANOS : SWEEP_NANOS;
        if (now >= nextSweepNanos(sweepGap)) {
            sweptAtNanos = now;
            giveUpIf(queue ->
                    now >= queue.batches.get(0).production.deadlineNanos || (crowded && isStalled(queue, now)));
            if (impatientDeadlineNanos != NEVER) {
                impatientDeadlineNanos = NEVER;
                queues.values().forEach(queue -> queue.batches.forEach(batch -> noteDeadline(batch.production)));
            }
        }
        if (!stranded.isEmpty()) {
            List.copyOf(stranded).forEach(this::abandonIfEvicted);
        }
        if (!resting.isEmpty()) {
            transport.doubtRing();
            resting.wake(now, this::wake);
        }
        long next = queues.isEmpty() ? NEVER : Math.min(nextSweepNanos(sweepGap), resting.nextNanos());
        for (Outbox outbox : nonEmpty) {
            next = Math.min(next, flush(outbox, now));
        }
        nonEmpty.removeIf(Outbox::isEmpty);
        return next;
    }

    @Override
    public void ringChanged() {
        Ring old = ring;
        ring = transport.ring();
        Set<Route> before = Set.copyOf(recovering);
        recovering.clear();
        before.stream().filter(ring::contains).forEach(recovering::add);
        for (Route route : ring.routesSince(old.version())) {
            Route was = old.routeOf(route.range().first());
            if (before.contains(was) || (was.node() != route.node() && transport.isLate(was.node()))) {
                recovering.add(route);
            }
        }
        nonEmpty.forEach(outbox -> outbox.removeIf(queue -> true));
        resting.wake(NEVER, queue -> queue.isResting = false);
        for (PartitionQueue queue : List.copyOf(queues.values())) {
            if (queue.attempt != null && queue.attempt.node != routeOf(queue).node()) {
                if (queue.isRepeatable()) {
                    queue.abandonAttempt();
                } else {
                    stranded.add(queue);
                }
            }
            advance(queue);
        }
    }

    @Override
    public void close() {
        giveUpIf(queue -> true);
    }

    private void noteDeadline(PendingProduce production) {
        if (production.isImpatient) {
            impatientDeadlineNanos = Math.min(impatientDeadlineNanos, production.deadlineNanos);
        }
    }

    private long nextSweepNanos(long sweepGap) {
        return Math.min(
                sweptAtNanos + sweepGap, Math.max(impatientDeadlineNanos, sweptAtNanos + SWEEP_WHEN_CROWDED_NANOS));
    }

    private Route routeOf(PartitionQueue queue) {
        return ring.routeOf(queue.key.partition().hash());
    }

    private boolean isStalled(PartitionQueue queue, long now) {
        Outbox outbox = outboxFor(queue);
        return outbox.transport.isSilent(outbox.node)
                || outbox.transport.isThrottled(outbox.node)
                || (queue.retries > 0 && now - queue.batches.get(0).production.arrivedAtNanos > SILENCE_TIMEOUT_NANOS);
    }

    /** A node that is only slow, which is why its partitions are moved, will still say what it has stored. */
    private void abandonIfEvicted(PartitionQueue queue) {
        if (queue.attempt != null
                && !ring.isLive(queue.attempt.node)
                && queue.attempt.transport.isSilent(queue.attempt.node)) {
            stranded.remove(queue);
            queue.abandonAttempt();
            advance(queue);
        }
    }

    private void giveUpIf(Predicate<PartitionQueue> chosen) {
        List<PartitionQueue> lost = queues.values().stream().filter(chosen).toList();
        for (PartitionQueue queue : lost) {
            stranded.remove(queue);
            gaps.givenUp(queue.key, queue.batches.get(0));
            queue.giveUp();
            advance(queue);
        }
        if (!lost.isEmpty()) {
            // The outbox for an owner that stays away is never drained.
            nonEmpty.forEach(outbox -> outbox.removeIf(queue -> queue.batches.isEmpty()));
        }
    }

    private void wake(PartitionQueue queue) {
        queue.isResting = false;
        advance(queue);
    }

    private void advance(PartitionQueue queue) {
        if (queue.attempt == null
                && !queue.isQueued
                && !queue.batches.isEmpty()
                && queue.batches.get(0).production.isStopped.getAsBoolean()) {
            queue.giveUp();
        }
        if (queue.batches.isEmpty()) {
            queues.remove(queue.key, queue);
        } else if (!queue.isQueued && queue.canSend()) {
            Outbox outbox = outboxFor(queue);
            outbox.add(queue);
            nonEmpty.add(outbox);
        }
    }

    private Outbox outboxFor(PartitionQueue queue) {
        Route route = routeOf(queue);
        if (!carriers.isEmpty() && carriers.contains(queue.key.partition().hash())) {
            return lanes.computeIfAbsent(
                            route.node(),
                            node -> new CarrierLanes<>(
                                    transport, node, lane -> new Outbox(lane, node, true), Outbox::isIdle))
                    .outboxFor(queue.key.partition().hash());
        }
        return !recovering.isEmpty() && recovering.contains(route)
                ? outboxesAside.computeIfAbsent(route.node(), node -> new Outbox(transport.aside(), node, false))
                : outboxes.computeIfAbsent(route.node(), node -> new Outbox(transport, node, false));
    }

    /** Sends what is due, and returns when to look again if no event comes first. */
    private long flush(Outbox outbox, long now) {
        while (now >= outbox.dueNanos() && outbox.canSend()) {
            GatheredRequest request = outbox.gather(now);
            if (!request.queues.isEmpty()) {
                send(outbox, request);
            }
        }
        return outbox.isEmpty() || now >= outbox.dueNanos() ? NEVER : outbox.dueNanos();
    }

    private void send(Outbox outbox, GatheredRequest request) {
        outbox.transport.send(outbox.node, request, SILENCE_TIMEOUT_NANOS, new Transport.Reply() {
            @Override
            public void answered(ApiMessage response) {
                outbox.requestEnded();
                Destinations.connect(transport, response);
                requestEnded(request, ((GatheredRequest.Response) response).topics);
            }

            @Override
            public void lost() {
                outbox.requestEnded();
                requestEnded(request, List.of());
            }
        });
        request.dropRecords();
    }

    private void noteIfCarrier(PartitionQueue queue, TopicProduceResponse answer) {
        List<PartitionProduceResponse> results = answer.partitionResponses();
        if (!results.isEmpty()
                && results.get(results.size() - 1).errorCode()
                        == ProduceApi.NEEDS_OWN_CONNECTION.error().code()) {
            if (carriers.size() == MAX_CARRIERS) {
                carriers.clear();
            }
            carriers.add(queue.key.partition().hash());
        }
    }

    private void requestEnded(GatheredRequest request, List<TopicProduceResponse> answers) {
        boolean isAnswered = answers.size() == request.queues.size();
        for (int i = 0; i < request.queues.size(); i++) {
            PartitionQueue queue = request.queues.get(i);
            if (queue.isCarriedBy(request)) {
                if (isAnswered) {
                    noteIfCarrier(queue, answers.get(i));
                }
                stranded.remove(queue);
                if (!queue.requestEnded(request, isAnswered ? answers.get(i).partitionResponses() : null)) {
                    queue.retries = 0;
                    if (isAnswered && queue.holdsNoAnswer() && !recovering.isEmpty()) {
                        recovering.remove(routeOf(queue));
                    }
                } else if (request.ringVersion == ring.version()) {
                    queue.isResting = true;
                    long now = clock.nanos();
                    long inOutage = Backoff.inOutage(now - queue.batches.get(0).production.arrivedAtNanos);
                    resting.add(queue, now + Math.max(Backoff.nanos(queue.retries++), inOutage));
                }
                if (queue.gap != null) {
                    gaps.givenUp(queue.key, queue.gap);
                    queue.gap = null;
                }
                advance(queue);
            }
        }
    }
}
