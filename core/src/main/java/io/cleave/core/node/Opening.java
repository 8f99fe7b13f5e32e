package io.cleave.core.node;

import io.cleave.core.Clock;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.Optional;

/**
 * Says when a node that has restarted should let clients in. Until it serves, they could only be refused, and a thousand of them would take
 * the CPU that its replay needs. It doesn't wait for ever, since a node that is stuck can at least say so, and show the ring.
 */
public final class Opening {
    static final Duration TO_JOIN = Duration.ofSeconds(8);
    static final Duration TO_SERVE = Duration.ofSeconds(20);

    /** About as long as clients take to hand in what they have gathered during a full restart. */
    static final Duration FOR_A_BACKLOG = Duration.ofSeconds(40);

    private static final int MANY_FAILOVERS = 10;

    private final Clock clock;
    private final long startedAtNanos;
    private long firstFence;
    private boolean othersRestartToo;

    public Opening(Clock clock) {
        this.clock = clock;
        startedAtNanos = clock.nanos();
    }

    public boolean isDue(Node node) {
        return isDue(node.incarnation(), node.status().serving(), node.table());
    }

    boolean isDue(Optional<Incarnation> joinedAs, boolean serves, Table table) {
        long fence = table.leader().fence();
        firstFence = firstFence == 0 ? fence : firstFence;
        othersRestartToo |= fence > firstFence || table.evicted().size() >= MANY_FAILOVERS;
        Duration limit = joinedAs.isEmpty() ? TO_JOIN : TO_SERVE;
        return clock.nanos() - startedAtNanos >= limit.toNanos()
                || serves
                || joinedAs.filter(self -> expectsNothing(self, table)).isPresent();
    }

    /** For how long after the opening a node should put off work that can wait. The machine is idle just before a backlog arrives. */
    public Duration hush() {
        return othersRestartToo ? FOR_A_BACKLOG : Duration.ZERO;
    }

    private static boolean expectsNothing(Incarnation self, Table table) {
        return !table.awaitsFailoverOf(self.node())
                && table.partitions().stream().noneMatch(each -> each.owner().equals(self));
    }
}
