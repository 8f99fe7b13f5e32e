package io.cleave.server.log.retention;

import io.cleave.core.table.Retention;
import io.cleave.core.table.Rounds;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when retention makes its next pass. A pass reads many chains, so passes are rare while nothing is pressing.
 * After a start, a change or growth beyond the size limit they come quickly, and then ever more slowly.
 */
final class PassSchedule {
    /** Soon, so that a node that keeps restarting still gets its turn, but not while it is busy inheriting. */
    private static final Duration PAUSE_AFTER_START = Duration.ofMinutes(1);

    private static final Duration PAUSE_AFTER_CHANGE = Duration.ofSeconds(1);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(5);
    private static final int PASSES_PER_GRAIN = 4;

    private @Nullable Retention retention;
    private long recordBytes;
    private long leastBytesSincePass;
    private boolean wasFull;
    private long releasedRound;
    private long passedAtNanos;
    private long pauseNanos = PAUSE_AFTER_START.toNanos();

    PassSchedule(long nowNanos) {
        passedAtNanos = nowNanos;
    }

    /** How long is left until the next pass, which is due unless this is positive. */
    long nanosUntilDue(Retention current, long recordBytes, long nowNanos) {
        this.recordBytes = recordBytes;
        if (current.isExceededBy(recordBytes)
                && (!current.isExceededBy(leastBytesSincePass)
                        || recordBytes - leastBytesSincePass >= current.grainBytes())) {
            pauseNanos = Math.min(pauseNanos, PAUSE_AFTER_CHANGE.toNanos());
        }
        leastBytesSincePass = Math.min(leastBytesSincePass, recordBytes);
        if (retention != null && !retention.equals(current)) {
            pauseNanos = PAUSE_AFTER_CHANGE.toNanos();
        }
        retention = current;
        pauseNanos = Math.min(pauseNanos, current.grain().toNanos() / PASSES_PER_GRAIN);
        return passedAtNanos + pauseNanos - nowNanos;
    }

    /** Surplus copies count only on a full disk, so the size limit may have work then although the disk has hardly grown. */
    void noteDisk(Retention current, boolean full) {
        if (full && !wasFull && current.limitsSize()) {
            pauseNanos = Math.min(pauseNanos, PAUSE_AFTER_CHANGE.toNanos());
        }
        wasFull = full;
    }

    /** A disk that is short of room shouldn't wait for what a round has released. */
    void noteRounds(Rounds rounds, boolean pressing) {
        if (!rounds.isOpen() && rounds.number() != releasedRound) {
            releasedRound = rounds.number();
            pauseNanos = pressing ? Math.min(pauseNanos, PAUSE_AFTER_CHANGE.toNanos()) : pauseNanos;
        }
    }

    /** The status reports passes that keep failing or are held back, so their end must show soon. */
    void failed(long nowNanos) {
        passed(nowNanos);
        pauseNanos = Math.min(pauseNanos, PAUSE_AFTER_FAILURE.toNanos());
    }

    /** Ledgers age only between two passes of one process, so a short run needs short pauses. */
    void passed(long nowNanos) {
        passedAtNanos = nowNanos;
        pauseNanos *= 2;
        leastBytesSincePass = recordBytes;
    }
}
