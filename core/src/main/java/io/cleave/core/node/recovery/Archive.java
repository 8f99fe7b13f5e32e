package io.cleave.core.node.recovery;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** All that a {@link ReplayCache} knows of one log. */
final class Archive {
    /** Belongs to the background while it is being read. */
    Replay replay;

    Pursuit pursuit = new Pursuit();

    /** The ranges that the replay has, and that are on their way here from its live writer. */
    final Map<HashRange, ReplayCache.Need> needs = new HashMap<>();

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

    Archive(Incarnation writer) {
        replay = new Replay(writer.logId(), List.of());
    }

    /** A replay that ran ahead for long has counted what it gave up once for each checkpoint. */
    boolean isWorthRepeatingFor(HashRange range) {
        long lacking = replay.limit.lackingBytes(range);
        return lacking > 0 && (wasReadAhead || replay.limit.hasRoomFor(lacking));
    }

    void restartWith(List<HashRange> ranges) {
        replay = new Replay(replay.logId(), ranges);
        pursuit = new Pursuit();
        needs.clear();
        whole = false;
        wasReadAhead = false;
        isForIncoming = false;
    }
}
