package io.cleave.core.group;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.group.GroupChange.Age;
import io.cleave.core.group.GroupChange.PutOffset;
import io.cleave.core.group.GroupChange.RemoveOffset;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.GroupResponse.OffsetsDeleted;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Commits, fetches, deletes and expires one group's offsets. */
final class Offsets {
    /** An offset that a group has already can always be committed with so much metadata, even if memory is short. */
    private static final int SHORT_METADATA_BYTES = 64;

    /** Kafka's default. */
    static final Duration RETENTION = Duration.ofDays(7);

    /** How often a group's age is stored. A change of owner loses up to this much, which only delays expiry. */
    static final Duration AGE_STEP = Duration.ofMinutes(10);

    private static final String CONSUMERS = "consumer";

    private final GroupEditor editor;
    private final Group group;
    private final Supplier<Membership> membership;
    private long agesAtNanos;
    private int generationAtLastStep = -1;

    Offsets(GroupEditor editor, Supplier<Membership> membership) {
        this.editor = editor;
        this.membership = membership;
        group = editor.group;
        // Spread out, since an heir begins to serve thousands of groups at once.
        agesAtNanos = editor.nowNanos + AGE_STEP.toNanos() + Math.floorMod(group.hash(), AGE_STEP.toNanos());
    }

    GroupError commit(Sender sender, Map<OffsetKey, CommittedOffset> offsets) {
        GroupError error = mayCommit(sender, offsets.keySet());
        if (error != GroupError.NONE) {
            return error;
        }
        List<PutOffset> firstEnds = firstEndsSkippedBy(sender, offsets);
        if (!firstEnds.isEmpty()) {
            return sendBack(sender, firstEnds);
        }
        List<GroupChange> changes = new ArrayList<>();
        long moreBytes = 0;
        boolean addsKeys = false;
        boolean lengthensMetadata = false;
        for (var each : offsets.entrySet()) {
            if (membership.get().readsAnotherLife(each.getKey(), each.getValue())) {
                // It is a position in a deleted topic, and would make the group skip the new one's first records.
                continue;
            }
            PutOffset change = new PutOffset(
                    each.getKey(),
                    withEarlierEnds(sender, each.getKey(), each.getValue()),
                    group.age().minutes());
            PutOffset earlier = group.offsets().get(each.getKey());
            if (each.getValue().isStartingPoint() && each.getValue().offset() == Beginnings.WITHDRAWN) {
                if (earlier != null && earlier.committed().isStartingPoint()) {
                    changes.add(new RemoveOffset(each.getKey()));
                }
                continue;
            }
            if (each.getValue().isInferred() && isPositionInSameLife(earlier, each.getValue())) {
                continue;
            }
            if (!change.equals(earlier) || group.pending().keys().contains(each.getKey())) {
                changes.add(change);
                moreBytes += Group.bytesOf(change) - Group.bytesOf(earlier);
                addsKeys |= earlier == null;
                lengthensMetadata |= earlier != null && lengthensMetadata(change, earlier);
            }
        }
        if (!changes.isEmpty() && !editor.room.forCommits()) {
            return GroupError.COORDINATOR_NOT_AVAILABLE;
        }
        if (addsKeys ? !editor.hasRoomFor(moreBytes) : group.storedBytes() + moreBytes > Group.MAX_BYTES) {
            return GroupError.INVALID_COMMIT_OFFSET_SIZE;
        }
        if (lengthensMetadata && moreBytes > 0 && !editor.room.inMemory()) {
            return GroupError.INVALID_COMMIT_OFFSET_SIZE;
        }
        if (addsKeys
                && mayWaitForMemory(offsets)
                && !editor.room.forNewOffsets().test(moreBytes + (long) changes.size() * Group.HEAP_BYTES_PER_OFFSET)) {
            return GroupError.COORDINATOR_NOT_AVAILABLE;
        }
        changes.forEach(editor::apply);
        return GroupError.NONE;
    }

    /** A commit is stored whole or not at all, so one known partition lets it in. Without its starting point a group could skip. */
    private boolean mayWaitForMemory(Map<OffsetKey, CommittedOffset> offsets) {
        return offsets.keySet().stream().noneMatch(group.offsets()::containsKey)
                && offsets.values().stream().noneMatch(CommittedOffset::isInferred);
    }

