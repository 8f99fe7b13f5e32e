package io.cleave.core.node.handover;

import io.cleave.core.Units;
import io.cleave.core.item.ItemMap;
import io.cleave.core.lifecycle.Losses;
import io.cleave.core.node.recovery.Checkpointer;
import io.cleave.core.node.recovery.ContinuedReplays;
import io.cleave.core.node.recovery.Estate;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.recovery.ReplayCache;
import io.cleave.core.node.state.CopyCursor;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.node.state.Stage;
import io.cleave.core.node.state.Transfer;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Tenure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Brings in one partition, whether for a split, a move or a failover.
 *
 * <ul>
 *   <li>Before cutover it follows the source's log, or copies from the source, resuming an evicted destination's copy if it can.
 *   <li>Once the table gives it the partition, it takes the newest log in the lineage that holds it, and applies any later ones
 *       that continue that. If it is a live source's, it asks for a seal first. If it is closed, whatever was staged is dropped.
 * </ul>
 *
 * It ends with an {@link Estate} that can be served at once, or else with the whole range staged in our own log.
 */
final class Intake {
    /** A copy can be made again, so an unreadable one isn't waited for long. */
    private static final long RESUME_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

    /** What all of an owner's intakes use. */
    record Shared(
            OwnerState state,
            NodeEnvironment environment,
            NodeSettings settings,
            Checkpointer checkpointer,
            ReplayCache replayCache,
            ContinuedReplays continued,
            RewriteWindow window) {}

    private final Shared shared;
    private final OwnerState state;
    private final NodeEnvironment environment;
    private final ReplayCache replayCache;
    private final RewriteWindow window;
    private final int chunkTopics;
    private final long partition;
    private final HashRange range;
    private final long startedAtNanos;
    private final boolean continuesLogs;
    private CopyPace pace;

    private @Nullable MetadataCopy copy;
    private @Nullable SourceLog sourceLog;

    /** The items, from when the first log has been read until they are served or staged. */
    private @Nullable Estate estate;

    /** The logs that have yet to be applied to those. */
    private final Deque<LineageCheck.Link> links = new ArrayDeque<>();

    private ContinuedReplays.@Nullable Job applying;

    /** What is left to write of a stage that came from a log. */
    private @Nullable HashRange unwritten;

    private long stepsDone;

    private List<Tenure> closedLineage = List.of();

    /** Whether the first log has been read. */
    private boolean inherited;

    private boolean mayContinue;
    private long lackingBytes;
    private long sourceEpoch;
    private @Nullable CopyCursor resumeFrom;

    Intake(Shared shared, long partition, HashRange range) {
        this.shared = shared;
        this.partition = partition;
        this.range = range;
        state = shared.state();
        environment = shared.environment();
        replayCache = shared.replayCache();
        window = shared.window();
        chunkTopics = shared.settings().chunkTopics();
        continuesLogs = shared.settings().continuesLogs() && state.table().formatLevel() >= FormatLevel.SEVENTH;
        pace = CopyPace.fullSpeed(chunkTopics);
        startedAtNanos = environment.clock().nanos();
    }

    /** A step before cutover. Returns when to be called again. */
    long prepare(Split split, Child child) {
        if (continuesLogs) {
            if (!state.table().isLive(split.source())) {
                sourceLog = null;
                return Long.MAX_VALUE;
            }
            SourceLog log = logOf(split.source());
            log.prepare(split, child);
            return log.wakeAtNanos();
        }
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
        if (!inherited) {
            long wakeAt = takeRoot(owned);
            if (!inherited) {
                return wakeAt;
            }
        }
        if (!applyLinks()) {
            return Long.MAX_VALUE;
        }
        if (estate != null && !mayContinue) {
            restage(estate.items(), estate.lastStamp(), estate.recordedForNanos());
            sourceEpoch = estate.epoch();
            estate = null;
        }
        rewrite();
        return nextRewriteNanos();
    }

    private long takeRoot(Partition owned) {
        List<Tenure> lineage = owned.lineage();
        Incarnation source = lineage.get(0).holder();
        boolean isSourceLive = state.table().isLive(source);
        if (!isSourceLive) {
            closedLineage = lineage;
            sourceLog = null;
            // Later logs seldom hold an adoption, so the first isn't left until they have been read.
            replayCache.fetch(source, range);
        }
        LineageCheck.Descent descent =
                new LineageCheck(owned, state.table(), replayCache).descent().orElse(null);
        if (descent == null) {
            return isSourceLive && continuesLogs ? logOf(source).readAhead() : Long.MAX_VALUE;
        }
        Tenure root = descent.root();
        if (!state.table().isLive(root.holder())) {
            Replay replay = Objects.requireNonNull(replayCache.replayOf(root.holder(), range));
            if (hasMemoryFor(replay)
                    && replayCache.rewind(replay, root, range, state.table().tableEpoch())) {
                inherit(replay.takeEstate(range, root.epoch()), descent, owned);
            }
            return Long.MAX_VALUE;
        }
        if (!continuesLogs && descent.links().isEmpty()) {
            sourceEpoch = root.epoch();
            resumeAfter(lineage.subList(1, lineage.size()));
            return rewrite() ? copy().step(source, true, 0) : nextRewriteNanos();
        }
        SourceLog log = logOf(source);
        Replay sealed = log.sealed();
        if (sealed != null) {
            inherit(sealed.cutOff(range, root.epoch()), descent, owned);
        }
        return log.wakeAtNanos();
    }

