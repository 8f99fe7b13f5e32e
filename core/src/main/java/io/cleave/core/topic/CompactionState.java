package io.cleave.core.topic;

import io.cleave.core.archive.Archive;
import io.cleave.core.archive.Cleaned;
import io.cleave.core.topic.settings.TopicSetting;
import java.util.Map;
import java.util.Objects;

/** What compaction may remove from a compacted topic now, and whether that is worth a pass. */
public record CompactionState(Topic topic, Archive archive) {
    /** A pass leaves a copy of the topic on disk until its ledgers go. So those that only a time asks for are kept this rare. */
    private static final long TIMED_BYTES_PER_MS = 16;

    private static final long LEAST_WAIT_MS = 2000;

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
        Cleaned cleaned = archive.cleaned();
        if (cleaned.lastTombstone() >= tombstonesGoBefore()) {
            changed |= topic.counters()
                    .tombstones
                    .count(cleaned.to(), setting(TopicSetting.DELETE_RETENTION_MS), nowNanos, wallMillis);
        }
        return changed;
    }

    /** Whether a pass might remove anything. */
    public boolean hasWork() {
        return oldEnoughBefore() > dirtyFrom()
                || archive.cleaned().hasTombstoneBefore(Math.min(tombstonesGoBefore(), topic.stable() - 1));
    }

    /** @param leastDirtyBytes fewer are worth a pass only if {@code segment.bytes} or a time limit says so */
    public boolean isPassDue(long leastDirtyBytes, long nowNanos) {
        return hasWork() && (hasDoubled(leastDirtyBytes) || hasWaitedTooLong(nowNanos));
    }

    public void passBegins() {
        if (topic.countersIfAny() != null) {
            topic.counters().dirtySinceNanos = null;
        }
    }

    private boolean hasDoubled(long leastDirtyBytes) {
        long dirtyBytes = archive.cleaned().dirtyBytes()
                + archive.tailBytesFrom(topic.deletedBefore, topic.end, topic.bytesAppended);
        double shareOldEnough = (double) (oldEnoughBefore() - dirtyFrom()) / Math.max(1, topic.end - dirtyFrom());
        long cleanBytes = archive.bytes() - archive.cleaned().dirtyBytes();
        return shareOldEnough * dirtyBytes
                >= Math.max(cleanBytes, Math.min(leastDirtyBytes, setting(TopicSetting.SEGMENT_BYTES)));
    }

    private boolean hasWaitedTooLong(long nowNanos) {
        Map<TopicSetting, Long> given = topic.settings.values();
        if (!given.containsKey(TopicSetting.MAX_COMPACTION_LAG_MS) && !given.containsKey(TopicSetting.SEGMENT_MS)) {
            return false;
        }
        long since = Objects.requireNonNullElse(topic.counters().dirtySinceNanos, nowNanos);
        topic.counters().dirtySinceNanos = since;
        long askedMs = Math.min(setting(TopicSetting.MAX_COMPACTION_LAG_MS), setting(TopicSetting.SEGMENT_MS));
        return (nowNanos - since) / 1_000_000
                >= Math.max(askedMs, Math.max(LEAST_WAIT_MS, archive.bytes() / TIMED_BYTES_PER_MS));
    }

    private long dirtyFrom() {
        return Math.max(archive.cleaned().to(), topic.deletedBefore);
    }

    private long setting(TopicSetting setting) {
        return topic.settings.valueOf(setting);
    }
}
