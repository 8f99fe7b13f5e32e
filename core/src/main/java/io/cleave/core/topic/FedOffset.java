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

    /** Null unless the topic has been enrolled in the feed of that life. */
    public static @Nullable FedOffset of(Topic topic, long feedLife) {
        return topic.family instanceof FedOffset fed && fed.feedLife == feedLife ? fed : null;
    }

    /** The feed is to get the records that the topic has, and is owed all later ones. The topic must be put again. */
    public static FedOffset enrol(Topic topic, long feedLife, OwnLog log) {
        FedOffset fed = attachedTo(topic);
        fed.feedLife = feedLife;
        fed.owedFrom = topic.end;
        fed.moveTo(topic.deletedBefore, topic, log);
        return fed;
    }

    public static void read(Topic topic, ByteReader in) {
        FedOffset fed = attachedTo(topic);
        fed.feedLife = in.int64();
        fed.owedFrom = in.varint();
        fed.fedTo = in.varint();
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
        fedTo = offset;
        writeTo(log.begin(RecordKind.FED).int64(topic.hash()));
        log.end();
    }

    public long fedTo() {
        return fedTo;
    }

    /** Earlier records are older than the feed, so it is no gap if they have expired. */
    public long owedFrom() {
        return owedFrom;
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
