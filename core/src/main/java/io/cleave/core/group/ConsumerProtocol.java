package io.cleave.core.group;

import static io.cleave.core.group.roster.Seat.Presence.ACTIVE;
import static io.cleave.core.group.roster.Seat.Presence.AWAY;
import static io.cleave.core.group.roster.Seat.Presence.NEW;
import static io.cleave.core.group.roster.Seat.Presence.RETURNING;

import io.cleave.core.group.ConsumerBeat.Answer;
import io.cleave.core.group.GroupChange.Enter;
import io.cleave.core.group.GroupChange.PutMember;
import io.cleave.core.group.GroupChange.Rejoin;
import io.cleave.core.group.GroupChange.RemoveMember;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.roster.Assignor;
import io.cleave.core.group.roster.Hold;
import io.cleave.core.group.roster.Hold.Stage;
import io.cleave.core.group.roster.Roster;
import io.cleave.core.group.roster.RosterChange.PutSeat;
import io.cleave.core.group.roster.RosterChange.PutSubscription;
import io.cleave.core.group.roster.Seat;
import io.cleave.core.group.roster.SharedTopic;
import io.cleave.core.group.roster.SharedTopic.Slot;
import io.cleave.core.group.roster.Subscription;
import io.cleave.core.ring.TopicId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's consumer protocol (KIP-848), in which the coordinator assigns. The group's generation counts all changes, and gives members
 * their epochs. Only a heartbeat in a member's latest epoch moves its partitions, so the member is never more than one epoch behind.
 */
final class ConsumerProtocol implements Membership {
    static final int INTERVAL_MS = 3000;

    /**
     * While the group isn't stable, for a member that holds nothing. A large group's members wait a millisecond for each of them.
     * librdkafka gives a heartbeat up after one interval, and a holder's may have to wait behind its commit.
     */
    private static final int SHORT_INTERVAL_MS = 200;

    /** A member says what it reads only when that changes, or after an error. So one that is waited for is given an error this often. */
    static final int ASK_AFTER_MS = 5000;

    private static final int TIME_TO_BEGIN_MS = 15_000;

    private static final class Timers {
        long hasBegunByNanos;
        long expiresAtNanos;
        boolean isAwaited;
        long overdueAtNanos;
        long askAtNanos;
    }

    private final GroupEditor editor;
    private final Group group;
    private final Roster roster;
    private final Reconciler reconciler;
    private final TopicWatch topics;
    private final Map<Integer, Timers> timersBySeat = new HashMap<>();

    ConsumerProtocol(GroupEditor editor, RandomGenerator random) {
        this.editor = editor;
        group = editor.group;
        roster = group.roster();
        reconciler = new Reconciler(editor);
        topics = new TopicWatch(editor, random);
        restartTimers();
    }

    Answer heartbeat(ConsumerBeat beat) {
        Sender sender = beat.sender();
        if (roster.isEmpty() && group.state() != GroupState.EMPTY) {
            return beat.failure(GroupError.GROUP_ID_NOT_FOUND);
        }
        if (beat.isLeave()) {
            return new Answer(leaveAsAsked(sender), sender.generation(), 0, null, null);
        }
        Seat earlier = seatFor(sender);
        GroupError error = sender.generation() == ConsumerBeat.JOIN ? mayJoin(sender, earlier) : mayGoOn(sender);
        if (error == GroupError.NONE) {
            error = admit(beat, earlier);
        }
        if (error != GroupError.NONE) {
            return beat.failure(error);
        }
        Seat seat = seatOf(sender.memberId());
        timersOf(seat).expiresAtNanos = editor.rollCall.heardFrom(memberOf(seat));
        if (topics.isTooLarge(seat.subscription())) {
            return new Answer(GroupError.GROUP_MAX_SIZE_REACHED, 0, 0, null, topics.takeIfDue());
        }
        if (sender.generation() == seat.epoch()) {
            seat = advance(seat, beat);
            if (mustBeAsked(seat, beat)) {
                return beat.failure(GroupError.COORDINATOR_NOT_AVAILABLE);
            }
        }
        boolean isTold = seat.presence() == ACTIVE
                && (sender.generation() != seat.epoch() || (beat.owned() != null && beat.needsOrdering()));
        return new Answer(
                GroupError.NONE,
                seat.epoch(),
                group.state() == GroupState.STABLE || !roster.heldBy(seat).isEmpty()
                        ? INTERVAL_MS
                        : Math.max(SHORT_INTERVAL_MS, roster.seats().size()),
                isTold ? assignmentOf(seat) : null,
                topics.takeIfDue());
    }