    private SourceLog logOf(Incarnation source) {
        if (sourceLog == null || !sourceLog.source.equals(source)) {
            sourceLog = new SourceLog(state, environment, replayCache, source, partition, range);
        }
        return sourceLog;
    }

    private void inherit(Estate root, LineageCheck.Descent descent, Partition owned) {
        estate = root;
        links.addAll(descent.links());
        inherited = true;
        // Our own log can't both hold a range as it was sealed, and continue it. And a log that may have been
        // damaged mustn't be what later acknowledgements rest on.
        mayContinue = continuesLogs
                && !owned.isGivenBy(state.self)
                && !root.isDamaged()
                && Losses.acceptedDuring(descent.root().holder(), state.table()) == 0
                && descent.links().stream()
                        .allMatch(link -> Losses.acceptedDuring(link.tenure().holder(), state.table()) == 0);
    }

    /** Returns whether all are applied. */
    private boolean applyLinks() {
        if (applying != null) {
            estate = applying.take();
            if (estate == null) {
                return false;
            }
            stepsDone += applying.bytesReplayed();
            mayContinue &= !estate.isDamaged();
            applying = null;
        }
        if (estate != null && !links.isEmpty()) {
            LineageCheck.Link link = links.remove();
            environment
                    .events()
                    .accept("continues partition " + partition + " with the log of "
                            + link.tenure().holder());
            applying = shared.continued()
                    .apply(
                            link.replay(),
                            link.continuation(),
                            link.lostAt() == null ? estate : estate.lacking(link.lostAt()));
            estate = null;
        }
        return applying == null;
    }

    /** Once it is ready: what to serve before it is rewritten, unless it is staged. */
    Optional<Estate> estate() {
        return Optional.ofNullable(estate);
    }

    /** Once it is ready, and staged. */
    Transfer.Adoption adoption() {
        return new Transfer.Adoption(partition, sourceEpoch, stage().topics.newestStamp());
    }

    /** Its range, for as long as a log may have to be read for it. */
    Optional<HashRange> rangeToReplay() {
        return inherited ? Optional.empty() : Optional.of(range);
    }

    boolean isReady() {
        return inherited ? applying == null && unwritten == null : copy != null && copy.isComplete();
    }

    boolean isCaughtUp() {
        return liveProgress().filter(Control.CopyProgress::caughtUp).isPresent();
    }

    boolean followsLog() {
        return sourceLog != null;
    }

    long pauseMicros() {
        return sourceLog != null ? sourceLog.pauseMicros() : copy == null ? 0 : copy.pauseMicros();
    }

    void receive(Handover message, Runnable afterEach) {
        if (copy != null && message instanceof Handover.Chunk chunk) {
            copy.receive(chunk, afterEach);
        } else if (sourceLog != null && message instanceof Handover.Reached reached) {
            sourceLog.receive(reached);
        }
    }

    Optional<Control.CopyProgress> progress() {
        long failedReads = applying == null ? 0 : applying.failedReads();
        long steps = stepsDone + (applying == null ? 0 : applying.bytesReplayed());
        String failure = applying == null ? "" : applying.failure();
        for (Tenure tenure : inherited ? List.<Tenure>of() : closedLineage) {
            failedReads += replayCache.failedReads(tenure.holder());
            steps += replayCache.bytesReplayed(tenure.holder());
            failure = failure.isEmpty() ? replayCache.failureOf(tenure.holder()) : failure;
        }
        if (inherited || (!closedLineage.isEmpty() && (failedReads > 0 || steps > 0))) {
            return Optional.of(
                    new Control.CopyProgress(partition, 0, steps, false, failedReads, lackingBytes, failure));
        }
        return liveProgress();
    }

    private Optional<Control.CopyProgress> liveProgress() {
        return sourceLog != null
                ? Optional.of(sourceLog.progress())
                : Optional.ofNullable(copy).map(MetadataCopy::progress);
    }

    private boolean hasMemoryFor(Replay replay) {
        long lacking = replayCache.lackingBytes(replay, range);
        if (lacking > 0 && lackingBytes == 0) {
            environment
                    .events()
                    .accept("has no memory for partition " + partition + ", which takes about " + Units.bytes(lacking));
        }
        lackingBytes = lacking;
        return lacking == 0;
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
            restage(staged.topics(), replay.lastStamp(), replay.recordedForNanos());
            resumeFrom = staged.cursor();
        });
    }

    private void restage(ItemMap topics, long lastStamp, long recordedForNanos) {
        state.log.stampAfter(lastStamp);
        Stage stage = new Stage(partition, range, topics, state.log);
        stage.recordedFor(recordedForNanos, environment.clock().nanos());
        state.stages.put(partition, stage);
        unwritten = range;
        copy = null;
    }

    /** Writes more of a stage that came from a log, and returns whether all of it is written. */
    private boolean rewrite() {
        if (unwritten != null && mayRewrite()) {

            long before = state.log.bytesAdded();
            long through = stage().writeSome(unwritten.first(), window.stepBytes);
            shared.checkpointer().inherited(state.log.bytesAdded() - before);
            unwritten = through == range.last() ? null : new HashRange(through + 1, range.last());

            stepsDone++;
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
