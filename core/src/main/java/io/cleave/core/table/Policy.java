package io.cleave.core.table;

import io.cleave.core.load.Load;

/**
 * When the coordinator splits and merges by itself. It is in the table, so that every lease holder follows the same one
 * and the history says who set it.
 *
 * @param splitAbove the {@link #heatOf heat} above which a partition is hot; 0 is never
 * @param mergeBelow the heat below which two neighbours, taken together, are cold; 0 is never
 * @param windowMs how long a partition must stay hot to be split; a tenth of that is enough after a sharp rise
 * @param cooldownMs how long neighbours must stay cold to be merged, and the rest after an attempt that came to nothing
 * @param atOnce the most splits and merges that it has open at a time
 */
public record Policy(int splitAbove, int mergeBelow, long windowMs, long cooldownMs, int atOnce) {
    /**
     * What a new cluster has. With a limit set, hot partitions were relieved in 11 to 13 s with nobody watching, and a
     * sharp rise is split sooner. It is off because the right limit depends on the machines and the records, and too low
     * a limit only moves topics about. Turn it on with {@code cleave policy on} once you know what rate one node
     * serves well. See journal/automatic-splits.md.
     */
    public static final Policy OFF = new Policy(0, 0, 10_000, 300_000, 2);

    /** Who asks for its splits and merges. */
    public static final String NAME = "(policy)";

    /** What the limits are compared with. Records in large batches cost little, but a limit is also one on appends a second. */
    public static double heatOf(Load load) {
        return Math.max(load.total(), load.appends());
    }

    public boolean isOn() {
        return splitAbove > 0 || mergeBelow > 0;
    }
}