    private List<PutOffset> firstEndsSkippedBy(Sender sender, Map<OffsetKey, CommittedOffset> offsets) {
        List<PutOffset> firstEnds = new ArrayList<>();
        offsets.forEach((key, offset) -> endsTold(key, offset.topicLife())
                .filter(ends -> sender.claimsMembership() && ends.mayBeSkippedBy(offset, sender.generation()))
                .map(ends -> CommittedOffset.startingPoint(ends.first()).inLife(offset.topicLife()))
                .ifPresent(point ->
                        firstEnds.add(new PutOffset(key, point, group.age().minutes()))));
        return firstEnds;
    }

    /** A member asks for its offsets only when it has joined. In a mere rebalance it could still commit what it has. */
    private GroupError sendBack(Sender sender, List<PutOffset> points) {
        if (!editor.room.forCommits()) {
            return GroupError.COORDINATOR_NOT_AVAILABLE;
        }
        points.forEach(editor::apply);
        membership.get().leave(List.of(sender));
        return GroupError.UNKNOWN_MEMBER_ID;
    }

    private CommittedOffset withEarlierEnds(Sender sender, OffsetKey key, CommittedOffset offset) {
        return ToldEnds.in(offset)
                .map(told -> new ToldEnds(
                                endsTold(key, offset.topicLife()).orElse(told).first(),
                                told.latest(),
                                Math.max(0, sender.generation()))
                        .asOffset()
                        .inLife(offset.topicLife()))
                .orElse(offset);
    }

    private Optional<ToldEnds> endsTold(OffsetKey key, long life) {
        PutOffset stored = group.offsets().get(key);
        return stored != null && stored.committed().topicLife() == life
                ? ToldEnds.in(stored.committed())
                : Optional.empty();
    }

    /** kafkajs commits a negative offset to say that it has none. */
    private static boolean isPositionInSameLife(@Nullable PutOffset stored, CommittedOffset other) {
        return stored != null
                && stored.committed().topicLife() == other.topicLife()
                && stored.committed().offset() >= 0;
    }

    /** A group that has never committed begins afresh once its members have gone. */
    void dropStartingPointsIfUnused() {
        if (group.state() == GroupState.EMPTY
                && editor.room.onDisk()
                && group.pending().isEmpty()
                && group.offsets().values().stream()
                        .allMatch(each -> each.committed().isInferred())) {
            List.copyOf(group.offsets().keySet()).forEach(key -> editor.apply(new RemoveOffset(key)));
        }
    }

    static boolean lengthensMetadata(PutOffset change, PutOffset earlier) {
        return metadataBytes(change) > Math.max(metadataBytes(earlier), SHORT_METADATA_BYTES);
    }

    private static int metadataBytes(PutOffset put) {
        return put.committed().metadata().getBytes(StandardCharsets.UTF_8).length;
    }

    /** A member may commit while a rebalance is prepared, since that is how it hands over its partitions. */
    private GroupError mayCommit(Sender sender, Set<OffsetKey> keys) {
        // librdkafka names its instance id even if it assigns its own partitions.
        if (group.state() == GroupState.EMPTY
                && sender.generation() < 0
                && sender.memberId().isEmpty()) {
            return GroupError.NONE;
        }
        if (!sender.claimsMembership()) {
            return GroupError.UNKNOWN_MEMBER_ID;
        }
        if (!editor.exists) {
            return GroupError.ILLEGAL_GENERATION;
        }
        GroupError error = membership.get().checkCommitter(sender, keys);
        return error == GroupError.NONE && group.state() == GroupState.COMPLETING_REBALANCE
                ? GroupError.REBALANCE_IN_PROGRESS
                : error;
    }

    Map<OffsetKey, CommittedOffset> fetch(@Nullable List<OffsetKey> keys) {
        Map<OffsetKey, CommittedOffset> found = new LinkedHashMap<>();
        for (OffsetKey key : keys == null ? group.offsets().keySet() : keys) {
            PutOffset stored = group.offsets().get(key);
            if (stored != null && ToldEnds.in(stored.committed()).isEmpty()) {
                found.put(key, stored.committed().asShown());
            }
        }
        return found;
    }

