package io.cleave.core.table;

import io.cleave.core.ring.HashRange;

/**
 * One of the partitions that a split will make.
 *
 * @param partition the id that it takes at cutover
 * @param destination who takes it, or {@link Incarnation#NONE} for the child that stays with the source
 * @param stagedIn {@code NONE}, unless a lease holder of an earlier build has noted whose log held a copy
 * @param topics how many topics it had when planned
 * @param copied how many its destination has, or an operator's pace has let through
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
