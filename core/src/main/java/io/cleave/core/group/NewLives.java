package io.cleave.core.group;

import io.cleave.core.ordering.Tenure;

/**
 * When a group's offsets last began to count for other lives of their topics, under this coordinator. Lives are random, so only
 * these dates can show that a commit's lookup is newer than the offset that it would replace.
 */
final class NewLives {
    private long latest = CommittedOffset.ANY_LIFE;
    private long latestAtNanos = Tenure.NEVER;
    private long othersAtNanos = Tenure.NEVER;

    /** A partition has been given its first offset in that life. */
    void note(long life, long nowNanos) {
        othersAtNanos = life == latest ? othersAtNanos : latestAtNanos;
        latest = life;
        latestAtNanos = nowNanos;
    }

    /** When that was last noted, at the latest, or {@link Tenure#NEVER}. */
    long notedByNanos(long life) {
        return life == latest ? latestAtNanos : othersAtNanos;
    }
}
