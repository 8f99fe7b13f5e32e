package io.cleave.client.internal.append;

import java.util.concurrent.TimeUnit;

/**
 * How many append requests one node may have unanswered, and how large. Both shrink while the node is queueing them, so
 * that a backlog stays in the client. There it packs into fuller batches, and can follow its topics to a new owner.
 */
final class RequestWindow {
    private static final int WIDEST = 16;
    /** One for the node to work on while the answer to the other is on its way. */
    private static final int NARROWEST = 2;

    private static final long TOLERATED_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    static final int MAX_TOPICS = 1024;
    /** A request's own cost is small beside that of so many batches. */
    static final int MIN_TOPICS = 32;

    static final int MAX_BYTES = 1 << 20;
    /** A relay joins small requests up again, and has to hold those of hundreds of clients. */
    private static final int MIN_RELAYED_BYTES = 4 << 10;

    /**
     * Two full requests from each of a thousand clients keep a node busy for longer than they wait before they reconnect
     * and send it all again.
     */
    private static final long OVERLOADED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private int size = WIDEST;
    private int topicsPerRequest = MAX_TOPICS;
    private int bytesPerRelayedRequest = MAX_BYTES;
    private int unanswered;
    private long shortestRoundTripNanos = Long.MAX_VALUE;

    int unanswered() {
        return unanswered;
    }

    boolean hasRoom() {
        return unanswered < size;
    }

    int topicsPerRequest() {
        return topicsPerRequest;
    }

    int bytesPerRelayedRequest() {
        return bytesPerRelayedRequest;
    }

    boolean isWideOpen() {
        return size == WIDEST;
    }

    /** After an outage every client has a backlog, and no round trip yet shows what the node can take. */
    void startSlowly() {
        size = NARROWEST;
        topicsPerRequest = MIN_TOPICS;
    }

    void sent() {
        unanswered++;
    }

    void ended(long tookNanos) {
        unanswered--;
        // It creeps up, in case the way to the node has become longer.
        shortestRoundTripNanos = tookNanos < shortestRoundTripNanos
                ? tookNanos
                : shortestRoundTripNanos + (tookNanos - shortestRoundTripNanos) / 1024;
        boolean queued = tookNanos > 2 * shortestRoundTripNanos + TOLERATED_QUEUEING_NANOS;
        size = queued ? Math.max(NARROWEST, size / 2) : Math.min(WIDEST, size + 1);
        bytesPerRelayedRequest = tookNanos > OVERLOADED_NANOS
                ? MIN_RELAYED_BYTES
                : Math.min(MAX_BYTES, bytesPerRelayedRequest + (queued ? MIN_RELAYED_BYTES : bytesPerRelayedRequest));
        if (tookNanos > OVERLOADED_NANOS) {
            topicsPerRequest = Math.max(MIN_TOPICS, topicsPerRequest / 2);
        } else if (tookNanos < OVERLOADED_NANOS / 2) {
            topicsPerRequest = Math.min(MAX_TOPICS, topicsPerRequest + MIN_TOPICS);
        }
    }
}
