package io.cleave.core.passing;

import io.cleave.core.protocol.Passed;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Append;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The batches that a lane gives one owner at once, which may be its own node. */
final class Trip {
    private static final int FULL_BYTES = 1 << 20;

    /** So that small batches, too, make a message of a bounded size. */
    private static final int BYTES_PER_BATCH = 320;

    private static final long REPEAT_NANOS = Duration.ofMillis(500).toNanos();

    /** An owner that is merely slow answers each repeat. One that is silent for so long is cut off from this node, or frozen. */
    private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

    final Incarnation owner;
    final long sequence;
    final List<Line> lines = new ArrayList<>();
    final List<Append> appends = new ArrayList<>();
    long ring;
    boolean isFirst;

    /** Null if the owner is this node. */
    Passed.@Nullable Batches message;

    long heardAtNanos;
    private long sentAtNanos;
    private int bytes;

    Trip(Incarnation owner, long sequence, long nowNanos) {
        this.owner = owner;
        this.sequence = sequence;
        heardAtNanos = nowNanos;
        sentAtNanos = nowNanos;
    }

    boolean hasRoom() {
        return bytes < FULL_BYTES;
    }

    /** An owner takes a message's batches for one partition in order, and refuses all that follow one which it refuses. */
    void load(Line line, Place place, Predicate<Batch> mustStay) {
        lines.add(line);
        ring = Math.max(ring, place.partition().epoch());
        while (hasRoom() && !line.waiting.isEmpty() && !mustStay.test(line.waiting.element())) {
            Batch batch = line.waiting.remove();
            line.underWay.add(batch);
            appends.add(batch.append());
            bytes += BYTES_PER_BATCH + batch.append().batch().remaining();
        }
    }

    boolean isOwnerSilent(long nowNanos) {
        return nowNanos - heardAtNanos >= SILENCE_NANOS;
    }

    /** If it says yes, the message counts as sent again. */
    boolean isRepeatDue(long nowNanos) {
        boolean isDue = nowNanos - sentAtNanos >= REPEAT_NANOS;
        if (isDue) {
            sentAtNanos = nowNanos;
        }
        return isDue;
    }
}
