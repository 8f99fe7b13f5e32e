package io.cleave.core.node;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import java.time.Duration;

/**
 * Pulls a range's metadata from the live node that serves it, pass after pass, each shorter than the last. Once the
 * table has given us the range and little is left, a last pass asks the giver to seal.
 *
 * <p>The seal comes when the taker asks, not when the giver learns of the cutover. So neither slow gossip nor a stalled
 * coordinator lengthens the pause, and a taker that dies before asking causes none.
 */
final class Copy {
    private static final long RESEND_NANOS = Duration.ofMillis(250).toNanos();

    /** Between passes, while the cutover is awaited. */
    private static final long REST_NANOS = Duration.ofMillis(100).toNanos();

    private static final int PACED_PULLS_PER_SECOND = 20;

    /** Later passes race the writers, and each chunk costs a round trip. The sealed one should need only one. */
    private static final int LATER_CHUNK_FACTOR = 4;

    /** A round trip that takes several times this long carries as many times more, up to {@link #MAX_SLOWNESS}. */
    private static final long PROMPT_PULL_NANOS = Duration.ofMillis(25).toNanos();

    private static final int MAX_SLOWNESS = 8;

    private final Estate estate;
    private final Surroundings world;
    private final int chunkTopics;
    private final Stage stage;
    private Cursor cursor;
    private long durablyCopied;
    private long steps;

    private long pullId;
    private boolean pulling;
    private boolean writing;
    private long pulledAtNanos;
    private long pullBeganNanos;
    private long lastPullTookNanos;
    private int lastChunkTopics;

    private long passTopics;
    private long previousPassTopics = Long.MAX_VALUE;
    private boolean caughtUp;
    private boolean passBeganOwned;
    private boolean sealing;
    private long sealAskedAtNanos;
    private boolean complete;

    Copy(Estate estate, Surroundings world, int chunkTopics, Stage stage, Cursor cursor) {
        this.estate = estate;
        this.world = world;
        this.chunkTopics = chunkTopics;
        this.stage = stage;
        this.cursor = cursor;
        durablyCopied = cursor.copied();
        pulledAtNanos = world.clock().nanos();
    }

    /**
     * Pulls if it is time to, and returns when to be called again.
     *
     * @param owned whether the table has given us the range
     * @param topicsPerSecond the first pass's pace, or 0 for none
     */
    long step(Incarnation giver, boolean owned, double topicsPerSecond) {
        Member member = estate.table().member(giver.node());
        if (member == null || (writing && !sealing)) {
            return Long.MAX_VALUE;
        }
        long now = world.clock().nanos();
        boolean paced = cursor.isFirstPass() && topicsPerSecond > 0;
        long dueAt = pulledAtNanos + (pulling ? RESEND_NANOS : pause(owned, paced ? topicsPerSecond : 0));
        if (now < dueAt) {
            return dueAt;
        }
        if (!pulling) {
            beginPull(owned, now);
        }
        pulledAtNanos = now;
        int full = chunkTopics * slowness() * (cursor.isFirstPass() ? 1 : LATER_CHUNK_FACTOR);
        int limit = paced ? (int) Math.min(full, Math.ceil(topicsPerSecond * pacedPullSeconds())) : full;
        HashRange left = new HashRange(cursor.next(), stage.range.last());
        world.network()
                .send(
                        member.info().peer(),
                        new Handover.Pull(
                                pullId,
                                estate.self,
                                estate.table().version(),
                                stage.partition,
                                left,
                                cursor.since(),
                                limit,
                                sealing));
        return now + RESEND_NANOS;
    }

    /** Chunks are small so that the giver's appends don't wait behind them, but a slow giver needs the copy to end. */
    private int slowness() {
        return (int) Math.max(1, Math.min(MAX_SLOWNESS, lastPullTookNanos / PROMPT_PULL_NANOS));
    }

    /** An overloaded giver answers slowly, and a copy that asked for as little each time would fall far below its pace. */
    private double pacedPullSeconds() {
        return Math.max(1.0 / PACED_PULLS_PER_SECOND, lastPullTookNanos / 1e9);
    }

    private long pause(boolean owned, double topicsPerSecond) {
        if (topicsPerSecond > 0) {
            return (long) (lastChunkTopics * 1e9 / topicsPerSecond);
        }
        return caughtUp && !owned && isBetweenPasses() ? REST_NANOS : 0;
    }

    private void beginPull(boolean owned, long now) {
        pulling = true;
        pullBeganNanos = now;
        pullId = world.random().nextLong();
        if (isBetweenPasses()) {
            // Changes pile up during a rest, so one more open pass goes before the sealed one.
            sealing = caughtUp && passBeganOwned;
            sealAskedAtNanos = now;
            passBeganOwned = owned;
        }
    }

    void receive(Handover.Chunk chunk) {
        if (!pulling || chunk.id() != pullId || !stage(chunk)) {
            return;
        }
        pulling = false;
        lastPullTookNanos = world.clock().nanos() - pullBeganNanos;
        steps++;
        lastChunkTopics = chunk.count();
        passTopics += chunk.count();
        estate.log.stampAfter(chunk.stamp());

        cursor = cursor.after(chunk, stage.range);
        stage.reached(cursor);
        if (isBetweenPasses()) {
            complete = sealing;
            // Passes that have all but stopped shrinking aren't worth waiting for: the writers are keeping up.
            caughtUp |= passTopics < chunkTopics || passTopics >= previousPassTopics - previousPassTopics / 8;
            previousPassTopics = passTopics;
            passTopics = 0;
        }
        // One chunk at a time in our own log, so that a copy never crowds out this node's appends.
        writing = true;
        long copied = cursor.copied();
        estate.log.afterDurable(() -> {
            writing = false;
            durablyCopied = copied;
        });
    }

    /** A chunk that makes no sense counts as lost, and is asked for again. */
    private boolean stage(Handover.Chunk chunk) {
        try {
            if (chunk.through() < cursor.next() || chunk.through() > stage.range.last()) {
                throw new MalformedException("it isn't of the range that was asked for");
            }
            stage.add(chunk.topics());
            return true;
        } catch (MalformedException e) {
            world.events().accept("ignored a chunk of partition " + stage.partition + ": " + e.getMessage());
            return false;
        }
    }

    /** Whether the stage now equals the sealed range. */
    boolean isComplete() {
        return complete;
    }

    long pauseMicros() {
        return (world.clock().nanos() - sealAskedAtNanos) / 1000;
    }

    Control.CopyProgress progress() {
        return new Control.CopyProgress(
                stage.partition, durablyCopied, steps, caughtUp && !(writing && durablyCopied < cursor.copied()));
    }

    private boolean isBetweenPasses() {
        return cursor.next() == stage.range.first();
    }
}
