package io.cleave.core.node.handover;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.node.state.CopyCursor;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.node.state.Stage;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Pulls a range's metadata from the live node that serves it, pass after pass, each shorter than the last. Once the
 * table has given us the range and little is left, a last pass asks the source to seal.
 *
 * <p>The seal comes when the destination asks, not when the source learns of the cutover. So neither slow gossip nor a stalled
 * coordinator lengthens the pause, and a destination that dies before asking causes none.
 */
final class MetadataCopy {
    private static final long RESEND_NANOS = Duration.ofMillis(250).toNanos();
    /** Between passes, while the cutover is awaited. */
    private static final long REST_NANOS = Duration.ofMillis(100).toNanos();
    /** A copy that has heard nothing for this long isn't caught up, so no cutover is made across a dead link. */
    private static final long OUT_OF_TOUCH_NANOS = Duration.ofSeconds(1).toNanos();
    /** How far the pulls may catch up with the clock at once, after this thread has been held up. */
    private static final long MAX_CATCH_UP_NANOS = Duration.ofMillis(16).toNanos();
    /** The most chunks that are asked for and not yet durable here. */
    private static final int WINDOW = 64;

    /** A pass with fewer takes about one round trip, as the next would. */
    private static final int TOPICS_WORTH_ANOTHER_PASS = 512;

    private static final int PACED_PULLS_PER_SECOND = 20;

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final int chunkTopics;
    private final CopyPace ownPace;
    private final Stage stage;
    private CopyCursor cursor;
    private @Nullable CopyPass pass;
    private double sliceWidth = CopyPass.WHOLE_RANGE;
    private long durablyCopied;
    private int chunksNotDurable;
    private long steps;
    private long openedAtNanos;
    private long answeredAtNanos = Long.MIN_VALUE;
    private long lastPullTookNanos;
    private int lastChunkTopics;
    private long passTopics;
    private long previousPassTopics = Long.MAX_VALUE;
    private boolean caughtUp;
    private boolean passBeganOwned;
    private long previousOwnedPassTopics = Long.MAX_VALUE;
    private boolean isShrinkingFast;
    private boolean sealing;
    private long sealAskedAtNanos;
    private boolean complete;

    MetadataCopy(
            OwnerState state,
            NodeEnvironment environment,
            int chunkTopics,
            CopyPace ownPace,
            Stage stage,
            CopyCursor cursor) {
        this.state = state;
        this.environment = environment;
        this.chunkTopics = chunkTopics;
        this.ownPace = ownPace;
        this.stage = stage;
        this.cursor = cursor;
        durablyCopied = cursor.copied();
        openedAtNanos = environment.clock().nanos() - ownPace.gapNanos();
    }

    /**
     * Sends the pulls that are due, and returns when to be called again.
     *
     * @param owned whether the table has given us the range
     * @param topicsPerSecond the first pass's pace, or 0 for none
     */
    long step(Incarnation source, boolean owned, double topicsPerSecond) {
        Member member = state.table().member(source.node());
        if (member == null || complete) {
            return Long.MAX_VALUE;
        }
        long now = environment.clock().nanos();
        double pace = cursor.isFirstPass() ? topicsPerSecond : 0;
        while (nextSliceAt(owned, pace) <= now) {
            openSlice(owned, pace, now);
        }
        long wakeAt = nextSliceAt(owned, pace);
        if (pace > 0 && wakeAt != Long.MAX_VALUE) {
            // Many children share one pace, so a rest may outlast the split's deadline. It counts as progress.
            steps++;
        }
        for (CopyPass.Slice slice : pass == null ? List.<CopyPass.Slice>of() : pass.unanswered()) {
            if (slice.dueAtNanos != Long.MIN_VALUE) {
                // While other answers are arriving, this one is more likely queued behind them than lost.
                slice.dueAtNanos = Math.max(slice.dueAtNanos, answeredAtNanos + RESEND_NANOS);
            }
            if (slice.dueAtNanos <= now) {
                slice.dueAtNanos = now + RESEND_NANOS;
                slice.limit = limit(pace);
                environment.network().send(member.info().peer(), pullOf(slice));
            }
            wakeAt = Math.min(wakeAt, slice.dueAtNanos);
        }
        return wakeAt;
    }

    private long nextSliceAt(boolean owned, double pace) {
        int outstanding = (pass == null ? 0 : pass.openSlices()) + (sealing ? 0 : chunksNotDurable);
        if ((pass != null && !pass.hasUnasked()) || outstanding >= (pace > 0 ? 1 : WINDOW)) {
            return Long.MAX_VALUE;
        }
        if (pace > 0) {
            return openedAtNanos + (long) (lastChunkTopics * 1e9 / pace);
        }
        if (pass == null && caughtUp) {
            return owned ? Long.MIN_VALUE : openedAtNanos + REST_NANOS;
        }
        return sealing ? Long.MIN_VALUE : openedAtNanos + ownPace.gapNanos();
    }

