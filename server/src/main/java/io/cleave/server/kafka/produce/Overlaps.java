package io.cleave.server.kafka.produce;

import io.cleave.server.kafka.common.Batches;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Compares and cuts idempotent batches that have passed the {@link BatchChecker}. */
final class Overlaps {
    private Overlaps() {}

    /**
     * How many of the retry's first records the stored batch has from its record {@code from} on. It is 0 unless all that
     * they have in common agree in their producer, numbers, keys, values and headers.
     */
    static int recordsShared(ByteBuffer retry, ByteBuffer stored, int from) {
        if (!haveOneProducer(retry, stored) || retry.getInt(Batches.SEQUENCE) != sequenceAfter(from, stored)) {
            return 0;
        }
        ByteBuffer ours = recordsAfter(0, retry);
        ByteBuffer theirs = recordsAfter(from, stored);
        int shared = 0;
        for (; ours.hasRemaining() && theirs.hasRemaining(); shared++) {
            if (!nextContents(ours).equals(nextContents(theirs))) {
                return 0;
            }
        }
        return shared;
    }

    /** Whether a batch that compaction may have thinned has another record under one of the retry's sequence numbers. */
    static boolean contradicts(ByteBuffer retry, ByteBuffer thinned) {
        if (!haveOneProducer(retry, thinned)) {
            return false;
        }
        ByteBuffer ours = recordsAfter(0, retry);
        int passed = 0;
        for (ByteBuffer theirs = recordsAfter(0, thinned); theirs.hasRemaining(); ) {
            int place = (sequenceAfter(offsetDeltaOfNext(theirs), thinned) - retry.getInt(Batches.SEQUENCE))
                    & Integer.MAX_VALUE;
            ByteBuffer contents = nextContents(theirs);
            for (; place < retry.getInt(Batches.RECORD_COUNT) && passed <= place; passed++) {
                if (!nextContents(ours).equals(contents) && passed == place) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean haveOneProducer(ByteBuffer one, ByteBuffer other) {
        return one.getLong(Batches.PRODUCER) == other.getLong(Batches.PRODUCER)
                && one.getShort(Batches.PRODUCER_EPOCH) == other.getShort(Batches.PRODUCER_EPOCH);
    }

    private static int offsetDeltaOfNext(ByteBuffer records) {
        ByteBuffer record = records.duplicate();
        ByteUtils.readVarint(record);
        record.get();
        ByteUtils.readVarlong(record);
        return ByteUtils.readVarint(record);
    }

    /**
     * The batch's other records, with their own sequence numbers and timestamps, and compressed as before. Their bytes are
     * copied, since a record can have millions of headers.
     */
    static ByteBuffer withoutFirst(int count, ByteBuffer batch) {
        ByteBuffer records = recordsAfter(count, batch);
        // Each gets a lower number, so none gets longer.
        ByteBuffer renumbered = ByteBuffer.allocate(records.remaining());
        long maxTimestamp = Long.MIN_VALUE;
        int kept = 0;
        for (; records.hasRemaining(); kept++) {
            int end = ByteUtils.readVarint(records) + records.position();
            byte attributes = records.get();
            long timestampDelta = ByteUtils.readVarlong(records);
            ByteUtils.readVarint(records);
            int contents = end - records.position();
            ByteUtils.writeVarint(
                    1 + ByteUtils.sizeOfVarlong(timestampDelta) + ByteUtils.sizeOfVarint(kept) + contents, renumbered);
            renumbered.put(attributes);
            ByteUtils.writeVarlong(timestampDelta, renumbered);
            ByteUtils.writeVarint(kept, renumbered);
            renumbered.put(records.array(), records.arrayOffset() + records.position(), contents);
            records.position(end);
            maxTimestamp = Math.max(maxTimestamp, batch.getLong(Batches.BASE_TIMESTAMP) + timestampDelta);
        }
        ByteBuffer rest = Batches.withRecords(batch, renumbered.flip())
                .putInt(Batches.LAST_OFFSET_DELTA, kept - 1)
                .putLong(Batches.MAX_TIMESTAMP, maxTimestamp)
                .putInt(Batches.SEQUENCE, sequenceAfter(count, batch))
                .putInt(Batches.RECORD_COUNT, kept);
        return Batches.sealed(rest);
    }

    /** Sequence numbers wrap from the largest int to 0. */
    private static int sequenceAfter(int count, ByteBuffer batch) {
        return (batch.getInt(Batches.SEQUENCE) + count) & Integer.MAX_VALUE;
    }

    private static ByteBuffer recordsAfter(int count, ByteBuffer batch) {
        ByteBuffer records = Objects.requireNonNull(Batches.records(batch, Batches.MAX_INFLATED_BYTES));
        for (int i = 0; i < count; i++) {
            nextContents(records);
        }
        return records;
    }

    /** Steps over a record, and returns its key, value and headers. A retry may have its timestamp anew. */
    private static ByteBuffer nextContents(ByteBuffer records) {
        int end = ByteUtils.readVarint(records) + records.position();
        records.get();
        ByteUtils.readVarlong(records);
        ByteUtils.readVarint(records);
        ByteBuffer contents = records.slice(records.position(), end - records.position());
        records.position(end);
        return contents;
    }
}
