package io.cleave.client.internal.append;

import io.cleave.client.Attempt;
import io.cleave.client.ClientListener;
import io.cleave.client.ClientOptions;
import io.cleave.client.internal.transport.Activity;
import io.cleave.client.internal.transport.Backoff;
import io.cleave.client.internal.transport.BackoffQueue;
import io.cleave.client.internal.transport.Destinations;
import io.cleave.client.internal.transport.Transport;
import io.cleave.common.RelayTags;
import io.cleave.core.Clock;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.Route;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Incarnation;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Decides where and when appends are sent, and what is sent again. Each topic's order is its {@link PartitionQueue}'s affair. */
public final class Appender implements Activity {
    static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** What an attempt counts as when no answer came, or when the client stopped waiting for one. */
    private static final Errors NO_ANSWER = Errors.NETWORK_EXCEPTION;

    private static final int MAX_CARRIERS = 1 << 16;

    private final Transport transport;
    private final Clock clock;
    private final ClientListener listener;
    private final Consumer<PendingAppend> finished;
    private final long lingerNanos;
    private final long timeoutNanos;
    private final ProducerPositions positions;
    private final Map<PartitionRef, PartitionQueue> queues = new LinkedHashMap<>();
    private final Outboxes outboxes;

    /** The hashes of carriers' partitions, as nodes have pointed them out. */
    private final LongSet carriers = new LongOpenHashSet();

    private final BacklogPacers pacers;
    private final List<Outbox> nonEmpty = new ArrayList<>();
    /** Those whose relay has failed, perhaps because the owner has. */
    private final Set<Outbox> doubted = new HashSet<>();

    /** Those whose owner has named destinations since the ring last changed. */
    private final Set<Outbox> sources = new HashSet<>();

    private final CommonDelay common = new CommonDelay();
    private final List<RelayWatch> watches = new ArrayList<>();
    private final BackoffQueue<PartitionQueue> resting = new BackoffQueue<>();
    private long ringVersion;
    private int failingNodes;
    private long flights;
    private long nextExpiryNanos = Long.MIN_VALUE;

    /** @param finished told of each append just before its future completes */
    public Appender(
            Transport transport,
            Clock clock,
            RandomGenerator random,
            ClientOptions options,
            Consumer<PendingAppend> finished) {
        this.transport = transport;
        this.clock = clock;
        this.listener = options.listener();
        this.finished = finished;
        this.lingerNanos = options.linger().toNanos();
        this.timeoutNanos = options.timeout().toNanos();
        this.pacers = new BacklogPacers(transport, this::isSilent);
        this.ringVersion = transport.ring().version();
        this.positions = new ProducerPositions(random, clock);
        this.outboxes = new Outboxes(transport, random.nextLong());
    }

    public void add(PendingAppend append) {
        PartitionQueue queue = queues.get(append.partition);
        if (queue == null) {
            queue = new PartitionQueue(append.partition, positions, finished);
            queue.node = transport.ring().routeOf(queue.hash).node();
            queues.put(queue.partition, queue);
        }
        queue.add(append);
        enqueue(queue, false);
    }

    /**
     * Numbers the topic's next append afresh. The old number would be refused, and if that refusal were lost, the append
     * would have to fail as one that may have gone with the topic.
     */
    public void deleted(String topic) {
        long nameHash = TopicNames.hash(topic);
        for (int index = 0; index < TopicNames.MAX_PARTITIONS; index++) {
            long hash = TopicNames.hashOfPartition(nameHash, index);
            ProducerPosition old = positions.resume(hash);
            if (old.sequence() > 0) {
                positions.remember(hash, positions.restart(old));
            }
        }
    }

