package io.cleave.client.internal.append;

import java.util.concurrent.TimeUnit;

/**
 * How many append requests one node may have unanswered, and how large. Both shrink while the node is queueing them, so
 * that a backlog stays in the client. There it packs into fuller batches, and can follow its topics to a new owner.
 *
 * <p>A request then carries a share of the backlog, and not a fixed amount. All of the node's writers see the same queue and
 * work out the same share, so they fall equally far behind. Equal amounts would leave all of a shortfall to the busiest.
 */
final class RequestWindow {
    private static final int WIDEST = 16;
    /** One for the node to work on while the answer to the other is on its way. */
    private static final int NARROWEST = 2;

    /** An append then waits a tenth of a round trip for its request, and not a quarter. More would add packets to what is probably too many. */
    private static final int NARROWEST_WITH_OWN_DELAY = 5;

    private static final long TOLERATED_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    static final int MAX_TOPICS = 1024;
    /** A request's own cost is small beside that of so many batches. */
    static final int MIN_TOPICS = 32;

    static final int MAX_BYTES = 1 << 20;

    private static final int MIN_BYTES_BESIDE_RELAYS = 4 << 10;

    /**
     * Up to here a request takes the whole backlog. Beyond, its share falls with the square of the wait, so the node's queue grows only
     * with the cube root of the backlog. It must stay far shorter than the time after which clients reconnect and send it all again.
     */
    private static final long SHARED_FROM_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long OVERLOADED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long SWAMPED_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private int size = WIDEST;
    private int mostTopics = MAX_TOPICS;
    private int bytesBesideRelays = MAX_BYTES;
    private int unanswered;
    private long shortestRoundTripNanos = Long.MAX_VALUE;
    private long queueingNanos;

    int unanswered() {
        return unanswered;
    }

    /** It is 0 before the first answer. */
    long shortestRoundTripNanos() {
        return shortestRoundTripNanos == Long.MAX_VALUE ? 0 : shortestRoundTripNanos;
    }

    boolean hasRoom() {
        return unanswered < size;
    }

    /** Of so many that are waiting. */
    int topicsPerRequest(int waiting) {
        double ratio = sharesBacklog() ? (double) SHARED_FROM_NANOS / queueingNanos : 1;
        return Math.min(mostTopics, (int) Math.ceil(waiting * ratio * ratio));
    }

    boolean sharesBacklog() {
        return queueingNanos > SHARED_FROM_NANOS;
    }

    /** Whether requests have lately waited for long, beyond what the way to the node takes. */
    boolean isQueued() {
        return queueingNanos > 2 * TOLERATED_QUEUEING_NANOS;
    }

    /** For a direct request to an owner that has relays. It is mainly for fresh advice, and a large one would wait its turn. */
    int bytesBesideRelays() {
        return bytesBesideRelays;
    }

    boolean isWideOpen() {
        return size == WIDEST;
    }

    /** After an outage every client has a backlog, and no round trip yet shows what the node can take. */
    void startSlowly() {
        size = NARROWEST;
        mostTopics = MIN_TOPICS;
    }

    void sent() {
        unanswered++;
    }

    /** @param isOwnDelay whether it went through a relay, and all the client's other nodes are late too */
    void ended(long tookNanos, boolean isOwnDelay) {
        unanswered--;
        // It creeps up, in case the way to the node has become longer.
        shortestRoundTripNanos = tookNanos < shortestRoundTripNanos
                ? tookNanos
                : shortestRoundTripNanos + (tookNanos - shortestRoundTripNanos) / 1024;
        queueingNanos += (tookNanos - shortestRoundTripNanos - queueingNanos) / 4;
        boolean queued = tookNanos > 2 * shortestRoundTripNanos + TOLERATED_QUEUEING_NANOS;
        size = queued
                ? Math.max(isOwnDelay ? NARROWEST_WITH_OWN_DELAY : NARROWEST, size / 2)
                : Math.min(WIDEST, size + 1);
        bytesBesideRelays = tookNanos > OVERLOADED_NANOS
                ? MIN_BYTES_BESIDE_RELAYS
                : Math.min(MAX_BYTES, bytesBesideRelays + (queued ? MIN_BYTES_BESIDE_RELAYS : bytesBesideRelays));
        if (tookNanos > SWAMPED_NANOS) {
            mostTopics = Math.max(MIN_TOPICS, mostTopics / 2);
        } else if (tookNanos < SWAMPED_NANOS / 2) {
            mostTopics = Math.min(MAX_TOPICS, mostTopics + MIN_TOPICS);
        }
    }
}