    void learn(Survey.Findings findings) {
        if (!roster.isEmpty() && topics.learn(findings)) {
            rebalance();
        }
    }

    /** One that is an epoch or more behind may commit the partitions that it has held since. */
    @Override
    public GroupError checkCommitter(Sender sender, Collection<OffsetKey> keys) {
        GroupError error = identify(sender);
        if (error != GroupError.NONE) {
            return error;
        }
        Seat seat = seatOf(sender.memberId());
        boolean hasHeldAll = sender.generation() < seat.epoch()
                && keys.stream().allMatch(key -> {
                    Hold hold = roster.holdOn(key.topic(), key.partition());
                    return hold.seat() == seat.number() && hold.since() <= sender.generation();
                });
        return seat.presence() == ACTIVE && (sender.generation() == seat.epoch() || hasHeldAll)
                ? GroupError.NONE
                : GroupError.STALE_MEMBER_EPOCH;
    }

    @Override
    public boolean readsAnotherLife(OffsetKey key, CommittedOffset offset) {
        SharedTopic shared = roster.topic(key.topic());
        return shared != null
                && offset.topicLife() != CommittedOffset.ANY_LIFE
                && offset.topicLife() != shared.id().life();
    }

    @Override
    public List<GroupError> leave(List<Sender> leavers) {
        List<GroupError> errors = new ArrayList<>();
        for (Sender leaver : leavers) {
            Seat seat = seatFor(leaver);
            GroupError error = leaver.memberId().isEmpty() && seat != null ? GroupError.NONE : identify(leaver);
            if (error == GroupError.NONE) {
                remove(Objects.requireNonNull(seat));
            }
            errors.add(error);
        }
        return errors;
    }

    @Override
    public void tick() {
        roster.seats().stream().filter(this::hasTimedOut).toList().forEach(this::remove);
        if (group.state() != GroupState.PREPARING_REBALANCE) {
            return;
        }
        Assignor assignor = electAssignor();
        if (reconciler.assignIfDue(assignor)) {
            topics.hurry();
        }
        if (reconciler.isSettled()
                && roster.seats().stream()
                        .allMatch(seat -> seat.presence() != NEW && topics.knows(seat.subscription()))) {
            enter(GroupState.STABLE, group.phase().generation(), assignor.label());
        }
    }

    @Override
    public void restartTimers() {
        for (Seat seat : roster.seats()) {
            timersOf(seat).expiresAtNanos = editor.rollCall.expiryOf(memberOf(seat));
            timersOf(seat).hasBegunByNanos = editor.nanosIn(TIME_TO_BEGIN_MS);
            timersOf(seat).isAwaited = false;
        }
    }

    ConsumerViews views() {
        return new ConsumerViews(group, reconciler::shareOf);
    }

    private GroupError mayJoin(Sender sender, @Nullable Seat earlier) {
        if (earlier == null) {
            if (!editor.exists && !editor.room.onDisk()) {
                return GroupError.COORDINATOR_NOT_AVAILABLE;
            }
            return roster.seats().size() < JoinRules.MAX_MEMBERS ? GroupError.NONE : GroupError.GROUP_MAX_SIZE_REACHED;
        }
        if (earlier.memberId().equals(sender.memberId())) {
            return identify(sender) == GroupError.NONE ? GroupError.NONE : GroupError.INVALID_REQUEST;
        }
        return earlier.presence() == ACTIVE ? GroupError.UNRELEASED_INSTANCE_ID : GroupError.NONE;
    }

    private GroupError mayGoOn(Sender sender) {
        GroupError error = identify(sender);
        if (error != GroupError.NONE) {
            return error;
        }
        Seat seat = seatOf(sender.memberId());
        boolean knowsItsEpoch = sender.generation() == seat.epoch() || sender.generation() == seat.previousEpoch();
        return knowsItsEpoch && seat.presence() != AWAY ? GroupError.NONE : GroupError.FENCED_MEMBER_EPOCH;
    }

