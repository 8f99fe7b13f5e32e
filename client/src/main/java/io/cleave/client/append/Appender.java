package io.cleave.client.append;

import io.cleave.client.Attempt;
import io.cleave.client.ClientListener;
import io.cleave.client.ClientOptions;
import io.cleave.client.wire.Activity;
import io.cleave.client.wire.Backoff;
import io.cleave.client.wire.Resting;
import io.cleave.client.wire.Transport;
import io.cleave.core.Clock;
import io.cleave.core.ring.Ring;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Decides where and when appends are sent, and what is sent again. Each topic's order is its {@link Lane}'s affair. */
public final class Appender implements Activity {
    private static final int MAX_REQUESTS_PER_NODE = 16;
    private static final int MAX_REQUEST_TOPICS = 1024;
    private static final int FULL_REQUEST_BYTES = 1 << 20;
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** What an attempt counts as when no answer came, or when the client stopped waiting for one. */
    private static final Errors NO_ANSWER = Errors.NETWORK_EXCEPTION;

    /** The lanes that have something to send to one node. */
    private static final class Outbox {
        final int node;
        final ArrayDeque<Lane> lanes = new ArrayDeque<>();
        int unanswered;
        long lastSentNanos = Long.MIN_VALUE;
        boolean urgent;

        Outbox(int node) {
            this.node = node;
        }
    }