    @Override
    public long poll() {
        long now = clock.nanos();
        if (now >= nextExpiryNanos) {
            nextExpiryNanos = now + timeoutNanos / 16;
            giveUpBefore(now - timeoutNanos, transport.timeoutReason());
        }
        if (!doubted.isEmpty()) {
            transport.doubtRing();
            doubted.removeIf(outbox -> !outbox.relays.isOwnerInDoubt() || !outbox.isWaiting());
        }
        if (!resting.isEmpty()) {
            transport.doubtRing();
            resting.wake(now, this::wake);
        }
        failingNodes = 0;
        for (Outbox outbox : nonEmpty) {
            failingNodes += outbox.backoff.isProbing() ? 1 : 0;
        }
        if (failingNodes > 0) {
            transport.doubtRing();
        }
        long next = queues.isEmpty() ? NEVER : Math.min(nextExpiryNanos, resting.nextNanos());
        for (int i = 0; i < nonEmpty.size(); i++) {
            next = Math.min(next, flush(nonEmpty.get(i), now));
        }
        nonEmpty.removeIf(Outbox::isEmpty);
        for (int i = 0; i < watches.size(); i++) {
            next = Math.min(next, watches.get(i).poll(now));
        }
        return next;
    }

    /** A batch whose route has changed goes to the new owner at once, even if the old one may still answer. */
    @Override
    public void ringChanged() {
        unqueue(queue -> true);
        pacers.ringChanged();
        followSourcesRelays();
        resting.wake(NEVER, queue -> queue.resting = false);
        Ring ring = transport.ring();
        endBackoffOfNewOwners(ring);
        for (PartitionQueue queue : List.copyOf(queues.values())) {
            int owner = ring.routeOf(queue.hash).node();
            if (owner != queue.node) {
                queue.node = owner;
                queue.retries = 0;
                abandonAttempts(queue);
            }
            advance(queue, true);
        }
    }

    @Override
    public void close() {
        giveUpBefore(NEVER, "the client was closed");
    }

    private void endBackoffOfNewOwners(Ring ring) {
        long now = clock.nanos();
        Consumer<Outbox> gainedRoute = outbox -> outbox.backoff.gainedRoute(now);
        for (Route route : ring.routesSince(ringVersion)) {
            outboxes.forEachOf(route.node(), gainedRoute);
        }
        ringVersion = ring.version();
    }

    private void noteOutcome(Outbox outbox, boolean anySettled, long now) {
        if (!anySettled) {
            outbox.backoff.failed(now);
        } else if (outbox.backoff.stored()) {
            nonEmpty.forEach(other -> other.backoff.retrySoon(now));
        }
    }

    private void followSourcesRelays() {
        long now = clock.nanos();
        for (Outbox source : sources) {
            for (Relayed.Advice advice : source.relays.adviceForDestinations(now)) {
                outboxes.ordinary(Incarnation.ofLog(advice.ticket().ownerLog()).node())
                        .relays
                        .answered(null, advice, now);
            }
        }
        sources.clear();
    }

    private boolean isSilent(int node) {
        Outbox outbox = outboxes.ordinaryIfAny(node);
        return transport.isLate(node) || (outbox != null && outbox.relays.isSilent(transport));
    }

    private void wake(PartitionQueue queue) {
        queue.resting = false;
        enqueue(queue, true);
    }

    private void enqueue(PartitionQueue queue, boolean urgent) {
        Outbox outbox = queue.outbox == null && queue.canSend() && pacers.admits(queue) ? outboxFor(queue) : null;
        if (outbox != null) {
            if (outbox.isEmpty()) {
                nonEmpty.add(outbox);
            }
            outbox.add(queue);
        }
        if (urgent && queue.outbox != null) {
            queue.outbox.hurry();
        }
    }

    /** When a queue changes connection a batch may overtake another. The node refuses it, and it is sent again. */
    private @Nullable Outbox outboxFor(PartitionQueue queue) {
        if (carriers.contains(queue.hash)) {
            return outboxes.forCarrier(queue);
        }
        return pacers.isScouting(queue.hash) ? outboxes.scouting(queue.node) : outboxes.forTopic(queue);
    }

    private void noteCarrier(PartitionQueue queue) {
        if (carriers.size() == MAX_CARRIERS) {
            carriers.clear();
        }
        if (carriers.add(queue.hash)) {
            unqueue(queue::equals);
        }
    }

