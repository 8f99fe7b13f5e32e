package io.cleave.server.kafka.common;

import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.StoredBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Copies some of a batch's records into batches with the same header and codec. */
final class BatchFilter {
    /** Higher levels take hundreds of megabytes. */
    private static final int THOROUGH_ZSTD_LEVEL = 19;

    private final StoredBatch batch;
    private final ByteBuffer whole;
    private final RecordCursor cursor;
    private final List<StoredBatch> made = new ArrayList<>(1);

    private BatchFilter(StoredBatch batch, RecordCursor cursor) {
        this.cursor = cursor;
        this.batch = batch;
        whole = ByteBuffer.wrap(batch.batch());
    }

    /** As {@link BatchFormat#filter}. */
    static List<StoredBatch> filter(StoredBatch batch, Predicate<BatchFormat.Keyed> stays) {
        BitSet staying = new BitSet();
        RecordCursor cursor = new RecordCursor(batch);
        while (cursor.next()) {
            staying.set((int) (cursor.offset() - batch.offset()), stays.test(cursor.keyed()));
        }
        if (staying.isEmpty()
                || staying.cardinality() == ByteBuffer.wrap(batch.batch()).getInt(Batches.RECORD_COUNT)) {
            return staying.isEmpty() ? List.of() : List.of(batch);
        }
        BatchFilter filter = new BatchFilter(batch, cursor);
        filter.pack(0, staying);
        return filter.made;
    }

    /**
     * The producer may have compressed them far better than the codec's default level does, so they are halved until they fit.
     *
     * @param base where the next batch begins. This and the records are given by their distance from the original's base offset
     */
    private void pack(int base, BitSet records) {
        CompressionType codec = Batches.codecOf(whole);
        ByteBuffer packed = packed(base, records, Compression.of(codec).build());
        int count = records.cardinality();
        if (packed.limit() > BatchFormat.MAX_FILTERED_BYTES && count == 1 && codec == CompressionType.ZSTD) {
            packed = packed(
                    base, records, Compression.zstd().level(THOROUGH_ZSTD_LEVEL).build());
        }
        if (packed.limit() <= BatchFormat.MAX_FILTERED_BYTES) {
            made.add(new StoredBatch(batch.offset() + base, records.length() - base, Utils.toArray(packed)));
            return;
        }
        if (count == 1) {
            throw new BatchFormat.GrowsTooLarge();
        }
        int middle = records.stream().skip(count / 2).findFirst().orElseThrow();
        pack(base, records.get(0, middle));
        records.clear(0, middle);
        pack(middle, records);
    }

    /** The base timestamp stays, so the records' deltas from it still hold. */
    private ByteBuffer packed(int base, BitSet records, Compression compression) {
        ByteBufferOutputStream left = new ByteBufferOutputStream(whole.limit());
        long maxTimestamp = RecordBatch.NO_TIMESTAMP;
        for (cursor.rewind(); cursor.next(); ) {
            int delta = (int) (cursor.offset() - batch.offset());
            if (records.get(delta)) {
                Batches.writeRecord(left, delta - base, cursor.timestampDelta(), cursor.contents());
                maxTimestamp = Math.max(maxTimestamp, cursor.timestamp());
            }
        }
        int sequence = whole.getInt(Batches.SEQUENCE);
        return Batches.sealed(Batches.withRecords(whole, left.buffer().flip(), compression)
                .putInt(Batches.LAST_OFFSET_DELTA, records.length() - 1 - base)
                .putLong(Batches.MAX_TIMESTAMP, maxTimestamp)
                .putInt(Batches.SEQUENCE, sequence < 0 ? sequence : (sequence + base) & Integer.MAX_VALUE)
                .putInt(Batches.RECORD_COUNT, records.cardinality()));
    }
}
