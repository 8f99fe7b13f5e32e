package io.cleave.core.topic;

/**
 * Which topics are held as bytes, and how much of the heap each counts as. An empty topic counts as much as one with a producer and
 * a few batches, since it will have them.
 */
final class TopicFootprint {
    /** Its objects' headers and fields and its slot in a page, with the 8-byte references that ZGC uses. */
    private static final int OBJECTS_BYTES = 368;

    /** Its slot in a page, and the numbers in its body. */
    private static final int PACKED_BYTES = 72;

    /** A topic that counts for more stays an object, since copying it for each append would cost more than the object does. */
    static final int MAX_PACKED_BYTES = 880;

    /** Tombstones are limited by their number, and a deletion must free memory, so neither their objects nor this much of their record count. */
    private static final int TOMBSTONES_FREE_BYTES = 640;

    private TopicFootprint() {}

    @SuppressWarnings("ReferenceEquality") // There is only one without parts.
    static boolean mayBePacked(Topic topic) {
        return !topic.isPinned
                && !topic.isDeleted()
                && topic.rare == RareParts.NONE
                && (topic.changes == null || topic.changes.isBrief())
                && (topic.family == null || !topic.family.isInUse())
                && topic.settings.mayBeMember()
                && !topic.isChanging()
                && packedBytes(topic) <= MAX_PACKED_BYTES;
    }

    static int heapBytes(Topic topic) {
        if (mayBePacked(topic)) {
            return packedBytes(topic);
        }
        int record = topic.changes == null ? 0 : topic.changes.heapBytes();
        if (topic.isDeleted()) {
            return PACKED_BYTES + topic.name().length() + Math.max(0, record - TOMBSTONES_FREE_BYTES);
        }
        return OBJECTS_BYTES
                + topic.name().length()
                + record
                + Math.max(IndexEdge.SMALL_BYTES, topic.index.heapBytes())
                + topic.producers.heapBytes(/* isPacked= */ false)
                + topic.settings.heapBytes()
                + (topic.family == null ? 0 : topic.family.heapBytes())
                + (topic.ages == null ? 0 : topic.ages.heapBytes())
                + (topic.archive == null ? 0 : topic.archive.heapBytes())
                + topic.rare.heapBytes();
    }

    private static int packedBytes(Topic topic) {
        return packedBytes(
                        topic.name().length(),
                        topic.index.packedBytes(),
                        topic.producers.heapBytes(/* isPacked= */ true))
                + topic.settings.packedBytes()
                + (topic.ages == null ? 0 : topic.ages.packedBytes())
                + (topic.archive == null ? 0 : topic.archive.packedBytes())
                + (topic.changes == null ? 0 : topic.changes.packedBytes())
                + (topic.family == null ? 0 : topic.family.heapBytes());
    }

    static int packedBytes(int nameBytes, int indexBytes, int producersBytes) {
        return PACKED_BYTES + nameBytes + Math.max(IndexEdge.SMALL_BYTES, indexBytes) + producersBytes;
    }
}
