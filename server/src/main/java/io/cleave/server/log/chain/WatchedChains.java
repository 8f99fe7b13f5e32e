package io.cleave.server.log.chain;

import io.cleave.core.Bugs;
import io.cleave.server.util.SharedRounds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;

/**
 * Every chain, for a lease holder that is asked about them all the time. It reads only those that the store says have
 * changed, and nothing while nobody asks. Safe for any thread.
 */
public final class WatchedChains {
    /** A session's calls are answered in order, so this is the most that the close of a dead node's log has ahead of it. */
    static final int READS_AT_ONCE = 16;

    record Seen(Chain chain, BooleanSupplier isCurrent) {}

    private final ChainStore store;
    private final Map<Long, Seen> seen = new ConcurrentHashMap<>();
    private final SharedRounds<List<Chain>> rounds = new SharedRounds<>(this::refresh);

    public WatchedChains(ChainStore store) {
        this.store = store;
    }

    /** As fresh as reading them all after this call would be. A chain that hasn't changed is the very same object. */
    public CompletableFuture<List<Chain>> all() {
        return rounds.next();
    }

    private CompletableFuture<List<Chain>> refresh() {
        return store.logIds().thenCompose(ids -> {
            seen.keySet().retainAll(new HashSet<>(ids));
            Queue<Long> changed = new ConcurrentLinkedQueue<>();
            ids.stream().filter(this::mayHaveChanged).forEach(changed::add);
            List<CompletableFuture<Void>> lanes = new ArrayList<>();
            while (lanes.size() < READS_AT_ONCE && !changed.isEmpty()) {
                CompletableFuture<Void> lane = new CompletableFuture<>();
                lanes.add(lane);
                readOn(changed, lane);
            }
            return CompletableFuture.allOf(lanes.toArray(CompletableFuture<?>[]::new))
                    .thenApply(done -> ids.stream()
                            .map(id -> Objects.requireNonNull(seen.get(id)).chain())
                            .toList());
        });
    }

    private boolean mayHaveChanged(long logId) {
        Seen last = seen.get(logId);
        return last == null || !last.isCurrent().getAsBoolean();
    }

    private void readOn(Queue<Long> changed, CompletableFuture<Void> lane) {
        Long logId = changed.poll();
        if (logId == null) {
            lane.complete(null);
            return;
        }
        var unused = store.watch(logId).whenComplete(Bugs.guarded((found, failure) -> {
            if (failure == null) {
                seen.put(logId, found);
                readOn(changed, lane);
            } else {
                changed.clear();
                lane.completeExceptionally(failure);
            }
        }));
    }
}
