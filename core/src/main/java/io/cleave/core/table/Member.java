package io.cleave.core.table;

/**
 * A node and its newest incarnation. It stays listed after eviction, because its bookie may still hold copies.
 *
 * @param run a random number by which the node recognises the answer to its own request to join
 * @param draining whether an operator wants it to own and store nothing
 */
public record Member(NodeInfo info, long run, Incarnation incarnation, boolean live, boolean draining) {
    public int id() {
        return info.id();
    }
}
