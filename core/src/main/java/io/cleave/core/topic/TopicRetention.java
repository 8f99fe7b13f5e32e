package io.cleave.core.topic;

import io.cleave.core.topic.settings.RecordAges;
import io.cleave.core.topic.settings.TopicSettings;

/** Moves a {@link Topic}'s start by its own limits of age and size. */
public final class TopicRetention {
    private TopicRetention() {}

    /** Says whether anything has changed. The topic must then be written whole. */
    public static boolean apply(Topic topic, long defaultMs, long nowNanos, long wallMillis) {
        // Expiry applies the cluster's retention to a topic that isn't kept.
        long retentionMs = topic.settings.retentionMs(topic.archive == null ? TopicSettings.UNLIMITED : defaultMs);
        boolean changed = topic.ages != null && retentionMs == TopicSettings.UNLIMITED;
        topic.ages = changed ? null : topic.ages;
        if (topic.mayHaveRecords() && retentionMs != TopicSettings.UNLIMITED) {
            RecordAges counted = topic.ages == null ? new RecordAges() : topic.ages;
            topic.ages = counted;
            changed = counted.count(topic.end, retentionMs, nowNanos, wallMillis);
            changed |= topic.deleteBefore(counted.expire(retentionMs));
        }
        long maxBytes = topic.settings.retentionBytes();
        if (topic.mayHaveRecords() && maxBytes != TopicSettings.UNLIMITED) {
            changed |= countSize(topic);
            long start = topic.counters().sizes.expire(topic.bytesAppended, maxBytes);
            // Less may be left of what was appended after a compacted offset.
            changed |=
                    (topic.archive == null || start >= topic.archive.cleaned().thinnedTo())
                            && topic.deleteBefore(start);
        }
        return changed;
    }

    /** For {@code retention.bytes}. Says whether it has noted the size. A note that isn't stored only keeps more. */
    public static boolean countSize(Topic topic) {
        long maxBytes = topic.settings.retentionBytes();
        return maxBytes != TopicSettings.UNLIMITED
                && topic.counters().sizes.count(topic.end, topic.bytesAppended, maxBytes);
    }

    /**
     * Moves the start back to the oldest record that the logs still have, if a misread size limit may have moved it. Nothing
     * holds a kept topic's deleted records. Says whether the start has moved. The topic must then be written whole.
     */
    public static boolean undelete(Topic topic) {
        if (topic.deletedBefore == 0 || topic.archive != null || !topic.settings.hasAmbiguousSizeLimit()) {
            return false;
        }
        topic.deletedBefore = 0;
        return true;
    }
}
