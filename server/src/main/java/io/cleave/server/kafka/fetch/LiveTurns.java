package io.cleave.server.kafka.fetch;

import io.cleave.core.Bugs;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Gives one thread's live readers equal turns, and a third of its time. A reader comes back as soon as it is answered, so a crowd of them
 * would use up any amount of CPU on answers of one record each. Those that wait get more with each answer, which costs less for each
 * record, and leave the rest of the machine to writers. For that thread.
 */
final class LiveTurns {
    static final int TIME_PER_WORK = 3;

    /** So much rest is saved up, which lets an occasional record reach some hundreds of readers at once. */
    static final long SAVED_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** A step that took longer was probably kept from its core. That is a reason to rest, but not for several times as long. */
    private static final long LONGEST_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** So that a wake-up serves several. */
    private static final long LEAST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final EventExecutor thread;
    private final LongSupplier nanos;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private long restedAtNanos;
    private boolean isServing;

    LiveTurns(EventExecutor thread, LongSupplier nanos) {
        this.thread = thread;
        this.nanos = nanos;
        restedAtNanos = nanos.getAsLong() - SAVED_NANOS;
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
        restedAtNanos = Math.max(restedAtNanos, beganNanos - SAVED_NANOS) + TIME_PER_WORK * took;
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
