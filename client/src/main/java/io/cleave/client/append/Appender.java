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
import io.cleave.core.ring.TopicNames;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Decides where and when appends are sent, and what is sent again. Each topic's order is its {@link Lane}'s affair. */
public final class Appender implements Activity {
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** What an attempt counts as when no answer came, or when the client stopped waiting for one. */
    private static final Errors NO_ANSWER = Errors.NETWORK_EXCEPTION;

    private final Transport transport;
    private final Clock clock;
    private final ClientListener listener;
    private final Consumer<PendingAppend> finished;
    private final long lingerNanos;
    private final long timeoutNanos;
    private final Positions positions;
    private final Map<String, Lane> lanes = new LinkedHashMap<>();
    private final Int2ObjectMap<Outbox> outboxes = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Outbox> outboxesAside = new Int2ObjectOpenHashMap<>();
    private final Recoveries recoveries;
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
        this.recoveries = new Recoveries(transport);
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

    /**
     * Numbers the topic's next append afresh. The old number would be refused, and if that refusal were lost, the append
     * would have to fail as one that may have gone with the topic.
     */
    public void deleted(String topic) {
        long hash = TopicNames.hash(topic);
        Position old = positions.resume(hash);
        if (old.sequence() > 0) {
            positions.remember(hash, positions.restart(old));
        }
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
        nonEmpty.removeIf(Outbox::isEmpty);
        return next;
    }

    /** A batch whose route has changed goes to the new owner at once, even if the old one may still answer. */
    @Override
    public void ringChanged() {
        unqueue(lane -> true);
        recoveries.ringChanged();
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
        if (lane.outbox == null && lane.canSend() && recoveries.admits(lane)) {
            Outbox outbox = outboxFor(lane);
            if (outbox.isEmpty()) {
                nonEmpty.add(outbox);
            }
            outbox.add(lane);
        }
        if (urgent && lane.outbox != null) {
            lane.outbox.hurry();
        }
    }

    /** When a lane changes connection a batch may overtake another. The node refuses it, and it is sent again. */
    private Outbox outboxFor(Lane lane) {
        boolean aside = recoveries.isScouting(lane.hash);
        Int2ObjectMap<Outbox> byNode = aside ? outboxesAside : outboxes;
        Outbox outbox = byNode.get(lane.node);
        if (outbox == null) {
            outbox = new Outbox(aside ? transport.aside() : transport, lane.node);
            byNode.put(lane.node, outbox);
        }
        return outbox;
    }

    private void unqueue(Predicate<Lane> chosen) {
        nonEmpty.forEach(outbox -> outbox.removeIf(chosen));
        nonEmpty.removeIf(Outbox::isEmpty);
    }

    /** Sends what is due, and returns when to look again if no event comes first. */
    private long flush(Outbox outbox, long now) {
        long due = outbox.dueNanos(lingerNanos);
        if (now < due) {
            return due;
        }
        while (outbox.canSend()) {
            Flight flight = new Flight(flights++, outbox.node, transport.ring().version(), now, new ArrayList<>());
            outbox.load(flight, clock.wallMillis());
            if (!flight.batches().isEmpty()) {
                send(outbox, flight);
            }
        }
        return NEVER;
    }

    private void send(Outbox outbox, Flight flight) {
        outbox.transport.send(outbox.node, flight.request(), PATIENCE_NANOS, new Transport.Reply() {
            @Override
            public void answered(ApiMessage response) {
                outbox.flightEnded(clock.nanos() - flight.sentAtNanos(), lingerNanos);
                flightEnded(flight, (ProduceResponseData) response);
                outbox.noteOutcome(flight.batches().stream().anyMatch(Batch::isStored), clock.nanos());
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
            if (batch.doubted) {
                // A refusal tells of when the request arrived, and a pause may have put that long after it was sent.
                batch.noteTime(clock.nanos(), clock.wallMillis());
            }
            endAttempt(batch, flight, error, error == Errors.NONE && result != null ? result.baseOffset() : -1);
            if (batch.isStored()) {
                lane.setbacks = 0;
            } else if (batch.sentAsFirst
                    && flight.ringVersion() == transport.ring().version()
                    && !lane.resting) {
                lane.resting = true;
                resting.add(lane, clock.nanos() + Backoff.nanos(lane.setbacks++));
            }
            if (Verdict.of(error) == Verdict.CROWDED) {
                // It may wait for minutes, and an heir's other topics mustn't wait behind it.
                admitAfter(lane);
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
        int unsettled = lane.window().size();
        lane.settle();
        if (lane.window().size() < unsettled || lane.isIdle()) {
            admitAfter(lane);
        }
        if (lane.isIdle()) {
            lanes.remove(lane.topic);
            lane.retire();
        } else {
            enqueue(lane, urgent);
        }
    }

    private void admitAfter(Lane lane) {
        for (Lane next : recoveries.admitAfter(lane)) {
            enqueue(next, true);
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
            unqueue(Lane::isIdle);
        }
    }
}
