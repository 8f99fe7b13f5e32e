package io.cleave.core.log;

/**
 * Counts a log's proofs that it was still open at some moment, for answers that add nothing to it. A proof begins with
 * whichever comes first, a {@linkplain Logs.Writer#checkOpen check} or a write. Any later write completes it too.
 */
final class OwnershipProofs {
    private long wanted;
    private long begun;
    private long written;
    private long done;
    private long checks;
    private long ofLastCheck;
    private boolean checking;
    private long progressAtNanos;

    /** Asks for one that hasn't begun yet. */
    void want(long nowNanos) {
        if (wanted == done) {
            progressAtNanos = nowNanos;
        }
        wanted = begun + 1;
    }

    long wanted() {
        return wanted;
    }

    long done() {
        return done;
    }

    /** Whether the caller must now ask for a check. There is one at a time, so all who come meanwhile share the next. */
    boolean beginCheck() {
        if (checking || wanted == begun) {
            return false;
        }
        checking = true;
        checks++;
        begun = wanted;
        ofLastCheck = wanted;
        return true;
    }

    void checked(long answered, long nowNanos) {
        if (checking && answered == checks) {
            checking = false;
            completed(ofLastCheck, nowNanos);
        }
    }

    /** Returns how many will be {@link #completed} when this write is durable. */
    long beginWrite() {
        begun = wanted;
        written = wanted;
        return wanted;
    }

    void completed(long proofs, long nowNanos) {
        done = Math.max(done, proofs);
        progressAtNanos = nowNanos;
    }

    /** Whether one is wanted that no write under way will complete. */
    boolean dependOnChecks() {
        return wanted > Math.max(done, written);
    }

    long progressAtNanos() {
        return progressAtNanos;
    }
}
