package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * What a map knows of a {@link PackedTopic} without reading it.
 *
 * @param earliestWrite and the next are in seconds, as in {@link Producers}
 */
public record TopicSummary(int heapBytes, long earliestWrite, long latestWrite) {
    public static TopicSummary of(Topic topic) {
        return new TopicSummary(topic.heapBytes(), topic.producers.earliestWrite(), topic.producers.latestWrite());
    }

    /**
     * Passes over a stored body that has no flags, as nearly all have, and makes no objects of it. Null if it can't be packed as it
     * is, and {@link TopicCodec} must read it from its start.
     */
    public static @Nullable TopicSummary measure(int nameBytes, ByteReader in) {
        in.skip(Long.BYTES);
        int indexBytes = IndexEdge.skip(in);
        // Its end, its bytes and its highest timestamp.
        in.skipVarints(3);
        int producers = in.count();
        if (producers > Producers.FEW) {
            return null;
        }
        int withDigests = 0;
        long earliest = Long.MAX_VALUE;
        long latest = 0;
        long idBefore = 0;
        for (int i = 0; i < producers; i++) {
            long id = in.int64();
            if (i > 0 && id <= idBefore) {
                throw new MalformedException("a topic's producers are out of order");
            }
            idBefore = id;
            boolean hasDigests = (int) in.varint() >= AppendRecord.HAS_DIGESTS;
            in.skipVarints(1);
            long lastWrite = in.varint();
            earliest = Math.min(earliest, lastWrite);
            latest = Math.max(latest, lastWrite);
            in.skipVarints(2 * in.count());
            withDigests += hasDigests && LastBatches.skip(in) > 0 ? 1 : 0;
        }
        int heapBytes =
                TopicFootprint.packedBytes(nameBytes, indexBytes, FewProducers.heapBytes(producers, withDigests, true));
        return heapBytes > TopicFootprint.MAX_PACKED_BYTES ? null : new TopicSummary(heapBytes, earliest, latest);
    }

    /** Until this minute of the wall clock none of its producers is old enough to be watched. */
    public int firstMinuteOfUpkeep() {
        long minute = earliestWrite / 60 + ProducerState.MEMORY_SECONDS / 60;
        return (int) Math.max(0, Math.min(Integer.MAX_VALUE, minute));
    }

    /** Nor does one look as if it wrote in the future, unless the clock is set back to this minute. */
    public long lastMinuteOfDoubt() {
        return (latestWrite - ProducerState.MEMORY_SECONDS) / 60;
    }
}
