package io.cleave.core.topic;

/**
 * How much of a node's heap may hold topics, as {@link Topic#heapBytes} counts them.
 *
 * <p>A node takes new topics until they fill half of this. The other half is a reserve for failovers, so that any node
 * can inherit all the topics of another of its size. What it has may {@linkplain #grownBytes grow} a little further, and then
 * takes two heirs.
 */
public record TopicMemory(long capacityBytes) {
    private static final int MAX_TOMBSTONES = 1 << 16;

    /** So they take a few percent of the memory for topics. */
    private static final int BYTES_FOR_EACH_TOMBSTONE = 16 << 10;

    /** A group's usual one takes 1.5 KB. Larger ones count as several. */
    private static final int BYTES_OF_A_TOMBSTONE = 2 << 10;

    /** What an empty node and its collector need, which is over half of a heap below 96 MiB. */
    private static final long LEAST_FOR_THE_REST = 48 << 20;

    /** The rest of the heap is for requests, fetch sessions, entries that are being replayed, and the collector. */
    public static TopicMemory ofHeap(long heapBytes) {
        return new TopicMemory(Math.max(heapBytes / 8, Math.min(heapBytes / 2, heapBytes - LEAST_FOR_THE_REST)));
    }

    public static TopicMemory withLimit(long limitBytes) {
        return new TopicMemory(2 * limitBytes);
    }

    /** From here on a node refuses new topics, and is given partitions only when their owner stops. */
    public long limitBytes() {
        return capacityBytes / 2;
    }

    /** What a full node may have grown to. That fits into what two such nodes have left. */
    public long grownBytes() {
        return limitBytes() + limitBytes() / 4;
    }

    /** How far producers and offsets may pass the limit. The rest, up to {@link #grownBytes}, is for what is never refused. */
    public long growthBytes() {
        return grownBytes() - limitBytes() - limitBytes() / 32;
    }

    /** From here on indexes stop growing. It is a little below the limit, so that they never take a node beyond that. */
    public long indexLimitBytes() {
        return limitBytes() - limitBytes() / 32;
    }

    /** Topics that count for less in all stay objects, which is quicker while there are so few. They then take 2.5 times as much. */
    public long unpackedBytes() {
        return limitBytes() / 128;
    }

    /** How many topics fit under the limit, if they are like the ones given. Without any, it assumes small ones. */
    public long topicLimit(long topics, long theirBytes) {
        double each = topics > 0 && theirBytes > 0
                ? (double) theirBytes / topics
                : Topic.created("").heapBytes();
        return (long) (limitBytes() / each);
    }

    /**
     * Topics grow with each new producer. This lies above the capacity, so that an heir whose reserve is used up still
     * admits writers that have restarted.
     */
    public long producerLimitBytes() {
        return capacityBytes + capacityBytes / 4;
    }

    /** How many a checkpoint keeps for their records of changes. */
    public long tombstonesKept() {
        return Math.min(MAX_TOMBSTONES, limitBytes() / BYTES_FOR_EACH_TOMBSTONE);
    }

    /** What tombstones with so many bytes count as, wherever their number is limited. */
    public static long tombstonesCounted(long number, long bytes) {
        return Math.max(number, bytes / BYTES_OF_A_TOMBSTONE);
    }

    /** Whether another may be added for a name that was only asked about. The next checkpoint may be far off. */
    public boolean hasRoomForTombstone(long present) {
        return present < 2 * tombstonesKept();
    }
}
