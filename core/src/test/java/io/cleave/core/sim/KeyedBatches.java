package io.cleave.core.sim;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.FeedBatch;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.StoredBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** Batches whose records have keys, in the simplest of formats. Any other {@link Batch} counts as having none. */
public final class KeyedBatches implements BatchFormat {
    static final int NO_KEY = -1;

    /** No {@link Batch} has this id. */
    private static final int MARK = -7;

    private static final int ROW_BYTES = 1 + 4 + 1 + 4 + 8;

    int recordsInAnOffer = FedRecord.Gatherer.FEW_RECORDS;

    /** @param value different for each record of a topic, also for a tombstone */
    public record Row(long offset, int key, boolean isTombstone, int value, long timestamp) {}

    public static byte[] encode(long base, List<Row> rows) {
        ByteBuffer out =
                ByteBuffer.allocate(Integer.BYTES + ROW_BYTES * rows.size()).putInt(MARK);
        rows.forEach(row -> out.put((byte) (row.offset() - base))
                .putInt(row.key())
                .put((byte) (row.isTombstone() ? 1 : 0))
                .putInt(row.value())
                .putLong(row.timestamp()));
        return out.array();
    }

    static boolean isKeyed(StoredBatch batch) {
        return Batch.idOf(batch) == MARK;
    }

    public static List<Row> rowsOf(StoredBatch batch) {
        List<Row> rows = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(batch.batch()).position(Integer.BYTES); in.hasRemaining(); ) {
            rows.add(new Row(batch.offset() + in.get(), in.getInt(), in.get() != 0, in.getInt(), in.getLong()));
        }
        return rows;
    }

    @Override
    public long maxTimestamp(StoredBatch batch) {
        return !isKeyed(batch)
                ? Batch.idOf(batch)
                : rowsOf(batch).stream().mapToLong(Row::timestamp).max().orElse(-1);
    }

    @Override
    public void scan(StoredBatch batch, Consumer<BatchFormat.Keyed> each) {
        rowsOf(batch).forEach(row -> each.accept(keyed(row)));
    }

    /** Now and then it claims that a batch can't be made smaller, or cuts it in two. */
    @Override
    public List<StoredBatch> filter(StoredBatch batch, Predicate<BatchFormat.Keyed> stays) {
        if (!isKeyed(batch)) {
            return List.of(batch);
        }
        List<Row> rows = rowsOf(batch);
        List<Row> left = rows.stream().filter(row -> stays.test(keyed(row))).toList();
        if (left.isEmpty()) {
            return List.of();
        }
        if (left.size() < rows.size() && isStubborn(batch.offset())) {
            throw new BatchFormat.GrowsTooLarge();
        }
        boolean grows = left.size() < rows.size() && left.size() > 1 && batch.offset() % 5 == 0;
        return grows
                ? List.of(
                        batchOf(batch.offset(), left.subList(0, 1)),
                        batchOf(left.get(1).offset(), left.subList(1, left.size())))
                : List.of(batchOf(batch.offset(), left));
    }

    private static StoredBatch batchOf(long base, List<Row> rows) {
        return new StoredBatch(base, (int) (rows.get(rows.size() - 1).offset() + 1 - base), encode(base, rows));
    }

    @Override
    public StoredBatch empty(long offset) {
        return new StoredBatch(offset, 1, encode(offset, List.of()));
    }

    /** So that batches take both ways through a carrier's divider. */
    @Override
    public boolean isCompressed(ByteBuffer batch) {
        return batch.hashCode() % 3 == 0;
    }

    @Override
    public KeyedParts divide(ByteBuffer batch, String carrier) {
        return CarriedRecord.divide(batch);
    }

    @Override
    public FeedBatch newFeedBatch() {
        return new FedRecord.Gatherer(recordsInAnOffer);
    }

    @Override
    public void origins(StoredBatch batch, ObjLongConsumer<PartitionRef> each) {
        FedRecord.allIn(ByteBuffer.wrap(batch.batch())).forEach(fed -> each.accept(fed.member(), fed.offset()));
    }

    @Override
    public ByteBuffer stamped(ByteBuffer batch, long appendTime) {
        return batch;
    }

    /** A batch of an odd length stands for one in a foreign codec. */
    @Override
    public boolean needsOtherCodecThan(ByteBuffer batch, int codec) {
        return batch.remaining() % 2 == 1;
    }

    @Override
    public ByteBuffer recoded(ByteBuffer batch, int codec) {
        return ByteBuffer.allocate(2 * batch.remaining()).put(batch.duplicate()).clear();
    }

    static boolean isStubborn(long batchOffset) {
        return batchOffset == 13;
    }

    private static BatchFormat.Keyed keyed(Row row) {
        return new BatchFormat.Keyed(
                row.offset(),
                row.key() == NO_KEY ? null : ByteBuffer.allocate(Integer.BYTES).putInt(0, row.key()),
                row.isTombstone());
    }
}
