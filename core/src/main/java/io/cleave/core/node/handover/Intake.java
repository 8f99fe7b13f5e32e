package io.cleave.core.node.handover;

import io.cleave.core.Units;
import io.cleave.core.item.ItemMap;
import io.cleave.core.node.handover.LineageCheck.Verdict;
import io.cleave.core.node.recovery.Checkpointer;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.recovery.ReplayCache;
import io.cleave.core.node.state.CopyCursor;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.node.state.Stage;
import io.cleave.core.node.state.Transfer;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Tenure;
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
 *       source's, the copy is finished with a seal, and resumed if an earlier destination left one. If it is closed,
 *       whatever was staged is dropped, and the range is rebuilt from that log.
 * </ul>
 *
 * Either way it ends with the whole range in our own log, followed by ADOPT.
 */
final class Intake {
    /** A copy can be made again, so an unreadable one isn't waited for long. */
    private static final long RESUME_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final Checkpointer checkpointer;
    private final ReplayCache replayCache;
    private final RewriteWindow window;
    private final int chunkTopics;
    private final long partition;
    private final HashRange range;
    private final long startedAtNanos;

    private CopyPace pace;
    private @Nullable MetadataCopy copy;

    /** What is left to write of a stage that came from a closed log. */
    private @Nullable HashRange unwritten;

    private long stepsWritten;
    private List<Tenure> closedLineage = List.of();
    private boolean inherited;
    private long lackingBytes;
    private long sourceEpoch;
    private @Nullable CopyCursor resumeFrom;

    Intake(
            OwnerState state,
            NodeEnvironment environment,
            Checkpointer checkpointer,
            ReplayCache replayCache,
            RewriteWindow window,
            int chunkTopics,
            long partition,
            HashRange range) {
        this.state = state;
        this.environment = environment;
        this.checkpointer = checkpointer;
        this.replayCache = replayCache;
        this.window = window;
        this.chunkTopics = chunkTopics;
        this.partition = partition;
        this.range = range;
        pace = CopyPace.fullSpeed(chunkTopics);
        startedAtNanos = environment.clock().nanos();
    }

    /** A step before cutover. Returns when to be called again. */
    long prepare(Split split, Child child) {
        if (!state.stages.containsKey(partition) && !resume(child.stagedIn())) {
            return Long.MAX_VALUE;
        }
        if (copy == null) {
            pace = CopyPace.of(split, child, chunkTopics);
        }
        double operatorsPace = split.terms().topicsPerSecond() * CopyPace.shareOf(split, child);
        return rewrite() ? copy().step(split.source(), false, operatorsPace) : nextRewriteNanos();
    }

    /** A step once the table has given us the partition. Returns when to be called again. */
    long claim(Partition owned) {
        List<Tenure> lineage = owned.lineage();
        Incarnation source = lineage.get(0).holder();
        if (!inherited && !state.table().isLive(source)) {
            closedLineage = lineage;
            // Later logs seldom hold an adoption, so the first isn't left until they have been read.
            replayCache.fetch(source, range);
        }
        for (int i = lineage.size() - 1; i >= 0 && !inherited; i--) {
            Tenure tenure = lineage.get(i);
            if (i == 0 && state.table().isLive(tenure.holder())) {
                sourceEpoch = tenure.epoch();
                resumeAfter(lineage.subList(1, lineage.size()));
                return rewrite() ? copy().step(tenure.holder(), true, 0) : nextRewriteNanos();
            }
            Verdict verdict = new LineageCheck(owned, state.table(), replayCache).of(tenure);
            if (verdict == Verdict.UNKNOWN || (verdict == Verdict.HOLDS && !inherit(tenure))) {
                return Long.MAX_VALUE;
            }
        }
        rewrite();
        return nextRewriteNanos();
    }

    /** Once it is ready to adopt. */
    Transfer.Adoption adoption() {
        return new Transfer.Adoption(partition, sourceEpoch, stage().topics.newestStamp());
    }

