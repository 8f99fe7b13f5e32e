package io.cleave.core.group;

import io.cleave.core.group.GroupResponse.Description;
import io.cleave.core.group.GroupResponse.Subscriber;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.ring.TransactionRef;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides everything about one group, for as long as one node serves it without a break. What it keeps beside the
 * {@link Group} is timers, subscriptions and waiting requests, which the next coordinator does without.
 *
 * <p>The caller calls {@link #begin}, then serves a request or calls {@link #tick}, and then stores {@link #takeChanges}.
 * No answer may leave before those changes are durable.
 */
public final class GroupCoordinator {
    /**
     * What the node can still take.
     *
     * @param forCommits whether the disks take commits, as full ones do for a while, since many consumers read on only after theirs
     * @param subscriptionBytes how much more of members' subscriptions it can hold
     * @param forDetails whether it has memory to spare for a detailed record of changes, which even refused requests add to
     * @param forNewOffsets whether they may take so many bytes of its heap
     */
    public record Room(
            boolean onDisk,
            boolean forCommits,
            boolean inMemory,
            long subscriptionBytes,
            boolean forDetails,
            LongPredicate forNewOffsets) {
        public Room(boolean onDisk, boolean inMemory, long subscriptionBytes) {
            this(onDisk, onDisk, inMemory, subscriptionBytes, inMemory, bytes -> true);
        }
    }

    final RebalanceProtocol classic;
    final Offsets offsets;
    final GroupTransactions transactions;
    private final GroupEditor editor;
    private final Sessions sessions;
    private final RandomGenerator random;
    private @Nullable ConsumerProtocol consumers;

    /** @param exists false for a group that is stored only if something changes it */
    public GroupCoordinator(Group group, boolean exists, RandomGenerator random, long nowNanos) {
        editor = new GroupEditor(group, exists, nowNanos);
        sessions = new Sessions(editor, random);
        this.random = random;
        classic = new RebalanceProtocol(editor, sessions);
        offsets = new Offsets(editor, this::membership);
        transactions = new GroupTransactions(editor, this::membership, offsets);
        restartTimers(nowNanos);
    }

    public Group group() {
        return editor.group;
    }

    public void begin(long nowNanos, Room room) {
        editor.nowNanos = nowNanos;
        editor.room = room;
        transactions.grant = null;
    }

    /** Lets the request that follows open this transaction. */
    public void grant(TransactionRef transaction) {
        transactions.grant = transaction;
    }

    /** For a transaction that is open in the group. */
    public void endTransaction(long producer, boolean commits) {
        transactions.end(producer, commits);
    }

    /** For {@linkplain VoidOffsets#candidatesIn candidates} whose topics have been found to be missing. */
    public void dropVoid(List<GroupChange.PutOffset> offsets) {
        VoidOffsets.drop(editor, offsets);
    }

    /** Removes members that have timed out, ends rebalances that are due, and expires offsets. */
    public void tick() {
        membership().tick();
        editor.rollCall.tick();
        offsets.tick();
        transactions.tick();
    }

    /** Members' timers start again, since none could be heard until now. */
    public void restartTimers(long nowNanos) {
        editor.nowNanos = nowNanos;
        editor.rollCall.begin();
        membership().restartTimers();
    }

    /** They have been applied to the group already. */
    public List<GroupChange> takeChanges() {
        List<GroupChange> taken = List.copyOf(editor.changes);
        editor.changes.clear();
        consumers = editor.group.hasRoster() ? consumers : null;
        return taken;
    }

    /** Whether it has no timer but that for its offsets' age, so that a tick now and then is enough. */
    public boolean isIdle() {
        return editor.group.state() == GroupState.EMPTY
                && sessions.issuedIds() == 0
                && editor.group.pending().isEmpty();
    }

    /** Serves the request unless it is late, in which case the answer is empty. */
    public <R> void serve(ClientsChange<R> change, Tenure tenure, Consumer<Optional<R>> answer) {
        new GroupOrdering(editor, change, tenure, this::passesFence)
                .unlessLate(
                        () -> change.request().serve(this, result -> answer.accept(Optional.of(result))),
                        () -> answer.accept(Optional.empty()));
    }

    /** False for a new group that nothing has changed, though somebody's wish may have been noted. */
    public boolean exists() {
        return editor.exists;
    }

    public boolean isDeleted() {
        return editor.deleted;
    }

    public long subscriptionBytes() {
        return sessions.heldBytes();
    }

    /** The node no longer serves the group, so those who wait are sent to its new coordinator. */
    public void resign() {
        sessions.failAll(GroupError.NOT_COORDINATOR);
        transactions.failAll(GroupError.NOT_COORDINATOR);
    }

    /** A group changes its protocol only while it is empty. */
    Membership membership() {
        return editor.group.hasRoster() ? consumers() : classic;
    }

    /** It starts afresh with a group's first member. */
    ConsumerProtocol consumers() {
        if (consumers == null) {
            consumers = new ConsumerProtocol(editor, random);
        }
        return consumers;
    }

    Description describe() {
        Group group = editor.group;
        if (!editor.exists) {
            return Description.failed(GroupError.GROUP_ID_NOT_FOUND);
        }
        return new Description(
                GroupError.NONE,
                group.state(),
                group.protocolType(),
                group.phase().protocol(),
                subscribers());
    }

    public List<Subscriber> subscribers() {
        return editor.group.hasRoster() ? consumers().views().asClassicMembers() : sessions.subscribers();
    }

    private boolean passesFence(GroupRequest.CommitOffsets commit) {
        return membership().checkCommitter(commit.sender(), commit.offsets().keySet()) == GroupError.NONE;
    }

    GroupError delete() {
        if (!editor.exists) {
            return GroupError.GROUP_ID_NOT_FOUND;
        }
        editor.deleted = editor.group.state() == GroupState.EMPTY
                && editor.group.pending().isEmpty();
        return editor.deleted ? GroupError.NONE : GroupError.NON_EMPTY_GROUP;
    }
}
