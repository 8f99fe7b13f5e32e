package io.cleave.server.kafka.common;

import io.cleave.core.Bugs;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the orders that wide requests have on their way to one owner. They share the peers' thread and link with heartbeats,
 * and the owner's queue with appends, so the rest must wait here. For one thread.
 */
final class OwnerWindow {
    static final int MAX_ORDERS = 4096;

    /**
     * A question that is lost, or that its owner holds during a hand-over, keeps its place no longer. If this were shorter, a busy
     * process would be given questions faster than it answers them.
     */
    private static final Duration LONGEST_TURN = Duration.ofMillis(250);

    private final ScheduledExecutorService thread;
    private final Set<Turn> waiting = new LinkedHashSet<>();
    private int underWay;
    private boolean admitting;

    OwnerWindow(ScheduledExecutorService thread) {
        this.thread = thread;
    }

    final class Turn {
        final CompletableFuture<Void> begun = new CompletableFuture<>();

        private final int orders;
        private boolean hasPlace;

        private Turn(int orders) {
            this.orders = orders;
        }

        private void begin() {
            hasPlace = true;
            underWay += orders;
            var unused = thread.schedule(Bugs.guarded(this::end), LONGEST_TURN.toNanos(), TimeUnit.NANOSECONDS);
            begun.complete(null);
        }

        /** It may be given up before it has begun. */
        void end() {
            waiting.remove(this);
            if (hasPlace) {
                hasPlace = false;
                underWay -= orders;
                admit();
            }
        }
    }

    Turn join(int orders) {
        Turn turn = new Turn(orders);
        waiting.add(turn);
        admit();
        return turn;
    }

    /** A turn that begins may join or end others. */
    private void admit() {
        if (admitting) {
            return;
        }
        admitting = true;
        while (underWay < MAX_ORDERS && !waiting.isEmpty()) {
            Turn next = waiting.iterator().next();
            waiting.remove(next);
            next.begin();
        }
        admitting = false;
    }
}
