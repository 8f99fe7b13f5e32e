package io.cleave.core.group;

import io.cleave.core.group.GroupChange.PutOffset;
import io.cleave.core.group.GroupChange.RemoveOffset;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.Change;
import io.cleave.core.ordering.Change.Kind;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.ordering.Effect;
import io.cleave.core.ordering.Entry;
import io.cleave.core.ordering.LateRule;
import io.cleave.core.ordering.Subjects;
import io.cleave.core.ordering.Tenure;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts one change to a group before the {@link LateRule}, and notes it with the group or its member if it passes. */
final class GroupOrdering {
    private static final long FNV_BASIS = 0xcbf29ce484222325L;
    private static final long FNV_PRIME = 0x100000001b3L;

    private final GroupEditor editor;
    private final Group group;
    private final ClientsChange<?> asked;
    private final Tenure tenure;
    private final Predicate<GroupRequest.CommitOffsets> passesFence;

    GroupOrdering(
            GroupEditor editor,
            ClientsChange<?> asked,
            Tenure tenure,
            Predicate<GroupRequest.CommitOffsets> passesFence) {
        this.passesFence = passesFence;
        this.editor = editor;
        this.asked = asked;
        this.tenure = tenure;
        group = editor.group;
    }

    void unlessLate(Runnable serve, Runnable refuse) {
        boolean isServed = true;
        if (asked.request() instanceof GroupRequest.CommitOffsets commit) {
            isServed = commit(commit, serve);
        } else if (asked.request() instanceof GroupRequest.CommitInTransaction commit) {
            isServed = commitInTransaction(commit, serve);
        } else if (asked.request() instanceof GroupRequest.Join join) {
            isServed = join(join.sender(), serve);
        } else if (asked.request() instanceof ConsumerBeat beat && beat.needsOrdering()) {
            isServed = beat(beat.sender(), serve);
        } else if (asked.request() instanceof GroupRequest.Leave leave) {
            isServed = leave(leave.members(), serve);
        } else if (asked.request() instanceof GroupRequest.DeleteOffsets deletion
                && !deletion.keys().isEmpty()) {
            boolean deletes = deletion.keys().stream()
                    .anyMatch(key -> group.offsets().containsKey(key)
                            || group.pending().keys().contains(key));
            isServed = takeAway(changeTo(deletion.keys()), deletes, serve);
        } else if (asked.request() instanceof GroupRequest.Delete) {
            isServed = takeAway(Change.of(Kind.DELETION), editor.exists && group.state() == GroupState.EMPTY, serve);
        } else {
            serve.run();
        }
        if (!isServed) {
            refuse.run();
        }
    }

