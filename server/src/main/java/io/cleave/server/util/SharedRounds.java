package io.cleave.server.util;

import io.cleave.core.Bugs;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Work that many ask for. One round runs at a time, and serves all who asked during the one before, so nobody gets a result
 * that is older than their question, and callers who give up leave at most one round behind. Safe for any thread.
 */
public final class SharedRounds<T> {
    private final Supplier<CompletableFuture<T>> work;
    private @Nullable CompletableFuture<T> waiting;
    private boolean running;

    public SharedRounds(Supplier<CompletableFuture<T>> work) {
        this.work = work;
    }

    /** The caller's own future, which it may cancel or time out. */
    public CompletableFuture<T> next() {
        CompletableFuture<T> round;
        synchronized (this) {
            round = waiting == null ? new CompletableFuture<>() : waiting;
            waiting = round;
        }
        beginIfIdle();
        return round.copy();
    }

    private void beginIfIdle() {
        CompletableFuture<T> round;
        synchronized (this) {
            if (running || waiting == null) {
                return;
            }
            running = true;
            round = waiting;
            waiting = null;
        }
        var unused = CompletableFuture.completedFuture(work)
                .thenCompose(Supplier::get)
                .whenComplete(Bugs.guarded((result, failure) -> {
                    synchronized (this) {
                        running = false;
                    }
                    if (failure == null) {
                        round.complete(result);
                    } else {
                        round.completeExceptionally(failure);
                    }
                    beginIfIdle();
                }));
    }
}
