package io.cleave.server.kafka.common;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.FeedBatch;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.StoredBatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** Lets an owner compact and stamp Kafka's batches. Records are copied as bytes, since one can have millions of headers. */
public final class KafkaBatchFormat implements BatchFormat {
    @Override
    public long maxTimestamp(StoredBatch batch) {
        if (isMarker(batch)) {
            return RecordBatch.NO_TIMESTAMP;
        }
        long highest = ByteBuffer.wrap(batch.batch()).getLong(Batches.MAX_TIMESTAMP);
        if (highest <= 0) {
            // Some clients leave it out of the header, and commit 5ad369d stored their batches as they came.
            for (RecordCursor cursor = new RecordCursor(batch); cursor.next(); ) {
                highest = Math.max(highest, cursor.timestamp());
            }
        }
        return highest;
    }

    @Override
    public void scan(StoredBatch batch, Consumer<BatchFormat.Keyed> each) {
        for (RecordCursor cursor = new RecordCursor(batch); cursor.next(); ) {
            each.accept(cursor.keyed());
        }
    }

    @Override
    public List<StoredBatch> filter(StoredBatch batch, Predicate<BatchFormat.Keyed> stays) {
        return BatchFilter.filter(batch, stays);
    }

    @Override
    public StoredBatch empty(long offset) {
        return new StoredBatch(offset, 1, Batches.sealed(Batches.bare(0)).array());
    }

    @Override
    public KeyedParts divide(ByteBuffer batch, String carrier) {
        return PartBuilder.divide(batch, carrier);
    }

    @Override
    public FeedBatch newFeedBatch() {
        return new KafkaFeedBatch();
    }

    @Override
    public void origins(StoredBatch batch, ObjLongConsumer<PartitionRef> each) {
        KafkaFeedBatch.origins(batch, each);
    }

    @Override
    public ByteBuffer stamped(ByteBuffer batch, long appendTime) {
        ByteBuffer copy = ByteBuffer.wrap(Utils.toArray(batch));
        copy.putShort(Batches.ATTRIBUTES, (short) (copy.getShort(Batches.ATTRIBUTES) | Batches.APPEND_TIME_BIT));
        return Batches.sealed(copy.putLong(Batches.MAX_TIMESTAMP, appendTime));
    }

    @Override
    public boolean isCompressed(ByteBuffer batch) {
        return Batches.isCompressed(batch.slice());
    }

    @Override
    public boolean needsOtherCodecThan(ByteBuffer batch, int codec) {
        return Batches.isCompressed(batch.slice())
                && (batch.slice().getShort(Batches.ATTRIBUTES) & Batches.CODEC_BITS) != codec;
    }

    @Override
    public ByteBuffer recoded(ByteBuffer batch, int codec) {
        ByteBuffer header = Batches.headerOf(batch.slice(), codec);
        ByteBuffer records = Objects.requireNonNull(Batches.records(batch.slice(), Batches.MAX_INFLATED_BYTES));
        return Batches.sealed(Batches.withRecords(header, records));
    }

    @Override
    public ByteBuffer marker(long producer, int epoch, boolean commits, long wallMillis) {
        var marker = new EndTransactionMarker(commits ? ControlRecordType.COMMIT : ControlRecordType.ABORT, 0);
        return MemoryRecords.withEndTransactionMarker(wallMillis, producer, (short) epoch, marker)
                .buffer();
    }

    @Override
    public boolean isMarker(StoredBatch batch) {
        return Batches.isMarker(ByteBuffer.wrap(batch.batch()));
    }

    @Override
    public long transactionalProducerOf(StoredBatch batch) {
        ByteBuffer bytes = ByteBuffer.wrap(batch.batch());
        return Batches.isTransactional(bytes) ? bytes.getLong(Batches.PRODUCER) : Append.NO_PRODUCER;
    }
}