    private boolean commit(GroupRequest.CommitOffsets commit, Runnable serve) {
        String memberId = commit.sender().memberId();
        boolean isMember = !memberId.isEmpty();
        List<OffsetKey> keys = Stream.concat(commit.offsets().keySet().stream(), asked.missing().stream())
                .toList();
        if (keys.isEmpty() || (isMember && !passesFence.test(commit))) {
            serve.run();
            return true;
        }
        long notBeforeNanos = group.hasRoster() ? Tenure.NEVER : editor.generationBeganAtNanos;
        LateRule rule = isMember ? ruleFor(memberId, notBeforeNanos) : ruleForOthers();
        Change change = isMember ? Change.of(Kind.OFFSETS) : changeTo(keys);
        Effect effect = commit.offsets().entrySet().stream()
                .map(each -> effectOf(each.getKey(), each.getValue()))
                .max(Comparator.naturalOrder())
                .orElse(Effect.NONE);
        boolean followsItsOwn = rule.record().wasLastChangedOver(rule.attempt().connection(), change);
        boolean mayMeanOldLife = mayBeForDeletedTopic(commit.offsets(), rule, followsItsOwn);
        boolean suitsAnyLife =
                isMember && commit.offsets().values().stream().allMatch(CommittedOffset::isStartingPointAtZero);
        if (rule.isLate(change, isMember && mayReviveAnOffset(commit, rule) ? Effect.DESTROYS : effect)
                || (!isMember && effect != Effect.NONE && mayBeOvertakenUnrecorded(commit, rule))
                || (mayMeanOldLife && !suitsAnyLife)
                || mayReplaceALaterLife(commit.offsets())) {
            return false;
        }
        serve.run();
        if (isMember && group.member(memberId) == null) {
            // It has been sent back to where its group began.
            return true;
        }
        if (mayMeanOldLife) {
            commit.offsets().keySet().forEach(this::keepStartOfNewLife);
        } else if (!isMember) {
            editor.committers.note(
                    commit.offsets().keySet(),
                    rule.attempt().connection(),
                    tenure.nowNanos(),
                    group.offsets().keySet());
        }
        boolean isStored = hasChangedOffsets();
        boolean isPutOff = !asked.missing().isEmpty() || (!isMember && !isStored && effect != Effect.NONE);
        Kind event = isPutOff ? Kind.MISSING : null;
        boolean rewinds = isStored && effect == Effect.DESTROYS;
        // An idle member's commits needn't fill the log.
        if (!isMember || effect != Effect.NONE || isPutOff || !followsItsOwn) {
            note(memberId, rule, change, rewinds ? Kind.REWOUND : event);
        }
        if (isMember && rewinds && group.changes() != null) {
            add(GroupRecords.OTHERS, recordOf(GroupRecords.OTHERS).entryFor(Kind.REWOUND));
        }
        return true;
    }

    /** A full record has forgotten which partitions its client has committed since. */
    private boolean mayBeOvertakenUnrecorded(GroupRequest.CommitOffsets commit, LateRule rule) {
        return rule.hasForgottenItsClientsChanges()
                && editor.committers.mayHaveOvertaken(
                        commit.offsets().keySet().stream()
                                .filter(group.offsets()::containsKey)
                                .toList(),
                        rule);
    }

    private void keepStartOfNewLife(OffsetKey key) {
        PutOffset stored = group.offsets().get(key);
        if (stored != null && stored.committed().isStartingPointAtZero() && editor.room.forCommits()) {
            editor.apply(new PutOffset(key, stored.committed().asStartOfNewLife(), stored.atMinute()));
        }
    }

    /**
     * Only its own producer can have gone on since it was sent. A large group's commits overflow the record, so a mere doubt refuses only one that would take an offset back.
     */
    private boolean commitInTransaction(GroupRequest.CommitInTransaction commit, Runnable serve) {
        LateRule rule = new LateRule(
                recordOf(GroupRecords.OTHERS),
                tenure,
                asked.attempt().by(commit.transaction().coordinator()),
                LateRule.Sender.MEMBER,
                Tenure.NEVER);
        Change change = Change.of(Kind.OFFSETS);
        boolean rewinds = commit.offsets().entrySet().stream().anyMatch(each -> {
            PutOffset pending = group.pending().valueOf(commit.producer(), each.getKey());
            return pending == null
                    ? effectOf(each.getKey(), each.getValue()) == Effect.DESTROYS
                    : pending.committed().offset() > each.getValue().offset();
        });
        if ((rewinds ? rule.isLate(change, Effect.DESTROYS) : rule.wasRepeated(change))
                || mayBeForDeletedTopic(commit.offsets(), rule, true)
                || mayReplaceALaterLife(commit.offsets())) {
            return false;
        }
        serve.run();
        note(GroupRecords.OTHERS, rule, change, null);
        return true;
    }

    /** A member's own record doesn't show that somebody else has deleted an offset. */
    private boolean mayReviveAnOffset(GroupRequest.CommitOffsets commit, LateRule rule) {
        return group.changes() != null
                && !group.offsets().keySet().containsAll(commit.offsets().keySet())
                && rule.mayFollow(recordOf(GroupRecords.OTHERS).lastDateOf(Kind.REWOUND));
    }

