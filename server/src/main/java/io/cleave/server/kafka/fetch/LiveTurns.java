package io.cleave.server.kafka.fetch;

import io.cleave.core.Bugs;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.LongToDoubleFunction;

/**
 * Gives one thread's live readers equal turns, and half of its time, or less if threads share cores. A reader comes back as soon as it is answered, so a crowd of them
 * would use up any amount of CPU on answers of one record each. Those that wait get more with each answer, which costs less for each
 * record, and leave the rest of the machine to writers. For that thread.
 */
final class LiveTurns {
    static final int TIME_PER_WORK = 2;

    /** The rest for so much work is saved up, which lets an occasional record reach some hundreds of readers at once. */
    static final long SAVED_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A step that took longer was probably kept from its core. That is a reason to rest, but not for several times as long. */
    private static final long LONGEST_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** So that a wake-up serves several. */
    private static final long LEAST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final EventExecutor thread;
    private final LongSupplier nanos;
    private final LongToDoubleFunction threadsPerCore;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private long restedAtNanos;
    private boolean isServing;

    /** @param threadsPerCore at a given moment, of the threads that serve such readers */
    LiveTurns(EventExecutor thread, LongSupplier nanos, LongToDoubleFunction threadsPerCore) {
        this.threadsPerCore = threadsPerCore;
        this.thread = thread;
        this.nanos = nanos;
        restedAtNanos = Long.MIN_VALUE;
    }

    /** Whether a reader may be served now. If not, it must {@link #await} its turn. */
    boolean isFree() {
        return waiting.isEmpty() && restedAtNanos <= nanos.getAsLong();
    }

    void await(Runnable turn) {
        waiting.add(turn);
        if (!isServing) {
            isServing = true;
            serveAfterRest();
        }
    }

    /** Counts the time from then until now. */
    void workedSince(long beganNanos) {
        long took = Math.min(LONGEST_STEP_NANOS, nanos.getAsLong() - beganNanos);
        double factor = TIME_PER_WORK * Math.max(1, threadsPerCore.applyAsDouble(beganNanos));
        restedAtNanos = Math.max(restedAtNanos, beganNanos - (long) (factor * SAVED_NANOS)) + (long) (factor * took);
    }

    private void serveAfterRest() {
        long rest = Math.max(0, restedAtNanos - nanos.getAsLong()) + LEAST_REST_NANOS;
        var unused = thread.schedule(Bugs.guarded(this::serve), rest, TimeUnit.NANOSECONDS);
    }

    private void serve() {
        while (!waiting.isEmpty() && restedAtNanos <= nanos.getAsLong()) {
            waiting.remove().run();
        }
        isServing = !waiting.isEmpty();
        if (isServing) {
            serveAfterRest();
        }
    }
}
