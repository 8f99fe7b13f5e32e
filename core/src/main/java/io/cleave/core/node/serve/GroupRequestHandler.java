package io.cleave.core.node.serve;

import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.Group;
import io.cleave.core.group.GroupBroker.Written;
import io.cleave.core.group.GroupChange;
import io.cleave.core.group.GroupCoordinator;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupList;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse.Subscriber;
import io.cleave.core.group.GroupResponse.Summary;
import io.cleave.core.item.ItemKind;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.Participant;
import io.cleave.core.ring.TransactionRef;
import io.cleave.core.topic.TopicMemory;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Serves the consumer groups whose hashes this incarnation serves: it runs their coordinators, and counts their memory. */
public final class GroupRequestHandler {
    private static final int GROUPS_PER_STEP = 256;

    public final OffsetPruner pruner;

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final TopicMemory memory;
    private final GrowthRoom growth;
    private final ReserveShare forCommits;
    private final Grants grants;
    private final Consumer<Group> onTick;
    private final ItemRuntime<Group, GroupCoordinator> runtime;

    /** It also ticks the idle coordinators. */
    private final ItemSweep<GroupCoordinator> sweep;

    public GroupRequestHandler(
            OwnerState state,
            NodeEnvironment environment,
            TopicMemory memory,
            GrowthRoom growth,
            HeldRequests waiting,
            Grants grants,
            Consumer<Group> onTick,
            Runnable cutEntry) {
        this.onTick = onTick;
        this.grants = grants;
        this.state = state;
        this.environment = environment;
        this.memory = memory;
        this.growth = growth;
        pruner = new OffsetPruner(state, environment, this::dropVoid);
        forCommits = new ReserveShare(state.log, environment.logs());
        runtime = new ItemRuntime<>(Group.class, new Rules(), state, environment.clock(), waiting, cutEntry);
        sweep = new ItemSweep<>(
                ItemKind.GROUP,
                state,
                memory,
                runtime.machines(),
                (coordinator, counted) -> counted.add(coordinator.group().name(), 0, coordinator.subscriptionBytes()));
    }

    public <R> void coordinate(long ringVersion, GroupRequest<R> request, IntConsumer written, Consumer<R> answer) {
        long hash = GroupIds.hash(request.groupId());
        runtime.serve(
                ringVersion,
                hash,
                request.isLoad(),
                request.failure(GroupError.NOT_COORDINATOR),
                answer,
                inTurn -> decide(
                        hash,
                        request,
                        (bytes, changesGroup) -> written.accept(bytes),
                        inTurn,
                        coordinator -> request.serve(coordinator, inTurn)));
    }

    public <R> void change(long ringVersion, ClientsChange<R> change, Written written, Consumer<Optional<R>> answer) {
        GroupRequest<R> request = change.request();
        long hash = GroupIds.hash(request.groupId());
        runtime.serve(
                ringVersion,
                hash,
                Optional.of(request.failure(GroupError.NOT_COORDINATOR)),
                answer,
                inTurn ->
                        decide(hash, request, written, refusal -> inTurn.accept(Optional.of(refusal)), coordinator -> {
                            Tenure tenure = state.tenures.of(
                                    hash, change.attempt(), environment.clock().nanos());
                            coordinator.serve(change, tenure, inTurn);
                        }));
    }

    public void list(Consumer<Optional<GroupList>> answer) {
        runtime.list(
                ItemKind.GROUP,
                (groups, served) -> new GroupList(
                        groups.stream()
                                .map(group -> new Summary(
                                        group.name(),
                                        group.state(),
                                        group.protocolType(),
                                        group.members().size(),
                                        group.hasRoster()))
                                .toList(),
                        served),
                answer);
    }

    /** For a group which is served here. */
    public List<Subscriber> subscribersOf(Group group) {
        return Objects.requireNonNull(runtime.machineOf(group.hash())).subscribers();
    }

    /** For a transaction that is open in a group which is served here. */
    void endTransaction(Transacted.End end) {
        GroupCoordinator coordinator = Objects.requireNonNull(runtime.machineOf(end.hash()));
        run(coordinator, () -> coordinator.endTransaction(end.producer(), end.commits()), (bytes, changesGroup) -> {});
    }