    /** A commit names its topics only by name, so this needs no sign that its client has gone on. */
    private boolean mayBeForDeletedTopic(
            Map<OffsetKey, CommittedOffset> offsets, LateRule rule, boolean followsItsOwn) {
        Set<String> doubted = new HashSet<>();
        asked.topicsEndedBy().forEach((topic, endedBy) -> {
            if (rule.mayFollow(endedBy)) {
                doubted.add(topic);
            }
        });
        // A deletion looks more recent after its topic's failover. That is no reason to doubt a connection afresh.
        // Below format level 2 any failover looks like one, and the group's own leaves only the offsets to go by.
        if ((followsItsOwn || rule.mayFollow(tenure.unrecordedUntilNanos())) && !doubted.isEmpty()) {
            offsets.forEach((key, offset) -> {
                CommittedOffset stored = storedInLifeOf(key, offset);
                if (stored != null && !stored.isStartOfNewLife()) {
                    doubted.remove(key.topic());
                }
            });
        }
        return !doubted.isEmpty();
    }

    /** A commit's topics are looked up after its arrival, so its lives are newer only than those that the group had by then. */
    private boolean mayReplaceALaterLife(Map<OffsetKey, CommittedOffset> offsets) {
        return offsets.entrySet().stream().anyMatch(each -> {
            PutOffset stored = group.offsets().get(each.getKey());
            if (stored == null
                    || stored.committed().topicLife() == each.getValue().topicLife()) {
                return false;
            }
            long storedBy = Math.max(
                    tenure.adoptedAtNanos(),
                    editor.lives.notedByNanos(stored.committed().topicLife()));
            return storedBy >= asked.attempt().arrivedAfterNanos();
        });
    }

    private Effect effectOf(OffsetKey key, CommittedOffset wanted) {
        CommittedOffset stored = storedInLifeOf(key, wanted);
        if (stored == null
                || stored.offset() < wanted.offset()
                || ToldEnds.in(wanted).isPresent()) {
            return Effect.OVERWRITES;
        }
        return stored.offset() == wanted.offset() && stored.metadata().equals(wanted.metadata())
                ? Effect.NONE
                : Effect.DESTROYS;
    }

    private @Nullable CommittedOffset storedInLifeOf(OffsetKey key, CommittedOffset wanted) {
        PutOffset stored = group.offsets().get(key);
        return stored != null && stored.committed().topicLife() == wanted.topicLife() ? stored.committed() : null;
    }

    /** One that names an instance alone fences whoever has the instance's place. */
    private boolean join(Sender sender, Runnable serve) {
        Change change = Change.of(Kind.JOIN);
        Effect effect = sender.memberId().isEmpty() ? Effect.DESTROYS : Effect.OVERWRITES;
        GroupMember earlier = memberFor(sender);
        // An instance's record must outlast its member, or a late join would bring back one that has left.
        // That costs only a rebalance, and a large group's joins overflow the record, so a full one refuses nobody.
        LateRule ofInstance =
                sender.memberId().isEmpty() && !sender.instanceId().isEmpty()
                        ? new LateRule(
                                recordOf(GroupRecords.OTHERS),
                                tenure,
                                asked.attempt().by(hashOf(sender.instanceId())),
                                LateRule.Sender.MEMBER,
                                Tenure.NEVER)
                        : null;
        if (earlier != null
                ? ruleFor(earlier.id(), Tenure.NEVER).isLate(change, effect)
                : ofInstance != null
                        && (ofInstance.wasRepeated(change) || ofInstance.mayFollow(tenure.unrecordedUntilNanos()))) {
            return false;
        }
        serve.run();
        GroupMember member = memberFor(sender);
        if (member != null) {
            note(member.id(), ruleFor(member.id(), Tenure.NEVER), change, null);
            if (ofInstance != null) {
                note(GroupRecords.OTHERS, ofInstance, change, null);
            }
        }
        return true;
    }

