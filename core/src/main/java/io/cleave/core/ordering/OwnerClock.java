package io.cleave.core.ordering;

/**
 * What an owner's answer shows of its monotonic clock. A delay of the answer only makes the asker's connections look older,
 * and the deletion more recent.
 *
 * @param log the owner's incarnation, or 0 for none
 * @param leadNanos how far that clock is ahead of the asker's at least. In the answer itself it is the clock's reading.
 * @param endedAtNanos by that clock, when a topic of the name was or may have been last deleted, or {@link Tenure#NEVER}
 */
public record OwnerClock(long log, long leadNanos, long endedAtNanos) {
    public static final OwnerClock NONE = new OwnerClock(0, 0, Tenure.NEVER);

    /** The asker calls it once, with its own clock. */
    public OwnerClock receivedAt(long nowNanos) {
        return log == 0 ? this : new OwnerClock(log, leadNanos - nowNanos, endedAtNanos);
    }

    /** By the asker's clock, at the latest. */
    public long endedByNanos() {
        return endedAtNanos == Tenure.NEVER ? Tenure.NEVER : endedAtNanos - leadNanos;
    }
}
