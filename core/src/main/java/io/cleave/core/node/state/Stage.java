package io.cleave.core.node.state;

import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemMap;
import io.cleave.core.item.ItemRun;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.ring.HashRange;

/** A partition's items that must be in the log before they are served. They mean nothing there until an ADOPT follows. */
public final class Stage {
    public final long partition;
    public final HashRange range;
    public final ItemMap topics;

    private final OwnLog log;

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

    /** Writes about {@code bytes} of topics from {@code from} on, and returns the last hash covered. */
    public long writeSome(long from, long bytes) {
        ByteWriter out = log.begin(RecordKind.STAGED).varint(partition);
        long through = topics.write(new HashRange(from, range.last()), 0, new ItemRun(out, log.formatLevel(), bytes));
        topics.packIdle();
        log.end();
        return through;
    }
}
