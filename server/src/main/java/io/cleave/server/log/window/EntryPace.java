package io.cleave.server.log.window;

import java.time.Duration;

/**
 * How many of one log's whole entries may be on their way, and how long to wait for each. An entry may be megabytes, and an
 * answer that takes two seconds is thrown away. So no more are asked for than the link and the disks deliver well within that.
 */
public final class EntryPace {
    private static final int MB = 1 << 20;

    private final ByteWindow window = new ByteWindow(MB, 4L * MB, 64L * MB, Duration.ofMillis(400));

    /** These two follow a rise at once, and a fall slowly. */
    private long entryBytes = MB;

    private long answerNanos;

    public int readsAtOnce() {
        return (int) Math.max(1, window.bytes() / Math.max(1, entryBytes));
    }

    /** An answer that is no later than this may only be waiting behind the others. */
    public long patienceNanos() {
        return 2 * answerNanos;
    }

    public void arrived(int bytes, long waitedNanos) {
        entryBytes = Math.max(bytes, entryBytes - entryBytes / 4);
        answerNanos = Math.max(waitedNanos, answerNanos - answerNanos / 8);
        window.arrived(bytes, waitedNanos);
    }

    public void timedOut() {
        window.halve();
    }
}
