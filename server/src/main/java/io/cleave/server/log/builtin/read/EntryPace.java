package io.cleave.server.log.builtin.read;

import java.util.concurrent.TimeUnit;

/**
 * How many of one log's whole entries may be on their way, and how long to wait for each. An entry may be megabytes, and an
 * answer that takes two seconds is thrown away. So no more are asked for than the link and the disks deliver well within that.
 */
final class EntryPace {
    private static final int MB = 1 << 20;
    private static final long MIN_BUDGET_BYTES = MB;
    private static final long MAX_BUDGET_BYTES = 64 * MB;
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private long budgetBytes = 4 * MB;

    /** These two follow a rise at once, and a fall slowly. */
    private long entryBytes = MB;

    private long answerNanos;

    int readsAtOnce() {
        return (int) Math.max(1, budgetBytes / Math.max(1, entryBytes));
    }

    /** An answer that is no later than this may only be waiting behind the others. */
    long patienceNanos() {
        return 2 * answerNanos;
    }

    void arrived(int bytes, long waitedNanos) {
        entryBytes = Math.max(bytes, entryBytes - entryBytes / 4);
        answerNanos = Math.max(waitedNanos, answerNanos - answerNanos / 8);
        setBudget(budgetBytes + (waitedNanos > SLOW_NANOS ? -bytes : bytes));
    }

    void timedOut() {
        setBudget(budgetBytes / 2);
    }

    private void setBudget(long bytes) {
        budgetBytes = Math.max(MIN_BUDGET_BYTES, Math.min(MAX_BUDGET_BYTES, bytes));
    }
}
