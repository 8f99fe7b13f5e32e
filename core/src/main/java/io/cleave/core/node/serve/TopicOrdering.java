package io.cleave.core.node.serve;

import io.cleave.core.Clock;
import io.cleave.core.node.state.ClusterUptime;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ordering.Asker;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.Change;
import io.cleave.core.ordering.Change.Kind;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.ordering.Effect;
import io.cleave.core.ordering.Entry;
import io.cleave.core.ordering.LateRule;
import io.cleave.core.ordering.OwnerClock;
import io.cleave.core.ordering.Subjects;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Puts clients' changes to topics before the {@link LateRule}, and notes those that pass with the topic or its tombstone. */
public final class TopicOrdering {
    /** In place of an edit's value. No setting can have it. */
    private static final long REMOVED = Long.MIN_VALUE;

    private final OwnerState state;
    private final TopicStore store;
    private final ClusterUptime uptime;
    private final Clock clock;

    public TopicOrdering(OwnerState state, TopicStore store, ClusterUptime uptime, Clock clock) {
        this.state = state;
        this.store = store;
        this.uptime = uptime;
        this.clock = clock;
    }

    /** @param topic the one that the order has found */
    TopicResult order(TopicOrder order, @Nullable Topic topic, Supplier<TopicResult> perform) {
        Asker asker = order.asker();
        boolean acts = order.isChangeForClient();
        // Until it acts, a creation that finds no topic has told its client nothing.
        if (asker == null || (asker.purpose() == Kind.CREATION && topic == null && !acts)) {
            return perform.get();
        }
        Effect effect = effectOf(order, topic);
        boolean isDated = asker.knowsClockOf(state.self.logId());
        if (acts && effect != Effect.NONE && !isDated) {
            return new TopicResult(Outcome.NEEDS_TICKET, null, order.token(), order.settings());
        }
        Attempt attempt = asker.atOwner(state.self.logId(), clock.nanos());
        LateRule rule = ruleFor(order.partition().hash(), attempt, LateRule.Sender.TO_ANY_NODE);
        List<Change> changes =
                asker.purpose() == Kind.EDIT ? changesIn(order.edit()) : List.of(Change.of(asker.purpose()));
        Outcome verdict = verdictOn(changes, effect, rule);
        if (verdict != Outcome.OK) {
            return TopicResult.of(verdict);
        }
        List<Entry> entries = changes.stream()
                .map(change -> isDated
                        ? rule.record().entryFor(change, attempt, rule.tenure())
                        : rule.record().undatedEntryFor(change, attempt, rule.tenure()))
                .toList();
        if (order.action() == TopicAction.CONFIGURE && acts && topic != null) {
            // Edits count in the order of their tickets, so each keeps the place that it got with its ticket.
            entries.forEach(rule.record()::dropWhatIsImpliedBy);
            return perform.get();
        }
        return noting(order.partition(), rule, entries, topic == null && asker.purpose() != Kind.CREATION, perform);
    }

    TopicStateResult trim(RecordDeletion deletion, @Nullable Topic topic, Supplier<TopicStateResult> perform) {
        Attempt attempt = deletion.attempt();
        if (attempt == null) {
            return perform.get();
        }
        LateRule rule = ruleFor(deletion.partition().hash(), attempt, LateRule.Sender.TO_OWNER);
        Change trim = Change.of(Kind.TRIM);
        Effect effect = deletion.isToTheEnd() ? Effect.DESTROYS : Effect.FOR_ONE_LIFE;
        boolean acts = topic != null && topic.hasRecordsToDeleteBefore(deletion.beforeOffset());
        Outcome verdict = verdictOn(List.of(trim), acts ? effect : Effect.NONE, rule);
        if (verdict != Outcome.OK) {
            return new TopicStateResult(verdict, null);
        }
        Entry entry = rule.record().entryFor(trim, attempt, rule.tenure());
        boolean isMissing =
                topic == null || deletion.beforeOffset() > topic.view().end();
        return noting(deletion.partition(), rule, List.of(entry), isMissing, perform);
    }

    /** As the answer leaves, so that the wait for the log doesn't count as the message's delay. */
    TopicResult dated(TopicOrder order, TopicResult result) {
        boolean isLookUp = order.action() == TopicAction.CHECK && result.outcome() == Outcome.OK;
        if (order.asker() == null && !isLookUp) {
            return result;
        }
        long endedAt = result.clock().endedAtNanos();
        return order.asker() == null && endedAt == Tenure.NEVER
                ? result
                : result.with(new OwnerClock(state.self.logId(), clock.nanos(), endedAt));
    }

