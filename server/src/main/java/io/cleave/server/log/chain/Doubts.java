package io.cleave.server.log.chain;

import java.util.HashSet;
import java.util.Set;

/**
 * Counts the times that a node took topics from an owner who may have seen later chains than it has. A doubt is settled
 * for a log by reading its chain after the doubt was raised. Safe for any thread.
 */
final class Doubts {
    private final Set<Long> settledLogs = new HashSet<>();
    private Runnable onRaise = () -> {};
    private long raised;
    private long settledForAll;

    synchronized void raise() {
        raised++;
        settledLogs.clear();
        onRaise.run();
    }

    /** The listener must not block. */
    synchronized void onRaise(Runnable listener) {
        onRaise = listener;
    }

    synchronized long raised() {
        return raised;
    }

    /** @param raisedBefore how many had been raised when the read began */
    synchronized void settle(long logId, long raisedBefore) {
        if (raisedBefore == raised && anyOpen()) {
            settledLogs.add(logId);
        }
    }

    synchronized void settleForAll(long raisedBefore) {
        settledForAll = Math.max(settledForAll, raisedBefore);
    }

    synchronized boolean isOpen(long logId) {
        return anyOpen() && !settledLogs.contains(logId);
    }

    synchronized boolean anyOpen() {
        return settledForAll < raised;
    }
}
