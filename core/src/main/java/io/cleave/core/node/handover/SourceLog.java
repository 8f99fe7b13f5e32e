package io.cleave.core.node.handover;

import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.recovery.ReplayCache;
import io.cleave.core.node.recovery.ReplayCache.Followed;
import io.cleave.core.node.recovery.ReplayCache.Need;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Split;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Gets a range from the log of the live node that serves it. That node is asked only to seal, and to say how far its log had come
 * then. It keeps the sealed range in its checkpoints until the table records an adoption, so any later end of its log will do too.
 */
final class SourceLog {
    private static final long RESEND_NANOS = Duration.ofMillis(100).toNanos();

    final Incarnation source;

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final ReplayCache replayCache;
    private final long partition;
    private final HashRange range;
    private final long greetingId;
    private final long sealId;

    private long sentAtNanos = Long.MIN_VALUE / 2;
    private long wakeAtNanos;
    private long turnsWaited;
    private long bytesReplayed;
    private long topics;
    private long countedAt;
    private long lackingBytes;
    private boolean isCaughtUp;

    /** How many topics an operator's pace has let through, or -1 before the first step. */
    private double allowed = -1;

    private long allowedAtNanos;

    private boolean hasAskedForSeal;
    private long sealAskedAtNanos;

    /** The entries that hold all the range's changes, or 0 until the source has sealed. */
    private long sealedAt;

    SourceLog(
            OwnerState state,
            NodeEnvironment environment,
            ReplayCache replayCache,
            Incarnation source,
            long partition,
            HashRange range) {
        this.state = state;
        this.environment = environment;
        this.replayCache = replayCache;
        this.source = source;
        this.partition = partition;
        this.range = range;
        greetingId = environment.random().nextLong();
        sealId = environment.random().nextLong();
    }

    /** A step before cutover. The greetings open the link that the seal will need, and give the source's relays their tickets. */
    void prepare(Split split, Child child) {
        pace(split.terms().topicsPerSecond() * CopyPace.shareOf(split, child), child);
        follow(split.terms().held() || isPaced() ? Need.LATER : Need.SOON);
        sendIfDue(false);
    }

    /** A step after cutover that asks for no seal. Returns when to be called again. */
    long readAhead() {
        allowed = Double.POSITIVE_INFINITY;
        follow(Need.NOW);
        return wakeAtNanos;
    }

    /** A step after cutover. Returns null until the source has sealed and its log has been read that far. */
    @Nullable
    Replay sealed() {
        allowed = Double.POSITIVE_INFINITY;
        Replay replay = follow(Need.NOW);
        if (!hasAskedForSeal && isCaughtUp) {
            hasAskedForSeal = true;
            sealAskedAtNanos = environment.clock().nanos();
            sentAtNanos = sealAskedAtNanos - RESEND_NANOS;
        }
        if (awaitsSeal()) {
            sendIfDue(true);
        }
        return replay != null && sealedAt > 0 && replay.reaches(sealedAt) && lackingBytes == 0 ? replay : null;
    }

    /** After a step. */
    long wakeAtNanos() {
        return wakeAtNanos;
    }

    void receive(Handover.Reached answer) {
        if (answer.id() == sealId && awaitsSeal()) {
            sealedAt = answer.entries();
            environment.logs().learn(answer.starts());
        }
    }

    long pauseMicros() {
        return hasAskedForSeal ? (environment.clock().nanos() - sealAskedAtNanos) / 1000 : 0;
    }

    Control.CopyProgress progress() {
        return new Control.CopyProgress(
                partition,
                (long) Math.max(0, Math.min(topics, allowed)),
                turnsWaited + bytesReplayed,
                isCaughtUp && !isPaced(),
                0,
                lackingBytes,
                "",
                awaitsSeal(),
                false);
    }

    private boolean awaitsSeal() {
        return hasAskedForSeal && sealedAt == 0;
    }

    private @Nullable Replay follow(Need need) {
        Followed followed = replayCache.follow(source, range, need, sealedAt);
        Replay replay = followed.replay();
        if (replay != null && replay.next() != countedAt) {
            countedAt = replay.next();
            topics = sealedAt > 0 ? topics : replay.topicCount(range);
        }
        lackingBytes = replay == null ? lackingBytes : replayCache.lackingBytes(replay, range);
        isCaughtUp = followed.isCaughtUp() && lackingBytes == 0;
        turnsWaited += isCaughtUp && isPaced() ? 1 : 0;
        bytesReplayed = followed.bytes();
        wakeAtNanos = followed.wakeAtNanos();
        return replay;
    }

    /** The source does no work that a pace could spare it, so a pace only puts the cutover off. */
    private void pace(double topicsPerSecond, Child child) {
        long now = environment.clock().nanos();
        if (topicsPerSecond == 0) {
            allowed = Double.POSITIVE_INFINITY;
        } else {
            allowed = allowed < 0 ? child.copied() : allowed + topicsPerSecond * (now - allowedAtNanos) / 1e9;
        }
        allowedAtNanos = now;
        // Once it has let all through, topics that are born later don't hold the cutover up.
        allowed = isCaughtUp && !isPaced() ? Double.POSITIVE_INFINITY : allowed;
    }

    private boolean isPaced() {
        return allowed < topics;
    }

    private void sendIfDue(boolean seal) {
        long now = environment.clock().nanos();
        Member member = state.table().member(source.node());
        if (now - sentAtNanos >= RESEND_NANOS && member != null) {
            sentAtNanos = now;
            environment
                    .network()
                    .send(
                            member.info().peer(),
                            new Handover.Pull(
                                    seal ? sealId : greetingId,
                                    state.self,
                                    state.table().version(),
                                    partition,
                                    range,
                                    0,
                                    0,
                                    seal,
                                    now));
        }
        wakeAtNanos = Math.min(wakeAtNanos, sentAtNanos + RESEND_NANOS);
    }
}
