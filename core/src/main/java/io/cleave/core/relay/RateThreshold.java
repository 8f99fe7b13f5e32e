package io.cleave.core.relay;

/**
 * A leaky bucket that says whether requests have come faster than a limit for more than a moment. The rate of one short
 * period can't, since every brief stall is followed by a burst.
 */
final class RateThreshold {
    /** The excess that counts as too much is what the limit allows in this time. */
    private static final double TOLERATED_SECONDS = 0.1;

    /** Once the limit has been passed, the rate must fall to this share of it, so that the answer doesn't flap. */
    private static final double LOWER_SHARE = 0.75;

    private double excess;

    /** Adds one period's requests. */
    boolean isExceededBy(double perSecond, long requests, long periodNanos, boolean wasExceeded) {
        double allowed = (wasExceeded ? LOWER_SHARE : 1) * perSecond * periodNanos / 1e9;
        double tolerated = TOLERATED_SECONDS * perSecond;
        excess = Math.max(0, Math.min(2 * tolerated, excess + requests - allowed));
        return requests > allowed && excess >= tolerated;
    }
}
