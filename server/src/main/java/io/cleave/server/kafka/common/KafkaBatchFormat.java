package io.cleave.server.kafka.common;

import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.StoredBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** Lets an owner compact and stamp Kafka's batches. Records are copied as bytes, since one can have millions of headers. */
public final class KafkaBatchFormat implements BatchFormat {
    @Override
    public long maxTimestamp(StoredBatch batch) {
        return ByteBuffer.wrap(batch.batch()).getLong(Batches.MAX_TIMESTAMP);
    }

    @Override
    public void scan(StoredBatch batch, Consumer<BatchFormat.Keyed> each) {
        for (RecordCursor cursor = new RecordCursor(batch); cursor.next(); ) {
            each.accept(cursor.keyed());
        }
    }

    /** The base offset and the base timestamp stay, so the records' deltas still hold. */
    @Override
    public Optional<StoredBatch> filter(StoredBatch batch, Predicate<BatchFormat.Keyed> stays) {
        ByteWriter left = new ByteWriter(0);
        int count = 0;
        int lastDelta = 0;
        long maxTimestamp = RecordBatch.NO_TIMESTAMP;
        for (RecordCursor cursor = new RecordCursor(batch); cursor.next(); ) {
            if (stays.test(cursor.keyed())) {
                left.raw(cursor.bytes());
                count++;
                lastDelta = (int) (cursor.offset() - batch.offset());
                maxTimestamp = Math.max(maxTimestamp, cursor.timestamp());
            }
        }
        ByteBuffer whole = ByteBuffer.wrap(batch.batch());
        if (count == 0 || count == whole.getInt(Batches.RECORD_COUNT)) {
            return count == 0 ? Optional.empty() : Optional.of(batch);
        }
        ByteBuffer filtered = Batches.withRecords(whole, left.view())
                .putInt(Batches.LAST_OFFSET_DELTA, lastDelta)
                .putLong(Batches.MAX_TIMESTAMP, maxTimestamp)
                .putInt(Batches.RECORD_COUNT, count);
        if (filtered.limit() > BatchFormat.MAX_FILTERED_BYTES) {
            throw new BatchFormat.GrowsTooLarge();
        }
        return Optional.of(new StoredBatch(batch.offset(), lastDelta + 1, Utils.toArray(Batches.sealed(filtered))));
    }

    @Override
    public StoredBatch empty(long offset) {
        ByteBuffer batch = ByteBuffer.allocate(Batches.RECORDS).put(Batches.MAGIC, RecordBatch.MAGIC_VALUE_V2);
        // No timestamps, no producer and no sequence.
        Arrays.fill(batch.array(), Batches.BASE_TIMESTAMP, Batches.RECORD_COUNT, (byte) -1);
        return new StoredBatch(offset, 1, Batches.sealed(batch).array());
    }

    @Override
    public ByteBuffer stamped(ByteBuffer batch, long appendTime) {
        ByteBuffer copy = ByteBuffer.wrap(Utils.toArray(batch));
        copy.putShort(Batches.ATTRIBUTES, (short) (copy.getShort(Batches.ATTRIBUTES) | Batches.APPEND_TIME_BIT));
        return Batches.sealed(copy.putLong(Batches.MAX_TIMESTAMP, appendTime));
    }
}
