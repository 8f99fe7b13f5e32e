package io.cleave.core.rewrite;

import io.cleave.core.topic.TopicMemory;

/**
 * The sizes by which archives are written.
 *
 * @param bytesPerEntry once rewrites have added this much to a log entry, they wait for the next
 * @param smallSegmentBytes a segment below this takes in its neighbours when either is rewritten
 * @param catalogueFanout the most extents in one part of a catalogue
 * @param readBytes how much a rewrite reads at a time
 * @param leastDirtyBytes fewer new bytes than this aren't worth a pass of compaction
 * @param maxKeys how many keys a pass holds in memory at a time
 * @param memoryBytes for all of a node's rewrites together
 * @param packs whether the engine has logs of packs, which last as long as their records. Without them, records are copied again
 *     in every reclaim age
 */
public record RewriteLimits(
        int blockBytes,
        int bytesPerEntry,
        int smallSegmentBytes,
        int segmentBytes,
        int catalogueFanout,
        int readBytes,
        int leastDirtyBytes,
        int maxKeys,
        long memoryBytes,
        boolean packs) {
    private static final long MAX_MEMORY_BYTES = 256 << 20;
    private static final int SHARES_OF_TOPIC_MEMORY = 8;

    public RewriteLimits(
            int blockBytes,
            int bytesPerEntry,
            int smallSegmentBytes,
            int segmentBytes,
            int catalogueFanout,
            int readBytes,
            int leastDirtyBytes,
            int maxKeys,
            long memoryBytes) {
        this(
                blockBytes,
                bytesPerEntry,
                smallSegmentBytes,
                segmentBytes,
                catalogueFanout,
                readBytes,
                leastDirtyBytes,
                maxKeys,
                memoryBytes,
                false);
    }

    public RewriteLimits withPacks(boolean on) {
        return new RewriteLimits(
                blockBytes,
                bytesPerEntry,
                smallSegmentBytes,
                segmentBytes,
                catalogueFanout,
                readBytes,
                leastDirtyBytes,
                maxKeys,
                memoryBytes,
                on);
    }

    public static RewriteLimits of(TopicMemory memory) {
        long bytes = Math.min(MAX_MEMORY_BYTES, memory.capacityBytes() / SHARES_OF_TOPIC_MEMORY);
        return new RewriteLimits(
                64 << 10,
                48 << 10,
                4 << 20,
                64 << 20,
                1024,
                1 << 20,
                1 << 20,
                (int) (bytes / 2 / KeyMap.HEAP_BYTES_PER_KEY) + 1,
                bytes,
                true);
    }
}
