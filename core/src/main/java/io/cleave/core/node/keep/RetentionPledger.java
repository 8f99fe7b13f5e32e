package io.cleave.core.node.keep;

import io.cleave.core.node.serve.Keeping;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.topic.Topic;
import org.jspecify.annotations.Nullable;

/**
 * Answers the lease holder's poll before a change of the cluster's retention. It has {@link Keeping} stand still, finds the
 * longest retention that a topic here has of its own, and pledges once all that it has looked at is durable.
 */
public final class RetentionPledger {
    private final OwnerState state;
    private final Keeping keeping;
    private final Network network;
    private final int topicsPerStep;

    private Control.@Nullable RetentionPledge pledge;
    private @Nullable HashRange unscanned;
    private long longestOwnMs;

    public RetentionPledger(OwnerState state, Keeping keeping, Network network, int topicsPerStep) {
        this.state = state;
        this.keeping = keeping;
        this.network = network;
        this.topicsPerStep = topicsPerStep;
    }

    public void receive(Address from, Control.RetentionPoll poll) {
        long version = state.table().version();
        if (poll.tableVersion() > version) {
            network.send(from, new Gossip.Behind(version));
        } else if (poll.tableVersion() == version && !keeping.retentionMayHaveChanged()) {
            keeping.expectNewRetention();
            unscanned = HashRange.ALL;
            longestOwnMs = 0;
        } else if (pledge != null && pledge.tableVersion() == poll.tableVersion()) {
            network.send(from, pledge);
        }
    }

    /** Says whether it has more to do at once. */
    public boolean step() {
        if (unscanned == null
                || !keeping.retentionMayHaveChanged()
                || state.partitions().stream().anyMatch(LocalPartition::needsAdopting)) {
            return false;
        }
        long through = state.topics.mayNeedUpkeep() ? scan(unscanned) : Long.MAX_VALUE;
        if (through < Long.MAX_VALUE) {
            unscanned = new HashRange(through + 1, Long.MAX_VALUE);
            return true;
        }
        unscanned = null;
        var made = new Control.RetentionPledge(state.self, state.table().version(), longestOwnMs);
        state.log.afterDurable(() -> {
            pledge = made;
            network.send(state.table().leader().peer(), made);
        });
        return false;
    }

    private long scan(HashRange range) {
        int[] visited = {0};
        return state.topics.skim(range, view -> {
            if (view.ifLookedAfter() instanceof Topic topic) {
                longestOwnMs = Math.max(longestOwnMs, topic.settings().retentionMs(0));
            }
            return ++visited[0] < topicsPerStep;
        });
    }
}