    /** Stores what is new about the member and its subscription. */
    private GroupError admit(ConsumerBeat beat, @Nullable Seat earlier) {
        GroupMember before = earlier == null ? null : group.member(earlier.memberId());
        GroupMember member = memberAfter(beat, before);
        boolean isNewProcess = earlier == null || !earlier.memberId().equals(member.id()) || earlier.presence() == AWAY;
        Subscription subscribed = earlier == null ? Subscription.NONE : roster.subscriptionOf(earlier);
        Subscription wanted = beat.appliedTo(isNewProcess ? Subscription.NONE : subscribed);
        int known = earlier != null && wanted.equals(subscribed) ? earlier.subscription() : numberOf(wanted);
        int moreBytes = (known > 0 ? 0 : wanted.storedBytes())
                + (member.equals(before) ? 0 : bytesOf(member) - bytesOf(before));
        if (!editor.hasRoomFor(moreBytes)) {
            return GroupError.GROUP_MAX_SIZE_REACHED;
        }

        Seat seat = earlier;
        if (seat == null || isNewProcess) {
            int epoch = nextEpoch();
            boolean isNew = earlier == null || earlier.presence() == NEW;
            seat = new Seat(seat == null ? epoch : seat.number(), member.id(), isNew ? NEW : RETURNING, epoch, 0, 0);
        }
        seat = seat.subscribedTo(known > 0 ? known : subscribe(wanted));
        if (!seat.equals(earlier)) {
            editor.apply(new PutSeat(seat));
        }
        if (!member.equals(before)) {
            editor.apply(before == null ? new PutMember(member) : new Rejoin(before.id(), member));
        }
        if (earlier == null
                || before == null
                || seat.subscription() != earlier.subscription()
                || !member.protocols().equals(before.protocols())) {
            rebalance();
        }
        if (beat.sender().generation() == ConsumerBeat.JOIN) {
            // It may have dropped all that it had. Or this is a late copy, and it reads on.
            reconciler.move(seat, held(seat, Stage.TAKEN), Stage.OFFERED);
            timersOf(seat).hasBegunByNanos = editor.nanosIn(TIME_TO_BEGIN_MS);
        }
        return GroupError.NONE;
    }

    private static GroupMember memberAfter(ConsumerBeat beat, @Nullable GroupMember before) {
        GroupMember.Client client = beat.client();
        boolean goesOn = before != null && beat.sender().generation() != ConsumerBeat.JOIN;
        if (before != null && goesOn && client.rebalanceTimeoutMs() < 0) {
            client = before.client();
        }
        List<String> assignors = before != null && goesOn ? before.protocols() : List.of();
        return new GroupMember(
                beat.sender().memberId(),
                before == null ? beat.sender().instanceId() : before.instanceId(),
                client,
                beat.assignor() == null ? assignors : List.of(beat.assignor()),
                0,
                Bytes.EMPTY);
    }

    private static int bytesOf(@Nullable GroupMember member) {
        return member == null ? 0 : Group.bytesOf(member) + Seat.storedBytes(member.id());
    }

    /** 0 if no member has it. */
    private int numberOf(Subscription wanted) {
        return roster.subscriptions().entrySet().stream()
                .filter(each -> each.getValue().equals(wanted))
                .mapToInt(Map.Entry::getKey)
                .findFirst()
                .orElse(0);
    }

    private int subscribe(Subscription subscription) {
        int number = nextEpoch();
        editor.apply(new PutSubscription(number, subscription));
        topics.hurry();
        return number;
    }

    private Seat advance(Seat seat, ConsumerBeat beat) {
        if (seat.presence() != ACTIVE) {
            if (seat.presence() == NEW) {
                rebalance();
            }
            return put(seat.with(ACTIVE).inEpoch(nextEpoch()));
        }
        Map<Slot, Stage> steps = reconciler.stepsFor(seat, beat.owned(), isDue(timersOf(seat).hasBegunByNanos));
        if (steps.containsValue(Stage.OFFERED)) {
            timersOf(seat).hasBegunByNanos = editor.nanosIn(TIME_TO_BEGIN_MS);
        }
        boolean changesItsRights = steps.values().stream().anyMatch(stage -> stage != Stage.TAKEN);
        Seat next = changesItsRights ? put(seat.inEpoch(nextEpoch())) : seat;
        reconciler.take(next, steps);
        timersOf(next).isAwaited &= !steps.containsValue(Stage.FREE);
        return next;
    }

