package io.cleave.core.node.state;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.item.ItemMap;
import io.cleave.core.item.ItemRun;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.ring.HashRange;
import org.jspecify.annotations.Nullable;

/** A partition's metadata on its way in. It is in the log too, but means nothing there until an ADOPT follows. */
public final class Stage {
    public final long partition;
    public final HashRange range;
    public final ItemMap topics;

    /** Changes up to then may be missing from its items' records. */
    private long unrecordedUntilNanos = Tenure.NEVER;

    private final OwnLog log;

    /** Null unless the topics in the log are a copy that could be resumed. */
    private @Nullable CopyCursor cursor;

    /** {@code topics} are in memory only, until {@link #writeSome} has been over them. */
    public Stage(long partition, HashRange range, ItemMap topics, OwnLog log) {
        this.partition = partition;
        this.range = range;
        this.topics = topics;
        this.log = log;
        log.raiseFormatLevel(topics.formatLevel());
        discard();
    }

    /** Checkpoints leave out a stage that was given up, so a replay must not take what remains of it for the whole. */
    public void discard() {
        log.begin(RecordKind.STAGE_RESET).varint(partition);
        log.end();
    }

    public void add(byte[] encodedTopics) {
        topics.putAll(new ByteReader(encodedTopics));
        log.raiseFormatLevel(topics.formatLevel());
        if (encodedTopics.length < OwnLog.MAX_RECORD_BYTES) {
            log.begin(RecordKind.STAGED).varint(partition).raw(encodedTopics, 0, encodedTopics.length);
            log.end();
            return;
        }
        // A source of an earlier build doesn't keep its groups within the size of a record.
        for (ByteReader in = new ByteReader(encodedTopics); in.remaining() > 0; ) {
            ItemCodec.Stored next = ItemCodec.read(in);
            ItemCodec.write(
                    next.item(),
                    next.stamp(),
                    log.formatLevel(),
                    log.begin(RecordKind.STAGED).varint(partition));
            log.end();
        }
    }

    /** Some of its items have come from where their records of changes had been whole for only so long. */
    public void recordedFor(long nanos, long nowNanos) {
        if (nanos != Long.MAX_VALUE) {
            unrecordedUntilNanos = Math.max(unrecordedUntilNanos, nowNanos - nanos);
        }
    }

    public long unrecordedUntilNanos() {
        return unrecordedUntilNanos;
    }

    /** After {@link #add}, with the same chunk's records of changes. Nothing of them is logged. */
    public void addChanges(byte[] changes) {
        ByteReader in = new ByteReader(changes);
        while (in.remaining() > 0) {
            long hash = in.int64();
            if (topics.item(hash) == null) {
                throw new MalformedException("a record of changes has come without its item");
            }
            topics.scan(new HashRange(hash, hash), 0, (item, stamp) -> {
                item.readChanges(in);
                topics.put(item, stamp);
                return false;
            });
        }
    }

    /** Writes about {@code bytes} of topics from {@code from} on, and returns the last hash covered. */
    public long writeSome(long from, long bytes) {
        ByteWriter out = log.begin(RecordKind.STAGED).varint(partition);
        long through = topics.write(new HashRange(from, range.last()), 0, new ItemRun(out, log.formatLevel(), bytes));
        topics.packIdle();
        log.end();
        return through;
    }

    public void reached(CopyCursor newCursor) {
        cursor = newCursor;
        writeCursor();
    }

    public void writeCursor() {
        if (cursor != null) {
            cursor.writeTo(log.begin(RecordKind.STAGE_CURSOR).varint(partition));
            log.end();
        }
    }
}
