package io.cleave.core.node.serve;

import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.group.Group;
import io.cleave.core.group.GroupChange;
import io.cleave.core.group.GroupCoordinator;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupIds;
import io.cleave.core.group.GroupList;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse.Summary;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.TopicMemory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the consumer groups whose hashes this incarnation serves. It stores what their coordinators decide, and holds
 * back each answer until that is durable.
 */
public final class GroupRequestHandler {
    private static final long TICK_NANOS = Duration.ofMillis(200).toNanos();

    /** After a gap this long between ticks, or in the log's writes, members' silence may be this node's own fault. */
    private static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int GROUPS_PER_STEP = 256;

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final TopicMemory memory;
    private final HeldRequests waiting;
    private final Runnable cutEntry;
    private final NavigableMap<Long, GroupCoordinator> coordinators = new TreeMap<>();

    /** The coordinators that aren't idle. They get a tick in every round, and the rest when the sweep comes by. */
    private final NavigableSet<Long> active = new TreeSet<>();

    private final GroupSweep sweep;

    /** Answers that were decided in the present call. They may wait for the log only once its changes are in it. */
    private final Queue<Runnable> decided = new ArrayDeque<>();

    /** Null between rounds. */
    private @Nullable Long nextToTick;

    /** Whether the ticks of this round must first give the members their full timeouts. */
    private boolean hasStalled;

    private long tickedAtNanos;
    private boolean abandoned;

    public GroupRequestHandler(
            OwnerState state,
            NodeEnvironment environment,
            TopicMemory memory,
            HeldRequests waiting,
            Runnable cutEntry) {
        this.state = state;
        this.environment = environment;
        this.memory = memory;
        this.waiting = waiting;
        this.cutEntry = cutEntry;
        sweep = new GroupSweep(state, memory, coordinators);
        tickedAtNanos = environment.clock().nanos();
    }

    public <R> void coordinate(long ringVersion, GroupRequest<R> request, IntConsumer written, Consumer<R> answer) {
        long now = environment.clock().nanos();
        R refusal = request.failure(GroupError.NOT_COORDINATOR);
        // It may be kept for minutes, so it doesn't refer to the request.
        Consumer<R> answerInTurn = result -> decided.add(() -> answerWhenSafe(now, result, refusal, answer));
        Consumer<List<Boolean>> refuseUnlessServed = served -> {
            if (!served.get(0)) {
                answer.accept(refusal);
            }
        };
        waiting.enter(
                new ClientRequest<>(
                        ringVersion, now, List.of(GroupIds.hash(request.groupId())), false, refuseUnlessServed) {
                    @Override
                    long hashOf(Long hash) {
                        return hash;
                    }

                    @Override
                    Boolean serve(Long hash, LocalPartition local) {
                        decide(hash, request, written, answerInTurn);
                        return true;
                    }

                    @Override
                    Boolean deposed() {
                        return true;
                    }
                },
                now);
    }

    public void list(Consumer<Optional<GroupList>> answer) {
        if (earlierLifeStillOwnsPartitions()) {
            answer.accept(Optional.empty());
            return;
        }
        List<Summary> groups = new ArrayList<>();
        List<HashRange> served = new ArrayList<>();
        for (LocalPartition local : state.partitions()) {
            if (local.needsAdopting()) {
                answer.accept(Optional.empty());
                return;
            }
            if (local.isServing()) {
                served.add(local.partition().range());
            }
            // A source lists what it has sealed too, so that a move hides no group from a client that asks every node.
            for (Group group : state.topics.groups(local.partition().range())) {
                groups.add(new Summary(
                        group.name(),
                        group.state(),
                        group.protocolType(),
                        group.members().size()));
            }
        }
        boolean othersHaveOwners = state.table().partitions().stream()
                .allMatch(partition -> state.table().isLive(partition.owner()));
        GroupList list = new GroupList(groups, served, othersHaveOwners);
        answerWhenSafe(environment.clock().nanos(), Optional.of(list), Optional.empty(), answer);
    }

    /** Until those have heirs, no node would list their groups, and a client would take the joined lists for whole. */
    private boolean earlierLifeStillOwnsPartitions() {
        return state.table().partitions().stream()
                .map(partition -> partition.owner())
                .anyMatch(owner -> owner.node() == state.self.node() && !owner.equals(state.self));
    }

    /** Runs the groups' timers, a share at a time, and returns when to be called again. */
    public long step() {
        long now = environment.clock().nanos();
        if (nextToTick == null && now - tickedAtNanos >= TICK_NANOS) {
            hasStalled = now - tickedAtNanos > STALL_NANOS || state.log.stalledNanos() > STALL_NANOS;
            tickedAtNanos = now;
            nextToTick = active.ceiling(Long.MIN_VALUE);
            sweep.beginRound();
        }
        hasStalled |= now - tickedAtNanos > STALL_NANOS;
        for (int i = 0; i < GROUPS_PER_STEP && nextToTick != null; i++) {
            long hash = nextToTick;
            tick(hash);
            nextToTick = active.higher(hash);
        }
        sweep.step(GROUPS_PER_STEP, hash -> {
            if (!active.contains(hash)) {
                tick(hash);
            }
        });
        if (nextToTick != null || sweep.hasWork()) {
            return now;
        }
        return coordinators.isEmpty() ? Long.MAX_VALUE : tickedAtNanos + TICK_NANOS;
    }