    private void openSlice(boolean owned, double pace, long now) {
        boolean onTheBeat = pass != null && pace == 0 && !sealing;
        openedAtNanos = onTheBeat ? Math.max(openedAtNanos + ownPace.gapNanos(), now - MAX_CATCH_UP_NANOS) : now;
        if (pass == null) {
            if (isBetweenPasses()) {
                // Changes pile up during a rest, so open passes go before the sealed one for as long as they halve.
                sealing = caughtUp && passBeganOwned && !isShrinkingFast;
                sealAskedAtNanos = now;
                passBeganOwned = owned;
            }
            pass = new CopyPass(new HashRange(cursor.next(), stage.range.last()), sliceWidth, environment.random());
        }
        pass.openSlice(pace > 0);
    }

    /** An overloaded source answers slowly, and a paced copy that asked for as little each time would fall behind. */
    private int limit(double pace) {
        int large = CopyPace.LARGE_CHUNK_FACTOR * chunkTopics;
        if (pace > 0) {
            double seconds = Math.max(1.0 / PACED_PULLS_PER_SECOND, lastPullTookNanos / 1e9);
            return (int) Math.min(large, Math.ceil(pace * seconds));
        }
        return sealing ? large : ownPace.limit(cursor.isFirstPass());
    }

    private Handover.Pull pullOf(CopyPass.Slice slice) {
        return new Handover.Pull(
                slice.id,
                state.self,
                state.table().version(),
                stage.partition,
                slice.range,
                cursor.since(),
                slice.limit,
                sealing,
                environment.clock().nanos());
    }

    /** @param afterEach runs whenever a chunk has gone into the log */
    void receive(Handover.Chunk chunk, Runnable afterEach) {
        if (pass != null && pass.receive(chunk)) {
            answeredAtNanos = environment.clock().nanos();
            steps++;
        }
        for (Handover.Chunk next = nextInOrder(); next != null; next = nextInOrder()) {
            take(next);
            afterEach.run();
        }
    }

    private Handover.@Nullable Chunk nextInOrder() {
        return pass == null ? null : pass.poll();
    }

    private void take(Handover.Chunk chunk) {
        try {
            stage.add(chunk.topics());
            stage.addChanges(chunk.changes());
            stage.recordedFor(chunk.recordedForNanos(), environment.clock().nanos());
        } catch (MalformedException e) {
            environment.events().accept("ignored a chunk of partition " + stage.partition + ": " + e.getMessage());
            // The pass is taken up again from the cursor.
            pass = null;
            return;
        }
        environment.logs().learn(chunk.starts());
        lastPullTookNanos = environment.clock().nanos() - openedAtNanos;
        lastChunkTopics = chunk.count();
        passTopics += chunk.count();
        state.log.stampAfter(chunk.stamp());
        boolean wasFirstPass = cursor.isFirstPass();
        cursor = cursor.after(chunk, stage.range);
        stage.reached(cursor);
        if (isBetweenPasses()) {
            endPass(wasFirstPass);
        }
        chunksNotDurable++;
        long copied = cursor.copied();
        state.log.afterDurable(() -> {
            chunksNotDurable--;
            durablyCopied = copied;
        });
    }

    private void endPass(boolean wasFirstPass) {
        complete = sealing;
        // Passes that have all but stopped shrinking aren't worth waiting for: the writers are keeping up.
        caughtUp |= passTopics < chunkTopics || passTopics >= previousPassTopics - previousPassTopics / 8;
        previousPassTopics = passTopics;
        if (passBeganOwned) {
            isShrinkingFast = passTopics >= TOPICS_WORTH_ANOTHER_PASS && passTopics <= previousOwnedPassTopics / 2;
            previousOwnedPassTopics = passTopics;
        }
        ownPace.passEnded();
        passTopics = 0;
        sliceWidth = wasFirstPass
                ? CopyPass.WHOLE_RANGE
                : Objects.requireNonNull(pass).sliceWidth();
        pass = null;
    }

    /** Whether the stage now equals the sealed range. */
    boolean isComplete() {
        return complete;
    }

    long pauseMicros() {
        return (environment.clock().nanos() - sealAskedAtNanos) / 1000;
    }

    Control.CopyProgress progress() {
        boolean inTouch = environment.clock().nanos() < answeredAtNanos + OUT_OF_TOUCH_NANOS;
        return new Control.CopyProgress(
                stage.partition, durablyCopied, steps, caughtUp && inTouch && durablyCopied == cursor.copied());
    }

    private boolean isBetweenPasses() {
        return cursor.next() == stage.range.first();
    }
}
