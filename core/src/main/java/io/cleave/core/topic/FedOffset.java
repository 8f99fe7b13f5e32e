package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import org.jspecify.annotations.Nullable;

/** How far a member's records are known to be in its family's feed. It may lag, since the feed recognises repeats. */
public final class FedOffset implements FamilyPart {
    private static final int HEAP_BYTES = 48;

    /** The member's other part, if a carrier writes to it. */
    @Nullable
    CarrierMarks marks;

    private long feedLife;
    private long owedFrom;
    private long fedTo;

    // Neither is stored.
    private boolean isBeingCopied;
    private boolean awaitsStart;

    /** Null unless the topic has been enrolled in the feed of that life. */
    public static @Nullable FedOffset of(Topic topic, long feedLife) {
        return topic.family instanceof FedOffset fed && fed.feedLife == feedLife ? fed : null;
    }

    public static @Nullable FedOffset ofAnyFeed(Topic topic) {
        return topic.family instanceof FedOffset fed ? fed : null;
    }

    /** The feed is to get the records that the topic has, and is owed all later ones. The topic must be put again. */
    public static FedOffset enrol(Topic topic, long feedLife, OwnLog log) {
        FedOffset fed = attachedTo(topic);
        fed.feedLife = feedLife;
        fed.owedFrom = topic.end;
        fed.moveTo(topic.deletedBefore, topic, log);
        return fed;
    }

    /**
     * For a topic that no feed is waiting for. What has been deleted or compacted away is no longer held for its last one, and
     * isn't copied if that is declared again. Says whether the topic must be put again.
     */
    public static boolean letGo(Topic topic, OwnLog log) {
        long thinnedTo = topic.archive == null ? 0 : topic.archive.cleaned().thinnedTo();
        if (!(topic.family instanceof FedOffset fed)
                || (fed.fedTo >= topic.deletedBefore && fed.owedFrom >= thinnedTo)) {
            return false;
        }
        fed.owedFrom = topic.end;
        fed.moveTo(Math.max(fed.fedTo, topic.deletedBefore), topic, log);
        return true;
    }

    public static void read(Topic topic, ByteReader in) {
        FedOffset fed = attachedTo(topic);
        fed.feedLife = in.int64();
        fed.owedFrom = in.varint();
        fed.fedTo = in.varint();
        topic.keepWith(topic.archive);
    }

    /** For a topic whose last appends may be lost, so that their offsets will be used again. */
    public static void limitToEnd(Topic topic) {
        FedOffset fed = attachedTo(topic);
        fed.owedFrom = Math.min(fed.owedFrom, topic.end);
        fed.fedTo = Math.min(fed.fedTo, topic.end);
    }

    private static FedOffset attachedTo(Topic topic) {
        if (topic.family instanceof FedOffset known) {
            return known;
        }
        FedOffset fed = new FedOffset();
        fed.marks = CarrierMarks.in(topic);
        topic.family = fed;
        return fed;
    }

    /** The topic must be put again. */
    public void moveTo(long offset, Topic topic, OwnLog log) {
        isBeingCopied &= offset == fedTo;
        fedTo = offset;
        topic.keepWith(topic.archive);
        writeTo(log.begin(RecordKind.FED).int64(topic.hash()));
        log.end();
    }

    /** Keeps the topic an object until this offset moves, which outdates any copy that began here. */
    public void beginCopy() {
        isBeingCopied = true;
    }

    /** The same while its start is being found. The topic must be put again afterwards. */
    public void setAwaitsStart(boolean awaits) {
        awaitsStart = awaits;
    }

    @Override
    public boolean isInUse() {
        return isBeingCopied || awaitsStart;
    }

    public long fedTo() {
        return fedTo;
    }

    @Override
    public long deliveredTo() {
        return fedTo;
    }

    /** Earlier records are older than the feed's declaration, so it gets only what compaction has left of them. */
    public long owedFrom() {
        return owedFrom;
    }

    /** Of the unfed records that are younger than the feed, if they are of the topic's average size. */
    public long estimatedBacklogBytes(Topic topic) {
        return (long) ((double) topic.bytesAppended * (topic.end - Math.max(fedTo, owedFrom)) / Math.max(1, topic.end));
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.int64(feedLife).varint(owedFrom).varint(fedTo);
    }

    @Override
    public int heapBytes() {
        return HEAP_BYTES + (marks == null ? 0 : marks.heapBytes());
    }
}
