package io.cleave.core.node.handover;

import io.cleave.core.node.recovery.Estate;
import io.cleave.core.node.recovery.ReplayCache.Need;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets a range that a live node still serves, in whichever way is the quicker. It begins with the {@link SourceLog} if it follows that
 * already. Otherwise it begins with a {@link SourcePull}, since the log is many times as large as the range.
 * If either is slow, the other runs beside it, so a source that has no time for pulls holds nothing up. An operator's pace is meant to
 * spare the source, so it rules pulls out. The coordinator's own moves pull at their pace.
 *
 * <p>A replay that only just keeps level with its log would pause writers for two of its long reads. Pulls bring just this range's
 * changes, so they get their chance before such a replay counts.
 */
final class LiveSource {
    private static final long STALLED_AFTER_NANOS = Duration.ofMillis(250).toNanos();
    private static final long SLOW_AFTER_NANOS = Duration.ofSeconds(2).toNanos();

    /** A follower that is merely behind has caught up by then. */
    private static final long LAGGING_AFTER_NANOS = Duration.ofMillis(500).toNanos();

    /** A pull that keeps this pace would outrun any replay from nothing. */
    private static final long NANOS_PER_PULLED_TOPIC = Duration.ofSeconds(1).toNanos() / 50_000;

    /** A range is large and busy if it has so many chunks of topics, and so many chunks' worth of appends a second. */
    private static final int LARGE_CHUNKS = 4;

    private static final int BUSY_CHUNKS_PER_SECOND = 10;

    final SourceLink link;

    private final Intake.Shared shared;
    private final int chunkTopics;
    private final Pace pace = new Pace();

    private @Nullable SourceLog log;
    private @Nullable SourcePull pull;

    /** A replay can be caught up before its topics have been counted, or before a new source has rewritten them. */
    private long plannedTopics;

    private boolean mayPull = true;
    private long work;
    private long steps;
    private boolean wasWaiting;
    private long movedAtNanos;
    private long caughtUpAtNanos;
    private long lagsSinceNanos;
    private long wakeAtNanos;

    LiveSource(Intake.Shared shared, Incarnation source, long partition, HashRange range) {
        this.shared = shared;
        link = new SourceLink(shared.state(), shared.environment(), source, partition, range);
        chunkTopics = 2 * shared.settings().chunkTopics();
        movedAtNanos = now();
        caughtUpAtNanos = now();
        lagsSinceNanos = now();
    }

    /** A step before cutover. */
    void prepare(Split split, Child child) {
        pace.advance(split, child, now());
        plannedTopics = child.topics();
        boolean isPaced = isPaced();
        mayPull = !pace.isSet()
                || split.kind() == Split.Kind.REBALANCE
                || split.terms().requestedBy().equals(Policy.NAME);
        step(split.terms().held() || isPaced ? Need.LATER : Need.SOON, false);
        if (isCaughtUp() && isPaced) {
            // Many children share one pace, so a wait for it may outlast the split's deadline. It counts as progress.
            steps++;
        } else if (mayBeCutOver()) {
            pace.end();
        }
    }

    /** A step after cutover that asks for no seal. Returns when to be called again. */
    long readAhead() {
        stepAfterCutover(false);
        return wakeAtNanos;
    }

    /** A step after cutover. Returns null until the source has sealed, and all that it had by then is here. */
    @Nullable
    Estate sealed(long epoch) {
        stepAfterCutover(true);
        Estate fromLog = log == null ? null : log.takeSealed(epoch);
        if (fromLog != null) {
            dropPull();
            return fromLog;
        }
        return pull == null ? null : pull.takeSealed(epoch);
    }

    /**
     * Of what {@link #sealed} gave: whether a replay of the source's log is sure to give just the same. An earlier build may forget a
     * topic's producers without telling those who have pulled it.
     */
    boolean agreesWithLog() {
        return pull == null || link.sourceReads(FormatLevel.EIGHTH);
    }

    private void stepAfterCutover(boolean maySeal) {
        pace.end();
        mayPull = true;
        step(Need.NOW, maySeal);
    }

