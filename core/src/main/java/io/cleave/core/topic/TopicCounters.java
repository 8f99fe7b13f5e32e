package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.topic.settings.RecordSizes;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import io.cleave.core.topic.settings.WaitingPeriod;
import org.jspecify.annotations.Nullable;

/** What a topic counts for compaction and for its {@code retention.bytes}. Most topics have none of this. */
final class TopicCounters {
    private static final int BASE_HEAP_BYTES = 56;

    /** Of records, for {@code min.compaction.lag.ms}. */
    WaitingPeriod lag = new WaitingPeriod();

    /** Of compacted records, for {@code delete.retention.ms}. */
    WaitingPeriod tombstones = new WaitingPeriod();

    RecordSizes sizes = new RecordSizes();

    /** Since when this owner has known of something to compact. It only delays a pass, so it isn't stored. */
    @Nullable
    Long dirtySinceNanos;

    /** How long this owner's last pass took. It isn't stored either. */
    int passMs;

    /** Whether an earlier owner may have known of it already, for any length of time. */
    boolean mayBeOverdue;

    static TopicCounters read(ByteReader in) {
        TopicCounters counters = new TopicCounters();
        counters.lag = WaitingPeriod.read(in);
        counters.tombstones = WaitingPeriod.read(in);
        counters.sizes = RecordSizes.read(in);
        counters.mayBeOverdue = true;
        return counters;
    }

    void writeTo(ByteWriter out) {
        lag.writeTo(out);
        tombstones.writeTo(out);
        sizes.writeTo(out);
    }

    /** What has waited for a shorter period hasn't waited for a longer one. */
    void configure(TopicSettings before, TopicSettings after) {
        if (after.retentionBytes() != before.retentionBytes()) {
            sizes.limitHasChanged();
        }
        if (after.valueOf(TopicSetting.MIN_COMPACTION_LAG_MS) > before.valueOf(TopicSetting.MIN_COMPACTION_LAG_MS)) {
            lag = new WaitingPeriod();
        }
        if (after.valueOf(TopicSetting.DELETE_RETENTION_MS) > before.valueOf(TopicSetting.DELETE_RETENTION_MS)) {
            tombstones = new WaitingPeriod();
        }
    }

    int heapBytes() {
        return BASE_HEAP_BYTES + lag.heapBytes() + tombstones.heapBytes() + sizes.heapBytes();
    }
}
