package io.cleave.client.append;

import io.cleave.client.wire.Backoff;
import io.cleave.client.wire.Transport;
import java.util.ArrayDeque;
import java.util.function.Predicate;

/** The lanes that have something to send over one connection, and when its next request is due. */
final class Outbox {
    private static final int MAX_UNANSWERED = 16;
    private static final int MAX_REQUEST_TOPICS = 1024;
    private static final int MAX_PROBE_TOPICS = 4;
    private static final int FULL_REQUEST_BYTES = 1 << 20;

    /** Round trips are counted in lingers. A node is slow beyond the first, and the second bounds the gap. */
    private static final int PROMPT_ROUND_TRIP = 5;

    private static final int SLOWEST_ROUND_TRIP = 15;

    final Transport transport;
    final int node;
    private final ArrayDeque<Lane> lanes = new ArrayDeque<>();
    private int unanswered;
    private long lastSentNanos = Long.MIN_VALUE;
    private long roundTripNanos;
    private boolean urgent;
    private boolean failing;
    private long failingSinceNanos;

    /** Above zero while the node has long stored nothing. It then gets one small request at a time. */
    private long probeGapNanos;

    Outbox(Transport transport, int node) {
        this.transport = transport;
        this.node = node;
    }

    void add(Lane lane) {
        lane.outbox = this;
        lanes.add(lane);
    }

    void removeIf(Predicate<Lane> chosen) {
        lanes.stream().filter(chosen).forEach(lane -> lane.outbox = null);
        lanes.removeIf(chosen);
    }

    boolean isEmpty() {
        return lanes.isEmpty();
    }

    /** What is here now has waited enough. */
    void hurry() {
        urgent = true;
    }

    /**
     * A node that falls behind gets fewer and fuller requests, which is what it needs to catch up. Each of a thousand
     * clients has only a request or two unanswered even then, so slow answers count as well as missing ones.
     */
    long dueNanos(long lingerNanos) {
        if (probeGapNanos > 0) {
            return lastSentNanos + probeGapNanos;
        }
        long slowness = 2 * (roundTripNanos - PROMPT_ROUND_TRIP * lingerNanos);
        return urgent || lanes.size() >= MAX_REQUEST_TOPICS
                ? Long.MIN_VALUE
                : lastSentNanos + Math.max(lingerNanos * Math.max(1, unanswered), slowness);
    }

    boolean canSend() {
        return !lanes.isEmpty() && unanswered < (probeGapNanos > 0 ? 1 : MAX_UNANSWERED) && transport.isReady(node);
    }

    /** Puts one batch from each of the first lanes on the flight, which must be sent unless it stays empty. */
    void load(Flight flight, long wallMillis) {
        int bytes = 0;
        int most = probeGapNanos > 0 ? MAX_PROBE_TOPICS : MAX_REQUEST_TOPICS;
        for (int left = Math.min(lanes.size(), most); left > 0 && bytes < FULL_REQUEST_BYTES; left--) {
            Lane lane = lanes.remove();
            lane.outbox = null;
            if (lane.canSend()) {
                Batch batch = lane.send(flight, wallMillis);
                flight.batches().add(batch);
                bytes += batch.maxBytes();
            }
            if (lane.canSend()) {
                add(lane);
            }
        }
        urgent &= !lanes.isEmpty();
        if (bytes > 0) {
            unanswered++;
            lastSentNanos = flight.sentAtNanos();
        }
    }

    /** Call when a flight has ended. */
    void noteOutcome(boolean anyStored, long nowNanos) {
        if (!failing) {
            failingSinceNanos = nowNanos;
        }
        failing = !anyStored;
        probeGapNanos = failing ? Backoff.inOutage(nowNanos - failingSinceNanos) : 0;
    }

    void flightEnded(long tookNanos, long lingerNanos) {
        unanswered--;
        roundTripNanos += (Math.min(tookNanos, SLOWEST_ROUND_TRIP * lingerNanos) - roundTripNanos) / 4;
    }
}