    private void step(Need need, boolean maySeal) {
        long now = now();
        if (log == null && pull == null) {
            beginLikelierWay();
        } else if (now >= secondWayAtNanos()) {
            beginLog();
            beginPull();
        }
        lagsSinceNanos = isHeldByLag() ? lagsSinceNanos : now;
        if (log != null && !mayPullsOutrunLag(need, now)) {
            log.bearLag();
        }
        wakeAtNanos = log == null ? Long.MAX_VALUE : log.step(need, maySeal);
        if (log != null && log.isCaughtUp() && !log.isWaiting()) {
            dropPull();
        }
        wakeAtNanos = Math.min(wakeAtNanos, pull == null ? Long.MAX_VALUE : pull.step(need, maySeal));

        long workNow = ways().stream().mapToLong(Supply::work).sum();
        boolean isAnyCaughtUp = ways().stream().anyMatch(Supply::isCaughtUp);
        // Only keeping up isn't progress, or a split that can't be cut over would stay open for ever.
        steps += workNow != work && (!isAnyCaughtUp || need == Need.NOW) ? 1 : 0;
        movedAtNanos = workNow != work || !wasWaiting ? now : movedAtNanos;
        caughtUpAtNanos = isAnyCaughtUp || pace.isSet() ? now : caughtUpAtNanos;
        work = workNow;
        wasWaiting = ways().stream().allMatch(Supply::isWaiting);
        wakeAtNanos = Math.min(wakeAtNanos, secondWayAtNanos());
    }

    private void beginLikelierWay() {
        if (canUseLog() && (!mayPull || shared.replayCache().follows(link.source, link.range))) {
            beginLog();
        } else {
            beginPull();
        }
    }

    private long secondWayAtNanos() {
        if (!wasWaiting || !canUseLog() || (log != null && (pull != null || !mayPull))) {
            return Long.MAX_VALUE;
        }
        if (log == null) {
            long patience = isLargeAndBusy() ? STALLED_AFTER_NANOS : SLOW_AFTER_NANOS;
            return Math.min(
                    movedAtNanos + STALLED_AFTER_NANOS, caughtUpAtNanos + patience + topics() * NANOS_PER_PULLED_TOPIC);
        }
        if (isHeldByLag()) {
            return lagsSinceNanos + LAGGING_AFTER_NANOS;
        }
        // Whatever stalls a log usually slows its writer too, whom pulls of a large range would only slow further.
        return isLarge(plannedTopics)
                ? movedAtNanos + SLOW_AFTER_NANOS
                : Math.min(movedAtNanos + STALLED_AFTER_NANOS, caughtUpAtNanos + SLOW_AFTER_NANOS);
    }

    private boolean isHeldByLag() {
        return log != null && log.isHeldByLag();
    }

    private boolean mayPullsOutrunLag(Need need, long now) {
        return pull == null
                ? mayPull && need != Need.NOW
                : now < lagsSinceNanos + SLOW_AFTER_NANOS + pull.topics() * NANOS_PER_PULLED_TOPIC;
    }

    private boolean isLarge(long topics) {
        return topics >= LARGE_CHUNKS * chunkTopics;
    }

    /** After a step. */
    long wakeAtNanos() {
        return wakeAtNanos;
    }

    void receive(Handover answer) {
        ways().forEach(way -> way.receive(answer));
    }

    boolean mayBeCutOver() {
        return isCaughtUp() && !isPaced();
    }

    Control.CopyProgress progress() {
        // The pace also waits for topics that have been deleted since the intent, and the count mustn't stand still
        // meanwhile.
        long topics = isCaughtUp() && isPaced() ? Math.max(plannedTopics, topics()) : topics();
        return new Control.CopyProgress(
                link.partition,
                pace.limit(topics),
                steps,
                mayBeCutOver(),
                0,
                log == null || pull != null ? 0 : log.lackingBytes(),
                "",
                log != null && log.awaitsSeal(),
                false);
    }

    /** What it has pulled no longer counts against the node's memory. */
    void dropPull() {
        if (pull != null) {
            shared.state().pulled.remove(pull.items);
            pull = null;
        }
    }

    private boolean isCaughtUp() {
        return link.isInTouch() && ways().stream().anyMatch(Supply::isCaughtUp);
    }

    private boolean isPaced() {
        return pace.isSet() && pace.holdsBack(Math.max(plannedTopics, topics()));
    }

    private long topics() {
        return ways().stream().mapToLong(Supply::topics).max().orElse(0);
    }

    private List<Supply> ways() {
        return Stream.<Supply>concat(Stream.ofNullable(log), Stream.ofNullable(pull))
                .toList();
    }

    /** Earlier builds can't say where their logs end. */
    private boolean canUseLog() {
        return link.sourceReads(FormatLevel.SEVENTH);
    }

    private boolean isLargeAndBusy() {
        return shared.state().table().openSplits().stream()
                .flatMap(split -> split.children().stream())
                .anyMatch(child -> child.partition() == link.partition
                        && isLarge(child.topics())
                        && child.load() >= BUSY_CHUNKS_PER_SECOND * chunkTopics);
    }

    private void beginLog() {
        if (log == null) {
            log = new SourceLog(link, shared.environment(), shared.replayCache());
        }
    }

    private void beginPull() {
        if (pull == null) {
            pull = new SourcePull(link, shared.environment(), pace, chunkTopics);
            shared.state().pulled.add(pull.items);
        }
    }

    private long now() {
        return shared.environment().clock().nanos();
    }
}
