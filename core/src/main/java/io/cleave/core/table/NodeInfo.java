package io.cleave.core.table;

import io.cleave.core.ring.Address;

/** What a node says about itself when it joins. Nodes with the same {@code machine} fail together. */
public record NodeInfo(int id, String machine, Address kafka, Address peer, Address bookie) {}