    private final Transport transport;
    private final Clock clock;
    private final ClientListener listener;
    private final Consumer<PendingAppend> finished;
    private final long lingerNanos;
    private final long timeoutNanos;
    private final Positions positions;
    private final Map<String, Lane> lanes = new LinkedHashMap<>();
    private final Int2ObjectMap<Outbox> outboxes = new Int2ObjectOpenHashMap<>();
    private final List<Outbox> nonEmpty = new ArrayList<>();
    private final Resting<Lane> resting = new Resting<>();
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
        this.positions = new Positions(random, clock);
    }

    public void add(PendingAppend append) {
        Lane lane = lanes.get(append.topic);
        if (lane == null) {
            lane = new Lane(append.topic, positions, finished);
            lane.node = transport.ring().routeOf(lane.hash).node();
            lanes.put(lane.topic, lane);
        }
        lane.add(append);
        enqueue(lane, false);
    }

    @Override
    public long poll() {
        long now = clock.nanos();
        if (now >= nextExpiryNanos) {
            nextExpiryNanos = now + timeoutNanos / 16;
            giveUpBefore(now - timeoutNanos, "timed out");
        }
        if (!resting.isEmpty()) {
            transport.doubtRing();
            resting.wake(now, this::wake);
        }
        long next = lanes.isEmpty() ? NEVER : Math.min(nextExpiryNanos, resting.nextNanos());
        for (int i = 0; i < nonEmpty.size(); i++) {
            next = Math.min(next, flush(nonEmpty.get(i), now));
        }
        nonEmpty.removeIf(outbox -> outbox.lanes.isEmpty());
        return next;
    }

    /** A batch whose route has changed goes to the new owner at once, even if the old one may still answer. */
    @Override
    public void ringChanged() {
        for (Outbox outbox : nonEmpty) {
            outbox.lanes.forEach(lane -> lane.queued = false);
            outbox.lanes.clear();
        }
        nonEmpty.clear();
        resting.wake(NEVER, lane -> lane.resting = false);
        Ring ring = transport.ring();
        for (Lane lane : List.copyOf(lanes.values())) {
            int owner = ring.routeOf(lane.hash).node();
            if (owner != lane.node) {
                lane.node = owner;
                lane.setbacks = 0;
                abandonAttempts(lane);
            }
            advance(lane, true);
        }
    }

    @Override
    public void close() {
        giveUpBefore(NEVER, "the client was closed");
    }

    private void wake(Lane lane) {
        lane.resting = false;
        enqueue(lane, true);
    }

    private void enqueue(Lane lane, boolean urgent) {
        if (lane.resting || !lane.canSend()) {
            return;
        }
        Outbox outbox = outboxes.computeIfAbsent(lane.node, Outbox::new);
        outbox.urgent |= urgent;
        if (!lane.queued) {
            if (outbox.lanes.isEmpty()) {
                nonEmpty.add(outbox);
            }
            lane.queued = true;
            outbox.lanes.add(lane);
        }
    }

    /** Sends what is due, and returns when to look again if no event comes first. */
    private long flush(Outbox outbox, long now) {
        // A node that falls behind gets fewer and fuller requests, which is what it needs to catch up.
        long due = outbox.lastSentNanos + lingerNanos * Math.max(1, outbox.unanswered);
        if (now < due && !outbox.urgent && outbox.lanes.size() < MAX_REQUEST_TOPICS) {
            return due;
        }
        while (!outbox.lanes.isEmpty() && outbox.unanswered < MAX_REQUESTS_PER_NODE && transport.isReady(outbox.node)) {
            sendRequest(outbox, now);
        }
        outbox.urgent &= !outbox.lanes.isEmpty();
        return NEVER;
    }

    private void sendRequest(Outbox outbox, long now) {
        int candidates = Math.min(outbox.lanes.size(), MAX_REQUEST_TOPICS);
        Flight flight =
                new Flight(flights++, outbox.node, transport.ring().version(), now, new ArrayList<>(candidates));
        long wallMillis = clock.wallMillis();
        for (int i = 0, bytes = 0; i < candidates && bytes < FULL_REQUEST_BYTES; i++) {
            Lane lane = outbox.lanes.remove();
            if (!lane.resting && lane.canSend()) {
                Batch batch = lane.send(flight, wallMillis);
                flight.batches().add(batch);
                bytes += batch.maxBytes();
            }
            lane.queued = !lane.resting && lane.canSend();
            if (lane.queued) {
                outbox.lanes.add(lane);
            }
        }
        if (flight.batches().isEmpty()) {
            return;
        }
        outbox.unanswered++;
        outbox.lastSentNanos = now;
        transport.send(outbox.node, flight.request(), PATIENCE_NANOS, new Transport.Reply() {
            @Override
            public void answered(ApiMessage response) {
                outbox.unanswered--;
                flightEnded(flight, (ProduceResponseData) response);
            }

            @Override
            public void lost() {
                answered(new ProduceResponseData());
            }
        });
    }

    private void flightEnded(Flight flight, ProduceResponseData response) {
        for (Batch batch : flight.batches()) {
            if (batch.flight == null || batch.flight.number() != flight.number()) {
                continue;
            }
            Lane lane = batch.lane;
            var answer = response.responses().find(lane.topic, Uuid.ZERO_UUID);
            var result = answer == null || answer.partitionResponses().isEmpty()
                    ? null
                    : answer.partitionResponses().get(0);
            Errors error = result == null ? NO_ANSWER : Errors.forCode(result.errorCode());
            endAttempt(batch, flight, error, error == Errors.NONE && result != null ? result.baseOffset() : -1);
            if (batch.isStored()) {
                lane.setbacks = 0;
            } else if (batch.sentAsFirst
                    && flight.ringVersion() == transport.ring().version()
                    && !lane.resting) {
                lane.resting = true;
                resting.add(lane, clock.nanos() + Backoff.nanos(lane.setbacks++));
            }
            advance(lane, !batch.isStored());
        }
    }

    private void endAttempt(Batch batch, Flight flight, Errors error, long offset) {
        Attempt attempt = flight.attempt(Verdict.of(error).result());
        for (int i = 0; i < batch.appends.size(); i++) {
            listener.attemptEnded(batch.lane.topic, batch.appends.get(i).value, attempt, offset < 0 ? -1 : offset + i);
        }
        batch.lane.attemptEnded(batch, error, offset);
    }

    private void abandonAttempts(Lane lane) {
        for (Batch batch : lane.window()) {
            if (batch.flight != null) {
                endAttempt(batch, batch.flight, NO_ANSWER, -1);
            }
        }
    }

    private void advance(Lane lane, boolean urgent) {
        lane.settle();
        if (lane.isIdle()) {
            lanes.remove(lane.topic);
            lane.retire();
        } else {
            enqueue(lane, urgent);
        }
    }

    private void giveUpBefore(long nanos, String reason) {
        List<Lane> late = lanes.values().stream()
                .filter(lane -> lane.hasAppendFromBefore(nanos))
                .toList();
        for (Lane lane : late) {
            abandonAttempts(lane);
            lane.giveUpBefore(nanos, reason);
            advance(lane, false);
        }
        if (!late.isEmpty()) {
            // An outbox for a node that stays away is never drained, and mustn't collect finished lanes.
            nonEmpty.forEach(outbox -> outbox.lanes.removeIf(Lane::isIdle));
            nonEmpty.removeIf(outbox -> outbox.lanes.isEmpty());
        }
    }
}
