package io.cleave.core.topic;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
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
        public Optional<StoredBatch> filter(StoredBatch batch, Predicate<Keyed> stays) {
            return Optional.of(batch);
        }

        @Override
        public StoredBatch empty(long offset) {
            return new StoredBatch(offset, 1, new byte[0]);
        }

        @Override
        public ByteBuffer stamped(ByteBuffer batch, long appendTime) {
            return batch;
        }
    };

    /** A batch may grow when it is compressed anew, and must still fit into a log entry. */
    int MAX_FILTERED_BYTES = 2 << 20;

    /** One record, as compaction sees it. The key is valid only during the call. */
    record Keyed(long offset, @Nullable ByteBuffer key, boolean isTombstone) {}

    /** What is left of a batch would be larger than {@link #MAX_FILTERED_BYTES}. */
    final class GrowsTooLarge extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    long maxTimestamp(StoredBatch batch);

    void scan(StoredBatch batch, Consumer<Keyed> each);

    /** The records that stay, at their offsets, in a batch that ends with the last of them. It asks once about each, in order. */
    Optional<StoredBatch> filter(StoredBatch batch, Predicate<Keyed> stays);

    /** A batch without records, which takes a reader past the offset. */
    StoredBatch empty(long offset);

    /** A copy whose records all have this time. */
    ByteBuffer stamped(ByteBuffer batch, long appendTime);
}
