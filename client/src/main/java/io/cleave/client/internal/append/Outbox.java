package io.cleave.client.internal.append;

import io.cleave.client.internal.transport.Transport;
import io.cleave.common.RangeTags;
import io.cleave.common.Tags;
import io.cleave.core.ring.HashRange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.ApiMessage;

/** The queues that have something to send over one connection, and when its next request is due. */
final class Outbox {
    private static final int MAX_PROBE_TOPICS = 4;
    private static final int BACKLOG_TOPICS = 64;
    /** One in the entry that the owner is writing, and one in the entry that it is filling. */
    private static final int PROMPT_REQUESTS = 2;
    /** In lingers. A node is slow beyond the first, unless it is far away, and the second bounds by how much. */
    private static final int PROMPT_ROUND_TRIP = 5;

    private static final int MOST_SLOWNESS = 10;

    /** A request with more appends than this waits for proportionally less. */
    private static final double FEW_APPENDS = 6;

    /** What a connection to a node is for. */
    enum Lane {
        ORDINARY,
        CARRIERS,
        /** Topics of the node's other partitions, while one has a queue. */
        QUIET
    }

    final Transport transport;
    final int node;
    final Lane lane;
    final RelayChoice relays;
    final OutageBackoff backoff = new OutageBackoff();
    private final ArrayDeque<PartitionQueue> queues = new ArrayDeque<>();
    private final RequestWindow window = new RequestWindow();
    private long lastSentNanos = Long.MIN_VALUE;
    private long roundTripNanos;
    private double usualAppends;
    private List<HashRange> hot = List.of();
    private boolean urgent;
    private boolean direct = true;

    Outbox(Transport transport, int node, Lane lane, long clientSeed) {
        this.lane = lane;
        relays = new RelayChoice(clientSeed);
        this.transport = transport;
        this.node = node;
    }

    void add(PartitionQueue queue) {
        queue.outbox = this;
        queues.add(queue);
    }

    /** For each of the node's answers, whichever lane it came by. */
    void noteHotRanges(ApiMessage response) {
        hot = window.isQueued() ? RangeTags.rangesIn(Tags.HOT_RANGES, response) : List.of();
    }

    /** Whether appends to that hash would wait here behind those of another partition, for which the node is too slow. */
    boolean wouldHoldUp(long hash) {
        return !hot.isEmpty() && !backoff.isProbing() && hot.stream().noneMatch(range -> range.contains(hash));
    }

    void removeIf(Predicate<PartitionQueue> chosen) {
        queues.stream().filter(chosen).forEach(queue -> queue.outbox = null);
        queues.removeIf(chosen);
    }

    boolean isEmpty() {
        return queues.isEmpty();
    }

    /** What is here now has waited enough. */
    void hurry() {
        urgent = true;
    }

    /**
     * Answers clock the requests: one goes as soon as at most one other is unanswered. Where answers take longer than the linger,
     * further ones go by the clock, each after a longer gap.
     */
    long dueNanos(long lingerNanos, int failingNodes) {
        if (backoff.isProbing()) {
            return backoff.isAwaitingConnection() && !transport.isSilent(node)
                    ? Long.MIN_VALUE
                    : backoff.dueNanos(failingNodes);
        }
        return urgent || queues.size() >= RequestWindow.MAX_TOPICS
                ? Long.MIN_VALUE
                : lastSentNanos
                        + Math.max(
                                lingerNanos * Math.max(0, window.unanswered() + 1 - PROMPT_REQUESTS),
                                direct && queues.size() < RequestWindow.MIN_TOPICS ? slownessNanos(lingerNanos) : 0);
    }

    /**
     * A thousand clients can swamp a node with one request each, as they do an heir before it has named relays. Only
     * waiting makes their requests fewer. A busy writer's are few among them, and would keep many appends waiting.
     */
    private long slownessNanos(long lingerNanos) {
        long slowness = Math.min(MOST_SLOWNESS * lingerNanos, roundTripNanos - promptNanos(lingerNanos));
        return (long) (2 * slowness * FEW_APPENDS / Math.max(FEW_APPENDS, usualAppends));
    }

    /** Distance excuses only so much, since a client may never have met the node unless it was swamped. */
    private long promptNanos(long lingerNanos) {
        long near = PROMPT_ROUND_TRIP * lingerNanos;
        return Math.max(near, Math.min(2 * near, 3 * window.shortestRoundTripNanos() / 2));
    }

    boolean canSend() {
        return !queues.isEmpty() && (backoff.isProbing() ? window.unanswered() == 0 : hasRoom());
    }

    /** A request takes only one batch of a topic, so a very busy one needs more requests than others do. */
    private boolean hasRoom() {
        return window.hasRoom()
                || (window.unanswered() < PartitionQueue.WINDOW
                        && queues.element().hasFullBatchWaiting());
    }

    /** A relay couldn't make such requests any fuller. A backlog doesn't count if the owner's slowness made it, for then all clients have one. */
    boolean fillsItsRequests() {
        return queues.size() >= BACKLOG_TOPICS && window.isWideOpen();
    }

    boolean isWaiting() {
        return !queues.isEmpty() || window.unanswered() > 0;
    }

    /** Whether another topic that used it would find nothing to wait for. */
    boolean isIdle() {
        return !isWaiting() && !backoff.isProbing();
    }

    /** Puts one batch from each of the first queues on the flight, which must be sent unless it stays empty. */
    void load(InFlightRequest flight, long wallMillis) {
        int bytes = 0;
        int appends = 0;
        int requeued = 0;
        if (backoff.isProbing()) {
            window.startSlowly();
        }
        int most = backoff.isProbing() ? MAX_PROBE_TOPICS : window.topicsPerRequest(queues.size());
        int full = relays.areAdvised() && flight.via() == null ? window.bytesBesideRelays() : RequestWindow.MAX_BYTES;
        PartitionQueue unfinished = null;
        for (int left = Math.min(queues.size(), most); left > 0 && bytes < full; left--) {
            PartitionQueue queue = queues.remove();
            queue.outbox = null;
            if (queue.canSend()) {
                Batch batch = queue.send(flight, wallMillis);
                flight.batches().add(batch);
                bytes += batch.maxBytes();
                appends += batch.appends.size();
            }
            if (unfinished == null && window.sharesBacklog() && queue.hasFullBatchWaiting() && queue.canSend()) {
                unfinished = queue;
                left = Math.min(left + 1, queues.size() + 1 - requeued);
            } else if (queue.canSend()) {
                add(queue);
                requeued++;
            }
        }
        // Its next turn would come only after all the others', by when it would have more than another batch.
        if (unfinished != null) {
            unfinished.outbox = this;
            queues.addFirst(unfinished);
        }
        urgent &= !queues.isEmpty();
        if (bytes > 0) {
            window.sent();
            usualAppends += (appends - usualAppends) / 4;
            direct = flight.via() == null;
            lastSentNanos = flight.sentAtNanos();
        }
    }

    /** @param isOwnDelay see {@link RequestWindow#ended} */
    void flightEnded(long tookNanos, long lingerNanos, boolean isOwnDelay) {
        window.ended(tookNanos, isOwnDelay);
        long slowest = promptNanos(lingerNanos) + MOST_SLOWNESS * lingerNanos;
        roundTripNanos += (Math.min(tookNanos, slowest) - roundTripNanos) / 4;
    }
}
