package io.cleave.core.node.serve;

/**
 * The appends that wait on a node because its log has enough under way.
 *
 * @param waitNanos how long the oldest has waited
 */
public record Crowding(long bytes, long waitNanos) {
    public static final Crowding NONE = new Crowding(0, 0);
}
