package io.cleave.client.internal.append;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * How late all nodes seem just now. A delay that they share lies in this client's machine or its link, and says nothing against any one of
 * them. It goes by what is unanswered, since a stall shows in round trips only once it is over.
 */
final class CommonDelay {
    /** Fewer could be slow together by chance. */
    static final int NODES = 4;

    private static final int MOST_REMEMBERED = 512;

    private record Sent(int node, long atNanos) {}

    /** The requests that were sent after the newest one that has been answered. */
    private final Queue<Sent> later = new ArrayDeque<>();

    void sent(int node, long nowNanos) {
        if (later.size() == MOST_REMEMBERED) {
            later.remove();
        }
        later.add(new Sent(node, nowNanos));
    }

    void answered(long sentAtNanos) {
        while (!later.isEmpty() && later.element().atNanos <= sentAtNanos) {
            later.remove();
        }
    }

    /** Whether much of a round trip that has just ended was common to all nodes.  */
    boolean explains(long tookNanos, long nowNanos) {
        return 3 * nanos(nowNanos) > tookNanos;
    }

    /** For how long several nodes have all left requests unanswered, and nobody has answered a later one. */
    long nanos(long nowNanos) {
        IntSet nodes = new IntArraySet(NODES);
        for (Sent each : later) {
            if (nodes.add(each.node) && nodes.size() == NODES) {
                return nowNanos - each.atNanos;
            }
        }
        return 0;
    }
}