    private boolean mustBeAsked(Seat seat, ConsumerBeat beat) {
        Timers timers = timersOf(seat);
        boolean wasAwaited = timers.isAwaited;
        timers.isAwaited = reconciler.awaits(seat);
        if (!wasAwaited) {
            timers.overdueAtNanos = editor.nanosIn(memberOf(seat).client().rebalanceTimeoutMs());
        }
        boolean isSilent = wasAwaited && beat.owned() == null && beat.sender().generation() == seat.epoch();
        boolean isAsked = timers.isAwaited && isSilent && isDue(timers.askAtNanos);
        if (isAsked || !isSilent) {
            timers.askAtNanos = editor.nanosIn(ASK_AFTER_MS);
        }
        return isAsked;
    }

    private GroupError leaveAsAsked(Sender sender) {
        GroupError error = identify(sender);
        if (error != GroupError.NONE) {
            return error;
        }
        Seat seat = seatOf(sender.memberId());
        if (sender.generation() == ConsumerBeat.LEAVE || sender.instanceId().isEmpty() || seat.presence() == NEW) {
            remove(seat);
        } else if (seat.presence() != AWAY) {
            put(seat.with(AWAY));
            reconciler.move(seat, held(seat, Stage.REVOKED), Stage.FREE);
            timersOf(seat).isAwaited = false;
            timersOf(seat).expiresAtNanos = editor.rollCall.heardFrom(memberOf(seat));
            if (group.state() != GroupState.STABLE) {
                reconciler.outdate();
            }
        }
        return GroupError.NONE;
    }

    private boolean hasTimedOut(Seat seat) {
        Timers timers = timersOf(seat);
        return isDue(timers.expiresAtNanos)
                || (timers.isAwaited && isDue(timers.overdueAtNanos) && reconciler.awaits(seat));
    }

    private void remove(Seat seat) {
        timersBySeat.remove(seat.number());
        editor.apply(new RemoveMember(seat.memberId()));
        rebalance();
        if (roster.isEmpty()) {
            enter(GroupState.EMPTY, group.phase().generation() + 1, "");
        }
    }

    private void rebalance() {
        reconciler.outdate();
        if (group.state() != GroupState.PREPARING_REBALANCE) {
            enter(
                    GroupState.PREPARING_REBALANCE,
                    group.phase().generation(),
                    electAssignor().label());
        }
    }

    private int nextEpoch() {
        // An empty group is about to get its first member.
        GroupState state = group.state() == GroupState.EMPTY ? GroupState.PREPARING_REBALANCE : group.state();
        enter(state, group.phase().generation() + 1, electAssignor().label());
        return group.phase().generation();
    }

    private void enter(GroupState state, int generation, String assignor) {
        editor.apply(new Enter(state, generation, ConsumerTopics.PROTOCOL_TYPE, assignor, ""));
    }

    /** By the votes of the members that name one. */
    private Assignor electAssignor() {
        return group.supportersOf(Assignor.RANGE.label()) > group.supportersOf(Assignor.UNIFORM.label())
                ? Assignor.RANGE
                : Assignor.UNIFORM;
    }

    private Map<TopicId, List<Integer>> assignmentOf(Seat seat) {
        Map<TopicId, List<Integer>> assignment = new LinkedHashMap<>();
        roster.heldBy(seat).stream()
                .filter(slot -> slot.hold().isAssigned())
                .forEach(slot -> assignment
                        .computeIfAbsent(slot.topic().id(), topic -> new ArrayList<>())
                        .add(slot.index()));
        return assignment;
    }

    private GroupError identify(Sender sender) {
        return roster.isEmpty() ? GroupError.UNKNOWN_MEMBER_ID : group.identify(sender);
    }

    /** Its own, or else its instance's. */
    private @Nullable Seat seatFor(Sender sender) {
        Seat own = roster.seatOf(sender.memberId());
        GroupMember ofInstance = group.staticMember(sender.instanceId());
        return own != null || ofInstance == null ? own : roster.seatOf(ofInstance.id());
    }

    private Seat put(Seat seat) {
        editor.apply(new PutSeat(seat));
        return seat;
    }

    private Stream<Slot> held(Seat seat, Stage stage) {
        return roster.heldBy(seat).stream().filter(slot -> slot.hold().stage() == stage);
    }

    private Seat seatOf(String memberId) {
        return Objects.requireNonNull(roster.seatOf(memberId));
    }

    private GroupMember memberOf(Seat seat) {
        return Objects.requireNonNull(group.member(seat.memberId()));
    }

    private Timers timersOf(Seat seat) {
        return timersBySeat.computeIfAbsent(seat.number(), number -> new Timers());
    }

    private boolean isDue(long nanos) {
        return nanos - editor.nowNanos <= 0;
    }
}
