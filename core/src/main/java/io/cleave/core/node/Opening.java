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

    private final Clock clock;
    private final long startedAtNanos;

    public Opening(Clock clock) {
        this.clock = clock;
        startedAtNanos = clock.nanos();
    }

    public boolean isDue(Node node) {
        return isDue(node.incarnation(), node.status().serving(), node.table());
    }

    boolean isDue(Optional<Incarnation> joinedAs, boolean serves, Table table) {
        Duration limit = joinedAs.isEmpty() ? TO_JOIN : TO_SERVE;
        return clock.nanos() - startedAtNanos >= limit.toNanos()
                || serves
                || joinedAs.filter(self -> expectsNothing(self, table)).isPresent();
    }

    private static boolean expectsNothing(Incarnation self, Table table) {
        return !table.awaitsFailoverOf(self.node())
                && table.partitions().stream().noneMatch(each -> each.owner().equals(self));
    }
}