    /** A commit's node asks that, since the commit may have been meant for the earlier topic. */
    TopicResult withLastDeletion(Topic topic, TopicResult result) {
        long endedAt = topic.hasChanges() ? store.recordAt(topic.hash()).lastDateOf(Kind.ENDED) : Tenure.NEVER;
        long endedBy = Math.max(endedAt, state.tenures.unrecordedDeletionsUntilNanos(topic.hash()));
        return endedBy == Tenure.NEVER ? result : result.with(new OwnerClock(0, 0, endedBy));
    }

    /** An owner that can't tell yet has the gateway ask again. */
    private Outcome verdictOn(List<Change> changes, Effect effect, LateRule rule) {
        if (changes.stream().anyMatch(change -> rule.isLate(change, effect))) {
            return Outcome.LATE;
        }
        if (changes.stream().noneMatch(change -> rule.hasOutlastedAllNodes(change, effect, uptime.sinceNanos()))) {
            return Outcome.OK;
        }
        return uptime.isSettled() ? Outcome.LATE : Outcome.NOT_OWNER;
    }

    private static Effect effectOf(TopicOrder order, @Nullable Topic topic) {
        return switch (order.action()) {
            case CREATE -> topic == null ? Effect.FOR_ONE_LIFE : Effect.NONE;
            case GROW -> topic == null ? Effect.NONE : Effect.FOR_ONE_LIFE;
            case CONFIGURE -> topic == null ? Effect.NONE : Effect.OVERWRITES;
            // The controller orders deletions among themselves.
            case CHECK, DELETE, PREPARE_PARTITION, CREATE_PARTITION -> Effect.NONE;
        };
    }

    private static List<Change> changesIn(SettingsEdit edit) {
        List<Change> changes = new ArrayList<>();
        Set<TopicSetting> removed = EnumSet.noneOf(TopicSetting.class);
        for (TopicSetting setting : TopicSetting.values()) {
            Long value = edit.given().get(setting);
            if (value != null) {
                changes.add(new Change(Kind.EDIT, Subjects.of(LongStream.of(setting.ordinal())), value));
            } else if (edit.removed().contains(setting)) {
                removed.add(setting);
            }
        }
        if (!removed.isEmpty()) {
            changes.add(new Change(Kind.EDIT, Subjects.of(removed.stream().mapToLong(Enum::ordinal)), REMOVED));
        }
        return changes;
    }

    private LateRule ruleFor(long hash, Attempt attempt, LateRule.Sender sender) {
        ChangeRecord record = store.recordAt(hash);
        return new LateRule(record, state.tenures.of(hash, attempt, clock.nanos()), attempt, sender, Tenure.NEVER);
    }

    /** The entries go into the log with what the change writes, or by themselves if it writes nothing. */
    private <R> R noting(
            PartitionRef partition, LateRule rule, List<Entry> entries, boolean isMissing, Supplier<R> perform) {
        Topic holder = holderOf(partition);
        if (holder == null || entries.isEmpty()) {
            return perform.get();
        }
        ChangeRecord record = rule.record();
        List<Entry> noted = new ArrayList<>(entries);
        if (isMissing) {
            noted.add(record.entryFor(Kind.MISSING));
        }
        int maxEntries = store.maxChangesOf(holder);
        noted.forEach(entry -> record.add(entry, maxEntries));
        boolean isNewTombstone = state.topics.item(partition.hash()) == null;
        holder.keepChanges(record);
        state.topics.put(holder, state.log.stamp());
        long loggedBefore = store.bytesLogged();
        R result = perform.get();
        if (store.bytesLogged() != loggedBefore) {
            return result;
        }
        if (isNewTombstone && !store.hasRoomForTombstone()) {
            state.topics.remove(partition.hash());
            state.tenures.dropUnlogged(record, clock.nanos());
        } else {
            store.storeChanges(holder, noted, maxEntries);
        }
        return result;
    }

    /** Null if the hash is another item's, or an id has been asked for that nothing has. */
    private @Nullable Topic holderOf(PartitionRef partition) {
        RingItem item = state.topics.item(partition.hash());
        if (item instanceof Topic topic
                && (topic.isDeleted() || !partition.hasName() || Objects.equals(topic.name(), partition.topic()))) {
            return topic;
        }
        return partition.hasName() && store.isVacant(partition.hash())
                ? Topic.created(partition.inLife(1)).tombstone()
                : null;
    }
}
