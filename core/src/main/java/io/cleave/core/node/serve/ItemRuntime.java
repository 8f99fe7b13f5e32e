package io.cleave.core.node.serve;

import io.cleave.core.Clock;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.item.ItemKind;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingItem;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a state machine for each item of one kind that this incarnation serves. It checks ownership, runs the timers, logs
 * the changes, and holds back each answer until they are durable. The kind supplies only its {@link Rules}.
 *
 * <p>After a machine has decided something, the caller stores its changes and then calls {@link #settle}.
 *
 * @param <I> the stored item
 * @param <M> what decides about one item, for as long as this node serves it without a break
 */
final class ItemRuntime<I extends RingItem, M> {
    interface Rules<I, M> {
        /** For an item that is stored already. */
        M start(I item);

        I itemOf(M machine);

        /** @param afterStall whether silence since the last tick may be this node's own fault */
        void tick(M machine, boolean afterStall);

        /** An idle machine is ticked only when {@link ItemRuntime#tickIfIdle} asks for that. */
        boolean isIdle(M machine);

        /** The item has gone or is no longer served here, so whoever waits for the machine must be answered. */
        void stop(M machine);
    }

    private static final long TICK_NANOS = Duration.ofMillis(200).toNanos();

    /** A gap this long between ticks, or in the log's writes, is a stall. */
    private static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();

    private final Class<I> type;
    private final Rules<I, M> rules;
    private final OwnerState state;
    private final Clock clock;
    private final HeldRequests waiting;
    private final Runnable cutEntry;
    private final NavigableMap<Long, M> machines = new TreeMap<>();

    /** The machines that aren't idle, which get a tick in every round. */
    private final NavigableSet<Long> active = new TreeSet<>();

    /** Answers that were decided in the present call. They may wait for the log only once its changes are in it. */
    private final Queue<Runnable> decided = new ArrayDeque<>();

    /** Null between rounds. */
    private @Nullable Long nextToTick;

    private boolean hasStalled;
    private long tickedAtNanos;
    private boolean abandoned;

    ItemRuntime(
            Class<I> type, Rules<I, M> rules, OwnerState state, Clock clock, HeldRequests waiting, Runnable cutEntry) {
        this.type = type;
        this.rules = rules;
        this.state = state;
        this.clock = clock;
        this.waiting = waiting;
        this.cutEntry = cutEntry;
        tickedAtNanos = clock.nanos();
    }

    /**
     * Runs the decision once the hash is served here, in the order of the calls. It may give its answer then or in any later
     * decision. The refusal is the answer if the hash isn't served, or if the log is lost first.
     */
    <R> void serve(long ringVersion, long hash, R refusal, Consumer<R> answer, Consumer<Consumer<R>> decision) {
        serve(ringVersion, hash, /* isLoad= */ true, refusal, answer, decision);
    }

    <R> void serve(
            long ringVersion,
            long hash,
            boolean isLoad,
            R refusal,
            Consumer<R> answer,
            Consumer<Consumer<R>> decision) {
        long now = clock.nanos();
        // It may be kept for minutes, so it doesn't refer to the decision and its request.
        Consumer<R> answerInTurn = result -> decided.add(() -> answerWhenSafe(now, result, refusal, answer));
        Consumer<List<Boolean>> refuseUnlessServed = served -> {
            if (!served.get(0)) {
                answer.accept(refusal);
            }
        };
        waiting.enter(
                new ClientRequest<>(ringVersion, now, List.of(hash), false, refuseUnlessServed) {
                    @Override
                    long hashOf(Long item) {
                        return item;
                    }

                    @Override
                    Boolean serve(Long item, LocalPartition local) {
                        if (isLoad) {
                            local.meter.groupAsked(item);
                        }
                        decision.accept(answerInTurn);
                        releaseAnswers();
                        return true;
                    }

                    @Override
                    Boolean deposed() {
                        return true;
                    }
                },
                now);
    }

    /** Answers once a write has shown that this incarnation was still the owner when it was asked. */
    <R> void answerWhenSafe(long askedAtNanos, R result, R ifDeposed, Consumer<R> answer) {
        if (abandoned) {
            answer.accept(ifDeposed);
            return;
        }
        state.log.confirmAfter(askedAtNanos);
        state.log.afterDurable(() -> answer.accept(result), () -> answer.accept(ifDeposed));
    }

    /** Answers with what is made of the node's items and of the ranges that it serves, or with nothing while some are on their way to it. */
    <L> void list(ItemKind kind, BiFunction<List<I>, List<HashRange>, L> listOf, Consumer<Optional<L>> answer) {
        if (earlierLifeStillOwnsPartitions() || state.partitions().stream().anyMatch(LocalPartition::needsAdopting)) {
            answer.accept(Optional.empty());
            return;
        }
        // A source lists what it has sealed too, so that a move hides nothing from a client that asks every node.
        List<I> items = state.partitions().stream()
                .flatMap(local -> state.topics.items(kind, local.partition().range()).stream())
                .map(type::cast)
                .toList();
        answerWhenSafe(clock.nanos(), Optional.of(listOf.apply(items, state.servedRanges())), Optional.empty(), answer);
    }

    /** Until those have heirs, no node would list their items, and a client would take the joined lists for whole. */
    private boolean earlierLifeStillOwnsPartitions() {
        return state.table().partitions().stream()
                .map(partition -> partition.owner())
                .anyMatch(owner -> owner.node() == state.self.node() && !owner.equals(state.self));
    }

    /** Whether the hash is taken by an item of another name or kind. */
    boolean collides(long hash, String name) {
        RingItem holder = state.topics.item(hash);
        return holder != null
                && !holder.isDeleted()
                && !(type.isInstance(holder) && holder.name().equals(name));
    }

    /** Null unless there is such an item and it is served here. An item that has been away is another object. */
    @Nullable
    M machineOf(long hash) {
        LocalPartition local = state.partitionOf(hash);
        RingItem holder = local != null && local.isServing() ? state.topics.item(hash) : null;
        I item = holder != null && type.isInstance(holder) && !holder.isDeleted() ? type.cast(holder) : null;
        M known = machines.get(hash);
        if (known != null && !rules.itemOf(known).equals(item)) {
            dismiss(known);
        }
        return item == null ? null : machines.computeIfAbsent(hash, absent -> rules.start(item));
    }

    /** By hash. Some may be of items that have left since they were last asked for. */
    NavigableMap<Long, M> machines() {
        return Collections.unmodifiableNavigableMap(machines);
    }

    /** Stores the item of a machine that the caller has made. Like the next two, it returns the bytes that it logged. */
    int create(M machine) {
        I item = rules.itemOf(machine);
        int bytes = storeWhole(item);
        machines.put(item.hash(), machine);
        return bytes;
    }

    /** Logs the item's hash and then the changes, which have been applied to it already. */
    int change(M machine, RecordKind kind, Consumer<ByteWriter> changes) {
        I item = rules.itemOf(machine);
        return store(kind, item, out -> changes.accept(out.int64(item.hash())));
    }

    int delete(M machine, I tombstone) {
        int bytes = storeWhole(tombstone);
        stop(machine);
        return bytes;
    }

    /** Ends a decision. Its answers then wait for all that it has stored. */
    void settle(M machine) {
        long hash = rules.itemOf(machine).hash();
        if (rules.isIdle(machine)) {
            active.remove(hash);
        } else if (machines.containsKey(hash)) {
            active.add(hash);
        }
        releaseAnswers();
    }

    /** Ticks a share of the machines that are due, and says whether a new round of ticks has begun. */
    boolean step(int maxTicks) {
        long now = clock.nanos();
        boolean begins = nextToTick == null && now - tickedAtNanos >= TICK_NANOS;
        if (begins) {
            hasStalled = now - tickedAtNanos > STALL_NANOS
                    || Math.max(state.log.stalledNanos(), waiting.nanosBehindLog(now)) > STALL_NANOS;
            tickedAtNanos = now;
            nextToTick = active.ceiling(Long.MIN_VALUE);
        }
        hasStalled |= now - tickedAtNanos > STALL_NANOS;
        for (int i = 0; i < maxTicks && nextToTick != null; i++) {
            long hash = nextToTick;
            tick(hash);
            nextToTick = active.higher(hash);
        }
        return begins;
    }

    /** It also starts the machine of an item that has arrived, and stops that of one that has left. */
    void tickIfIdle(long hash) {
        if (!active.contains(hash)) {
            tick(hash);
        }
    }

    /** When {@link #step} should be called again. */
    long dueAtNanos(long nowNanos) {
        if (nextToTick != null) {
            return nowNanos;
        }
        return machines.isEmpty() ? Long.MAX_VALUE : tickedAtNanos + TICK_NANOS;
    }

    /** After the log was abandoned, so nothing may wait for it any more. */
    void abandon() {
        abandoned = true;
        List.copyOf(machines.values()).forEach(this::dismiss);
    }

    private void tick(long hash) {
        M machine = machineOf(hash);
        if (machine != null) {
            rules.tick(machine, hasStalled);
        }
    }

    private void dismiss(M machine) {
        stop(machine);
        releaseAnswers();
    }

    private void stop(M machine) {
        long hash = rules.itemOf(machine).hash();
        machines.remove(hash);
        active.remove(hash);
        rules.stop(machine);
    }

    private int storeWhole(I item) {
        return store(
                RecordKind.TOPICS, item, out -> ItemCodec.write(item, state.log.stamp(), state.log.formatLevel(), out));
    }

    private int store(RecordKind kind, I item, Consumer<ByteWriter> body) {
        ByteWriter out = state.log.begin(kind);
        int start = out.size();
        body.accept(out);
        int bytes = out.size() - start;
        state.log.end();
        state.topics.put(item, state.log.stamp());
        if (state.log.isFull()) {
            cutEntry.run();
        }
        return bytes;
    }

    /** For answers that were decided outside {@link #serve}, and without a machine. */
    void releaseAnswers() {
        while (!decided.isEmpty()) {
            decided.remove().run();
        }
    }
}
