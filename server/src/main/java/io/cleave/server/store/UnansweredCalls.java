package io.cleave.server.store;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Notices that calls to the store are waiting and none is being answered. It costs nothing while there are none. Thread-safe. */
final class UnansweredCalls {
    private static final long PATIENCE_MS = 200;
    private static final long REST_MS = 1000;

    private final Runnable ifStuck;
    private long begun;
    private long ended;
    private boolean watching;

    /** @param ifStuck may block */
    UnansweredCalls(Runnable ifStuck) {
        this.ifStuck = ifStuck;
    }

    synchronized void began() {
        begun++;
        if (!watching) {
            lookIn(PATIENCE_MS);
        }
    }

    synchronized void ended() {
        ended++;
    }

    synchronized long endedSoFar() {
        return ended;
    }

    private synchronized void lookIn(long millis) {
        watching = begun > ended;
        if (watching) {
            long endedBefore = ended;
            CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, PortProbe.THREADS)
                    .execute(() -> look(endedBefore));
        }
    }

    private void look(long endedBefore) {
        boolean stuck = endedSoFar() == endedBefore;
        if (stuck) {
            ifStuck.run();
        }
        lookIn(stuck ? REST_MS : PATIENCE_MS);
    }
}
