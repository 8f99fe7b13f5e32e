package io.cleave.core.node.serve;

import io.cleave.core.archive.Archive;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.LinkedHashSet;
import java.util.Set;

/** Which topics must be kept from expiry, and what a change of settings must wait for because of that. */
public final class Keeping {
    /** A topic counts as fleeting if the cluster's retention is this many times its own. */
    private static final int FLEETING_SHARE = 4;

    private final OwnerState state;
    private final Set<Long> awaited = new LinkedHashSet<>();
    private boolean wantsGate;
    private long fleetingBytes;

    Keeping(OwnerState state) {
        this.state = state;
    }

    /** Below level 3 the cluster's retention limits a topic's own. Other settings show that this table is out of date. */
    public boolean mustKeep(TopicSettings settings) {
        Table table = state.table();
        long reclaimAgeMs =
                table.formatLevel() >= FormatLevel.THIRD ? table.logRetention().ageMs() : Retention.LONGEST.ageMs();
        return settings.outlive(reclaimAgeMs, table.retention().ageMs());
    }

    /** Whether expiry waits for owners' reports. If it doesn't, the lease holder is asked for that. */
    public boolean demandGate() {
        wantsGate = true;
        return state.table().rounds().gated();
    }

    public boolean wantsGate() {
        return wantsGate && !state.table().rounds().gated();
    }

    /** The hashes of the topics for whose securing an edit waits. The caller takes them out. */
    public Set<Long> awaited() {
        return awaited;
    }

    public long fleetingBytes() {
        return fleetingBytes;
    }

    boolean admits(TopicSettings settings) {
        return settings.version() == 0 || !mustKeep(settings) || demandGate();
    }

    /** For admitted settings. A topic without records has nothing to secure. It must then be written whole. */
    void configure(Topic topic, TopicSettings settings) {
        topic.configure(settings);
        if (topic.archive() == null && !topic.mayHaveRecords() && mustKeep(settings) && demandGate()) {
            topic.keepWith(Archive.empty(state.table().tableEpoch()));
        }
    }

    /** Whether the topic's settings are in force, so that an edit may be confirmed. */
    boolean honours(Topic topic) {
        if (topic.archive() != null || !mustKeep(topic.settings())) {
            return true;
        }
        awaited.add(topic.hash());
        return false;
    }

    void appended(TopicSettings settings, int bytes) {
        long defaultMs = state.table().retention().ageMs();
        if (settings.compacts() || settings.retentionMs(defaultMs) <= defaultMs / FLEETING_SHARE) {
            fleetingBytes += bytes;
        }
    }
}
