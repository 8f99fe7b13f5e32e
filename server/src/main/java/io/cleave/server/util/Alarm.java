package io.cleave.server.util;

import io.cleave.core.Bugs;
import java.util.concurrent.TimeUnit;

/** Runs a task at a moment that can be moved, and wakes its thread for none of the earlier moments. It belongs to that thread. */
public final class Alarm {
    public static final long NEVER = Long.MAX_VALUE;

    private final Timers timers;
    private final Runnable ring;
    private long atNanos = NEVER;
    private Timers.Scheduled scheduled = () -> {};

    public Alarm(Timers timers, Runnable task) {
        this.timers = timers;
        ring = () -> {
            atNanos = NEVER;
            task.run();
        };
    }

    /** In place of any moment that was set before. */
    public void set(long nanos) {
        if (nanos == atNanos) {
            return;
        }
        if (atNanos != NEVER) {
            scheduled.cancel();
        }
        atNanos = nanos;
        if (nanos != NEVER) {
            scheduled = timers.schedule(Bugs.guarded(ring), Math.max(0, nanos - timers.nanos()), TimeUnit.NANOSECONDS);
        }
    }
}
