package io.cleave.core.node.handover;

import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import java.time.Duration;

/** What a destination says to the source of one partition, and when it last heard an answer. */
final class SourceLink {
    private static final long OUT_OF_TOUCH_NANOS = Duration.ofSeconds(1).toNanos();

    final Incarnation source;
    final long partition;
    final HashRange range;

    private final OwnerState state;
    private final NodeEnvironment environment;
    private long heardAtNanos;
    private boolean hasAskedForSeal;
    private long sealAskedAtNanos;

    SourceLink(OwnerState state, NodeEnvironment environment, Incarnation source, long partition, HashRange range) {
        this.state = state;
        this.environment = environment;
        this.source = source;
        this.partition = partition;
        this.range = range;
        heardAtNanos = environment.clock().nanos();
    }

    /** See {@link Handover.Pull}. */
    void send(long id, HashRange part, long since, int limit, boolean seal) {
        long now = environment.clock().nanos();
        if (seal && !hasAskedForSeal) {
            hasAskedForSeal = true;
            sealAskedAtNanos = now;
        }
        Member member = state.table().member(source.node());
        if (member != null) {
            var pull = new Handover.Pull(
                    id, state.self, state.table().version(), partition, part, since, limit, seal, now);
            environment.network().send(member.info().peer(), pull);
        }
    }

    void heard() {
        heardAtNanos = environment.clock().nanos();
    }

    /** A cutover across a dead link would cost a healthy source its life. */
    boolean isInTouch() {
        return environment.clock().nanos() - heardAtNanos < OUT_OF_TOUCH_NANOS;
    }

    /** Since the seal was first asked for. */
    long pauseMicros() {
        return hasAskedForSeal ? (environment.clock().nanos() - sealAskedAtNanos) / 1000 : 0;
    }

    boolean sourceReads(int formatLevel) {
        Member member = state.table().member(source.node());
        return member != null && member.info().newestFormatLevel() >= formatLevel;
    }
}
