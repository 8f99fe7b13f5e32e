package io.cleave.core.listing;

import io.cleave.core.ring.Address;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The calls that the lister has lately had under one client's name. Each excuses each other node once. So a client that doesn't know of the
 * lister isn't taken for another with its name that has already had all its answers.
 */
final class ListCalls {
    private static final int MAX_CALLS = 64;

    /** Oldest first. */
    private final Deque<Long> recentNanos = new ArrayDeque<>(1);

    /** For each node, how many of all the calls it can't use any more. */
    private final Map<Address, Long> spent = new HashMap<>();

    private long count;

    void add(long nowNanos) {
        count++;
        recentNanos.add(nowNanos);
        if (recentNanos.size() > MAX_CALLS) {
            recentNanos.remove();
        }
    }

    /** Returns whether there was a call for the node to use up. */
    boolean spend(Address node, long nowNanos) {
        recentNanos.removeIf(then -> nowNanos - then > GroupListDuty.ONE_CALL.toNanos());
        long next = Math.max(spent.getOrDefault(node, 0L), count - recentNanos.size());
        spent.put(node, Math.min(count, next + 1));
        return next < count;
    }
}
