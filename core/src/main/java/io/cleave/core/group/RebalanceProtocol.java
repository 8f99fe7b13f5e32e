package io.cleave.core.group;

import static io.cleave.core.group.GroupState.COMPLETING_REBALANCE;
import static io.cleave.core.group.GroupState.EMPTY;
import static io.cleave.core.group.GroupState.PREPARING_REBALANCE;
import static io.cleave.core.group.GroupState.STABLE;

import io.cleave.core.group.GroupChange.Assign;
import io.cleave.core.group.GroupChange.Enter;
import io.cleave.core.group.GroupChange.PutMember;
import io.cleave.core.group.GroupChange.Rejoin;
import io.cleave.core.group.GroupChange.RemoveMember;
import io.cleave.core.group.GroupRequest.Join;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.GroupRequest.Sync;
import io.cleave.core.group.GroupResponse.Joined;
import io.cleave.core.group.GroupResponse.Synced;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's classic rebalance protocol. The leader, which is a client, computes the assignment, so eager and cooperative
 * rebalancing and patterns all look the same from here.
 *
 * <pre>
 * any state            -> PREPARING_REBALANCE   a member comes, goes or changes its subscription, or the leader rejoins
 * PREPARING_REBALANCE  -> COMPLETING_REBALANCE  all have rejoined, or the rest are removed; the generation rises
 * PREPARING_REBALANCE  -> EMPTY                 no member is left; the generation rises
 * COMPLETING_REBALANCE -> STABLE                the leader sends the assignment
 * </pre>
 */
final class RebalanceProtocol implements Membership {
    /** A new group waits this long after each newcomer, so that members that start together rebalance once. */
    static final int INITIAL_DELAY_MS = 3000;

    private final GroupEditor editor;
    private final Group group;
    private final Sessions sessions;
    private long rebalanceDeadlineNanos;
    private boolean gatheringFirstMembers;
    private long gatherUntilNanos;

    RebalanceProtocol(GroupEditor editor, Sessions sessions) {
        this.editor = editor;
        this.sessions = sessions;
        group = editor.group;
    }

    void join(Join join, Consumer<Joined> answer) {
        Sender sender = join.sender();
        boolean hasId = !sender.memberId().isEmpty();
        GroupMember earlier = hasId ? group.member(sender.memberId()) : group.staticMember(sender.instanceId());
        GroupError error = JoinRules.check(join, earlier, editor, sessions);
        if (error == GroupError.NONE
                && hasId
                && !(sender.instanceId().isEmpty() && sessions.redeem(sender.memberId()))) {
            error = identify(sender);
        }
        if (error != GroupError.NONE) {
            answer.accept(join.failure(error));
        } else if (earlier == null) {
            joinAsNewcomer(join, answer);
        } else if (hasId) {
            rejoin(join, earlier, answer);
        } else {
            replaceStaticMember(join, earlier, answer);
        }
    }

    private void joinAsNewcomer(Join join, Consumer<Joined> answer) {
        boolean isStatic = !join.sender().instanceId().isEmpty();
        String id = join.sender().memberId();
        if (id.isEmpty()) {
            id = sessions.newId(
                    isStatic ? join.sender().instanceId() : join.client().id());
            if (join.takesIdFirst() && !isStatic) {
                if (!editor.exists) {
                    editor.apply(group.phase());
                }
                sessions.issue(id, join.client().sessionTimeoutMs());
                answer.accept(Joined.failed(GroupError.MEMBER_ID_REQUIRED, id));
                return;
            }
        }
        if (group.state() == EMPTY) {
            editor.apply(new Enter(EMPTY, group.phase().generation(), join.protocolType(), "", ""));
            gatheringFirstMembers = true;
        }
        gatherUntilNanos = editor.nanosIn(INITIAL_DELAY_MS);
        awaitRebalance(admit(join, id, null), answer);
    }

    private void rejoin(Join join, GroupMember earlier, Consumer<Joined> answer) {
        GroupMember member = admit(join, earlier.id(), earlier);
        // A leader rejoins a stable group when it has seen topics change. Anybody else has only missed an answer.
        boolean mayRepeatAnswer = switch (group.state()) {
            case STABLE -> !leads(member);
            case COMPLETING_REBALANCE -> !leads(member) || knowsAllSubscriptions();
            case EMPTY, PREPARING_REBALANCE -> false;
        };
        if (mayRepeatAnswer && member.subscriptionDigest() == earlier.subscriptionDigest()) {
            answer.accept(joined(member, group.phase().leader(), false));
        } else {
            awaitRebalance(member, answer);
        }
    }

