package io.cleave.core.topic;

import io.cleave.core.archive.Archive;
import io.cleave.core.archive.Cleaned;
import io.cleave.core.topic.settings.RecordAges;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.WaitingPeriod;
import java.util.Map;
import java.util.Objects;

/** What compaction may remove from a compacted topic now, and whether that is worth a pass. */
public record CompactionState(Topic topic, Archive archive) {
    /** A pass may leave a copy of the topic on disk until its ledgers go. So timed ones are this rare, unless a budget pays. */
    private static final long TIMED_BYTES_PER_MS = 16;

    /** Each pass reads the whole partition, however little it writes. */
    private static final long READ_BYTES_PER_MS = 16 << 10;

    private static final long LEAST_WAIT_MS = 2000;

    /** A record that has just missed a pass waits for that one and for its own, which may be slower. */
    private static final int PASSES_ALLOWED_FOR = 3;

    /** For an owner to notice that there is work, and then that it is due. */
    private static final long NOTICING_MS = 400;

    /** Records from this offset on may be undecided, beyond a cursor, or younger than {@code min.compaction.lag.ms}. */
    public long oldEnoughBefore() {
        CarrierCursor cursor = topic.cursor();
        long settled = cursor == null ? topic.stable() : Math.min(topic.stable(), cursor.deliveredTo());
        if (setting(TopicSetting.MIN_COMPACTION_LAG_MS) == 0) {
            return settled;
        }
        return topic.countersIfAny() == null
                ? 0
                : Math.min(settled, topic.counters().lag.overBefore());
    }

    public long tombstonesGoBefore() {
        return topic.countersIfAny() == null ? 0 : topic.counters().tombstones.overBefore();
    }

    /** Says whether anything has changed. The topic must then be written whole. */
    public boolean countAges(long nowNanos, long wallMillis) {
        long lagMs = setting(TopicSetting.MIN_COMPACTION_LAG_MS);
        boolean changed = lagMs > 0 && topic.counters().lag.count(topic.end, lagMs, nowNanos, wallMillis);
        if (hasMaxLag() && topic.countersIfAny() == null) {
            // Stored counters tell the next owner that it isn't the first.
            topic.counters();
            changed = true;
        }
        Cleaned cleaned = archive.cleaned();
        if (cleaned.lastTombstone() >= tombstonesGoBefore()) {
            changed |= topic.counters()
                    .tombstones
                    .count(cleaned.to(), setting(TopicSetting.DELETE_RETENTION_MS), nowNanos, wallMillis);
        }
        return changed;
    }

    /** Call it before the archive is replaced. If older values are back, their tombstones must wait for another pass. */
    public void prepareFor(Archive next) {
        if (next.cleaned().to() < archive.cleaned().to() && topic.countersIfAny() != null) {
            topic.counters().tombstones = new WaitingPeriod();
        }
    }

    /** Whether a pass might remove anything. */
    public boolean hasWork() {
        return oldEnoughBefore() > dirtyFrom()
                || archive.cleaned().hasTombstoneBefore(Math.min(tombstonesGoBefore(), topic.stable() - 1));
    }

    /**
     * @param leastDirtyBytes fewer are worth a pass only if {@code segment.bytes} or a time limit says so
     * @param hasBudget whether the owner can afford a pass that {@link #needsBudget}
     */
    public boolean isPassDue(long leastDirtyBytes, boolean hasBudget, long nowNanos) {
        if (!hasWork()) {
            endWait();
            return false;
        }
        return hasDoubled(leastDirtyBytes) || hasWaitedTooLong(hasBudget, nowNanos);
    }

    /** Whether {@code max.compaction.lag.ms} asks for passes more often than the topic's size makes them cheap. */
    public boolean needsBudget() {
        return longestWaitMs() < cheapWaitMs() && cheapWaitMs() > LEAST_WAIT_MS;
    }

    public void endWait() {
        if (topic.countersIfAny() != null) {
            topic.counters().dirtySinceNanos = null;
            topic.counters().mayBeOverdue = false;
        }
    }

    public void passTook(long nanos) {
        if (hasMaxLag()) {
            topic.counters().passMs = (int) Math.min(Integer.MAX_VALUE, nanos / 1_000_000);
        }
    }

    public boolean hasDoubled(long leastDirtyBytes) {
        long dirtyBytes = archive.cleaned().dirtyBytes()
                + archive.tailBytesFrom(topic.deletedBefore, topic.end, topic.bytesAppended);
        double shareOldEnough = (double) (oldEnoughBefore() - dirtyFrom()) / Math.max(1, topic.end - dirtyFrom());
        long cleanBytes = archive.bytes() - archive.cleaned().dirtyBytes();
        return shareOldEnough * dirtyBytes
                >= Math.max(cleanBytes, Math.min(leastDirtyBytes, setting(TopicSetting.SEGMENT_BYTES)));
    }

    private boolean hasWaitedTooLong(boolean hasBudget, long nowNanos) {
        Map<TopicSetting, Long> given = topic.settings.values();
        if (!given.containsKey(TopicSetting.MAX_COMPACTION_LAG_MS) && !given.containsKey(TopicSetting.SEGMENT_MS)) {
            return false;
        }
        long since = Objects.requireNonNullElse(topic.counters().dirtySinceNanos, nowNanos);
        topic.counters().dirtySinceNanos = since;
        long waitedMs = (nowNanos - since) / 1_000_000;
        long lagMs = hasMaxLag() && topic.counters().mayBeOverdue ? 0 : longestWaitMs();
        long leastMs = hasBudget ? Math.max(LEAST_WAIT_MS, archive.bytes() / READ_BYTES_PER_MS) : cheapWaitMs();
        return waitedMs >= Math.max(lagMs, leastMs)
                || waitedMs >= Math.max(setting(TopicSetting.SEGMENT_MS), cheapWaitMs());
    }

    /** What is left of {@code max.compaction.lag.ms} once a record has had its shortest lag, if its pass is to end in time. */
    private long longestWaitMs() {
        if (!hasMaxLag()) {
            return Long.MAX_VALUE;
        }
        long measuredMs = topic.countersIfAny() == null ? 0 : topic.counters().passMs;
        long passesMs = Math.max(PASSES_ALLOWED_FOR * measuredMs, archive.bytes() / READ_BYTES_PER_MS);
        long leftMs = setting(TopicSetting.MAX_COMPACTION_LAG_MS)
                - RecordAges.latestEndMs(setting(TopicSetting.MIN_COMPACTION_LAG_MS));
        return Math.max(0, Math.max(0, leftMs) - passesMs - NOTICING_MS);
    }

    private long cheapWaitMs() {
        return Math.max(LEAST_WAIT_MS, archive.bytes() / TIMED_BYTES_PER_MS);
    }

    private boolean hasMaxLag() {
        return setting(TopicSetting.MAX_COMPACTION_LAG_MS) < Long.MAX_VALUE;
    }

    private long dirtyFrom() {
        return Math.max(archive.cleaned().to(), topic.deletedBefore);
    }

    private long setting(TopicSetting setting) {
        return topic.settings.valueOf(setting);
    }
}
