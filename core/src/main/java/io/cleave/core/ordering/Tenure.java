package io.cleave.core.ordering;

/**
 * What an owner knows of its hold on one item. The dates are by its monotonic clock.
 *
 * @param namedAtNanos when it heard that the item had been given to it, or {@link #NEVER} if it has always had it
 * @param adoptedAtNanos when it then took the item over, or {@link #NEVER}
 * @param isReturn whether its node may have been the item's owner before that
 * @param isMoving whether clients may have been told of a next owner
 * @param unrecordedUntilNanos changes up to then may be missing from the item's record, or {@link #NEVER}
 */
public record Tenure(
        long nowNanos,
        long namedAtNanos,
        long adoptedAtNanos,
        boolean isReturn,
        boolean isMoving,
        long unrecordedUntilNanos) {
    /** Earlier than any date. */
    public static final long NEVER = Long.MIN_VALUE;
}
