package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.RecordPosition;

/** Lets a replay go on with a topic of which it has missed appends, because their entries are lost. */
public final class LostAppends {
    private LostAppends() {}

    /**
     * The topic, ready for its batch at that offset. The lost entries may have folded any of its pointers, so one pointer to a
     * lost node takes the place of them all, and readers search the logs for the batches that are left.
     */
    public static Topic skipTo(Topic topic, long offset, RecordPosition lost) {
        if (offset == topic.end && !topic.isDeleted()) {
            return topic;
        }
        Topic skipped = offset > topic.end && !topic.isDeleted() ? topic : nextLife(topic, offset);
        if (offset > 0) {
            skipped.index.replaceFrom(new Pointer(0, Pointer.LOST_LEVEL, true, lost));
        }
        skipped.end = offset;
        return skipped;
    }

    /** The topic's edge may lack some of the node's children, so this goes by what the node says. */
    public static void applyIndexNode(Topic topic, ByteReader node, RecordPosition position) {
        topic.index.replaceFrom(IndexEdge.parentOfRest(new PointerCursor(node), position));
    }

    /** Its offsets have started again, so it was deleted and made anew. */
    private static Topic nextLife(Topic deleted, long start) {
        Topic topic = Topic.created(deleted.ref().inLife(deleted.life + 1));
        topic.partitioning = deleted.partitioning;
        topic.settings = deleted.settings;
        topic.deletedBefore = start;
        return topic;
    }
}
