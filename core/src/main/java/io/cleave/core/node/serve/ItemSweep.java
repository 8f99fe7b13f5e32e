package io.cleave.core.node.serve;

import io.cleave.core.access.Token;
import io.cleave.core.item.ItemKind;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.TopicMemory;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Goes over all of a node's groups or transactional ids, and their coordinators, again and again, a few at a time, and counts their memory anew on the
 * way. It is slow unless items may have come or gone with a partition, or their tenants have changed.
 */
final class ItemSweep<M> {
    private static final int MIN_ITEMS_PER_ROUND = 1024;

    /** An idle item's age may be stored this many rounds late, which only delays its expiry. */
    private static final int MAX_ROUNDS = 100;

    private record Layout(List<HashRange> held, List<HashRange> served, List<Token> tokens) {}

    private final ItemKind kind;
    private final OwnerState state;
    private final TopicMemory limits;
    private final NavigableMap<Long, M> coordinators;
    private final BiConsumer<M, GroupMemory> countCoordinator;
    private Layout layout = new Layout(List.of(), List.of(), List.of());

    /** As the latest whole sweep found it, with what has changed here since. */
    private GroupMemory memory;

    /** The same for the hashes up to {@link #reached}. Null between sweeps. */
    private @Nullable GroupMemory recount;

    private long reached;
    private int leftInRound;
    private int hurriedSweeps;

    /** @param countCoordinator adds what a coordinator keeps beyond its item */
    ItemSweep(
            ItemKind kind,
            OwnerState state,
            TopicMemory limits,
            NavigableMap<Long, M> coordinators,
            BiConsumer<M, GroupMemory> countCoordinator) {
        this.kind = kind;
        this.countCoordinator = countCoordinator;
        this.state = state;
        this.limits = limits;
        this.coordinators = coordinators;
        memory = new GroupMemory(limits, List.of());
    }

    GroupMemory memory() {
        return memory;
    }

    boolean hasMemoryFor(String name, boolean isNew, TopicMemory ofNode) {
        return isNew
                ? state.topicHeapBytes() < ofNode.limitBytes() && memory.admitsNew(name)
                : state.topicHeapBytes() < ofNode.producerLimitBytes() && memory.admitsGrowth(name);
    }

    void changed(RingItem item, long heapBytes, long subscriptionBytes) {
        memory.add(item.name(), heapBytes, subscriptionBytes);
        if (recount != null && item.hash() <= reached) {
            recount.add(item.name(), heapBytes, subscriptionBytes);
        }
    }

    void beginRound() {
        leftInRound = Math.max(MIN_ITEMS_PER_ROUND, coordinators.size() / MAX_ROUNDS);
        List<HashRange> held = state.partitions().stream()
                .map(local -> local.partition().range())
                .toList();
        Layout present = new Layout(held, state.servedRanges(), state.table().tokens());
        if (!present.equals(layout)) {
            layout = present;
            // A sweep that is under way has missed the change, but is finished, so that many changes can't starve it.
            hurriedSweeps = recount == null ? 1 : 2;
        }
    }

    boolean hasWork() {
        return leftInRound > 0 || hurriedSweeps > 0;
    }

    /** The visitor is given each hash after that has been counted, and may change its item. */
    void step(int maxItems, LongConsumer visitor) {
        for (int i = 0; i < maxItems && hasWork(); i++) {
            Long hash = recount == null ? firstFrom(Long.MIN_VALUE) : firstAfter(reached);
            GroupMemory counted = recount != null ? recount : new GroupMemory(limits, layout.tokens());
            if (hash == null) {
                memory = counted;
                recount = null;
                leftInRound = 0;
                hurriedSweeps = Math.max(0, hurriedSweeps - 1);
            } else {
                recount = counted;
                reached = hash;
                leftInRound--;
                count(hash, counted);
                visitor.accept(hash);
            }
        }
    }

    private void count(long hash, GroupMemory counted) {
        RingItem item = state.topics.item(hash);
        if (item != null && !item.isDeleted() && ItemKind.of(item) == kind) {
            counted.add(item.name(), item.heapBytes(), 0);
        }
        M coordinator = coordinators.get(hash);
        if (coordinator != null) {
            countCoordinator.accept(coordinator, counted);
        }
    }

    private @Nullable Long firstAfter(long hash) {
        return hash == Long.MAX_VALUE ? null : firstFrom(hash + 1);
    }

    private @Nullable Long firstFrom(long hash) {
        Long stored = state.topics.firstFrom(kind, hash);
        Long coordinated = coordinators.ceilingKey(hash);
        return stored == null || (coordinated != null && coordinated < stored) ? coordinated : stored;
    }
}
