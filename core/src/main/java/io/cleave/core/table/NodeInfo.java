package io.cleave.core.table;

import io.cleave.core.Invariant;
import io.cleave.core.ring.Address;

/** What a node says about itself when it joins. Nodes with the same {@code machine} fail together. */
public record NodeInfo(int id, String machine, Address kafka, Address peer, Address bookie) {
    public NodeInfo {
        Invariant.check(id >= 0 && id <= Incarnation.MAX_NODE_ID, "a node's id is out of range");
    }
}
