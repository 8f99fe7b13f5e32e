package io.cleave.core.topic;

import io.cleave.core.log.Remains;
import java.util.ArrayList;
import java.util.List;

/** Stands in for a node of a topic's index that is lost, while batches below it are left. */
final class LostNode {
    private LostNode() {}

    /**
     * Pointers of any level that cover the node's offsets, or none if nothing is left. A run of offsets that nothing is left of
     * gets a pointer to the lost entry, so that a read of it fails as one of a lost batch does.
     */
    static List<Pointer> childrenOf(Pointer node, long end, Remains remains) {
        List<Pointer> children = new ArrayList<>();
        long next = node.offset();
        for (Remains.Piece piece : remains.indexed()) {
            if (piece.from() >= next && piece.to() <= end) {
                if (piece.from() > next) {
                    children.add(new Pointer(next, 0, false, node.position()));
                }
                children.add(new Pointer(piece.from(), piece.level(), piece.level() > 0, piece.position()));
                next = piece.to();
            }
        }
        if (next < end && !children.isEmpty()) {
            children.add(new Pointer(next, 0, false, node.position()));
        }
        return children;
    }
}
