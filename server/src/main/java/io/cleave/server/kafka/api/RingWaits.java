package io.cleave.server.kafka.api;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Holds clients' questions until there is a newer ring to tell them of. Asking again and again instead, a thousand
 * clients would take the cores that a failover needs.
 */
public final class RingWaits {
    /** Each is an open request, and counts against the memory that appends need. */
    static final int MAX_HELD = 2048;

    private final Duration longest;

    /** For each wait, the ring version that its client has. */
    private final Map<CompletableFuture<Void>, Long> held = new HashMap<>();

    private LongPredicate hasNewsSince = known -> false;

    public RingWaits(Duration longest) {
        this.longest = longest;
    }

    /** Completes, on any thread, once there is news since ring {@code known} or the question may be held no longer. */
    synchronized CompletableFuture<Void> newerThan(long known) {
        if (hasNewsSince.test(known) || held.size() >= MAX_HELD) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> wait = new CompletableFuture<>();
        held.put(wait, known);
        return wait.completeOnTimeout(null, longest.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((done, failure) -> forget(wait));
    }

    /** @param hasNewsSince whether a client with that ring version should now be answered */
    public synchronized void tableChanged(LongPredicate hasNewsSince) {
        this.hasNewsSince = hasNewsSince;
        Map.copyOf(held).forEach((wait, known) -> {
            if (hasNewsSince.test(known)) {
                wait.complete(null);
            }
        });
    }

    private synchronized void forget(CompletableFuture<Void> wait) {
        held.remove(wait);
    }
}