    private void dropVoid(long hash, List<GroupChange.PutOffset> offsets) {
        GroupCoordinator coordinator = runtime.machineOf(hash);
        if (coordinator != null) {
            run(coordinator, () -> coordinator.dropVoid(offsets), (bytes, changesGroup) -> {});
        }
    }

    /** Runs the groups' timers, a share at a time, and returns when to be called again. */
    public long step() {
        long now = environment.clock().nanos();
        if (runtime.step(GROUPS_PER_STEP)) {
            sweep.beginRound();
        }
        sweep.step(GROUPS_PER_STEP, runtime::tickIfIdle);
        long pruneAt = pruner.step(now);
        return sweep.hasWork() ? now : Math.min(runtime.dueAtNanos(now), pruneAt);
    }

    /** After the log was abandoned, so nothing may wait for it any more. */
    public void abandon() {
        runtime.abandon();
    }

    private <R> void decide(
            long hash,
            GroupRequest<R> request,
            Written written,
            Consumer<R> refusal,
            Consumer<GroupCoordinator> decision) {
        if (!(request instanceof GroupRequest.CommitInTransaction commit) || !needsGrant(hash, commit)) {
            decideNow(hash, request, written, refusal, decision);
            return;
        }
        grants.hold(
                Participant.group(commit.groupId(), hash),
                commit.transaction(),
                commit.producer(),
                commit.epoch(),
                new Grants.Write() {
                    @Override
                    public void proceed(TransactionRef transaction) {
                        decideNow(hash, request, written, refusal, coordinator -> {
                            coordinator.grant(transaction);
                            decision.accept(coordinator);
                        });
                        runtime.releaseAnswers();
                    }

                    @Override
                    public void refuse(Transacted.Verdict verdict) {
                        refusal.accept(request.failure(errorOf(verdict)));
                        runtime.releaseAnswers();
                    }
                });
    }

    private boolean needsGrant(long hash, GroupRequest.CommitInTransaction commit) {
        Group group = state.topics.group(hash);
        TransactionRef open = group == null ? null : group.openTransactionOf(commit.producer());
        return GroupIds.isLegal(commit.groupId())
                && (open == null || !open.takes(commit.transaction(), commit.epoch()));
    }

    private static GroupError errorOf(Transacted.Verdict refusal) {
        return switch (refusal) {
            case OK, ASK_AGAIN -> GroupError.NOT_COORDINATOR;
            case FENCED -> GroupError.INVALID_PRODUCER_EPOCH;
            case UNKNOWN_PRODUCER -> GroupError.INVALID_PRODUCER_ID_MAPPING;
            case UNLISTED -> GroupError.INVALID_TXN_STATE;
            case TOO_MANY_PARTICIPANTS -> GroupError.POLICY_VIOLATION;
            case DISK_FULL -> GroupError.COORDINATOR_NOT_AVAILABLE;
        };
    }

    private <R> void decideNow(
            long hash,
            GroupRequest<R> request,
            Written written,
            Consumer<R> refusal,
            Consumer<GroupCoordinator> decision) {
        if (runtime.collides(hash, request.groupId()) || !GroupIds.isLegal(request.groupId())) {
            refusal.accept(request.failure(GroupError.INVALID_GROUP_ID));
            return;
        }
        if (request.formatLevel() > state.log.formatLevel()) {
            refusal.accept(request.failure(GroupError.UNSUPPORTED_VERSION));
            return;
        }
        GroupCoordinator coordinator = Objects.requireNonNullElseGet(
                runtime.machineOf(hash),
                () -> coordinatorOf(Group.created(request.groupId()).inheriting(state.topics.item(hash)), false));
        run(coordinator, () -> decision.accept(coordinator), written);
    }

    private GroupCoordinator coordinatorOf(Group group, boolean exists) {
        return new GroupCoordinator(
                group, exists, environment.random(), environment.clock().nanos());
    }

