package io.cleave.core.topic;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import java.nio.ByteBuffer;
import java.util.List;

/** A carrier's batch, divided by the topics that its keys name. It has no parts unless the verdict is OK. */
public record KeyedParts(Appended verdict, List<Part> parts) {
    /** Bounds the memory that one batch can take, however well it is compressed. */
    public static final int MAX_PARTS = 1 << 16;

    /** What a carrier's owner spends on a part besides its batch. */
    private static final int PART_HEAP_BYTES = 400;

    @SuppressWarnings("ArrayRecordComponent")
    public record Part(PartitionRef member, int records, long maxTimestamp, byte[] batch) {}

    public KeyedParts(Outcome outcome, List<Part> parts) {
        this(Appended.without(outcome), parts);
    }

    public static KeyedParts refused(Outcome outcome) {
        return new KeyedParts(outcome, List.of());
    }

    public Outcome outcome() {
        return verdict.outcome();
    }

    /** A carrier's name is its members' prefix, so whoever may write to it may write to them. */
    public static boolean isMember(String key, String carrier) {
        return key.length() > carrier.length() && key.startsWith(carrier) && TopicNames.isLegal(key);
    }

    /** @param appendTime what the carrier has stamped the batch with, or {@link Appended#NO_TIME} */
    public KeyedParts stamped(long appendTime, BatchFormat format) {
        if (appendTime == Appended.NO_TIME) {
            return this;
        }
        return new KeyedParts(
                verdict,
                parts.stream()
                        .map(part -> new Part(
                                part.member,
                                part.records,
                                appendTime,
                                format.stamped(ByteBuffer.wrap(part.batch), appendTime)
                                        .array()))
                        .toList());
    }

    public long heapBytes() {
        long bytes = 0;
        for (Part part : parts) {
            bytes += PART_HEAP_BYTES + part.batch.length;
        }
        return bytes;
    }
}
