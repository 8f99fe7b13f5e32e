package io.cleave.core.node.recovery;

import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import java.time.Duration;
import java.util.List;

/**
 * Keeps a replay of one busy node's log a moment behind its writer. If that node fails, this one inherits with only the
 * last entries left to read, however many topics the log holds and whether or not there was any warning. Its own writers
 * come first, so it falls behind while they queue.
 */
public final class LogFollower {
    private static final long READ_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    private static final int MOST_READS_SKIPPED = 4;

    /** It outlasts a change of lease holder, which is when a follower saves the most. */
    private static final long ORDER_LIFE_NANOS = Duration.ofSeconds(10).toNanos();

    /** A replay that has gathered clutter is begun again, which leaves a large log unfollowed for seconds. */
    private static final long RESTART_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();

    private static final long OVERLOADED_QUEUE_NANOS = Duration.ofMillis(10).toNanos();

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final ReplayCache replayCache;
    private Incarnation writer = Incarnation.NONE;
    private long orderedAtNanos;
    private long restartedAtNanos;
    private long nextReadNanos;
    private long bytesReplayed;
    private int emptyReads;
    private boolean reading;
    private boolean isOverloaded;

    private FollowedRanges ranges = new FollowedRanges(Incarnation.NONE, 0);

    public LogFollower(OwnerState state, NodeEnvironment environment, ReplayCache replayCache) {
        this.state = state;
        this.environment = environment;
        this.replayCache = replayCache;
    }

    /** {@code NONE} if it follows nobody. */
    public Incarnation writer() {
        return writer;
    }

    public void follow(Control.Follow newOrder) {
        orderedAtNanos = environment.clock().nanos();
        if (!newOrder.writer().equals(writer())) {
            restartedAtNanos = orderedAtNanos;
            ranges = new FollowedRanges(newOrder.writer(), orderedAtNanos);
            nextReadNanos = orderedAtNanos;
            environment
                    .events()
                    .accept(
                            newOrder.writer().equals(Incarnation.NONE)
                                    ? "no longer follows the log of " + writer()
                                    : "follows the log of " + newOrder.writer());
        }
        writer = newOrder.writer();
    }

    /** The coordinator doesn't renew the order while the writer is silent, but warns instead. */
    public void warned(Control.Suspected warning) {
        if (warning.suspect().equals(writer)) {
            orderedAtNanos = environment.clock().nanos();
        }
    }

    /** @param nanos for how long they have lately waited for this node's thread, beyond the linger */
    public void ownAppendsQueue(long nanos) {
        isOverloaded = nanos > OVERLOADED_QUEUE_NANOS;
        if (isOverloaded) {
            replayCache.rest(writer);
        }
    }

    /** Returns when to be called again. */
    public long step(long nowNanos) {
        if (writer().equals(Incarnation.NONE) || reading) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextReadNanos) {
            return nextReadNanos;
        }
        if (nowNanos - orderedAtNanos > ORDER_LIFE_NANOS || isWriterBuried()) {
            follow(Control.Follow.NOBODY);
            return Long.MAX_VALUE;
        }
        if (nowNanos - restartedAtNanos > RESTART_INTERVAL_NANOS) {
            restartedAtNanos = nowNanos;
            replayCache.discardIfCluttered(writer());
        }
        nextReadNanos = nowNanos + READ_INTERVAL_NANOS;
        reading = !isOverloaded && replayCache.standBy(writer(), followTable(nowNanos), this::readEnded);
        return nextReadNanos;
    }

    private List<HashRange> followTable(long nowNanos) {
        List<HashRange> needed = ranges.needed(state.table(), nowNanos);
        if (replayCache.drop(writer(), ranges.givenAway())) {
            ranges.givenAway().clear();
        }
        return needed;
    }

    /** Only the store can tell an idle log from one that has moved to other bookies, so an idle one is asked about less often. */
    private void readEnded() {
        long bytes = replayCache.bytesReplayed(writer);
        emptyReads = bytes == bytesReplayed ? Math.min(emptyReads + 1, MOST_READS_SKIPPED + 1) : 0;
        bytesReplayed = bytes;
        nextReadNanos += Math.max(0, emptyReads - 1) * READ_INTERVAL_NANOS;
        reading = false;
    }

    private boolean isWriterBuried() {
        return writer().joinedAt() <= state.table().version() && state.table().isBuried(writer());
    }
}