    /** A consumer keeps its id when it leaves and joins again. A late join by one that has gone gets no partitions. */
    private boolean beat(Sender sender, Runnable serve) {
        String memberId = sender.memberId();
        Change change = Change.of(Kind.JOIN);
        GroupMember own = group.member(memberId);
        GroupMember earlier = own == null ? group.staticMember(sender.instanceId()) : own;
        if (earlier != null
                && ruleFor(earlier.id(), Tenure.NEVER)
                        .isLate(change, own == null ? Effect.DESTROYS : Effect.OVERWRITES)) {
            return false;
        }
        serve.run();
        if (group.hasRoster() && group.member(memberId) != null) {
            note(memberId, ruleFor(memberId, Tenure.NEVER), change, null);
        }
        return true;
    }

    private @Nullable GroupMember memberFor(Sender sender) {
        return sender.memberId().isEmpty() ? group.staticMember(sender.instanceId()) : group.member(sender.memberId());
    }

    /** A member's id is never used again, but an instance's is. */
    private boolean leave(List<Sender> leavers, Runnable serve) {
        List<String> instances = leavers.stream()
                .filter(leaver -> leaver.memberId().isEmpty())
                .map(Sender::instanceId)
                .toList();
        if (instances.isEmpty()) {
            serve.run();
            return true;
        }
        Change change = new Change(Kind.LEAVE, Subjects.of(instances.stream().mapToLong(GroupOrdering::hashOf)), 0);
        return takeAway(change, instances.stream().anyMatch(instance -> group.staticMember(instance) != null), serve);
    }

    private boolean takeAway(Change change, boolean findsAny, Runnable serve) {
        LateRule rule = ruleForOthers();
        if (rule.isLate(change, findsAny ? Effect.DESTROYS : Effect.NONE)) {
            return false;
        }
        serve.run();
        Kind event = hasChangedOffsets() ? Kind.REWOUND : null;
        note(GroupRecords.OTHERS, rule, change, editor.deleted ? Kind.ENDED : event);
        return true;
    }

    private boolean hasChangedOffsets() {
        return editor.changes.stream()
                .anyMatch(change -> change instanceof PutOffset || change instanceof RemoveOffset);
    }

    private LateRule ruleForOthers() {
        return new LateRule(
                recordOf(GroupRecords.OTHERS),
                tenure,
                asked.attempt(),
                LateRule.Sender.TO_OWNER,
                Tenure.NEVER,
                asked.knowsStandIns());
    }

    /** A member is one client, whatever its host and id. */
    private LateRule ruleFor(String memberId, long notBeforeNanos) {
        Attempt attempt = asked.attempt().by(0);
        return new LateRule(
                recordOf(memberId), tenure, attempt, LateRule.Sender.MEMBER, notBeforeNanos, asked.knowsStandIns());
    }

    private ChangeRecord recordOf(String memberId) {
        return group.changeRecords().advanced(memberId, tenure.adoptedAtNanos(), tenure.nowNanos());
    }

    private void note(String memberId, LateRule rule, Change change, @Nullable Kind event) {
        ChangeRecord record = rule.record();
        group.changeRecords().put(memberId, record);
        add(memberId, record.entryFor(change, rule.attempt(), tenure));
        if (event != null) {
            add(memberId, record.entryFor(event));
        }
    }

    private void add(String memberId, Entry entry) {
        boolean hasRoom = memberId.isEmpty() && editor.room.forDetails();
        editor.apply(
                new GroupChange.Note(memberId, entry, hasRoom ? ChangeRecord.USUAL_ENTRIES : ChangeRecord.FEW_ENTRIES));
    }

    /** A long name is hashed once, however many partitions follow it. */
    private static Change changeTo(Collection<OffsetKey> keys) {
        Map<String, Long> topics = new HashMap<>();
        return new Change(
                Kind.OFFSETS,
                Subjects.of(keys.stream()
                        .mapToLong(key -> topics.computeIfAbsent(key.topic(), GroupOrdering::hashOf) * FNV_PRIME
                                + key.partition())),
                0);
    }

    /** It is stored, and a collision can only cause a refusal. */
    static long hashOf(String name) {
        long hash = FNV_BASIS;
        for (int i = 0; i < name.length(); i++) {
            hash = (hash ^ name.charAt(i)) * FNV_PRIME;
        }
        return hash;
    }
}
