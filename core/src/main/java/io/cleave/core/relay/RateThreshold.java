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

    private static final double USUAL_OVER_SECONDS = 2;

    /** The longest stall whose burst is excused. */
    private static final double OWED_SECONDS = 1;

    private double excess;
    private double usualPerSecond;

    /** The requests that would have come at the usual rate, and haven't yet. */
    private double owed;

    /** Adds one period's requests. */
    boolean isExceededBy(double perSecond, long requests, long periodNanos, boolean wasExceeded) {
        double allowed = (wasExceeded ? LOWER_SHARE : 1) * perSecond * periodNanos / 1e9;
        double tolerated = TOLERATED_SECONDS * perSecond;
        double fresh = requests - overdueAmong(requests, periodNanos / 1e9, LOWER_SHARE * perSecond);
        excess = Math.max(0, Math.min(2 * tolerated, excess + fresh - allowed));
        return fresh > allowed && excess >= tolerated;
    }

    /** Those that only make up for a stall. */
    private double overdueAmong(long requests, double seconds, double mostPerSecond) {
        double expected = Math.min(usualPerSecond, mostPerSecond) * seconds;
        double before = owed;
        owed = Math.max(0, Math.min(OWED_SECONDS * usualPerSecond, owed + expected - requests));
        usualPerSecond += (requests - usualPerSecond * seconds) / Math.max(USUAL_OVER_SECONDS, seconds);
        return Math.max(0, Math.min(before - owed, requests - expected));
    }
}
