package io.cleave.core.node.state;

import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.Address;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import java.time.Duration;
import java.util.List;

/**
 * Since when some node has always been up. A client's connection to a gateway can be older than that. The table doesn't
 * tell a restart of all nodes from a rolling one, so a new incarnation asks one that joined before it. An answer's
 * delay can only make the date more recent.
 */
public final class ClusterUptime {
    private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(50).toNanos();
    private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long SETTLED = Long.MAX_VALUE;

    private final OwnerState state;
    private final NodeEnvironment environment;
    private long sinceNanos;
    private long askAtNanos;
    private long pauseNanos = FIRST_PAUSE_NANOS;

    public ClusterUptime(OwnerState state, NodeEnvironment environment) {
        this.state = state;
        this.environment = environment;
        sinceNanos = environment.clock().nanos();
        askAtNanos = sinceNanos;
    }

    public long sinceNanos() {
        return sinceNanos;
    }

    /** If not, it may yet learn of an earlier date. */
    public boolean isSettled() {
        return askAtNanos == SETTLED || elders().isEmpty();
    }

    /** Returns when to be called again. */
    public long step(long nowNanos) {
        if (nowNanos < askAtNanos) {
            return askAtNanos;
        }
        List<Member> elders = elders();
        if (elders.isEmpty()) {
            askAtNanos = SETTLED;
        } else {
            Member elder = elders.get(environment.random().nextInt(elders.size()));
            environment.network().send(elder.info().peer(), new Directory.AskUptime(state.self.logId()));
            askAtNanos = nowNanos + pauseNanos;
            pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
        }
        return askAtNanos;
    }

    /** Until it is settled it says nothing, so that the asker tries another. */
    public void receive(Address from, Directory.AskUptime question) {
        if (isSettled()) {
            long upForNanos = environment.clock().nanos() - sinceNanos;
            environment.network().send(from, new Directory.Uptime(question.askerLog(), upForNanos));
        }
    }

    public void receive(Directory.Uptime answer) {
        if (answer.askerLog() == state.self.logId()) {
            sinceNanos = Math.min(sinceNanos, environment.clock().nanos() - answer.nanos());
            askAtNanos = SETTLED;
        }
    }

    private List<Member> elders() {
        return state.table().members().stream()
                .filter(member -> member.live() && member.incarnation().joinedAt() < state.self.joinedAt())
                // Earlier builds don't answer.
                .filter(member -> member.info().newestFormatLevel() >= FormatLevel.THIRD)
                .toList();
    }
}
