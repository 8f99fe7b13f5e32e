package io.cleave.lab.check;

import io.cleave.core.load.Load;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.Entry.Fate;
import org.jspecify.annotations.Nullable;

/** Everything known about one append. There are millions at a time, so it is plain fields. */
final class AppendHistory {
    static final long NOWHERE = -1;
    static final long NEVER = Long.MAX_VALUE;
    static final int UNKNOWN_WRITER = -1;

    final long number;
    final int writer;
    final int bytes;
    final long dueAt;
    final long sentAt;

    long firstAttemptAt = NEVER;

    /** When the first attempt that wasn't refused was sent. Nothing can have been stored before that. */
    long storableAt = NEVER;

    @Nullable
    Fate fate;

    long answeredAt = NEVER;
    long acknowledgedOffset = NOWHERE;

    /** Where and when a tail or a replay first saw it. */
    long seenOffset = NOWHERE;

    long seenAt = NEVER;
    /** How many live readers got it. */
    int deliveries;

    /** How many of those got it first in their read of its topic. */
    int readsBegun;

    boolean beginsBatch = true;

    long readBackOffset = NOWHERE;

    AppendHistory(long number, int writer, int bytes, long dueAt, long sentAt) {
        this.bytes = bytes;
        this.number = number;
        this.writer = writer;
        this.dueAt = dueAt;
        this.sentAt = sentAt;
    }

    Load load() {
        return new Load(1, 1, bytes, (double) deliveries * bytes, deliveries, 0);
    }

    /** What it adds to its owner's load, in which records that travel together are one batch or one read. */
    double cost() {
        return new Load(1, beginsBatch ? 1 : 0, bytes, (double) deliveries * bytes, readsBegun, 0).total();
    }

    boolean isAcknowledged() {
        return fate == Fate.STORED;
    }

    /** From when on some client knew that it is stored. */
    long knownAt() {
        return Math.min(isAcknowledged() ? answeredAt : NEVER, seenAt);
    }

    /** The offset that clients were given while traffic ran. */
    long knownOffset() {
        return acknowledgedOffset != NOWHERE ? acknowledgedOffset : seenOffset;
    }

    int life() {
        return (int) (number / Entry.NUMBERS_PER_LIFE);
    }
}
