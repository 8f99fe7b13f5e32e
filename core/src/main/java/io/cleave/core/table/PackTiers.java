package io.cleave.core.table;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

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
    private static final int GRAINS_PER_STAY = 32;

    private PackTiers() {}

    public static long logId(Incarnation writer, int tier) {
        return (long) tier << SHIFT | writer.logId();
    }

    public static int of(long logId) {
        return logId < 0 ? NONE : (int) (logId >> SHIFT);
    }

    public static boolean isPack(long logId) {
        return of(logId) != NONE;
    }

    static long withoutTier(long logId) {
        return logId - ((long) of(logId) << SHIFT);
    }

    /** One node's logs of one tier follow each other, and so do their ledgers. Nothing orders one such series with another. */
    public static int seriesOf(long logId) {
        return series(Incarnation.ofLog(logId).node(), of(logId));
    }

    public static int series(int node, int tier) {
        return tier << Short.SIZE | node;
    }

    /** For messages. */
    public static String nameOf(long logId) {
        return Incarnation.ofLog(logId) + (isPack(logId) ? " (packs of tier " + of(logId) + ")" : "");
    }

    /** Only archives lead into a pack, so no heir reads one. */
    public static boolean mayReplay(long logId, Table table) {
        return !isPack(logId) && table.mayReplay(Incarnation.ofLog(logId));
    }

    /** What the logs of that tier go by in place of the cluster's retention. */
    public static Retention retentionOf(int tier, Table table) {
        return tier == NONE
                ? table.logRetention()
                : new Retention(
                        table.reclaimAgeMsOf((long) tier << SHIFT),
                        table.retention().maxBytes());
    }

    /** How much time one of a tier's ledgers or files usually spans. */
    public static Duration grainOf(int tier, Table table) {
        Retention retention = retentionOf(tier, table);
        return tier == NONE
                ? retention.grain()
                : Collections.min(List.of(retention.grain(), retention.age().dividedBy(GRAINS_PER_STAY)));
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
