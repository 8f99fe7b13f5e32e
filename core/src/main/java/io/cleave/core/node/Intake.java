package io.cleave.core.node;

import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Tenure;
import io.cleave.core.topic.TopicMap;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Brings in one partition, whether for a split, a move or a failover.
 *
 * <ul>
 *   <li>Before cutover it copies from the source, resuming an evicted destination's copy if it can.
 *   <li>Once the table gives it the partition, it takes the newest log in the lineage that holds it. If that is a live
 *       giver's, the copy is finished with a seal, and resumed if an earlier taker left one. If it is closed,
 *       whatever was staged is dropped, and the range is rebuilt from that log.
 * </ul>
 *
 * Either way it ends with the whole range in our own log, followed by ADOPT.
 */
final class Intake {
    /** A copy can be made again, so an unreadable one isn't waited for long. */
    private static final long RESUME_PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

    private static final int REWRITE_BYTES_PER_CHUNK_TOPIC = 512;

    /** Writers are waiting, so an inheritance is streamed into the log, not written one round trip at a time. */
    private static final int REWRITE_STEPS_IN_FLIGHT = 32;

    private final Estate estate;
    private final Surroundings world;
    private final Checkpointer checkpointer;
    private final Archives archives;
    private final int chunkTopics;
    private final long partition;
    private final HashRange range;
    private final long startedAtNanos;

    private @Nullable Copy copy;

    /** What is left to write of a stage that came from a closed log. */
    private @Nullable HashRange unwritten;

    private int stepsInFlight;
    private boolean inherited;
    private @Nullable Cursor resumeFrom;

    Intake(
            Estate estate,
            Surroundings world,
            Checkpointer checkpointer,
            Archives archives,
            int chunkTopics,
            long partition,
            HashRange range) {
        this.estate = estate;
        this.world = world;
        this.checkpointer = checkpointer;
        this.archives = archives;
        this.chunkTopics = chunkTopics;
        this.partition = partition;
        this.range = range;
        startedAtNanos = world.clock().nanos();
    }

    /** A step before cutover. Returns when to be called again. */
    long prepare(Split split, Child child) {
        if (!estate.stages.containsKey(partition) && !resume(child.stagedIn())) {
            return Long.MAX_VALUE;
        }
        long movingTopics = 0;
        for (Child each : split.children()) {
            movingTopics += each.moves() ? each.topics() + 1 : 0;
        }
        double pace = split.terms().topicsPerSecond() * (child.topics() + 1.0) / movingTopics;
        return rewrite() ? copy().step(split.source(), false, pace) : nextRewriteNanos();
    }

    /** A step once the table has given us the partition. Returns when to be called again. */
    long claim(Partition owned) {
        List<Tenure> lineage = owned.lineage();
        Incarnation giver = lineage.get(0).holder();
        if (!inherited && !estate.table().isLive(giver)) {
            // Later logs seldom hold an adoption, so the first isn't left until they have been read.
            archives.fetch(giver);
        }
        for (int i = lineage.size() - 1; i >= 0 && !inherited; i--) {
            Tenure tenure = lineage.get(i);
            if (i == 0 && estate.table().isLive(tenure.holder())) {
                resumeAfter(lineage.subList(1, lineage.size()));
                return rewrite() ? copy().step(tenure.holder(), true, 0) : nextRewriteNanos();
            }
            Replay replay = archives.replayOf(tenure.holder());
            if (replay == null) {
                return Long.MAX_VALUE;
            }
            if (i == 0 || replay.hasAdopted(partition, tenure.epoch())) {
                restage(replay.takeTopics(range), replay);
                inherited = true;
            }
        }
        rewrite();
        return nextRewriteNanos();
    }

    boolean isReadyToAdopt() {
        return inherited ? unwritten == null : copy != null && copy.isComplete();
    }

    boolean isCaughtUp() {
        return copy != null && copy.progress().caughtUp();
    }

    long pauseMicros() {
        return copy == null ? 0 : copy.pauseMicros();
    }

    void receive(Handover.Chunk chunk) {
        if (copy != null) {
            copy.receive(chunk);
        }
    }

    Optional<Control.CopyProgress> progress() {
        return copy == null ? Optional.empty() : Optional.of(copy.progress());
    }

    /** Returns false while an earlier destination's log is worth waiting for. */
    private boolean resume(Incarnation stagedIn) {
        if (stagedIn.equals(Incarnation.NONE) || estate.table().isLive(stagedIn)) {
            return true;
        }
        Replay replay = archives.replayOf(stagedIn);
        if (replay == null) {
            return world.clock().nanos() - startedAtNanos > RESUME_PATIENCE_NANOS;
        }
        takeCopyFrom(replay);
        return true;
    }

    /** Takers that died after cutover without adopting. Writers wait meanwhile, so the newest copy isn't made again. */
    private void resumeAfter(List<Tenure> takers) {
        for (int i = takers.size() - 1; i >= 0 && !estate.stages.containsKey(partition); i--) {
            takeCopyFrom(Objects.requireNonNull(archives.replayOf(takers.get(i).holder())));
        }
    }

    private void takeCopyFrom(Replay replay) {
        replay.takeStage(partition).ifPresent(staged -> {
            restage(staged.topics(), replay);
            resumeFrom = staged.cursor();
        });
    }

    private void restage(TopicMap topics, Replay from) {
        estate.log.stampAfter(from.lastStamp());
        estate.stages.put(partition, new Stage(partition, range, topics, estate.log));
        unwritten = range;
        copy = null;
    }

    /** Writes more of a stage that came from a closed log, and returns whether all of it is written. */
    private boolean rewrite() {
        if (unwritten != null && mayRewrite()) {
            long bytes = (long) chunkTopics * REWRITE_BYTES_PER_CHUNK_TOPIC;
            long before = estate.log.bytesAdded();
            long through = stage().writeSome(unwritten.first(), bytes);
            checkpointer.inherited(estate.log.bytesAdded() - before);
            unwritten = through == range.last() ? null : new HashRange(through + 1, range.last());
            stepsInFlight++;
            estate.log.afterDurable(() -> stepsInFlight--);
        }
        return unwritten == null;
    }

    private boolean mayRewrite() {
        return unwritten != null && stepsInFlight < REWRITE_STEPS_IN_FLIGHT;
    }

    private long nextRewriteNanos() {
        return mayRewrite() ? world.clock().nanos() : Long.MAX_VALUE;
    }

    private Copy copy() {
        if (copy == null) {
            Cursor cursor = Objects.requireNonNullElse(resumeFrom, Cursor.atStartOf(range));
            stage().reached(cursor);
            copy = new Copy(estate, world, chunkTopics, stage(), cursor);
        }
        return copy;
    }

    private Stage stage() {
        return estate.stages.computeIfAbsent(partition, id -> new Stage(id, range, new TopicMap(), estate.log));
    }
}
