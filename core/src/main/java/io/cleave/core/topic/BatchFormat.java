package io.cleave.core.topic;

import io.cleave.core.ring.PartitionRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What an owner needs to know of the batches that it stores. Any thread may call it. */
public interface BatchFormat {
    /** For batches that are nothing but bytes. Their records have no keys, so compaction keeps them all. */
    BatchFormat OPAQUE = new BatchFormat() {
        @Override
        public long maxTimestamp(StoredBatch batch) {
            return -1;
        }

        @Override
        public void scan(StoredBatch batch, Consumer<Keyed> each) {}

        @Override
        public List<StoredBatch> filter(StoredBatch batch, Predicate<Keyed> stays) {
            return List.of(batch);
        }

        @Override
        public StoredBatch empty(long offset) {
            return new StoredBatch(offset, 1, new byte[0]);
        }

        @Override
        public KeyedParts divide(ByteBuffer batch, String carrier) {
            return KeyedParts.refused(Outcome.NO_MEMBER);
        }

        @Override
        public FeedBatch newFeedBatch() {
            throw new UnsupportedOperationException("opaque batches can't be copied to a feed");
        }

        @Override
        public void origins(StoredBatch batch, ObjLongConsumer<PartitionRef> each) {}

        @Override
        public ByteBuffer stamped(ByteBuffer batch, long appendTime) {
            return batch;
        }
    };

    /** A batch may grow when it is compressed anew, and must still fit into a log entry. */
    int MAX_FILTERED_BYTES = 2 << 20;

    /** One record, as compaction sees it. The key is valid only during the call. */
    record Keyed(long offset, @Nullable ByteBuffer key, boolean isTombstone) {}

    /** A single record would make a batch larger than {@link #MAX_FILTERED_BYTES}. */
    final class GrowsTooLarge extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    long maxTimestamp(StoredBatch batch);

    void scan(StoredBatch batch, Consumer<Keyed> each);

    /**
     * The records that stay, at their offsets, in a batch that ends with the last of them, or in several if one would be too large.
     * It asks once about each, in order.
     */
    List<StoredBatch> filter(StoredBatch batch, Predicate<Keyed> stays);

    /** A batch without records, which takes a reader past the offset. */
    StoredBatch empty(long offset);

    /** For a batch of that carrier. */
    KeyedParts divide(ByteBuffer batch, String carrier);

    FeedBatch newFeedBatch();

    /** For a {@link FeedBatch}: the member of each record or notice, and its last offset there. */
    void origins(StoredBatch batch, ObjLongConsumer<PartitionRef> each);

    /** A copy whose records all have this time. */
    ByteBuffer stamped(ByteBuffer batch, long appendTime);

    default boolean isCompressed(ByteBuffer batch) {
        return false;
    }

    /** Whether a reader that knows only this codec, by Kafka's number for it, couldn't read the batch. */
    default boolean needsOtherCodecThan(ByteBuffer batch, int codec) {
        return false;
    }

    /** A copy with the same records in that codec. It may take a second. */
    default ByteBuffer recoded(ByteBuffer batch, int codec) {
        return batch;
    }

    /** The batch that ends a transaction in a topic. It takes one offset. */
    default ByteBuffer marker(long producer, int epoch, boolean commits, long wallMillis) {
        return ByteBuffer.allocate(0);
    }

    default boolean isMarker(StoredBatch batch) {
        return false;
    }

    /** {@link Append#NO_PRODUCER} for a batch outside any transaction. */
    default long transactionalProducerOf(StoredBatch batch) {
        return Append.NO_PRODUCER;
    }
}
