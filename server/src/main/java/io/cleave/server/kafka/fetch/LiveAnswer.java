package io.cleave.server.kafka.fetch;

import io.cleave.common.Tags;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.protocol.types.RawTaggedFieldWriter;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * The usual answer to a live reader: a few records of each of some topics, and nothing else. It is written straight from what the poll
 * has found, since Kafka's classes would cost more than all the rest of a delivery. Each topic has a {@link Tags#NEXT_OFFSET}.
 */
final class LiveAnswer extends FetchResponseData {
    /** The one that Cleave's client asks in. */
    static final short VERSION = 12;

    /** Larger pieces are better sent from where they lie. */
    private static final int MOST_BYTES_PER_TOPIC = 16 << 10;

    private static final int NO_PREFERRED_REPLICA = -1;
    private static final long UNKNOWN_START = -1;

    /** A count of one partition, its index, error, three offsets, no aborts and no replica; its two tags; and the topic's none. */
    private static final int TOPIC_BYTES = 1
            + Integer.BYTES
            + Short.BYTES
            + 3 * Long.BYTES
            + 1
            + Integer.BYTES
            + (1 + bytesOfTag(Tags.TOPIC_LIFE, Long.BYTES) + bytesOfTag(Tags.NEXT_OFFSET, Long.BYTES))
            + 1;

    private final List<PollResult> topics;

    LiveAnswer(int sessionId, List<PollResult> topics) {
        this.topics = topics;
        setSessionId(sessionId);
    }

    static boolean canHold(Iterable<PollResult> findings) {
        long spareBytes = 0;
        for (PollResult finding : findings) {
            if (finding.error() != Errors.NONE
                    || finding.hasTransactionalBatches()
                    || (!finding.hasRecords() && finding.cursor().isWorthSending(finding))) {
                return false;
            }
            spareBytes += finding.hasRecords() ? MOST_BYTES_PER_TOPIC - finding.bytes() : 0;
        }
        return spareBytes >= 0;
    }

    @Override
    public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
        int bytes = Integer.BYTES + Short.BYTES + Integer.BYTES + ByteUtils.sizeOfUnsignedVarint(topics.size() + 1);
        for (int i = 0; i < topics.size(); i++) {
            PollResult topic = topics.get(i);
            // A name that has records is ASCII.
            bytes += withLength(topic.cursor().partition().topic().length()) + TOPIC_BYTES + withLength(topic.bytes());
        }
        bytes += ByteUtils.sizeOfUnsignedVarint(unknownTaggedFields().size());
        for (RawTaggedField field : unknownTaggedFields()) {
            bytes += bytesOfTag(field.tag(), field.size());
        }
        size.addBytes(bytes);
    }

    @Override
    public void write(Writable out, ObjectSerializationCache cache, short version) {
        out.writeInt(throttleTimeMs());
        out.writeShort(errorCode());
        out.writeInt(sessionId());
        out.writeUnsignedVarint(topics.size() + 1);
        for (int i = 0; i < topics.size(); i++) {
            write(out, topics.get(i));
        }
        out.writeUnsignedVarint(unknownTaggedFields().size());
        RawTaggedFieldWriter.forFields(unknownTaggedFields()).writeRawTags(out, Integer.MAX_VALUE);
    }

    private static void write(Writable out, PollResult topic) {
        byte[] name = topic.cursor().partition().topic().getBytes(StandardCharsets.ISO_8859_1);
        out.writeUnsignedVarint(name.length + 1);
        out.writeByteArray(name);
        out.writeUnsignedVarint(1 + 1);
        out.writeInt(topic.cursor().partition().index());
        out.writeShort(Errors.NONE.code());
        out.writeLong(topic.highWatermark());
        out.writeLong(topic.lastStableOffset());
        out.writeLong(UNKNOWN_START);
        out.writeUnsignedVarint(1); // no aborted transactions
        out.writeInt(NO_PREFERRED_REPLICA);
        out.writeUnsignedVarint(topic.bytes() + 1);
        out.writeRecords(topic.records());
        out.writeUnsignedVarint(2);
        writeTag(out, Tags.TOPIC_LIFE, Objects.requireNonNull(topic.view()).life());
        writeTag(out, Tags.NEXT_OFFSET, topic.nextOffset());
        out.writeUnsignedVarint(0); // the topic's tags
    }

    private static void writeTag(Writable out, int tag, long value) {
        out.writeUnsignedVarint(tag);
        out.writeUnsignedVarint(Long.BYTES);
        out.writeLong(value);
    }

    private static int bytesOfTag(int tag, int bytes) {
        return ByteUtils.sizeOfUnsignedVarint(tag) + ByteUtils.sizeOfUnsignedVarint(bytes) + bytes;
    }

    private static int withLength(int bytes) {
        return ByteUtils.sizeOfUnsignedVarint(bytes + 1) + bytes;
    }
}
