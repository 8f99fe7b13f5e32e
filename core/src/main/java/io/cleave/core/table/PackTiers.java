package io.cleave.core.table;

/**
 * Names the logs that hold only rewritten records. An incarnation has one for each <i>tier</i> that it uses, and a tier says how
 * long a log's entries stay. That is only a hint: whoever still needs an entry then moves it on, as from any other log.
 */
public final class PackTiers {
    /** The incarnation's own log. */
    public static final int NONE = 0;

    public static final int PER_DOUBLING = 8;

    private static final int HIGHEST = 255;
    private static final int SHIFT = 55;
    private static final double SHORTEST_MS = 1000;

    private PackTiers() {}

    public static long logId(Incarnation writer, int tier) {
        return (long) tier << SHIFT | writer.logId();
    }

    public static int of(long logId) {
        return logId < 0 ? NONE : (int) (logId >> SHIFT);
    }

    static long withoutTier(long logId) {
        return logId - ((long) of(logId) << SHIFT);
    }

    public static long lifeMs(int tier) {
        return (long) Math.ceil(SHORTEST_MS * StrictMath.pow(2, (tier - 1.0) / PER_DOUBLING));
    }

    /** The lowest that lasts so long, among every so many. */
    public static int lasting(double lifeMs, int step) {
        double steps = StrictMath.log(lifeMs / SHORTEST_MS) / StrictMath.log(2) * PER_DOUBLING / step;
        return (int) Math.min(HIGHEST, 1 + step * Math.max(0, Math.ceil(steps)));
    }
}
