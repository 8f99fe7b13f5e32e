package io.cleave.core.group;

import io.cleave.core.group.GroupChange.PutOffset;
import io.cleave.core.group.GroupRequest.CommitInTransaction;
import io.cleave.core.group.GroupRequest.FetchOffsets;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.GroupResponse.Fetched;
import io.cleave.core.ring.TransactionRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One group's part in transactions: it takes their offsets, ends them, and has fetches wait for them. */
final class GroupTransactions {
    /** Long enough for a decision that is on its way. The wait holds up the answers to the connection's heartbeats. */
    private static final long FETCH_WAITS_MS = 100;

    private record Waiting(FetchOffsets request, Consumer<Fetched> answer, long untilNanos) {}

    /** For the request that is being served. */
    @Nullable
    TransactionRef grant;

    private final GroupEditor editor;
    private final Group group;
    private final Supplier<Membership> membership;
    private final Offsets offsets;
    private final List<Waiting> waiting = new ArrayList<>();

    GroupTransactions(GroupEditor editor, Supplier<Membership> membership, Offsets offsets) {
        this.editor = editor;
        this.membership = membership;
        this.offsets = offsets;
        group = editor.group;
    }

    GroupError commit(CommitInTransaction request) {
        GroupError error = mayCommit(request.sender(), request.offsets());
        if (error != GroupError.NONE || request.offsets().isEmpty()) {
            return error;
        }
        if (!editor.room.onDisk()) {
            return GroupError.COORDINATOR_NOT_AVAILABLE;
        }
        List<GroupChange> changes = new ArrayList<>();
        if (group.openTransactionOf(request.producer()) == null) {
            changes.add(new GroupChange.Begin(Objects.requireNonNull(grant)));
        }
        long moreBytes = 0;
        long lastingBytes = 0;
        for (var each : request.offsets().entrySet()) {
            PutOffset offset =
                    new PutOffset(each.getKey(), each.getValue(), group.age().minutes());
            PutOffset committed = group.offsets().get(each.getKey());
            changes.add(new GroupChange.PutPending(request.producer(), offset));
            moreBytes += Group.bytesOf(offset) + PendingOffsets.EXTRA_BYTES_PER_OFFSET;
            boolean replacesOne = committed != null
                    && !Offsets.lengthensMetadata(offset, committed)
                    && !group.pending().keys().contains(each.getKey());
            lastingBytes += replacesOne
                    ? 0
                    : Group.bytesOf(offset) - Group.bytesOf(group.pending().valueOf(request.producer(), each.getKey()));
        }
        // As with a plain commit, a group can go on with the offsets that it has even while memory is short.
        if (!editor.hasRoomFor(lastingBytes) || group.storedBytes() + moreBytes > Group.MAX_BYTES) {
            return GroupError.INVALID_COMMIT_OFFSET_SIZE;
        }
        changes.forEach(editor::apply);
        return GroupError.NONE;
    }

    /** A producer from before KIP-447 names no member. One that does may commit during a rebalance, as in Kafka. */
    private GroupError mayCommit(Sender sender, Map<OffsetKey, CommittedOffset> offsets) {
        // Such an offset can't be stored, and without it the transaction's input could be read again.
        if (offsets.entrySet().stream()
                .anyMatch(each -> membership.get().readsAnotherLife(each.getKey(), each.getValue()))) {
            return GroupError.ILLEGAL_GENERATION;
        }
        if (sender.generation() < 0
                && sender.memberId().isEmpty()
                && (sender.instanceId().isEmpty() || group.state() == GroupState.EMPTY)) {
            return GroupError.NONE;
        }
        GroupError error = editor.exists
                ? membership.get().checkCommitter(sender, offsets.keySet())
                : GroupError.ILLEGAL_GENERATION;
        // Producers know only the classic protocol's errors.
        return error == GroupError.STALE_MEMBER_EPOCH ? GroupError.ILLEGAL_GENERATION : error;
    }

    void end(long producer, boolean commits) {
        editor.apply(new GroupChange.End(producer, commits));
        tick();
    }

    void fetch(FetchOffsets request, Consumer<Fetched> answer) {
        Waiting fetch = new Waiting(request, answer, editor.nanosIn(FETCH_WAITS_MS));
        if (!answerIfDue(fetch)) {
            waiting.add(fetch);
        }
    }

    void tick() {
        waiting.removeIf(this::answerIfDue);
    }

    void failAll(GroupError error) {
        waiting.forEach(fetch -> fetch.answer.accept(fetch.request.failure(error)));
        waiting.clear();
    }

    private boolean answerIfDue(Waiting fetch) {
        List<OffsetKey> keys = fetch.request.keys();
        Set<OffsetKey> pending =
                fetch.request.requiresStable() ? group.pending().keys() : Set.of();
        Set<OffsetKey> unstable = new TreeSet<>(
                keys == null ? pending : keys.stream().filter(pending::contains).toList());
        if (!unstable.isEmpty() && editor.nowNanos - fetch.untilNanos < 0) {
            return false;
        }
        fetch.answer.accept(new Fetched(GroupError.NONE, offsets.fetch(keys), unstable));
        return true;
    }
}
