package io.cleave.core.node.recovery;

import io.cleave.core.Clock;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemRun;
import io.cleave.core.lifecycle.Losses;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.state.Continuations;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.node.state.Stage;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingItem;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicMemory;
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
public final class Checkpointer {
    /** What reading one more entry costs an heir, in bytes, however small the entry is. */
    private static final int ENTRY_COST = 2048;

    /** Left to its small entries, a quiet log with many topics would take longer to replay than a hot one. */
    private static final int MAX_STEPS_PER_LEAST_GROWTH = 1024;

    /** A log that grows faster than this lets its checkpoints lie further apart in bytes, and no closer in time. */
    private static final double FAST_GROWTH_BYTES_PER_NANO = (4 << 20) / 1e9;

    /** By default that allows a replay of 32 MiB, which is what a node with 50,000 topics has anyway. */
    private static final int MAX_GROWTH_FACTOR = 8;

    private static final int MARKS_PER_LEAST_GROWTH = 8;
    private static final int MAX_STEP_BYTES = 128 << 10;

    /** A step that doesn't fit behind this much is large enough for the log to give it an entry of its own. */
    private static final int MAX_SHARED_ENTRY_BYTES = 768 << 10;

    private static final int OVERDUE_STEP_BYTES = 16 << 10;
    private static final long OVERDUE_STEP_NANOS = Duration.ofMillis(20).toNanos();

    /** Answers wait meanwhile, so only the disks set the pace. */
    private static final long URGENT_STEP_NANOS = Duration.ofMillis(1).toNanos();

    /** Topics still to write: the stage's, or the held ones if there is no stage. */
    private record Sweep(@Nullable Stage stage, HashRange left) {}

    private final OwnerState state;
    private final OwnLog log;
    private final Clock clock;
    private final int leastGrowth;
    private final TopicMemory memory;

    private final Deque<Sweep> sweeps = new ArrayDeque<>();
    private final Bookmarks bookmarks;
    private final CheckpointPace pace;
    private TombstoneSweep tombstones;

    /** Those that were open when the checkpoint began, and that it therefore writes whole. */
    private List<Continuations.Open> covered = List.of();

    private long maxAgeNanos;
    private long writtenBytes;
    private long beganAtEntry;
    private long beganAtSize;
    private long beganAtNanos;
    private long paidUpToSize;
    private long restUntilSize;
    private long finishedAtNanos;
    private long dueAtNanos;
    private List<Member> members = List.of();
    private long lossesAccepted;
    private boolean isUrgent;

    public Checkpointer(OwnerState state, Clock clock, NodeSettings settings) {
        this.state = state;
        this.log = state.log;
        this.clock = clock;
        leastGrowth = settings.checkpointBytes();
        memory = settings.memory();
        tombstones = new TombstoneSweep(state, memory);
        bookmarks = new Bookmarks(leastGrowth / MARKS_PER_LEAST_GROWTH);
        pace = new CheckpointPace(clock.nanos());
        maxAgeNanos = settings.checkpointAge().toNanos();
        beganAtNanos = clock.nanos();
        finishedAtNanos = beganAtNanos;
        dueAtNanos = finishedAtNanos + maxAgeNanos;
    }

    /** When it needs an entry to be cut, if there is no other reason for one. */
    public long dueAtNanos() {
        return dueAtNanos;
    }

    /** Changes how old the last checkpoint may get. */
    public void setMaxAge(Duration maxAge) {
        if (maxAge.toNanos() != maxAgeNanos) {
            maxAgeNanos = maxAge.toNanos();
            dueAtNanos = isUrgent ? dueAtNanos : finishedAtNanos + maxAgeNanos;
        }
    }

    /** Makes a checkpoint due now, unless the last one was larger than this. */
    public void hurry(long maxBytes) {
        if (writtenBytes <= maxBytes) {
            dueAtNanos = Math.min(dueAtNanos, clock.nanos());
        }
    }

    /**
     * Disks that are given up may have held any entry so far, even a part of the checkpoint that is under way. So a whole new one
     * is written, and nothing more is acknowledged until an heir could start there.
     */
    @SuppressWarnings("ReferenceEquality") // Most commits leave the list of members as it is.
    public void followLosses(Table table) {
        long accepted = table.members() == members ? lossesAccepted : Losses.acceptedDuring(state.self, table);
        members = table.members();
        if (accepted != lossesAccepted) {
            lossesAccepted = accepted;
            isUrgent = true;
            sweeps.clear();
            bookmarks.forget();
            dueAtNanos = clock.nanos();
            log.holdAnswers();
        }
    }

    /** The only way to cut an entry, so that each carries its share. */
    public void cutEntry() {
        addShare();
        log.flushEntry();
    }