    private void tick(long hash) {
        GroupCoordinator coordinator = coordinatorOf(hash);
        if (coordinator != null) {
            if (hasStalled) {
                coordinator.restartTimers(environment.clock().nanos());
            }
            run(coordinator, coordinator::tick, bytes -> {});
        }
    }

    /** After the log was abandoned, so nothing may wait for it any more. */
    public void abandon() {
        abandoned = true;
        List.copyOf(coordinators.values()).forEach(this::dismiss);
    }

    private <R> void decide(long hash, GroupRequest<R> request, IntConsumer written, Consumer<R> answer) {
        RingItem holder = state.topics.item(hash);
        boolean collides = holder != null
                && !holder.isDeleted()
                && !(holder instanceof Group && holder.name().equals(request.groupId()));
        if (collides || !GroupIds.isLegal(request.groupId())) {
            answer.accept(request.failure(GroupError.INVALID_GROUP_ID));
            releaseAnswers();
            return;
        }
        GroupCoordinator coordinator = Objects.requireNonNullElseGet(
                coordinatorOf(hash),
                () -> new GroupCoordinator(
                        Group.created(request.groupId()),
                        false,
                        environment.random(),
                        environment.clock().nanos()));
        run(coordinator, () -> request.serve(coordinator, answer), written);
    }

    /** Null unless there is such a group and it is served here. A group that has been away is another object. */
    private @Nullable GroupCoordinator coordinatorOf(long hash) {
        LocalPartition local = state.partitionOf(hash);
        Group group = local != null && local.isServing() ? state.topics.group(hash) : null;
        GroupCoordinator known = coordinators.get(hash);
        if (known != null && !known.group().equals(group)) {
            dismiss(known);
        }
        return group == null
                ? null
                : coordinators.computeIfAbsent(
                        hash,
                        absent -> new GroupCoordinator(
                                group,
                                true,
                                environment.random(),
                                environment.clock().nanos()));
    }

    private void dismiss(GroupCoordinator coordinator) {
        coordinators.remove(coordinator.group().hash());
        active.remove(coordinator.group().hash());
        sweep.changed(coordinator.group(), 0, -coordinator.subscriptionBytes());
        coordinator.resign();
        releaseAnswers();
    }

    private void run(GroupCoordinator coordinator, Runnable decision, IntConsumer written) {
        Group group = coordinator.group();
        boolean isNew = !coordinators.containsKey(group.hash());
        coordinator.begin(environment.clock().nanos(), roomFor(group.name(), isNew));
        long heapBefore = group.heapBytes();
        long subscriptionsBefore = coordinator.subscriptionBytes();
        decision.run();
        sweep.changed(group, group.heapBytes() - heapBefore, coordinator.subscriptionBytes() - subscriptionsBefore);

        List<GroupChange> changes = coordinator.takeChanges();
        if (coordinator.isDeleted()) {
            storeWhole(group.tombstone(), written);
            sweep.changed(group, -group.heapBytes(), 0);
            dismiss(coordinator);
        } else if (isNew && !changes.isEmpty()) {
            storeWhole(group, written);
            coordinators.put(group.hash(), coordinator);
            sweep.changed(group, heapBefore, 0);
        } else if (!changes.isEmpty()) {
            ByteWriter out = state.log.begin(RecordKind.GROUP);
            int start = out.size();
            out.int64(group.hash());
            changes.forEach(change -> change.writeTo(out));
            written.accept(out.size() - start);
            endRecord(group);
        }
        if (coordinator.isIdle()) {
            active.remove(group.hash());
        } else if (coordinators.containsKey(group.hash())) {
            active.add(group.hash());
        }
        releaseAnswers();
    }

    private GroupCoordinator.Room roomFor(String groupId, boolean isNew) {
        GroupMemory groupMemory = sweep.memory();
        boolean hasMemory = isNew
                ? state.topicHeapBytes() < memory.limitBytes() && groupMemory.admitsNew(groupId)
                : state.topicHeapBytes() < memory.producerLimitBytes() && groupMemory.admitsGrowth(groupId);
        return new GroupCoordinator.Room(!state.log.isOutOfSpace(), hasMemory, groupMemory.subscriptionRoom(groupId));
    }

    private void storeWhole(Group group, IntConsumer written) {
        ByteWriter out = state.log.begin(RecordKind.TOPICS);
        int start = out.size();
        ItemCodec.write(group, state.log.stamp(), state.log.formatLevel(), out);
        written.accept(out.size() - start);
        endRecord(group);
    }

    private void endRecord(Group group) {
        state.log.end();
        state.topics.put(group, state.log.stamp());
        if (state.log.isFull()) {
            cutEntry.run();
        }
    }

    private void releaseAnswers() {
        while (!decided.isEmpty()) {
            decided.remove().run();
        }
    }

    private <R> void answerWhenSafe(long askedAtNanos, R result, R ifDeposed, Consumer<R> answer) {
        if (abandoned) {
            answer.accept(ifDeposed);
            return;
        }
        state.log.confirmAfter(askedAtNanos);
        state.log.afterDurable(() -> answer.accept(result), () -> answer.accept(ifDeposed));
    }
}
