package io.cleave.core.table;

import io.cleave.core.ring.HashRange;

/**
 * One of the partitions that a split will make.
 *
 * @param partition the id that it takes at cutover
 * @param destination who copies it, or {@link Incarnation#NONE} for the child that stays with the source
 * @param stagedIn whose log held the copy when progress was last recorded, so that its heir can resume, or {@code NONE}
 * @param topics how many topics it had when planned
 * @param copied how many have had their first copy
 * @param load its appends a second when planned
 */
public record Child(
        long partition,
        HashRange range,
        Incarnation destination,
        Incarnation stagedIn,
        long topics,
        long copied,
        double load) {
    public boolean moves() {
        return !destination.equals(Incarnation.NONE);
    }
}
