package io.cleave.core.lifecycle;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * While the owner of a partition 0 is away, the lack of a partition 1 stands for "one partition, or no topic yet". That must not be said of a
 * topic that is being created with several, or a producer would put all its keys into partition 0. The node that would own partition 1
 * sees both, since it is asked for room before any such creation begins. It lets whichever comes first keep the other waiting.
 *
 * <p>All this is only in memory. A new owner of the range therefore vouches for nothing until unfinished creations have had time to reach it.
 */
public final class SecondPartitions {
    /** A client that was told of one partition has no leader for it. So it asks again within this time, which creates the topic. */
    private static final long VOUCHED_NANOS = Duration.ofSeconds(3).toNanos();

    /** The coordinator has just moved this range, and so can give a silent node's ranges to others well within this time. */
    private static final long IGNORANT_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long FOUNDING_EPOCH = 1;
    private static final int MAX_NOTES = 1 << 14;

    private static final class Note {
        long epoch;
        boolean isWanted;
        long vouchedUntilNanos = Long.MIN_VALUE;
    }

    /** The one that has gone unused for longest is first. */
    private final Map<Long, Note> byHash = new LinkedHashMap<>(16, 0.75f, true);

    private long forgotAtNanos = Long.MIN_VALUE;

    /** Somebody means to create the missing partition 1 at this hash. Returns whether it may go on now. */
    public boolean want(long hash, long nowNanos) {
        Note note = noteAt(hash, nowNanos);
        note.isWanted = true;
        return nowNanos >= note.vouchedUntilNanos;
    }

    /** Returns whether a client may be told that the topic has no partition 1. */
    public boolean vouch(long hash, long epoch, long adoptedAtNanos, long nowNanos) {
        Note known = byHash.get(hash);
        long sinceNanos = epoch == FOUNDING_EPOCH ? forgotAtNanos : Math.max(forgotAtNanos, adoptedAtNanos);
        boolean knowsEnough = (known != null && known.epoch == epoch) || sinceNanos <= nowNanos - IGNORANT_NANOS;
        if (!knowsEnough || (known != null && known.isWanted)) {
            return false;
        }
        noteAt(hash, nowNanos).vouchedUntilNanos = nowNanos + VOUCHED_NANOS;
        return true;
    }

    /** The partition existed, and is being deleted. */
    public void deleted(long hash, long epoch, long nowNanos) {
        noteAt(hash, nowNanos).epoch = epoch;
    }

    public void created(long hash) {
        byHash.remove(hash);
    }

    private Note noteAt(long hash, long nowNanos) {
        Note note = byHash.computeIfAbsent(hash, absent -> new Note());
        if (byHash.size() > MAX_NOTES) {
            Iterator<Note> oldest = byHash.values().iterator();
            forgotAtNanos = oldest.next().isWanted ? nowNanos : forgotAtNanos;
            oldest.remove();
        }
        return note;
    }
}
