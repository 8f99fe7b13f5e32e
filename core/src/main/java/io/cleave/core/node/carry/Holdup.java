package io.cleave.core.node.carry;

import io.cleave.core.Clock;
import io.cleave.core.node.courier.Courier;
import io.cleave.core.protocol.Carried;
import io.cleave.core.topic.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells for how long a member has kept one carrier partition waiting. It asks that member a question of its own, which changes
 * nothing, so it sees the wait end even if the carrier has let go of its batches.
 */
final class Holdup {
    /** No member takes it for one from before a loss. */
    private static final long NO_LOSS_VERSION = -1;

    private final Courier<Carried.Errand, Carried.Reply> courier;
    private final Clock clock;
    private @Nullable Probe probe;

    Holdup(Courier<Carried.Errand, Carried.Reply> courier, Clock clock) {
        this.courier = courier;
        this.clock = clock;
    }

    void mustRepeat(Carried.Errand errand) {
        if (probe == null) {
            probe = new Probe(errand);
            courier.add(probe);
        }
    }

    boolean hasLasted(long nanos) {
        return probe != null && clock.nanos() - probe.sinceNanos >= nanos;
    }

    void end() {
        probe = null;
    }

    private final class Probe implements Courier.Trip<Carried.Errand, Carried.Reply> {
        final long sinceNanos = clock.nanos();
        private final Carried.Errand question;
        private final boolean needsDiskSpace;

        Probe(Carried.Errand stuck) {
            question = new Carried.Errand(
                    stuck.member(), stuck.hash(), stuck.stream(), NO_LOSS_VERSION, 0, 0, 0, List.of());
            needsDiskSpace = !stuck.pieces().isEmpty();
        }

        @Override
        public Carried.Errand errand() {
            return question;
        }

        @Override
        public boolean isWanted() {
            return equals(probe);
        }

        @Override
        public boolean isProbe() {
            return true;
        }

        @Override
        public boolean accepts(Carried.Reply reply) {
            if (isWanted() && !(needsDiskSpace && reply.outcome() == Outcome.DISK_FULL)) {
                end();
            }
            return !isWanted();
        }
    }
}