    /** A static member has restarted. It takes over its assignment under a new id, which fences its earlier process. */
    private void replaceStaticMember(Join join, GroupMember earlier, Consumer<Joined> answer) {
        sessions.end(earlier, GroupError.FENCED_INSTANCE_ID);
        GroupMember member = admit(join, sessions.newId(earlier.instanceId()), earlier);
        Enter phase = group.phase();
        if (leads(earlier)) {
            editor.apply(
                    new Enter(phase.state(), phase.generation(), phase.protocolType(), phase.protocol(), member.id()));
        }
        if (phase.state() != STABLE
                || join.findsPartitionsUnread()
                || !JoinRules.electProtocol(group).equals(phase.protocol())) {
            awaitRebalance(member, answer);
        } else if (leads(member) && join.canSkipAssignment() && knowsAllSubscriptions()) {
            answer.accept(joined(member, member.id(), true));
        } else if (leads(member) && join.canSkipAssignment()) {
            // Only the leader watches the group's topics for new partitions, and a move has lost which topics those
            // are.
            awaitRebalance(member, answer);
        } else {
            // If it was the leader it isn't told so, or it would compute an assignment that nobody gets.
            answer.accept(joined(member, phase.leader(), false));
        }
    }

    private GroupMember admit(Join join, String id, @Nullable GroupMember earlier) {
        GroupMember member = JoinRules.memberOf(join, id, earlier);
        if (earlier == null) {
            editor.apply(new PutMember(member));
        } else if (!member.equals(earlier)) {
            editor.apply(new Rejoin(earlier.id(), member.withAssignment(Bytes.EMPTY)));
        }
        sessions.subscribe(id, join.subscriptions());
        if (group.state() == STABLE && earlier != null && !id.equals(earlier.id())) {
            ShownSubscriptions.update(
                    editor,
                    id,
                    join.subscriptions().byProtocol().getOrDefault(group.phase().protocol(), Bytes.EMPTY));
        }
        sessions.heardFrom(member);
        return member;
    }

    private void awaitRebalance(GroupMember member, Consumer<Joined> answer) {
        sessions.awaitJoin(member, answer);
        rebalance();
    }

    /** Begins one if none is being prepared, and takes it as far as it can go. */
    private void rebalance() {
        if (group.state() != PREPARING_REBALANCE) {
            group.members()
                    .forEach(member -> sessions.answerSync(member, Synced.failed(GroupError.REBALANCE_IN_PROGRESS)));
            editor.apply(group.phase().withState(PREPARING_REBALANCE));
            restartRebalanceTimer();
        }
        boolean gathering = gatheringFirstMembers
                && !isDue(gatherUntilNanos)
                && !group.members().isEmpty();
        if (isDue(rebalanceDeadlineNanos)
                || (!gathering && group.members().stream().allMatch(sessions::hasJoined))) {
            beginGeneration();
        }
    }

    private void beginGeneration() {
        for (GroupMember member : List.copyOf(group.members())) {
            // A static member keeps its share until its session ends, if the leader can be told what it reads.
            if (!sessions.hasJoined(member) && !(member.isStatic() && sessions.knowsSubscription(member))) {
                remove(member, GroupError.UNKNOWN_MEMBER_ID);
            }
        }
        gatheringFirstMembers = false;
        restartRebalanceTimer();
        int generation = group.phase().generation() + 1;
        List<GroupMember> present =
                group.members().stream().filter(sessions::hasJoined).toList();
        if (group.members().isEmpty()) {
            editor.apply(new Enter(EMPTY, generation, group.protocolType(), "", ""));
        } else if (!present.isEmpty()) {
            String leader = electLeader(present).id();
            editor.apply(new Enter(
                    COMPLETING_REBALANCE, generation, group.protocolType(), JoinRules.electProtocol(group), leader));
            present.forEach(member -> sessions.answerJoin(member, joined(member, leader, false)));
        }
    }

    /** A member that names an unlisted topic looks topics up by name. Any other may go by the list of all, and assign it to nobody. */
    private GroupMember electLeader(List<GroupMember> present) {
        List<GroupMember> naming =
                present.stream().filter(sessions::namesUnlistedTopic).toList();
        List<GroupMember> fit = naming.isEmpty() ? present : naming;
        return fit.stream().filter(this::leads).findFirst().orElse(fit.get(0));
    }

    private Joined joined(GroupMember member, String leader, boolean skipAssignment) {
        Enter phase = group.phase();
        return new Joined(
                GroupError.NONE,
                member.id(),
                phase.generation(),
                phase.protocolType(),
                phase.protocol(),
                leader,
                skipAssignment,
                member.id().equals(leader) ? sessions.subscribers() : List.of());
    }

    void sync(Sync sync, Consumer<Synced> answer) {
        GroupError error = heartbeat(sync.sender());
        if (error == GroupError.NONE
                && !(isAbsentOr(sync.protocolType(), group.protocolType())
                        && isAbsentOr(sync.protocol(), group.phase().protocol()))) {
            error = GroupError.INCONSISTENT_GROUP_PROTOCOL;
        }
        if (error != GroupError.NONE) {
            answer.accept(Synced.failed(error));
            return;
        }
        GroupMember member = Objects.requireNonNull(group.member(sync.sender().memberId()));
        if (group.state() == STABLE) {
            answer.accept(synced(member));
            return;
        }
        sessions.awaitSync(member, answer);
        if (leads(member)) {
            assign(sync.assignments());
        }
    }