    private void unqueue(Predicate<PartitionQueue> chosen) {
        nonEmpty.forEach(outbox -> outbox.removeIf(chosen));
        nonEmpty.removeIf(Outbox::isEmpty);
    }

    /** Sends what is due, and returns when to look again if no event comes first. */
    private long flush(Outbox outbox, long now) {
        long due = outbox.dueNanos(lingerNanos, failingNodes);
        if (now < due) {
            return due;
        }
        while (outbox.canSend()) {
            RelayChoice.Relay via = outbox.lane != Outbox.Lane.ORDINARY
                            || (outbox.fillsItsRequests() && outbox.transport.isReady(outbox.node))
                    ? outbox.relays.bypass()
                    : outbox.relays.pick(outbox.transport, now);
            if (via == null && outbox.relays.isChangingRelay(now)) {
                break;
            }
            if (via == null
                    ? outbox.transport.isThrottled(outbox.node)
                    : outbox.transport.toRelays().isThrottled(via.node())) {
                break;
            }
            if (via == null && !outbox.transport.isReady(outbox.node)) {
                outbox.backoff.unconnected(now);
                break;
            }
            InFlightRequest flight = new InFlightRequest(
                    flights++,
                    outbox.node,
                    via,
                    outbox.lane == Outbox.Lane.CARRIERS,
                    transport.ring().version(),
                    now,
                    new ArrayList<>());
            outbox.load(flight, clock.wallMillis());
            if (!flight.batches().isEmpty()) {
                send(outbox, flight);
            }
        }
        return NEVER;
    }

    private void send(Outbox outbox, InFlightRequest flight) {
        RelayChoice.Relay via = flight.via();
        RelayWatch watch = via == null ? null : watchFor(outbox.transport, via.node());
        Transport.Reply reply = new Transport.Reply() {
            @Override
            public void answered(ApiMessage response) {
                common.answered(flight.sentAtNanos());
                ended(response);
            }

            private void ended(ApiMessage response) {
                long now = clock.nanos();
                if (watch != null) {
                    watch.ended(flight, now);
                }
                long took = now - flight.sentAtNanos();
                outbox.flightEnded(took, lingerNanos, watch != null && common.explains(took, now));
                Relayed.Advice advice = RelayTags.adviceIn(response.unknownTaggedFields());
                if (flight.via() != null
                        || !((ProduceResponseData) response).responses().isEmpty()) {
                    outbox.relays.answered(flight.via(), advice, now);
                } else {
                    outbox.relays.directRequestLost();
                }
                outboxes.ordinary(outbox.node).noteHotRanges(response);
                if (advice != null && !advice.destinations().isEmpty()) {
                    sources.add(outbox);
                }
                if (outbox.relays.isOwnerInDoubt()) {
                    doubted.add(outbox);
                }
                Destinations.connect(flight.isForCarriers() ? outbox.transport : transport, response);
                boolean anyJudged = flightEnded(flight, (ProduceResponseData) response);
                noteOutcome(outbox, anyJudged || flight.hasStoredAny(), now);
            }

            @Override
            public void lost() {
                ended(new ProduceResponseData());
            }
        };
        common.sent(via == null ? outbox.node : via.node(), flight.sentAtNanos());
        if (watch == null) {
            outbox.transport.send(outbox.node, flight.request(), SILENCE_TIMEOUT_NANOS, reply);
        } else {
            watch.send(flight, outbox.relays.nextBest(), reply);
        }
    }

    private RelayWatch watchFor(Transport direct, int relay) {
        for (RelayWatch watch : watches) {
            if (watch.isFor(direct, relay)) {
                return watch;
            }
        }
        watches.removeIf(RelayWatch::isIdle);
        RelayWatch watch = new RelayWatch(direct, relay, clock, common);
        watches.add(watch);
        return watch;
    }

