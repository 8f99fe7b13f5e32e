package io.cleave.gateway.produce;

import io.cleave.client.internal.transport.Transport;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The queues that wait for one connection to an owner, and when its next request is due. */
final class Outbox {
    /** One in the entry that the owner is writing, and one in the entry that it is filling. These wait for nothing. */
    private static final int PROMPT_REQUESTS = 2;

    /** The time before one more. It doubles with each request that is unanswered. */
    private static final long GAP_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    private static final int MAX_UNANSWERED = 8;

    final Transport transport;
    final int node;
    private final Queue<PartitionQueue> queues = new ArrayDeque<>();
    private final boolean isForCarriers;
    private int unanswered;
    private long lastSentNanos = Long.MIN_VALUE;
    private boolean lastWasFull;

    Outbox(Transport transport, int node, boolean isForCarriers) {
        this.isForCarriers = isForCarriers;
        this.transport = transport;
        this.node = node;
    }

    void add(PartitionQueue queue) {
        queue.isQueued = true;
        queues.add(queue);
    }

    void removeIf(Predicate<PartitionQueue> chosen) {
        queues.stream().filter(chosen).forEach(queue -> queue.isQueued = false);
        queues.removeIf(chosen);
    }

    boolean isEmpty() {
        return queues.isEmpty();
    }

    boolean isIdle() {
        return queues.isEmpty() && unanswered == 0;
    }

    /** An owner that falls behind gets fewer and fuller requests, which is what it needs to catch up. */
    long dueNanos() {
        return lastWasFull || unanswered < PROMPT_REQUESTS
                ? Long.MIN_VALUE
                : lastSentNanos + (GAP_NANOS << (unanswered - PROMPT_REQUESTS));
    }

    boolean canSend() {
        return !queues.isEmpty()
                && unanswered < MAX_UNANSWERED
                && !transport.isThrottled(node)
                && transport.isReady(node);
    }

    /** The caller must send the request unless it has no queues. */
    GatheredRequest gather(long nowNanos) {
        GatheredRequest request = new GatheredRequest(transport, node, queues.size(), isForCarriers);
        while (!queues.isEmpty() && request.hasRoomFor(queues.element())) {
            PartitionQueue queue = queues.remove();
            queue.isQueued = false;
            if (queue.canSendOver(transport, node)) {
                request.add(queue);
            }
        }
        if (!request.queues.isEmpty()) {
            unanswered++;
            lastSentNanos = nowNanos;
        }
        lastWasFull = !queues.isEmpty();
        return request;
    }

    void requestEnded() {
        unanswered--;
    }
}
