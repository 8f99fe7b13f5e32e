package io.cleave.core.node.serve;

import io.cleave.core.archive.Archive;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.rewrite.RewritePlan;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.MemberRules;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Partitioning;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicRetention;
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

    public boolean mustKeep(TopicSettings settings) {
        return settings.outlive(reclaimAgeMs(), state.table().retention().ageMs());
    }

    public boolean mustKeep(Topic topic) {
        return topic.settings().outlive(reclaimAgeMs(), defaultRetentionMsOf(topic)) || stalledFeeds.include(topic);
    }

    public long retentionMsOf(Topic topic) {
        return topic.settings().retentionMs(defaultRetentionMsOf(topic));
    }

    /** Whether some topics without settings or an archive may need looking after. */
    public boolean concernsPlainTopics() {
        return mustKeep(TopicSettings.NONE) || MemberRules.of(state.table()).needUpkeep(reclaimAgeMs());
    }

    public boolean concerns(Topic topic) {
        return topic.needsUpkeep() || mustKeep(topic) || familySettingsOf(topic).hasRetention();
    }

    /**
     * What its owner trims it by if it has no {@code retention.ms}. Until a topic is secured its records age with their logs, and it
     * takes their ages from there. It does so too if securing fails, since no round then releases those logs.
     */
    long countedRetentionMsOf(Topic topic) {
        boolean isCounted = topic.archive() != null
                || (mustKeep(topic)
                        ? TopicRetention.hasAges(topic)
                        : familySettingsOf(topic).hasRetention());
        return isCounted ? defaultRetentionMsOf(topic) : TopicSettings.UNLIMITED;
    }

    /** For how long it may be empty, or {@link Family.Members#UNSET}. Its next life would lack any settings and further partitions. */
    long emptyLifeMsOf(Topic topic) {
        boolean isPlain = topic.settings().values().isEmpty()
                && topic.partition() == 0
                && topic.partitioning().equals(Partitioning.SINGLE);
        return isPlain ? familySettingsOf(topic).deleteEmptyAfterMs() : Family.Members.UNSET;
    }

    private long defaultRetentionMsOf(Topic topic) {
        return topic.settings().mayBeMember()
                ? MemberRules.of(state.table()).retentionMsOf(topic.name())
                : state.table().retention().ageMs();
    }

    private Family.Members familySettingsOf(Topic topic) {
        return topic.settings().mayBeMember()
                ? MemberRules.of(state.table()).settingsOf(topic.name())
                : Family.Members.NONE;
    }

    /** Below level 3 the cluster's retention limits a topic's own. Other settings show that this table is out of date. */
    private long reclaimAgeMs() {
        Table table = state.table();
        return table.formatLevel() >= FormatLevel.THIRD ? table.logRetention().ageMs() : Retention.LONGEST.ageMs();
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

    /** The next commit may change the cluster's or a family's retention, and this owner may hear of it at any later time. */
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