    private void addShare() {
        long now = clock.nanos();
        boolean overdue = now >= dueAtNanos;
        if (size() < restUntilSize && !overdue) {
            paidUpToSize = size();
            return;
        }
        if (sweeps.isEmpty() && (overdue || hasGrownEnough(now))) {
            begin(now);
        }
        if (sweeps.isEmpty()) {
            return;
        }
        long earned = Math.min(MAX_STEP_BYTES, pace.earnedBy(size() - paidUpToSize, now));
        long share = Math.max(earned, leastGrowth / MAX_STEPS_PER_LEAST_GROWTH);
        if (log.openBytes() > MAX_SHARED_ENTRY_BYTES) {
            log.flushEntry();
        }
        long before = size();
        advance(
                sweeps.removeFirst(),
                overdue ? Math.max(share, isUrgent ? MAX_STEP_BYTES : OVERDUE_STEP_BYTES) : share);
        if (size() - before > 2 * MAX_STEP_BYTES) {
            // A large group can't be written in parts, so the log must grow into it afterwards.
            restUntilSize = Math.max(restUntilSize, size() + CheckpointPace.USUAL * (size() - before));
        }
        paidUpToSize = size();
        if (sweeps.isEmpty()) {
            covered.forEach(
                    each -> state.continuations.wrote(each, each.record.range().last()));
            log.replayMayStartAt(beganAtEntry);
            if (isUrgent) {
                isUrgent = false;
                log.answerAfterOpenEntry();
            }
            finishedAtNanos = now;
            dueAtNanos = now + maxAgeNanos;
        } else if (overdue) {
            dueAtNanos = now + (isUrgent ? URGENT_STEP_NANOS : OVERDUE_STEP_NANOS);
        }
    }

    /**
     * An heir has a backlog to work off, and has just written what it inherited. So it rests for as long as
     * checkpointing those bytes would have taken, which at most doubles the next replay.
     */
    public void inherited(long bytes) {
        restUntilSize = Math.max(restUntilSize, size()) + (CheckpointPace.USUAL + 1) * bytes;
    }

    /** Writes about so many more bytes of a range that is served already. */
    public void rewrite(Continuations.Open open, long bytes) {
        long before = log.bytesAdded();
        state.continuations.wrote(open, writeHeld(open.unwritten(), bytes));
        inherited(log.bytesAdded() - before);
    }

    /** The stage's earlier records may lie before this checkpoint's start, and its range behind the sweep. */
    public void adopted(HashRange range) {
        if (!sweeps.isEmpty()) {
            sweeps.add(new Sweep(null, range));
        }
    }

    /** A busy node with few topics would otherwise rewrite them all many times a second. */
    private boolean hasGrownEnough(long now) {
        long growth = size() - beganAtSize;
        boolean recent = now - beganAtNanos < leastGrowth / FAST_GROWTH_BYTES_PER_NANO;
        return growth >= (recent ? (long) MAX_GROWTH_FACTOR * leastGrowth : leastGrowth);
    }

    private void begin(long now) {
        beganAtNanos = now;
        writtenBytes = 0;
        beganAtEntry = log.entriesCut();
        beganAtSize = size();
        paidUpToSize = beganAtSize;
        bookmarks.checkpointBegins();
        covered = state.continuations.all();
        tombstones = new TombstoneSweep(state, memory);
        for (LocalPartition local : state.partitions()) {
            if (local.hasUnsettledAdoption()) {
                log.begin(RecordKind.ADOPTED_EARLIER)
                        .varint(local.partition().id())
                        .varint(local.partition().epoch());
                log.end();
            }
        }
        state.transfers.repeat();
        state.tenures.logWhatIsUnrecorded(now);
        sweeps.add(new Sweep(null, HashRange.ALL));
        state.stages.values().forEach(stage -> sweeps.add(new Sweep(stage, stage.range)));
    }

    private void advance(Sweep sweep, long bytes) {
        Stage stage = sweep.stage();
        if (stage != null && !stage.equals(state.stages.get(stage.partition))) {
            return;
        }
        long through = stage == null
                ? writeHeld(sweep.left(), bytes)
                : stage.writeSome(sweep.left().first(), bytes);
        if (through < sweep.left().last()) {
            if (isAllThatIsLeft(sweep)) {
                bookmarks.passed(through, log.entriesCut(), size()).stream()
                        .filter(entry -> entry <= state.continuations.firstEntryNeeded())
                        .forEach(log::replayMayStartAt);
            }
            sweeps.addFirst(
                    new Sweep(stage, new HashRange(through + 1, sweep.left().last())));
        }
    }

    /** A bookmark speaks only of the hashes above it, and nothing of where a stage's records lie. */
    private boolean isAllThatIsLeft(Sweep sweep) {
        return sweeps.isEmpty() && state.stages.isEmpty() && sweep.left().last() == Long.MAX_VALUE;
    }

    private long writeHeld(HashRange range, long bytes) {
        ByteWriter out = log.begin(RecordKind.TOPICS);
        int start = out.size();
        List<RingItem> spentTombstones = new ArrayList<>();
        long wallMillis = clock.wallMillis();
        long nowNanos = clock.nanos();
        ItemRun run = new ItemRun(out, log.formatLevel(), bytes, Integer.MAX_VALUE, (item, stamp) -> {
            // A sealed range must stay as it is, since its next owner's log may continue it.
            if (item instanceof Topic topic
                    && !state.hasSealed(topic.hash())
                    && topic.forgetIdleProducers(wallMillis, nowNanos)) {
                // For the same reason, whoever has pulled the topic must pull it again.
                state.topics.put(topic, log.stamp());
            }
            state.tenures.advanceChanges(item, nowNanos);
            if (item.isDeleted() && tombstones.drops(item)) {
                spentTombstones.add(item);
            }
        });
        long through = state.topics.write(range, 0, run.withUpkeepAt(wallMillis));
        log.end();
        writtenBytes += out.size() - start;
        spentTombstones.forEach(topic -> state.topics.remove(topic.hash()));
        return through;
    }

    private long size() {
        return log.bytesAdded() + ENTRY_COST * log.entriesCut();
    }
}
