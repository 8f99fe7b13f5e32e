package io.cleave.server.log.time;

import io.cleave.core.Clock;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Runs the log's background work, which may block, and gives it clocks, timeouts and randomness. */
public interface Scheduler extends Clock {
    Scheduler SYSTEM = new SystemScheduler();

    Duration AWAIT_TIMEOUT = Duration.ofSeconds(30);

    /** One round of some background work. */
    interface Round {
        /** Returns the pause before the next round. */
        Duration run() throws InterruptedException;
    }

    /** Rounds that are being repeated. */
    interface Task {
        /** Interrupts the round that is under way, and waits a few seconds at most for it to end. */
        void stop();
    }

    /** Runs rounds one after another, on a thread of their own. */
    Task repeat(String threadName, Duration firstPause, Round round);

    /** Blocks for {@link #AWAIT_TIMEOUT} at most. Only a {@link Round} may call it. */
    <T> T await(CompletableFuture<T> future) throws InterruptedException, ExecutionException, TimeoutException;

    /** Only a {@link Round} may call it. It returns at once unless the time is positive. */
    void sleepNanos(long nanos) throws InterruptedException;

    /** Returns the same future, which will fail with a {@link TimeoutException} unless it is done by then. */
    <T> CompletableFuture<T> withTimeout(CompletableFuture<T> future, long millis);

    /** Runs a long computation where no input waits for it. */
    void compute(Runnable task);

    Random newRandom();
}
