package io.cleave.core.node;

/**
 * Designs that are here only to be timed against the usual ones. The first two don't survive a node's death.
 *
 * @param sealFirst seal at once and load metadata on demand, instead of copying it ahead
 * @param logPerPartition instead of one for the node
 * @param fixedBatching write on a fixed beat, instead of at once when the log is idle
 * @param countEntries say once a second how many entries have been written
 */
public record Rivals(boolean sealFirst, boolean logPerPartition, boolean fixedBatching, boolean countEntries) {
    public static final Rivals NONE = new Rivals(false, false, false, false);
}
