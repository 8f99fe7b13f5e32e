package io.cleave.core.ring;

/**
 * The sixteen bits that say which optional parts a stored {@link RingItem} has. No bit has two meanings. {@code
 * docs/internals/formats.md} lists those that are set aside for later features.
 */
public final class ItemFlags {
    /** A tombstone of any kind. */
    public static final int DELETED = 0x0001;

    /** A topic that has forgotten some producer. */
    public static final int HAS_FORGOTTEN = 0x0002;

    /** One of a topic's several partitions. */
    public static final int PARTITIONED = 0x0004;

    /** A kept topic. */
    public static final int HAS_ARCHIVE = 0x0008;

    /** A topic with settings, or with a start that has been moved. */
    public static final int HAS_SETTINGS = 0x0040;

    /** An item with a record of who has lately asked for changes to it. */
    public static final int HAS_CHANGES = 0x0100;

    /** A topic that counts towards compaction or towards its {@code retention.bytes}. */
    public static final int HAS_COUNTERS = 0x0200;

    /** One of several partitions that knows how many its topic has. */
    public static final int HAS_COUNT = 0x0400;

    /** All that format level 1 has. Any other needs level 2. */
    public static final int OF_FIRST_LEVEL = DELETED | HAS_FORGOTTEN | PARTITIONED | HAS_SETTINGS;

    private ItemFlags() {}
}