    OffsetsDeleted delete(List<OffsetKey> keys) {
        if (!editor.exists) {
            return new OffsetsDeleted(GroupError.GROUP_ID_NOT_FOUND, Set.of());
        }
        if (group.state() != GroupState.EMPTY && !group.protocolType().equals(CONSUMERS)) {
            return new OffsetsDeleted(GroupError.NON_EMPTY_GROUP, Set.of());
        }
        Predicate<String> isRead = topicsInUse(keys);
        Set<OffsetKey> inUse = new HashSet<>();
        for (OffsetKey key : keys) {
            if (isRead.test(key.topic())) {
                inUse.add(key);
            } else if (group.offsets().containsKey(key)
                    || group.pending().keys().contains(key)) {
                editor.apply(new RemoveOffset(key));
            }
        }
        return new OffsetsDeleted(GroupError.NONE, inUse);
    }

    /** An offset expires when nobody has read its topic or committed it for a whole retention. An empty group goes with its last. */
    void tick() {
        if (editor.nowNanos - agesAtNanos < 0 || !editor.room.onDisk()) {
            return;
        }
        agesAtNanos = editor.nowNanos + AGE_STEP.toNanos();
        Age age = new Age(
                group.age().minutes() + AGE_STEP.toMinutes(), group.age().emptySinceMinute());
        editor.apply(age);
        // A member that has timed out may be about to come back.
        if (age.minutes() - age.emptySinceMinute() > AGE_STEP.toMinutes()) {
            dropStartingPointsIfUnused();
        }
        boolean empty = group.state() == GroupState.EMPTY;
        long keptFrom = age.minutes() - AGE_STEP.toMinutes() - RETENTION.toMinutes();
        List<OffsetKey> old = group.offsets().values().stream()
                .filter(offset -> Math.max(offset.atMinute(), age.emptySinceMinute()) <= keptFrom)
                .map(PutOffset::key)
                .filter(key -> !group.pending().keys().contains(key))
                .toList();
        // Between two rounds of a cooperative rebalance, a topic that changes hands is assigned to nobody.
        boolean settled = empty || group.phase().generation() == generationAtLastStep;
        generationAtLastStep = group.phase().generation();
        if (settled && !old.isEmpty()) {
            Predicate<String> isRead = topicsInUse(old);
            old.stream().filter(key -> !isRead.test(key.topic())).forEach(key -> editor.apply(new RemoveOffset(key)));
        }
        editor.deleted = empty && group.offsets().isEmpty() && group.pending().isEmpty();
    }

    /** Which of the keys' topics are assigned to a member. Whenever that can't be told, every topic counts as in use. */
    private Predicate<String> topicsInUse(List<OffsetKey> keys) {
        if (keys.isEmpty() || group.state() == GroupState.EMPTY) {
            return topic -> false;
        }
        if (group.state() != GroupState.STABLE || !group.protocolType().equals(CONSUMERS)) {
            return topic -> true;
        }
        if (group.hasRoster()) {
            return topic -> group.roster().topic(topic) != null;
        }
        try {
            Set<String> unassigned = new HashSet<>();
            keys.forEach(key -> unassigned.add(key.topic()));
            group.members().forEach(member -> removeTopics(member.assignment(), unassigned));
            return topic -> !unassigned.contains(topic);
        } catch (MalformedException e) {
            return topic -> true;
        }
    }

    /** Every version of a consumer's assignment begins with its number, and a list of topics with their partitions. */
    private static void removeTopics(Bytes assignment, Set<String> topics) {
        if (assignment.size() == 0) {
            return;
        }
        ByteReader in = new ByteReader(assignment.array());
        in.slice(Short.BYTES);
        for (int left = in.int32(); left > 0; left--) {
            topics.remove(new String(in.raw(in.int8() << Byte.SIZE | in.int8()), StandardCharsets.UTF_8));
            in.slice(in.int32() * Integer.BYTES);
        }
    }
}
