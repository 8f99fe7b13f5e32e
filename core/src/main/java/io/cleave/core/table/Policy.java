package io.cleave.core.table;

import io.cleave.core.load.Load;
import io.cleave.core.ring.HashRange;
import java.util.List;

/**
 * When the coordinator splits, moves and merges by itself. It is in the table, so that every lease holder follows the same one
 * and the history says who set it.
 *
 * @param splitAbove an operator's limit: the {@link #heatOf heat} above which a partition is hot, however well it is served; 0 is none
 * @param mergeBelow the heat below which two neighbours, taken together, are cold, whoever divided them; 0 is never
 * @param windowMs how long a partition must stay hot to be split; a tenth of that is enough after a sharp rise
 * @param cooldownMs how long neighbours must stay cold to be merged, and the rest after an attempt that came to nothing
 * @param atOnce the most splits and merges that it has open at a time for those limits
 * @param relieves whether slow and full owners lose load. Only from {@link FormatLevel#EIGHTH} on can it be false
 * @param pins where nothing is moved for its load. They are ascending, and need that level too
 */
public record Policy(
        int splitAbove,
        int mergeBelow,
        long windowMs,
        long cooldownMs,
        int atOnce,
        boolean relieves,
        List<HashRange> pins) {
    /** What a new cluster has. */
    public static final Policy DEFAULT = new Policy(0, 0, 10_000, 300_000, 2);

    public static final Policy OFF = DEFAULT.relieving(false);

    /** Who asks for its splits, moves and merges. */
    public static final String NAME = "(policy)";

    public Policy {
        pins = List.copyOf(pins);
    }

    public Policy(int splitAbove, int mergeBelow, long windowMs, long cooldownMs, int atOnce) {
        this(splitAbove, mergeBelow, windowMs, cooldownMs, atOnce, true, List.of());
    }

    /** What the limits are compared with. Records in large batches cost little, but a limit is also one on appends a second. */
    public static double heatOf(Load load) {
        return Math.max(load.total(), load.appends());
    }

    public boolean hasLimits() {
        return splitAbove > 0 || mergeBelow > 0;
    }

    /** Before that level a hand-over may be dear, and the table couldn't say that an operator has turned relief off. */
    public boolean relievesAt(int formatLevel) {
        return relieves && formatLevel >= FormatLevel.EIGHTH;
    }

    public boolean isPinned(HashRange range) {
        return pins.stream().anyMatch(range::overlaps);
    }

    public Policy relieving(boolean on) {
        return new Policy(splitAbove, mergeBelow, windowMs, cooldownMs, atOnce, on, pins);
    }

    public Policy withPins(List<HashRange> others) {
        return new Policy(splitAbove, mergeBelow, windowMs, cooldownMs, atOnce, relieves, others);
    }
}
