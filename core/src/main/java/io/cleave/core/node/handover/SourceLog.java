package io.cleave.core.node.handover;

import io.cleave.core.node.recovery.Estate;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.recovery.ReplayCache;
import io.cleave.core.node.recovery.ReplayCache.Followed;
import io.cleave.core.node.recovery.ReplayCache.Need;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.protocol.Handover;
import io.cleave.core.table.FormatLevel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Gets a range from the log of the live node that serves it. That node is asked only to seal, and to say how far its log had come
 * then. It keeps the sealed range in its checkpoints until the table records an adoption, so any later end of its log will do too.
 *
 * <p>Until then it is greeted, which opens the link that the seal will need, and gives the source's relays their tickets.
 */
final class SourceLog implements Supply {
    private static final long RESEND_NANOS = Duration.ofMillis(100).toNanos();

    private final SourceLink link;
    private final NodeEnvironment environment;
    private final ReplayCache replayCache;
    private final long greetingId;
    private final long sealId;

    /** As of the last step, unless it was being read. */
    private @Nullable Replay replay;

    private long sentAtNanos = Long.MIN_VALUE / 2;
    private long durable;
    private long bytesReplayed;
    private long topics;
    private long countedAt;
    private long lackingBytes;
    private boolean isCaughtUp;
    private boolean readsAreQuick;
    private boolean lags;
    private boolean bearsLag;
    private boolean hasReadForSeal;
    private boolean hasAskedForSeal;

    /** The entries that hold all the range's changes, or 0 until the source has sealed. */
    private long sealedAt;

    SourceLog(SourceLink link, NodeEnvironment environment, ReplayCache replayCache) {
        this.link = link;
        this.environment = environment;
        this.replayCache = replayCache;
        greetingId = environment.random().nextLong();
        sealId = environment.random().nextLong();
    }

    @Override
    public long step(Need need, boolean maySeal) {
        long wakeAt = follow(maySeal && !hasReadForSeal ? Need.AT_ONCE : need);
        hasReadForSeal |= maySeal;
        if (sealedAt > 0) {
            return wakeAt;
        }
        long now = environment.clock().nanos();
        // Straight after a read the least is left. But writers who have the new ring shouldn't wait for a slow one.
        boolean asksFirst = maySeal && isCaughtUp && (replay != null || !readsAreQuick) && !hasAskedForSeal;
        hasAskedForSeal |= asksFirst;
        if (asksFirst || now - sentAtNanos >= RESEND_NANOS) {
            sentAtNanos = now;
            link.send(hasAskedForSeal ? sealId : greetingId, link.range, 0, 0, hasAskedForSeal);
        }
        return Math.min(wakeAt, sentAtNanos + RESEND_NANOS);
    }

    private long follow(Need need) {
        Followed followed =
                replayCache.follow(link.source, link.range, need, sealedAt > 0 ? sealedAt : durable, sealedAt > 0);
        replay = followed.replay();
        if (replay != null && replay.next() != countedAt && sealedAt == 0) {
            countedAt = replay.next();
            topics = replay.topicCount(link.range);
        }
        lackingBytes = replay == null ? lackingBytes : replayCache.lackingBytes(replay, link.range);
        lags = followed.lags();
        isCaughtUp = followed.isCaughtUp() && lackingBytes == 0 && (bearsLag || !lags);
        readsAreQuick = followed.isQuick();
        bytesReplayed = followed.bytes();
        return followed.wakeAtNanos();
    }

    @Override
    public void receive(Handover answer) {
        if (answer instanceof Handover.Reached reached && (reached.id() == greetingId || reached.id() == sealId)) {
            link.heard();
            // An earlier build also answers greetings that were meant for its node's last incarnation.
            durable = link.sourceReads(FormatLevel.EIGHTH) ? Math.max(durable, reached.entries()) : 0;
            if (reached.id() == sealId && awaitsSeal()) {
                sealedAt = reached.entries();
                environment.logs().learn(reached.starts());
            }
        }
    }

    @Override
    public boolean isCaughtUp() {
        return isCaughtUp;
    }

    @Override
    public boolean isWaiting() {
        return !isCaughtUp || sealedAt > 0;
    }

    @Override
    public long work() {
        return bytesReplayed;
    }

    @Override
    public long topics() {
        return topics;
    }

    /** Straight after a step. */
    @Override
    public @Nullable Estate takeSealed(long epoch) {
        return replay != null && sealedAt > 0 && replay.reaches(sealedAt) && lackingBytes == 0
                ? replay.cutOff(link.range, epoch)
                : null;
    }

    /** Whether it lacks only the end of the source's log, which a fence fixes as well as a seal does. */
    boolean awaitsSeal() {
        return hasAskedForSeal && sealedAt == 0;
    }

    /** Whether long reads keep it from counting as caught up. */
    boolean isHeldByLag() {
        return lags && !bearsLag;
    }

    /** From now on it may count as caught up although its reads are long, since there is no better way. */
    void bearLag() {
        bearsLag = true;
    }

    long lackingBytes() {
        return lackingBytes;
    }
}
