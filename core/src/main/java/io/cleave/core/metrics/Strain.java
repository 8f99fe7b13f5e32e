package io.cleave.core.metrics;

/**
 * How hard pressed a node is just now. {@link Stages} remember a hiccup for most of a second, and these only while it lasts.
 *
 * @param busyPercent of its busiest thread, or of all the cores that its process may use, whichever is fuller; 0 if that is unknown
 * @param queueMicros as in {@link Stages}, and so is {@code stallMicros}
 */
public record Strain(int busyPercent, long queueMicros, long stallMicros) {
    public static final Strain UNKNOWN = new Strain(0, 0, 0);
}
