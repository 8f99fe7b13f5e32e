package io.cleave.core.node.serve;

import io.cleave.core.archive.Archive;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.rewrite.RewritePlan;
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

    public final StalledFeeds stalledFeeds;

    private final OwnerState state;
    private final Set<Long> awaited = new LinkedHashSet<>();
    private boolean wantsGate;
    private long fleetingBytes;
    private long polledVersion = -1;

    Keeping(OwnerState state) {
        this.state = state;
        stalledFeeds = new StalledFeeds(state);
    }

    /** Below level 3 the cluster's retention limits a topic's own. Other settings show that this table is out of date. */
    public boolean mustKeep(TopicSettings settings) {
        Table table = state.table();
        long reclaimAgeMs =
                table.formatLevel() >= FormatLevel.THIRD ? table.logRetention().ageMs() : Retention.LONGEST.ageMs();
        return settings.outlive(reclaimAgeMs, table.retention().ageMs());
    }

    public boolean mustKeep(Topic topic) {
        return mustKeep(topic.settings()) || stalledFeeds.include(topic);
    }

    /** A feed that is kept only for its receipts outlives no retention, so a backup needn't heed it. But it does outlive a size limit. */
    public boolean mayBeKeptForReaders(Topic topic) {
        return !topic.settings().isFeed()
                || mustKeep(topic.settings())
                || state.table().retention().limitsSize();
    }

    public RewritePlan.Standing standingOf(Topic topic) {
        return RewritePlan.Standing.of(topic, state.table().tableEpoch(), mustKeep(topic));
    }

    /** Whether expiry waits for owners' reports. If it doesn't, the lease holder is asked for that. */
    public boolean demandGate() {
        wantsGate = true;
        return state.table().rounds().gated();
    }

    public boolean wantsGate() {
        return wantsGate && !state.table().rounds().gated();
    }

    /** The next commit may change the cluster's retention, and this owner may hear of it at any later time. */
    public void expectNewRetention() {
        polledVersion = state.table().version();
    }

    public boolean retentionMayHaveChanged() {
        return polledVersion == state.table().version();
    }

    /** The hashes of the topics for whose securing an edit waits. The caller takes them out. */
    public Set<Long> awaited() {
        return awaited;
    }

    public long fleetingBytes() {
        return fleetingBytes;
    }

    /** Only for settings that are about to be recorded, since it may have the gate turned on for good. */
    boolean admits(TopicSettings settings) {
        if (retentionMayHaveChanged()
                && settings.retentionMs(0) > 0
                && !state.table().rounds().gated()) {
            return false;
        }
        return settings.version() == 0 || !mustKeep(settings) || demandGate();
    }

    /** For admitted settings. A topic without records has nothing to secure. It must then be written whole. */
    void configure(Topic topic, TopicSettings settings) {
        topic.configure(settings);
        if (standingOf(topic) == RewritePlan.Standing.NEW && topic.heldFrom() == topic.end() && demandGate()) {
            topic.keepWith(Archive.empty(state.table().tableEpoch()));
        }
    }

    /** Whether the topic's settings are in force, so that an edit may be confirmed. */
    boolean honours(Topic topic) {
        if (standingOf(topic) != RewritePlan.Standing.NEW) {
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
