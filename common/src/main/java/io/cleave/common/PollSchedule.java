package io.cleave.common;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** Decides whether a thread's sockets are busy enough to be polled, and when the next poll is due. */
public final class PollSchedule implements PollingIoHandler.Schedule {
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Below this, polling saves too few wake-ups for its delay. A writer that awaits each answer stays far below it. */
    private static final int BUSY_EVENTS_PER_SECOND = 3500;

    /** A few clients that are busy put many appends in each request, so polling would only delay them. */
    static final int MIN_SOCKETS = 64;

    private long windowStartNanos;
    private long lastPollNanos;
    private long events;
    private boolean polling;

    public PollSchedule(long now) {
        windowStartNanos = now;
    }

    boolean isPolling() {
        return polling;
    }

    /** It counts from the start of the last poll, so a thread that has more than an interval's work never rests. */
    @Override
    public long nanosUntilPoll(long now) {
        return polling ? lastPollNanos + INTERVAL_NANOS - now : AWAIT_SOCKETS;
    }

    @Override
    public void served(int readySockets, IntSupplier openSockets, long beganAtNanos) {
        lastPollNanos = beganAtNanos;
        events += readySockets;
        long elapsed = beganAtNanos - windowStartNanos;
        if (elapsed >= WINDOW_NANOS) {
            polling = openSockets.getAsInt() >= MIN_SOCKETS
                    && events * TimeUnit.SECONDS.toNanos(1) / elapsed >= BUSY_EVENTS_PER_SECOND;
            windowStartNanos = beganAtNanos;
            events = 0;
        }
    }
}
