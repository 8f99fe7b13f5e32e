package io.cleave.core.log;

import java.util.List;

/**
 * What a search of the logs has found of one life of a topic's partition. All that a piece leads to was there at that time.
 *
 * @param indexed batches and whole nodes of its index, in order and without overlaps
 * @param archived blocks and directories that were ever written for it, oldest first. They may overlap
 */
public record Remains(List<Piece> indexed, List<Archived> archived) {
    public static final Remains NONE = new Remains(List.of(), List.of());

    /** @param level 0 for a batch or a block, and otherwise the height of the node or the directory */
    public record Piece(long from, long to, int level, RecordPosition position) {}

    /** The two offsets say which tombstones it has been through, as a block's provenance does. */
    public record Archived(Piece piece, long appliedTo, long purgedTo) {}
}
