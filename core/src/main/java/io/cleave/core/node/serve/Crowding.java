package io.cleave.core.node.serve;

/**
 * What waits for a node's log.
 *
 * @param writtenBytes see {@link io.cleave.core.log.OwnLog#backlogBytes}
 * @param heldBytes of the appends that wait for their turn, because the log has enough under way
 * @param waitNanos how long the oldest of those has waited
 */
public record Crowding(long writtenBytes, long heldBytes, long waitNanos) {
    public static final Crowding NONE = new Crowding(0, 0, 0);
}