    /** Returns whether the node refused any batch for what it holds. */
    private boolean flightEnded(InFlightRequest flight, ProduceResponseData response) {
        boolean anyJudged = false;
        for (Batch batch : flight.batches()) {
            if (batch.flight == null || batch.flight.number() != flight.number()) {
                continue;
            }
            PartitionQueue queue = batch.queue;
            var result = InFlightRequest.resultFor(queue.partition, response);
            Errors error = result == null ? NO_ANSWER : Errors.forCode(result.errorCode());
            batch.refusal = result == null ? null : result.errorMessage();
            if (batch.doubted) {
                // A refusal tells of when the request arrived, and a pause may have put that long after it was sent.
                batch.noteTime(clock.nanos(), clock.wallMillis());
            }
            endAttempt(batch, flight, error, error == Errors.NONE && result != null ? result.baseOffset() : -1);
            AppendVerdict verdict = AppendVerdict.of(error);
            if (verdict == AppendVerdict.WRONG_CONNECTION) {
                noteCarrier(queue);
            }
            boolean judged = verdict.judgesTheBatch();
            anyJudged |= judged && batch.sentAsFirst;
            if (batch.isStored() || (judged && batch.sentAsFirst)) {
                queue.retries = 0;
            } else if (batch.sentAsFirst
                    && flight.ringVersion() == transport.ring().version()
                    && !queue.resting) {
                queue.resting = true;
                resting.add(queue, clock.nanos() + Backoff.nanos(queue.retries++));
            }
            if (verdict.mayLastLong()) {
                // It may wait for minutes, and an heir's other topics mustn't wait behind it.
                admitAfter(queue);
            }
            if (!batch.isStored()
                    && !queue.hasAttemptUnderWay()
                    && queue.hasAppendFromBefore(clock.nanos() - timeoutNanos)) {
                queue.giveUpBefore(clock.nanos() - timeoutNanos, transport.timeoutReason());
            }
            advance(queue, !batch.isStored());
        }
        return anyJudged;
    }

    private void endAttempt(Batch batch, InFlightRequest flight, Errors error, long offset) {
        Attempt attempt = flight.attempt(AppendVerdict.of(error).result());
        for (int i = 0; i < batch.appends.size(); i++) {
            listener.attemptEnded(
                    batch.queue.partition.label(), batch.appends.get(i).value, attempt, offset < 0 ? -1 : offset + i);
        }
        batch.queue.attemptEnded(batch, error, offset);
    }

    private void abandonAttempts(PartitionQueue queue) {
        for (Batch batch : queue.window()) {
            if (batch.flight != null) {
                endAttempt(batch, batch.flight, NO_ANSWER, -1);
            }
        }
    }

    private void advance(PartitionQueue queue, boolean urgent) {
        int unsettled = queue.window().size();
        queue.settle();
        if (queue.window().size() < unsettled || queue.isIdle()) {
            admitAfter(queue);
        }
        if (queue.isIdle()) {
            queues.remove(queue.partition);
            queue.retire();
        } else {
            enqueue(queue, urgent);
        }
    }

    private void admitAfter(PartitionQueue queue) {
        for (PartitionQueue next : pacers.admitAfter(queue)) {
            enqueue(next, true);
        }
    }

    /** Giving such a queue up in mid-attempt would turn a fate that is about to be known into an unknown one. */
    private static boolean isBeingRefused(PartitionQueue queue) {
        return queue.retries > 0
                && queue.hasAttemptUnderWay()
                && !queue.window().get(0).doubted;
    }

    private void giveUpBefore(long nanos, String reason) {
        List<PartitionQueue> late = queues.values().stream()
                .filter(queue ->
                        queue.hasAppendFromBefore(isBeingRefused(queue) ? nanos - SILENCE_TIMEOUT_NANOS : nanos))
                .toList();
        for (PartitionQueue queue : late) {
            abandonAttempts(queue);
            queue.giveUpBefore(nanos, reason);
            advance(queue, false);
        }
        if (!late.isEmpty()) {
            // An outbox for a node that stays away is never drained, and mustn't collect finished queues.
            unqueue(PartitionQueue::isIdle);
        }
    }
}
