package io.cleave.core.node.recovery;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import java.util.List;

/** All that a {@link ReplayCache} knows of one log. */
final class Archive {
    /** Belongs to the background while it is being read. */
    Replay replay;

    Pursuit pursuit = new Pursuit();

    /** Until then a range that is on its way here from the live writer counts on the replay. */
    long neededUntilNanos = Long.MIN_VALUE;

    /** The most entries that the writer has said to be durable. */
    long saidDurable;

    boolean reading;
    boolean whole;
    boolean wasReadAhead;
    long failures;
    String failure = "";
    long wantedAtNanos;
    long retryAtNanos = Long.MIN_VALUE;

    /** Once the log is being closed, the table says which ranges are wanted, and warnings no longer do. */
    boolean closing;

    /** Whether the replay was begun for just the ranges that are on their way here. */
    boolean isForIncoming;

    /** Whether a follower or a warning has asked for it too. */
    boolean isShared;

    Archive(Incarnation writer) {
        replay = new Replay(writer.logId(), List.of());
    }

    /** A replay that ran ahead for long has counted what it gave up once for each checkpoint. */
    boolean isWorthRepeatingFor(HashRange range) {
        long lacking = replay.limit.lackingBytes(range);
        return lacking > 0 && (wasReadAhead || replay.limit.hasRoomFor(lacking));
    }

    /** For a range that is on its way from the live writer. A follower may have lacked the memory for more than that. */
    boolean suits(HashRange range) {
        return replay.covers(range) && !closing && (isForIncoming || reading || replay.limit.lackingBytes(range) == 0);
    }

    void restartWith(List<HashRange> ranges) {
        replay = new Replay(replay.logId(), ranges);
        pursuit = new Pursuit();
        whole = false;
        wasReadAhead = false;
        isForIncoming = false;
    }
}