    /** Its range, for as long as a closed log may have to be read for it. */
    Optional<HashRange> rangeToReplay() {
        return inherited ? Optional.empty() : Optional.of(range);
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

    void receive(Handover.Chunk chunk, Runnable afterEach) {
        if (copy != null) {
            copy.receive(chunk, afterEach);
        }
    }

    Optional<Control.CopyProgress> progress() {
        long failedReads = 0;
        long steps = stepsWritten;
        String failure = "";
        for (Tenure tenure : inherited ? List.<Tenure>of() : closedLineage) {
            failedReads += replayCache.failedReads(tenure.holder());
            steps += replayCache.bytesReplayed(tenure.holder());
            failure = failure.isEmpty() ? replayCache.failureOf(tenure.holder()) : failure;
        }
        if (!closedLineage.isEmpty() && (failedReads > 0 || steps > 0)) {
            return Optional.of(
                    new Control.CopyProgress(partition, 0, steps, false, failedReads, lackingBytes, failure));
        }
        return copy == null ? Optional.empty() : Optional.of(copy.progress());
    }

    /** Returns false while more of that log is being read, or there is no memory for the range. */
    private boolean inherit(Tenure tenure) {
        Replay replay = Objects.requireNonNull(replayCache.replayOf(tenure.holder(), range));
        long lacking = replayCache.lackingBytes(replay, range);
        if (lacking > 0 && lackingBytes == 0) {
            environment
                    .events()
                    .accept("has no memory for partition " + partition + ", which takes about " + Units.bytes(lacking));
        }
        lackingBytes = lacking;
        if (lacking == 0
                && replayCache.rewind(replay, tenure, range, state.table().tableEpoch())) {
            restage(replay.takeTopics(range), replay);
            sourceEpoch = tenure.epoch();
            inherited = true;
        }
        return inherited;
    }

    /** Returns false while an earlier destination's log is worth waiting for. */
    private boolean resume(Incarnation stagedIn) {
        if (stagedIn.equals(Incarnation.NONE) || state.table().isLive(stagedIn)) {
            return true;
        }
        Replay replay = replayCache.replayOf(stagedIn, range);
        if (replay == null) {
            return environment.clock().nanos() - startedAtNanos > RESUME_TIMEOUT_NANOS;
        }
        takeCopyFrom(replay);
        return true;
    }

    /** Destinations that died after cutover without adopting. Writers wait meanwhile, so the newest copy isn't made again. */
    private void resumeAfter(List<Tenure> destinations) {
        for (int i = destinations.size() - 1; i >= 0 && !state.stages.containsKey(partition); i--) {
            takeCopyFrom(Objects.requireNonNull(
                    replayCache.replayOf(destinations.get(i).holder(), range)));
        }
    }

    private void takeCopyFrom(Replay replay) {
        replay.takeStage(partition).ifPresent(staged -> {
            restage(staged.topics(), replay);
            resumeFrom = staged.cursor();
        });
    }

    private void restage(ItemMap topics, Replay from) {
        state.log.stampAfter(from.lastStamp());
        Stage stage = new Stage(partition, range, topics, state.log);
        stage.recordedFor(from.recordedForNanos(), environment.clock().nanos());
        state.stages.put(partition, stage);
        unwritten = range;
        copy = null;
    }

    /** Writes more of a stage that came from a closed log, and returns whether all of it is written. */
    private boolean rewrite() {
        if (unwritten != null && mayRewrite()) {

            long before = state.log.bytesAdded();
            long through = stage().writeSome(unwritten.first(), window.stepBytes);
            checkpointer.inherited(state.log.bytesAdded() - before);
            unwritten = through == range.last() ? null : new HashRange(through + 1, range.last());

            stepsWritten++;
            window.added(state.log.bytesAdded() - before);
        }
        return unwritten == null;
    }

    private boolean mayRewrite() {
        return unwritten != null && window.isOpen();
    }

    private long nextRewriteNanos() {
        return mayRewrite() ? environment.clock().nanos() : Long.MAX_VALUE;
    }

    private MetadataCopy copy() {
        if (copy == null) {
            CopyCursor cursor = Objects.requireNonNullElse(resumeFrom, CopyCursor.atStartOf(range));
            stage().reached(cursor);
            copy = new MetadataCopy(state, environment, chunkTopics, pace, stage(), cursor);
        }
        return copy;
    }

    private Stage stage() {
        return state.stages.computeIfAbsent(partition, id -> new Stage(id, range, new ItemMap(), state.log));
    }
}
