package io.cleave.server.config;

/**
 * Whether partitions change owner by continuing their logs, with standing followers for large ones. Waits then depend neither on
 * a partition's size nor on its old owner. It is off until independent testing has passed it and its record's format is final.
 * Start every server with {@code -Dcleave.continuations=true} to test or time it. See journal/serve-before-rewriting.md.
 */
public final class Continuing {
    public static final boolean IS_ON = Boolean.getBoolean("cleave.continuations");

    /** Replaying fewer takes no longer than noticing a failure does. */
    public static final int FOLLOW_TOPICS = IS_ON ? 20_000 : 0;

    private Continuing() {}
}
