package io.cleave.gateway;

import io.cleave.core.ring.Address;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds out that the gateway has lost every node, so that its clients are better off at another. One thread runs its rounds. */
final class Isolation {
    /** At one a second, the gateway has given up its clients' requests by then. A pause of this process counts as one. */
    static final int ROUNDS = 25;

    private static final int NEVER_REACHED = -1;

    private final Supplier<List<Address>> nodes;
    private final Function<Address, CompletableFuture<Boolean>> connects;
    private final AtomicInteger roundsSinceReached = new AtomicInteger(NEVER_REACHED);
    private volatile @Nullable Address lastReached;
    private int next;

    private final Set<Address> failedSinceReached = ConcurrentHashMap.newKeySet();

    Isolation(Supplier<List<Address>> nodes, Function<Address, CompletableFuture<Boolean>> connects) {
        this.nodes = nodes;
        this.connects = connects;
    }

    /** It is never so before the first contact, since a gateway may start before its cluster. */
    boolean isCutOff() {
        return roundsSinceReached.get() >= ROUNDS;
    }

    /** Whether every known node has been tried in vain since one was last reached, or since the start. For any thread. */
    boolean reachesNoNode() {
        return !failedSinceReached.isEmpty() && failedSinceReached.containsAll(nodes.get());
    }

    /** While one node answers, only that is tried. Otherwise all have their turns within ten rounds. */
    void runRound() {
        int rounds = roundsSinceReached.updateAndGet(
                earlier -> earlier == NEVER_REACHED ? earlier : Math.min(ROUNDS, earlier + 1));
        Address known = lastReached;
        if (known != null && rounds == 1) {
            attempt(known);
            return;
        }
        List<Address> all = nodes.get();
        for (int i = 0; i < Math.min(all.size(), 3 + all.size() / 10); i++) {
            next = (next + 1) % all.size();
            attempt(all.get(next));
        }
    }

    private void attempt(Address node) {
        var unused = connects.apply(node).thenAccept(isReached -> {
            if (isReached) {
                lastReached = node;
                roundsSinceReached.set(0);
                failedSinceReached.clear();
            } else {
                failedSinceReached.add(node);
            }
        });
    }
}
