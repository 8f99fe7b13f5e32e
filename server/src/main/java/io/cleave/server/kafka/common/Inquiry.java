package io.cleave.server.kafka.common;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What all the questions and attempts of one request to the {@link TopicDirectory} have in common. For its thread. */
final class Inquiry {
    private final Duration timeout;
    private final long notBeforeNanos;
    private final boolean mayResend;
    private final Requester requester;
    private long progressAtNanos = System.nanoTime();

    /** @param mayResend whether an owner may be sent an order again that it hasn't answered */
    Inquiry(Duration timeout, long notBeforeNanos, boolean mayResend, Requester requester) {
        this.timeout = timeout;
        this.notBeforeNanos = notBeforeNanos;
        this.mayResend = mayResend;
        this.requester = requester;
    }

    long nanosLeft() {
        long now = System.nanoTime();
        return Math.max(notBeforeNanos - now, progressAtNanos + timeout.toNanos() - now);
    }

    /** Each useful answer extends the deadline, so that a request about 100,000 topics isn't cut short while owners work. */
    void progressed() {
        progressAtNanos = System.nanoTime();
    }

    boolean wantsCopyAfter(long silenceNanos) {
        return mayResend && System.nanoTime() - progressAtNanos >= silenceNanos;
    }

    void logged(int bytes) {
        requester.logged(bytes);
    }

    void wasLate() {
        requester.wasLate();
    }

    /** A change is sent only while its requester is still waiting. It completes on any thread. */
    CompletableFuture<Boolean> maySend(List<TrackedOrder> items) {
        return items.stream().anyMatch(item -> item.order.isChangeForClient())
                ? requester.isStillWaiting()
                : CompletableFuture.completedFuture(true);
    }
}
