package io.cleave.core.table;

/**
 * A node and its newest incarnation. It stays listed after eviction, because its bookie may still hold copies.
 *
 * @param run a random number by which the node recognises the answer to its own request to join
 * @param draining whether an operator wants it to own and store nothing
 * @param lossAcceptedAt an operator has given up what the node's earlier disks held before this table version, or 0
 */
public record Member(
        NodeInfo info, long run, Incarnation incarnation, boolean live, boolean draining, long lossAcceptedAt) {
    public Member(NodeInfo info, long run, Incarnation incarnation, boolean live, boolean draining) {
        this(info, run, incarnation, live, draining, 0);
    }

    public int id() {
        return info.id();
    }

    /** Drained and switched off, perhaps for good. */
    public boolean isRetired() {
        return draining && !live;
    }

    public Member evicted() {
        return new Member(info, run, incarnation, false, draining, lossAcceptedAt);
    }

    public Member withDraining(boolean wanted) {
        return new Member(info, run, incarnation, live, wanted, lossAcceptedAt);
    }

    public Member inZone(String zone) {
        return new Member(info.inZone(zone), run, incarnation, live, draining, lossAcceptedAt);
    }

    /** Gives up the disks that the node had before this incarnation. */
    public Member withLossAccepted() {
        return new Member(info, run, incarnation, live, draining, incarnation.joinedAt());
    }
}
