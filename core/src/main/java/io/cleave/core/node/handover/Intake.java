package io.cleave.core.node.handover;

import io.cleave.core.Units;
import io.cleave.core.lifecycle.Losses;
import io.cleave.core.node.recovery.Checkpointer;
import io.cleave.core.node.recovery.ContinuedReplays;
import io.cleave.core.node.recovery.Estate;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.recovery.ReplayCache;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.node.state.Stage;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Tenure;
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
 *   <li>Before cutover it only keeps up with the {@link LiveSource}, so an abort has nothing to undo.
 *   <li>Once the table gives it the partition, it takes the newest log in the lineage that holds it, and applies any later ones
 *       that continue that. If it is a live source's, it asks for a seal first.
 * </ul>
 *
 * It ends with an {@link Estate}. If our log may not continue the earlier ones, it has also staged that in our log.
 */
final class Intake {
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
    private final long partition;
    private final HashRange range;

    private @Nullable LiveSource live;

    /** The items, once the first log has been read, except while a later one is being applied. */
    private @Nullable Estate estate;

    /** The logs that have yet to be applied to those. */
    private final Deque<LineageCheck.Link> links = new ArrayDeque<>();

    private ContinuedReplays.@Nullable Job applying;

    /** What is left to write of the stage. */
    private @Nullable HashRange unwritten;

    private long stepsDone;

    private List<Tenure> closedLineage = List.of();

    /** Whether the first log has been read. */
    private boolean inherited;

    private boolean mayContinue;
    private long lackingBytes;

    Intake(Shared shared, long partition, HashRange range) {
        this.shared = shared;
        this.partition = partition;
        this.range = range;
        state = shared.state();
        environment = shared.environment();
        replayCache = shared.replayCache();
        window = shared.window();
    }

    /** A step before cutover. Returns when to be called again. */
    long prepare(Split split, Child child) {
        if (!state.table().isLive(split.source())) {
            leaveSource();
            return Long.MAX_VALUE;
        }
        LiveSource source = liveSource(split.source());
        source.prepare(split, child);
        return source.wakeAtNanos();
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
        if (estate != null && !mayContinue && !state.stages.containsKey(partition)) {
            stage(estate);
        }
        rewrite();
        return unwritten != null && window.isOpen() ? environment.clock().nanos() : Long.MAX_VALUE;
    }

    private long takeRoot(Partition owned) {
        List<Tenure> lineage = owned.lineage();
        Incarnation source = lineage.get(0).holder();
        boolean isSourceLive = state.table().isLive(source);
        if (!isSourceLive) {
            closedLineage = lineage;
            leaveSource();
            // Later logs seldom hold an adoption, so the first isn't left until they have been read.
            replayCache.fetch(source, range);
        }
        LineageCheck.Descent descent =
                new LineageCheck(owned, state.table(), replayCache).descent().orElse(null);
        if (descent == null) {
            return isSourceLive ? liveSource(source).readAhead() : Long.MAX_VALUE;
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
        LiveSource giver = liveSource(source);
        Estate sealed = giver.sealed(root.epoch());
        if (sealed != null) {
            inherit(sealed, descent, owned);
            mayContinue &= giver.agreesWithLog();
            giver.dropPull();
        }
        return giver.wakeAtNanos();
    }

    private LiveSource liveSource(Incarnation source) {
        if (live == null || !live.link.source.equals(source)) {
            leaveSource();
            live = new LiveSource(shared, source, partition, range);
        }
        return live;
    }

    /** Drops whatever it has got from a live source. */
    void leaveSource() {
        if (live != null) {
            live.dropPull();
            live = null;
        }
    }

    private void inherit(Estate root, LineageCheck.Descent descent, Partition owned) {
        estate = root;
        links.addAll(descent.links());
        inherited = true;
        // Our own log can't both hold a range as it was sealed, and continue it. And a log that may have been
        // damaged mustn't be what later acknowledgements rest on.
        mayContinue = state.table().formatLevel() >= FormatLevel.SEVENTH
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

    /** Once it is ready. */
    Estate estate() {
        return Objects.requireNonNull(estate);
    }

    /** Its range, for as long as a log may have to be read for it. */
    Optional<HashRange> rangeToReplay() {
        return inherited ? Optional.empty() : Optional.of(range);
    }

    boolean isReady() {
        return inherited && applying == null && unwritten == null;
    }

    boolean isCaughtUp() {
        return live != null && live.mayBeCutOver();
    }

    boolean hasLiveSource() {
        return live != null;
    }

    long pauseMicros() {
        return live == null ? 0 : live.link.pauseMicros();
    }

    void receive(Handover answer) {
        if (live != null) {
            live.receive(answer);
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
        return Optional.ofNullable(live).map(LiveSource::progress);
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

    private void stage(Estate whole) {
        state.log.stampAfter(whole.lastStamp());
        state.stages.put(partition, new Stage(partition, range, whole.items(), state.log));
        unwritten = range;
    }

    /** Writes more of the stage. */
    private void rewrite() {
        if (unwritten != null && window.isOpen()) {
            long before = state.log.bytesAdded();
            Stage stage = Objects.requireNonNull(state.stages.get(partition));
            long through = stage.writeSome(unwritten.first(), window.stepBytes);
            shared.checkpointer().inherited(state.log.bytesAdded() - before);
            unwritten = through == range.last() ? null : new HashRange(through + 1, range.last());
            stepsDone++;
            window.added(state.log.bytesAdded() - before);
        }
    }
}