    private void assign(Map<String, Bytes> assignments) {
        List<GroupMember> assigned = group.members().stream()
                .map(member -> member.withAssignment(assignments.getOrDefault(member.id(), Bytes.EMPTY)))
                .toList();
        if (!editor.hasRoomFor(assignedBytes(assigned) - assignedBytes(group.members()))) {
            sessions.failAll(GroupError.GROUP_MAX_SIZE_REACHED);
            rebalance();
            return;
        }
        for (GroupMember member : assigned) {
            if (!member.equals(group.member(member.id()))) {
                editor.apply(new Assign(member.id(), member.assignment()));
            }
            sessions.answerSync(member, synced(member));
        }
        sessions.subscribers()
                .forEach(each -> ShownSubscriptions.update(editor, each.member().id(), each.subscription()));
        editor.apply(group.phase().withState(STABLE));
    }

    private static long assignedBytes(Collection<GroupMember> members) {
        return members.stream().mapToLong(member -> member.assignment().size()).sum();
    }

    private Synced synced(GroupMember member) {
        return new Synced(GroupError.NONE, group.protocolType(), group.phase().protocol(), member.assignment());
    }

    GroupError heartbeat(Sender sender) {
        GroupError error = checkCurrent(sender);
        return error == GroupError.NONE && group.state() == PREPARING_REBALANCE
                ? GroupError.REBALANCE_IN_PROGRESS
                : error;
    }

    @Override
    public GroupError checkCommitter(Sender sender, Collection<OffsetKey> keys) {
        return checkCurrent(sender);
    }

    /** Only a member of the present generation passes. It then counts as heard from. */
    private GroupError checkCurrent(Sender sender) {
        GroupError error = identify(sender);
        if (error != GroupError.NONE) {
            return error;
        }
        if (sender.generation() != group.phase().generation()) {
            return GroupError.ILLEGAL_GENERATION;
        }
        sessions.heardFrom(Objects.requireNonNull(group.member(sender.memberId())));
        return GroupError.NONE;
    }

    private GroupError identify(Sender sender) {
        return group.hasRoster() ? GroupError.UNKNOWN_MEMBER_ID : group.identify(sender);
    }

    @Override
    public List<GroupError> leave(List<Sender> leavers) {
        int before = group.members().size();
        List<GroupError> errors = new ArrayList<>();
        for (Sender leaver : leavers) {
            boolean byInstance = leaver.memberId().isEmpty();
            GroupMember member = byInstance ? group.staticMember(leaver.instanceId()) : group.member(leaver.memberId());
            boolean leavesAsAsked = byInstance ? member != null : sessions.redeem(leaver.memberId());
            GroupError error = leavesAsAsked ? GroupError.NONE : identify(leaver);
            if (member != null && error == GroupError.NONE) {
                remove(member, GroupError.UNKNOWN_MEMBER_ID);
            }
            errors.add(error);
        }
        if (group.members().size() < before) {
            rebalance();
        }
        return errors;
    }

    @Override
    public void tick() {
        List<GroupMember> gone = sessions.timedOut();
        if (gone.isEmpty() && group.state() == COMPLETING_REBALANCE && isDue(rebalanceDeadlineNanos)) {
            gone = group.members().stream().filter(this::leads).toList();
        }
        gone.forEach(member -> remove(member, GroupError.UNKNOWN_MEMBER_ID));
        if (!gone.isEmpty() || group.state() == PREPARING_REBALANCE) {
            rebalance();
        }
    }

    @Override
    public void restartTimers() {
        group.members().forEach(sessions::restartTimerOf);
        restartRebalanceTimer();
    }

    private void restartRebalanceTimer() {
        rebalanceDeadlineNanos = editor.nanosIn(group.members().stream()
                .mapToInt(member -> member.client().rebalanceTimeoutMs())
                .max()
                .orElse(0));
    }

    private void remove(GroupMember member, GroupError toldIfWaiting) {
        sessions.end(member, toldIfWaiting);
        editor.apply(new RemoveMember(member.id()));
    }

    private boolean leads(GroupMember member) {
        return member.id().equals(group.phase().leader());
    }

    private boolean knowsAllSubscriptions() {
        return group.members().stream().allMatch(sessions::knowsSubscription);
    }

    private boolean isDue(long nanos) {
        return nanos - editor.nowNanos <= 0;
    }

    private static boolean isAbsentOr(String given, String expected) {
        return given.isEmpty() || given.equals(expected);
    }
}
