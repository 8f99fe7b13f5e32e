package io.cleave.core.node;

import io.cleave.core.Clock;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.ring.HashRange;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what an heir must replay, by rewriting all metadata into the log a little at a time.
 *
 * <p>A checkpoint has no single moment. Each topic's metadata is whole where it is written, and a replay that starts
 * where the checkpoint began ignores a topic's appends until it has met that metadata. The work is paced by the log's
 * own growth, so it never comes as a burst, and keeps up with any overload. Only when the last checkpoint is so old
 * that it would hold back retention is the work paced by the clock.
 */
final class Checkpointer {
    /** What reading one more entry costs an heir, in bytes, however small the entry is. */
    private static final int ENTRY_COST = 2048;

    /** Left to its small entries, a quiet log with many topics would take longer to replay than a hot one. */
    private static final int MOST_STEPS_PER_LEAST_GROWTH = 1024;

    private static final int MARKS_PER_LEAST_GROWTH = 8;
    private static final int MAX_STEP_BYTES = 128 << 10;
    private static final int OVERDUE_STEP_BYTES = 16 << 10;
    private static final long OVERDUE_STEP_NANOS = Duration.ofMillis(20).toNanos();

    /** Topics still to write: the stage's, or the held ones if there is no stage. */
    private record Sweep(@Nullable Stage stage, HashRange left) {}

    private final Estate estate;
    private final OwnLog log;
    private final Clock clock;
    private final int leastGrowth;
    private final long maxAgeNanos;
    private final Deque<Sweep> sweeps = new ArrayDeque<>();
    private final Bookmarks bookmarks;
    private final CheckpointPace pace;
    private long beganAtEntry;
    private long beganAtSize;
    private long paidUpToSize;
    private long restUntilSize;
    private long dueAtNanos;

    Checkpointer(Estate estate, Clock clock, NodeSettings settings) {
        this.estate = estate;
        this.log = estate.log;
        this.clock = clock;
        leastGrowth = settings.checkpointBytes();
        bookmarks = new Bookmarks(leastGrowth / MARKS_PER_LEAST_GROWTH);
        pace = new CheckpointPace(clock.nanos());
        maxAgeNanos = settings.checkpointAge().toNanos();
        dueAtNanos = clock.nanos() + maxAgeNanos;
    }

    /** When it needs an entry to be cut, if there is no other reason for one. */
    long dueAtNanos() {
        return dueAtNanos;
    }

    /** The only way to cut an entry, so that each carries its share. */
    void cutEntry() {
        addShare();
        log.cut();
    }

    private void addShare() {
        long now = clock.nanos();
        boolean overdue = now >= dueAtNanos;
        if (size() < restUntilSize && !overdue) {
            paidUpToSize = size();
            return;
        }
        if (sweeps.isEmpty() && (overdue || size() - beganAtSize >= leastGrowth)) {
            begin();
        }
        if (sweeps.isEmpty()) {
            return;
        }
        long earned = Math.min(MAX_STEP_BYTES, pace.earnedBy(size() - paidUpToSize, now));
        long share = Math.max(earned, leastGrowth / MOST_STEPS_PER_LEAST_GROWTH);
        advance(sweeps.removeFirst(), overdue ? Math.max(share, OVERDUE_STEP_BYTES) : share);
        paidUpToSize = size();
        if (sweeps.isEmpty()) {
            log.replayMayStartAt(beganAtEntry);
            dueAtNanos = now + maxAgeNanos;
        } else if (overdue) {
            dueAtNanos = now + OVERDUE_STEP_NANOS;
        }
    }

    /**
     * An heir has a backlog to work off, and has just written what it inherited. So it rests for as long as
     * checkpointing those bytes would have taken, which at most doubles the next replay.
     */
    void inherited(long bytes) {
        restUntilSize = Math.max(restUntilSize, size()) + (CheckpointPace.USUAL + 1) * bytes;
    }

    /** The stage's earlier records may lie before this checkpoint's start, and its range behind the sweep. */
    void adopted(HashRange range) {
        if (!sweeps.isEmpty()) {
            sweeps.add(new Sweep(null, range));
        }
    }

    private void begin() {
        beganAtEntry = log.entriesCut();
        beganAtSize = size();
        paidUpToSize = beganAtSize;
        bookmarks.checkpointBegins();
        for (Holding holding : estate.holdings()) {
            if (holding.hasUnsettledAdoption()) {
                log.begin(RecordKind.ADOPTED_EARLIER)
                        .varint(holding.partition().id())
                        .varint(holding.partition().epoch());
                log.end();
            }
        }
        sweeps.add(new Sweep(null, HashRange.ALL));
        estate.stages.values().forEach(stage -> sweeps.add(new Sweep(stage, stage.range)));
    }

    private void advance(Sweep sweep, long bytes) {
        Stage stage = sweep.stage();
        if (stage != null && !stage.equals(estate.stages.get(stage.partition))) {
            return;
        }
        long through = stage == null
                ? writeHeld(sweep.left(), bytes)
                : stage.writeSome(sweep.left().first(), bytes);
        if (through < sweep.left().last()) {
            if (isAllThatIsLeft(sweep)) {
                bookmarks.passed(through, log.entriesCut(), size()).ifPresent(log::replayMayStartAt);
            }
            sweeps.addFirst(
                    new Sweep(stage, new HashRange(through + 1, sweep.left().last())));
        } else if (stage != null) {
            stage.writeCursor();
        }
    }

    /** A bookmark speaks only of the hashes above it, and nothing of where a stage's records lie. */
    private boolean isAllThatIsLeft(Sweep sweep) {
        return sweeps.isEmpty() && estate.stages.isEmpty() && sweep.left().last() == Long.MAX_VALUE;
    }

    private long writeHeld(HashRange range, long bytes) {
        ByteWriter out = log.begin(RecordKind.TOPICS);
        long limit = out.size() + bytes;
        List<Topic> spentTombstones = new ArrayList<>();
        long wallMillis = clock.wallMillis();
        long nowNanos = clock.nanos();
        long through = estate.topics.scanWhole(range, 0, (topic, stamp) -> {
            topic.forgetIdleProducers(wallMillis, nowNanos);
            topic.writeTo(out, stamp);
            if (topic.isDeleted() && !estate.mayBeCopying(topic.hash())) {
                spentTombstones.add(topic);
            }
            return out.size() < limit;
        });
        log.end();
        spentTombstones.forEach(topic -> estate.topics.remove(topic.hash()));
        return through;
    }

    private long size() {
        return log.bytesAdded() + ENTRY_COST * log.entriesCut();
    }
}
