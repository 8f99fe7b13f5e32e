package io.cleave.server.kafka.common;

import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.StoredBatch;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Steps through the records of a stored batch, whose offsets may have gaps. A marker has none. */
final class RecordCursor {
    private final long baseOffset;
    private final ByteBuffer batch;
    private final ByteBuffer records;
    private int start;
    private int keyAt;
    private int end;
    private long timestampDelta;
    private int offsetDelta;

    RecordCursor(StoredBatch stored) {
        this(stored.offset(), ByteBuffer.wrap(stored.batch()));
    }

    RecordCursor(long baseOffset, ByteBuffer batch) {
        this.baseOffset = baseOffset;
        this.batch = batch;
        records = Objects.requireNonNull(Batches.records(batch, Batches.MAX_INFLATED_BYTES));
    }

    void rewind() {
        end = 0;
    }

    boolean next() {
        if (end == records.limit() || Batches.isMarker(batch)) {
            return false;
        }
        start = end;
        end = ByteUtils.readVarint(records.position(start)) + records.position();
        records.get();
        timestampDelta = ByteUtils.readVarlong(records);
        offsetDelta = ByteUtils.readVarint(records);
        keyAt = records.position();
        return true;
    }

    long offset() {
        return baseOffset + offsetDelta;
    }

    long timestampDelta() {
        return timestampDelta;
    }

    long timestamp() {
        return (batch.getShort(Batches.ATTRIBUTES) & Batches.APPEND_TIME_BIT) != 0
                ? batch.getLong(Batches.MAX_TIMESTAMP)
                : batch.getLong(Batches.BASE_TIMESTAMP) + timestampDelta;
    }

    BatchFormat.Keyed keyed() {
        int keyLength = ByteUtils.readVarint(records.position(keyAt));
        ByteBuffer key = keyLength < 0 ? null : records.slice(records.position(), keyLength);
        int valueLength = ByteUtils.readVarint(records.position(records.position() + Math.max(0, keyLength)));
        return new BatchFormat.Keyed(offset(), key, valueLength < 0);
    }

    /** Its key, value and headers. */
    ByteBuffer contents() {
        return records.slice(keyAt, end - keyAt);
    }

    /** The whole record, with its length. */
    ByteBuffer bytes() {
        return records.slice(start, end - start);
    }
}