    private void run(GroupCoordinator coordinator, Runnable decision, Written written) {
        Group group = coordinator.group();
        boolean isNew = !runtime.machines().containsKey(group.hash());
        coordinator.begin(environment.clock().nanos(), roomFor(group.name(), isNew));
        long heapBefore = group.heapBytes();
        long subscriptionsBefore = coordinator.subscriptionBytes();
        decision.run();
        sweep.changed(group, group.heapBytes() - heapBefore, coordinator.subscriptionBytes() - subscriptionsBefore);

        List<GroupChange> changes = coordinator.takeChanges();
        List<GroupChange> edits = changes.stream()
                .filter(change -> !(change instanceof GroupChange.Note))
                .toList();
        List<GroupChange> logged = changes.stream()
                .filter(change -> change.formatLevel() <= state.log.formatLevel())
                .toList();
        if (coordinator.isDeleted()) {
            written.logged(runtime.delete(coordinator, group.tombstone()), true);
            sweep.changed(group, -group.heapBytes(), 0);
        } else if (!coordinator.exists() && !changes.isEmpty()) {
            keepWhatWasAsked(coordinator, written);
            sweep.changed(group, heapBefore - group.heapBytes(), 0);
        } else if (isNew && !changes.isEmpty()) {
            written.logged(runtime.create(coordinator), true);
            sweep.changed(group, heapBefore, 0);
        } else if (!logged.isEmpty() && edits.isEmpty() && state.log.isOutOfSpace()) {
            keepUnlogged(group);
        } else if (!logged.isEmpty()) {
            int bytes = runtime.change(coordinator, RecordKind.GROUP, out -> logged.forEach(each -> each.writeTo(out)));
            written.logged(bytes, !edits.isEmpty());
            if (state.log.isOutOfSpace()) {
                forCommits.wrote(bytes, environment.clock().nanos());
            }
        } else if (!changes.isEmpty()) {
            // So that a copy which is under way takes the notes along.
            state.topics.put(group, state.log.stamp());
        }
        if (coordinator.exists() && group.heapBytes() != heapBefore) {
            growth.took(sweep.memory().tenantOf(group.name()), group.heapBytes() - heapBefore);
        }
        pruner.lookAt(group);
        runtime.settle(coordinator);
    }

    /** Of a group that doesn't exist. */
    private void keepWhatWasAsked(GroupCoordinator coordinator, Written written) {
        Group tombstone = coordinator.group().tombstone();
        if (state.topics.item(tombstone.hash()) == null && !memory.hasRoomForTombstone(state.tombstonesCounted())) {
            state.tenures.dropUnlogged(
                    Objects.requireNonNull(tombstone.changes()),
                    environment.clock().nanos());
        } else if (state.log.isOutOfSpace()) {
            keepUnlogged(tombstone);
        } else {
            written.logged(runtime.delete(coordinator, tombstone), false);
        }
    }

    private void keepUnlogged(Group noted) {
        state.topics.put(noted, state.log.stamp());
        state.tenures.keepUnlogged(environment.clock().nanos());
    }

    private GroupCoordinator.Room roomFor(String groupId, boolean isNew) {
        boolean inMemory = sweep.hasMemoryFor(groupId, isNew, memory);
        return new GroupCoordinator.Room(
                !state.log.isOutOfSpace(),
                forCommits.allowsWrite() && !(isNew && state.log.isOutOfSpace()),
                inMemory,
                sweep.memory().subscriptionRoom(groupId),
                inMemory
                        && (isNew
                                ? memory.hasRoomForTombstone(state.tombstonesCounted())
                                : sweep.memory().admitsNew(groupId)),
                bytes -> growth.admits(sweep.memory().tenantOf(groupId), bytes));
    }

    private final class Rules implements ItemRuntime.Rules<Group, GroupCoordinator> {
        @Override
        public GroupCoordinator start(Group group) {
            return coordinatorOf(group, true);
        }

        @Override
        public Group itemOf(GroupCoordinator coordinator) {
            return coordinator.group();
        }

        @Override
        public void tick(GroupCoordinator coordinator, boolean afterStall) {
            if (afterStall) {
                coordinator.restartTimers(environment.clock().nanos());
            }
            run(coordinator, coordinator::tick, (bytes, changesGroup) -> {});
            onTick.accept(coordinator.group());
        }

        @Override
        public boolean isIdle(GroupCoordinator coordinator) {
            return coordinator.isIdle();
        }

        @Override
        public void stop(GroupCoordinator coordinator) {
            sweep.changed(coordinator.group(), 0, -coordinator.subscriptionBytes());
            coordinator.resign();
        }
    }
}
