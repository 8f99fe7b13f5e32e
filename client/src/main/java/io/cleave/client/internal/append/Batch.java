package io.cleave.client.internal.append;

import io.cleave.core.topic.Append;
import io.cleave.core.topic.ConditionalFirst;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Appends to one topic that are stored together or not at all. Nodes know a repeat by its bounds, so those are fixed.
 */
final class Batch {
    /** A record's length, attributes, two deltas, key length, value length and header count, at their longest. */
    private static final int RECORD_OVERHEAD = 3 + 1 + 1 + 3 + 1 + 3 + 1;

    static final int FULL_BYTES = 256 << 10;

    /** For a topic that is behind. Five batches in each round trip are all that a topic can have. */
    static final int MAX_BYTES = 3 * FULL_BYTES;

    /** The other half is for the attempt's way to the node. */
    private static final long PROMPT_MILLIS = Append.SURELY_REMEMBERED.toMillis() / 2;

    private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(PROMPT_MILLIS);

    final PartitionQueue queue;
    final List<PendingAppend> appends = new ArrayList<>(2);
    private final long timestamp;
    private int maxBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

    ProducerPosition position;

    /** The attempt that is under way. There is one at most: the answer to an abandoned one is ignored. */
    @Nullable
    InFlightRequest flight;

    /** Whether all the batches before it were stored when that attempt began. */
    boolean sentAsFirst;

    /** Whether an attempt has ended without saying if it stored the batch. */
    boolean doubted;

    /** Whether that was so long before the latest attempt that the topic may have forgotten this producer since. */
    private boolean late;

    /** Whether a node has refused it for its size, and it can't be cut. */
    boolean isTooLarge;

    /** If it begins a numbering that carries doubted batches: where the old one must have stopped, so that they weren't stored. */
    @Nullable
    ProducerPosition onlyIfStoppedAt;

    private boolean isPartOfDoubtedFirst;
    private long doubtedSinceNanos;
    private long doubtedSinceMillis;

    /** Why it won't be tried again. */
    @Nullable
    String failure;

    /** The node's own words for its latest refusal. */
    @Nullable
    String refusal;

    long offset = -1;

    Batch(PartitionQueue queue, ProducerPosition position, long timestamp) {
        this.queue = queue;
        this.position = position;
        this.timestamp = timestamp;
    }

    boolean offer(PendingAppend append, int limitBytes) {
        int grown = maxBytes + RECORD_OVERHEAD + append.size();
        if (grown > limitBytes && !appends.isEmpty()) {
            return false;
        }
        maxBytes = grown;
        return appends.add(append);
    }

    /**
     * For a batch that a node has refused as too large, or one behind it. Its records keep their sequence numbers. So if
     * an earlier attempt at the whole still arrives after the limit was raised, no record is stored twice.
     */
    List<Batch> cutInto(int limitBytes) {
        List<Batch> parts = new ArrayList<>();
        for (int taken = 0; taken < appends.size(); ) {
            Batch part = new Batch(queue, position.after(taken), timestamp);
            part.doubted = doubted;
            part.onlyIfStoppedAt = taken == 0 ? onlyIfStoppedAt : null;
            part.doubtedSinceNanos = doubtedSinceNanos;
            part.doubtedSinceMillis = doubtedSinceMillis;
            part.isPartOfDoubtedFirst = isPartOfDoubtedFirst || (doubted && position.sequence() == 0);
            while (taken < appends.size() && part.offer(appends.get(taken), limitBytes)) {
                taken++;
            }
            parts.add(part);
        }
        return parts;
    }

    /**
     * Call it as each attempt begins, and as a doubted batch's is answered. The wall clock is asked too, since the other
     * stops while a machine sleeps.
     */
    void noteTime(long nanos, long wallMillis) {
        if (!doubted) {
            doubtedSinceNanos = nanos;
            doubtedSinceMillis = wallMillis;
        }
        late = nanos - doubtedSinceNanos > PROMPT_NANOS || wallMillis - doubtedSinceMillis > PROMPT_MILLIS;
    }

    /**
     * Whether a topic that doesn't know the producer can't have stored it, and never will. A first batch is left out,
     * because a straggler of one would be welcome in the topic's next life.
     */
    boolean needsAKnownProducer() {
        return !late && position.sequence() > 0 && !isPartOfDoubtedFirst;
    }

    boolean isStored() {
        return offset >= 0;
    }

    int maxBytes() {
        return maxBytes;
    }

    /** Kafka's own builder sets up a compression stream for each batch, and most of ours hold a single record. */
    MemoryRecords encode() {
        ByteBuffer out = ByteBuffer.allocate(maxBytes).position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        int count = appends.size();
        long maxTimestamp = 0;
        for (int i = 0; i < count; i++) {
            maxTimestamp = Math.max(maxTimestamp, writeRecord(out, i, appends.get(i)));
        }
        int size = out.flip().limit();
        DefaultRecordBatch.writeHeader(
                out,
                0,
                count - 1,
                size,
                RecordBatch.MAGIC_VALUE_V2,
                CompressionType.NONE,
                TimestampType.CREATE_TIME,
                timestamp,
                maxTimestamp,
                position.producer(),
                position.epoch(),
                sequence(),
                false,
                false,
                false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                count);
        return MemoryRecords.readableRecords(out.position(0));
    }

    private int sequence() {
        if (onlyIfStoppedAt != null) {
            return late
                    ? ConditionalFirst.NEVER
                    : ConditionalFirst.of(position.epoch() - onlyIfStoppedAt.epoch(), onlyIfStoppedAt.sequence());
        }
        return late && position.sequence() == 0 ? Append.LATE_FIRST : position.sequence();
    }

    /** Returns the record's timestamp. */
    private long writeRecord(ByteBuffer out, int index, PendingAppend append) {
        RecordFields fields = append.fields;
        byte[] value = append.value;
        long delta = fields.timestampOr(timestamp) - timestamp;
        int deltas = ByteUtils.sizeOfVarlong(delta) + ByteUtils.sizeOfVarint(index);
        int contents = fields.key.length + ByteUtils.sizeOfVarint(value.length) + value.length + fields.headers.length;
        ByteUtils.writeVarint(1 + deltas + contents, out);
        out.put((byte) 0); // attributes
        ByteUtils.writeVarlong(delta, out);
        ByteUtils.writeVarint(index, out);
        out.put(fields.key);
        ByteUtils.writeVarint(fields.isTombstone ? -1 : value.length, out);
        out.put(value).put(fields.headers);
        return timestamp + delta;
    }
}
