package io.cleave.core.table;

import java.util.List;

/**
 * One write to the table: the unit of storage, of gossip and of the audit trail.
 *
 * @param version the table's version afterwards, one more than the version that it replaces
 * @param ringVersion the ring's version afterwards: one more than before if a route changed, else the same
 * @param id random, so that a writer who got no answer can tell whether this write landed
 */
public record Commit(
        long version, long ringVersion, long fence, long id, long atMs, String who, String why, List<Change> changes) {
    /** Starts the reason of a write that only records progress or adoptions, which people mostly want left out. */
    public static final String NOTED = "noted ";

    public Commit {
        changes = List.copyOf(changes);
    }
}
