package io.cleave.core.ring;

/**
 * The sixteen bits that say which optional parts a stored {@link RingItem} has. No bit has two meanings in one header. {@code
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

    /** A topic or a group with open transactions. */
    public static final int HAS_TRANSACTIONS = 0x0010;

    /** A topic in which a transaction has been aborted. */
    public static final int HAS_ABORTS = 0x0020;

    /** A topic with settings, or with a start that has been moved. */
    public static final int HAS_SETTINGS = 0x0040;

    /** A topic whose producers are stored in blocks. Only the long header can have it. */
    public static final int HAS_CROWD = 0x0080;

    /** An item with a record of who has lately asked for changes to it. */
    public static final int HAS_CHANGES = 0x0100;

    /** A topic that counts towards compaction or towards its {@code retention.bytes}. */
    public static final int HAS_COUNTERS = 0x0200;

    /** One of several partitions that knows how many its topic has. */
    public static final int HAS_COUNT = 0x0400;

    /** A group whose members speak the consumer protocol. */
    public static final int HAS_ROSTER = 0x0800;

    /** A topic that a carrier writes to. */
    public static final int HAS_MARKS = 0x1000;

    /** A topic whose family has had a feed. */
    public static final int HAS_FED_OFFSET = 0x2000;

    /** A carrier's or a feed's partition that has been written to. */
    public static final int HAS_CURSOR = 0x4000;

    /** All that format level 1 has. Any other needs level 2. */
    public static final int OF_FIRST_LEVEL = DELETED | HAS_FORGOTTEN | PARTITIONED | HAS_SETTINGS;

    private ItemFlags() {}
}
