package io.cleave.core.topic;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.settings.RecordAges;
import io.cleave.core.topic.settings.RecordSizes;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.function.LongUnaryOperator;

/** Moves a {@link Topic}'s start by its own limits of age and size. */
public final class TopicRetention {
    private TopicRetention() {}

    /**
     * Says whether anything has changed. The topic must then be written whole.
     *
     * @param defaultMs for a topic without a retention of its own
     */
    public static boolean apply(Topic topic, long defaultMs, long nowNanos, long wallMillis) {
        long retentionMs = topic.settings.retentionMs(defaultMs);
        boolean changed = topic.ages != null && retentionMs == TopicSettings.UNLIMITED;
        topic.ages = changed ? null : topic.ages;
        if (topic.mayHaveRecords() && retentionMs != TopicSettings.UNLIMITED) {
            RecordAges counted = topic.ages == null ? new RecordAges() : topic.ages;
            topic.ages = counted;
            changed = counted.count(topic.end, retentionMs, nowNanos, wallMillis);
            // A mark from when the topic was empty goes without moving the start.
            changed |= counted.haveAllReached(0, retentionMs);
            changed |= topic.deleteBefore(counted.expire(retentionMs));
        }
        long maxBytes = topic.settings.retentionBytes();
        if (topic.mayHaveRecords() && maxBytes != TopicSettings.UNLIMITED) {
            changed |= countSize(topic);
            RecordSizes sizes = topic.counters().sizes;
            changed |= topic.deleteBefore(sizes.startFor(
                    topic.bytesAppended,
                    maxBytes,
                    topic.archive == null ? 0 : topic.archive.cleaned().thinnedTo()));
            sizes.forgetBefore(topic.deletedBefore);
        }
        return changed;
    }

    /**
     * For a topic without records. Its ages then count how long that has been so, and begin again when its start next moves. Says
     * whether anything has changed. The topic must then be written whole.
     *
     * @param limitMs 0 if that doesn't matter
     */
    public static boolean countEmptiness(Topic topic, long limitMs, long nowNanos, long wallMillis) {
        RecordAges ages = topic.ages;
        if (limitMs == 0) {
            topic.ages = null;
            return ages != null;
        }
        RecordAges counted = ages == null ? new RecordAges() : ages;
        topic.ages = counted;
        return !hasBeenEmptyFor(topic, limitMs) && counted.count(topic.end, limitMs, nowNanos, wallMillis);
    }

    public static boolean hasBeenEmptyFor(Topic topic, long limitMs) {
        return !topic.mayHaveRecords() && topic.ages != null && topic.ages.haveAllReached(topic.end, limitMs);
    }

    /** As {@link RecordAges#asTheyStand}. */
    public static LongUnaryOperator agesOf(Topic topic) {
        return topic.ages == null ? offset -> 0 : topic.ages.asTheyStand();
    }

    /** For {@code retention.bytes}. Says whether it has noted the size. */
    static boolean countSize(Topic topic) {
        long maxBytes = topic.settings.retentionBytes();
        return maxBytes != TopicSettings.UNLIMITED
                && topic.counters().sizes.count(topic.end, topic.bytesAppended, maxBytes);
    }

    /** For a topic whose records have so far aged with their logs. It must then be written whole. */
    public static void takeOverAges(Topic topic, RecordAges ages, long nowNanos) {
        if (topic.mayHaveRecords() && !topic.settings.hasOwnRetention()) {
            RecordAges counted = topic.ages == null ? new RecordAges() : topic.ages;
            counted.learn(ages, nowNanos);
            topic.ages = counted;
        }
    }

    public static boolean hasAges(Topic topic) {
        return topic.ages != null;
    }

    /**
     * A deletion to the end may be one that the network has held up, and then takes more than was meant. So it can be undone until
     * the start moves again, or somebody deletes up to an offset. Says whether anything has changed. The topic must then be written whole.
     */
    public static boolean delete(Topic topic, RecordDeletion deletion, int formatLevel) {
        long start = topic.deletedBefore;
        long offset = deletion.beforeOffset();
        boolean isUndoable = deletion.isToTheEnd()
                && mayBeSecuredAnew(topic)
                && formatLevel >= (topic.archive == null ? FormatLevel.SIXTH : FormatLevel.NINTH);
        if (topic.deleteBefore(offset)) {
            topic.rare = topic.rare.withEmptiedFrom(isUndoable ? start : -1);
            return true;
        }
        long emptiedFrom = topic.rare.emptiedFrom();
        if (deletion.isToTheEnd() || emptiedFrom < 0 || offset <= emptiedFrom || offset > start) {
            return false;
        }
        topic.rare = topic.rare.withEmptiedFrom(offset < start ? offset : -1);
        return true;
    }

    /** Its index leads to the batches as they were appended, which may have records that compaction has removed. */
    private static boolean mayBeSecuredAnew(Topic topic) {
        return topic.archive == null
                || (!topic.settings.compacts()
                        && topic.settings.mayBeMember()
                        && topic.archive.cleaned().thinnedTo() == 0);
    }

    /**
     * Says whether the start has moved back. The topic must then be written whole. A kept topic gets back what the logs still have,
     * and is secured anew.
     */
    public static boolean undoEmptying(Topic topic) {
        if (topic.rare.emptiedFrom() < 0 || !mayBeSecuredAnew(topic) || !topic.canDoWithoutArchive()) {
            return false;
        }
        topic.archive = null;
        topic.deletedBefore = topic.rare.emptiedFrom();
        topic.rare = topic.rare.withCounters(null).withEmptiedFrom(-1);
        return true;
    }

    /**
     * Moves the start back to the oldest record that the logs still have, if a misread size limit may have moved it. A kept topic is
     * then secured anew, as if it had just become kept. That takes an index which leads to all of its live records. Says whether the
     * start has moved. The topic must then be written whole.
     */
    public static boolean undelete(Topic topic) {
        if (topic.deletedBefore == 0 || !topic.canDoWithoutArchive() || !topic.settings.hasAmbiguousSizeLimit()) {
            return false;
        }
        topic.archive = null;
        topic.rare = topic.rare.withCounters(null).withEmptiedFrom(-1);
        topic.deletedBefore = 0;
        return true;
    }
}
