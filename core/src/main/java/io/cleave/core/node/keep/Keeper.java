package io.cleave.core.node.keep;

import io.cleave.core.archive.Archive;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.node.serve.Keeping;
import io.cleave.core.node.serve.TopicStore;
import io.cleave.core.node.serve.TopicTrimmer;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Sweep;
import io.cleave.core.rewrite.RewritePlan;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingItem;
import io.cleave.core.table.Table;
import io.cleave.core.topic.CompactionState;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of an owner's topics are rewritten, and when. First come those that an edit waits to have secured, then those
 * that the {@link RoundSweep} has found in the cut, then those that a loss may have touched, and then those that its own patrol
 * has found due for compaction.
 */
public final class Keeper {
    private static final long PATROL_NANOS_PER_TOPIC = 50_000;
    private static final int FEWEST_PER_PATROL = 200;
    private static final int MOST_PER_PATROL = 4096;

    /** For so long rewriting stands back, so that it doesn't slow a hand-over or a failover. */
    private static final long MAX_YIELD_NANOS = Duration.ofSeconds(10).toNanos();

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final NodeSettings settings;
    private final TopicStore store;
    private final TopicTrimmer trimmer;
    private final Consumer<Topic> onPatrol;
    private final Keeping keeping;
    private final Rewrites rewrites;
    private final FailedRewrites failures;
    private final LossChecks losses;
    private final SizeChecks sizes;
    private final PassBudget budget = new PassBudget();
    private final Set<Long> due = new LinkedHashSet<>();

    /** Some of the compacted topics that wait for their operator after a loss. */
    private final Set<Topic> withGaps = new LinkedHashSet<>();

    private RoundSweep sweep;
    private long sweepBeganNanos;
    private boolean isHandingOver;
    private long handingOverSinceNanos;
    private long patrolledAtNanos;
    private long nextHash = Long.MIN_VALUE;
    private long keptBytesSoFar;
    private long keptBytes;
    private long leftOutBytesSoFar;
    private long leftOutBytes;

    public Keeper(
            OwnerState state,
            NodeEnvironment environment,
            NodeSettings settings,
            TopicStore store,
            TopicTrimmer trimmer,
            Consumer<Topic> onPatrol,
            Runnable whenFenced) {
        this.onPatrol = onPatrol;
        this.state = state;
        this.environment = environment;
        this.settings = settings;
        this.store = store;
        this.trimmer = trimmer;
        keeping = store.keeping;
        failures = new FailedRewrites(state, environment.events());
        rewrites = new Rewrites(state, environment, store, settings.rewrites(), whenFenced);
        losses = new LossChecks(state, rewrites, this::isKept);
        sizes = new SizeChecks(state, environment, trimmer, rewrites.lane);
        sweep = new RoundSweep(state, environment, keeping, rewrites, losses, settings.chunkTopics());
        patrolledAtNanos = environment.clock().nanos();
        sweepBeganNanos = patrolledAtNanos;
    }

    public void tableChanged() {
        if (!state.table().rounds().gated()) {
            return;
        }
        if (!sweep.isCurrent()) {
            sweep = new RoundSweep(state, environment, keeping, rewrites, losses, settings.chunkTopics());
            rewrites.roundBegins();
            sweepBeganNanos = environment.clock().nanos();
        }
        sweep.tableChanged();
        handingOverSinceNanos =
                isHandingOver ? handingOverSinceNanos : environment.clock().nanos();
        isHandingOver = !state.stages.isEmpty()
                || state.partitions().stream()
                        .anyMatch(local ->
                                state.mayBeCopying(local.partition().range().first()));
    }

    public Sweep report() {
        boolean lacksRoom = !sweep.open().isEmpty() && rewrites.outbox.lacksRoom();
        String heldBy = lacksRoom
                ? "kept topics can't be rewritten, because the disks are full"
                : failures.describeAmong(sweep.open());
        return new Sweep(
                state.table().rounds().number(),
                sweep.swept(),
                keeping.wantsGate(),
                heldBy.isEmpty() ? describeTroubles() : heldBy,
                lacksRoom,
                keptBytes,
                keeping.fleetingBytes(),
                !sweep.hasMetKeptRecords(),
                sweep.stuckIn(),
                new Sweep.Packs(rewrites.writesPacks(), sweep.packsNeededFrom(), leftOutBytes));
    }

    private String describeTroubles() {
        withGaps.removeIf(topic -> !topic.equals(state.served(topic.hash())) || !hasGaps(topic));
        return Stream.concat(
                        withGaps.stream()
                                .map(topic -> FailedRewrites.describe(
                                        topic, topic.keptView().archive().gaps().describeFrom(topic.heldFrom()))),
                        Stream.of(
                                failures.describeLastingAmong(losses.unchecked()),
                                budget.describe(environment.clock().nanos())))
                .filter(each -> !each.isEmpty())
                .collect(Collectors.joining("; "));
    }

    private static boolean hasGaps(Topic topic) {
        Archive archive = topic.archive();
        return archive != null && archive.gaps().reachBeyond(topic.heldFrom());
    }

    /** Returns when to be called again. Heartbeats wake the node often enough for the patrol. */
    public long step(long now, BooleanSupplier isStalled) {
        long wakeAt = stepRewrites(now, isStalled);
        return Math.min(wakeAt, rewrites.packs.step(now));
    }

    public void abandon() {
        rewrites.packs.abandon();
    }

    private long stepRewrites(long now, BooleanSupplier isStalled) {
        long earned = (now - patrolledAtNanos) / PATROL_NANOS_PER_TOPIC;
        if (earned >= FEWEST_PER_PATROL) {
            patrolledAtNanos = now;
            failures.release(now, hash -> {
                sweep.lookAgain(hash);
                losses.lookAgain(hash);
            });
            if ((state.topics.mayNeedUpkeep() || keeping.concernsPlainTopics()) && !isStalled.getAsBoolean()) {
                patrol((int) Math.min(earned, MOST_PER_PATROL), now);
            }
        }
        boolean yields = isHandingOver
                && now - handingOverSinceNanos < MAX_YIELD_NANOS
                && !rewrites.isAwaited()
                && keeping.awaited().isEmpty();
        rewrites.lane.setPaused(yields);
        if (yields || !state.table().rounds().gated()) {
            return Long.MAX_VALUE;
        }
        rewrites.outbox.step();
        rewrites.await(keeping.awaited());
        startFrom(keeping.awaited(), false);
        startFrom(sweep.toRewrite, true);
        boolean hasMoreToCheck = losses.step(now);
        startFrom(losses.toStart, false);
        startFrom(due, false);
        return sweep.step() || hasMoreToCheck || (!sweep.toRewrite.isEmpty() && mayStart(true)) ? now : Long.MAX_VALUE;
    }

    private void patrol(int topics, long now) {
        budget.fitTo(environment.logs().diskUsage(), state.table().logRetention());
        List<Topic> found = new ArrayList<>();
        int[] visited = {0};
        boolean concernsPlain = keeping.concernsPlainTopics();
        long through = state.topics.skim(new HashRange(nextHash, Long.MAX_VALUE), view -> {
            RingItem item = concernsPlain ? view.item() : view.ifLookedAfter();
            if (item instanceof Topic topic && !topic.isDeleted() && keeping.concerns(topic)) {
                found.add(topic);
            }
            return ++visited[0] < topics;
        });
        long wallMillis = environment.clock().wallMillis();
        for (Topic topic : found) {
            if (state.serves(topic.hash())) {
                onPatrol.accept(topic);
                keeping.stalledFeeds.lookAt(topic, now);
                lookAfter(topic, now, wallMillis);
                keptBytesSoFar += keeping.mayBeKeptForReaders(topic) ? sizes.keptBytesOf(topic) : 0;
                leftOutBytesSoFar += Rewrites.fitsPacks(topic) ? 0 : sizes.keptBytesOf(topic);
            }
        }
        if (through == Long.MAX_VALUE) {
            keptBytes = keptBytesSoFar;
            keptBytesSoFar = 0;
            leftOutBytes = leftOutBytesSoFar;
            leftOutBytesSoFar = 0;
            sizes.patrolHasEnded(now);
            keeping.stalledFeeds.forgetThoseThatLeft();
        }
        // After the last hash this wraps to the first.
        nextHash = through + 1;
    }

    private void lookAfter(Topic topic, long now, long wallMillis) {
        if (!store.awaitsPartitionZero(topic)) {
            trimmer.applyRetention(topic, now, wallMillis);
            sizes.lookAt(topic);
        }
        if (hasGaps(topic) && !topic.settings().compacts()) {
            due.add(topic.hash());
        } else if (hasGaps(topic) && withGaps.size() < FailedRewrites.MOST_NAMED) {
            topic.pin();
            withGaps.add(topic);
        }
        if (!isKept(topic) || !keeping.demandGate() || state.log.isOutOfSpace()) {
            return;
        }
        if (!keeping.mustKeep(topic)) {
            letLapse(topic);
            return;
        }
        CompactionState compaction = compactionOf(topic);
        if (compaction != null && compaction.countAges(now, wallMillis)) {
            store.replaceWith(topic);
        }
        if (due.size() < MOST_PER_PATROL && !rewrites.isRunning(topic.hash()) && isDue(topic, now)) {
            due.add(topic.hash());
        }
    }

    private boolean isKept(Topic topic) {
        return topic.archive() != null || keeping.mustKeep(topic);
    }

    private boolean isDue(Topic topic, long now) {
        CompactionState compaction = compactionOf(topic);
        return keeping.standingOf(topic).needsSecuring()
                || (hasGaps(topic) && !topic.settings().compacts() && !store.awaitsPartitionZero(topic))
                || (compaction != null
                        && !state.log.isOutOfSpace()
                        && compaction.isPassDue(settings.rewrites().leastDirtyBytes(), budget.isLeft(now), now));
    }

    /** Null unless the topic may be compacted. After a loss its settings may be old ones, until partition 0 has been heard. */
    private @Nullable CompactionState compactionOf(Topic topic) {
        Archive archive = topic.archive();
        return archive != null
                        && topic.settings().compacts()
                        && !hasGaps(topic)
                        && keeping.standingOf(topic) == RewritePlan.Standing.SECURED
                        && !store.awaitsPartitionZero(topic)
                ? new CompactionState(topic, archive)
                : null;
    }

    private boolean mayStart(boolean isInCut) {
        return rewrites.hasRoom() && (!isInCut || rewrites.areFew() || !hasTimeToPackGently());
    }

    /** That packs about a third as fast, so it is given up when a round has taken as long as the logs last, or the disks fill. */
    private boolean hasTimeToPackGently() {
        Table table = state.table();
        return rewrites.writesPacks()
                && table.rounds().earlyAgeMs() > 0
                && environment.logs().diskUsage().level() == DiskUsage.Level.OK
                && environment.clock().nanos() - sweepBeganNanos
                        < table.logRetention().age().toNanos();
    }

    private void startFrom(Set<Long> hashes, boolean isInCut) {
        while (!hashes.isEmpty() && mayStart(isInCut)) {
            Long hash = hashes.iterator().next();
            hashes.remove(hash);

            if (rewrites.isRunning(hash) || failures.mustWait(hash)) {
                continue;
            }
            Topic topic = state.served(hash);
            if (topic == null || !isKept(topic)) {
                sweep.lookAgain(hash);
                losses.forget(hash);
            } else if (isInCut
                    || losses.unchecked().contains(hash)
                    || isDue(topic, environment.clock().nanos())) {
                rewrite(topic, isInCut);
            }
        }
    }

    private void rewrite(Topic topic, boolean isInCut) {
        Table table = state.table();
        boolean needsSecuring = keeping.standingOf(topic).needsSecuring();
        if (losses.holdsRoundsFor(topic)) {
            losses.add(topic);
        }
        // Whatever else it is due for is found again afterwards.
        boolean followsLoss = !needsSecuring && losses.unchecked().contains(topic.hash());
        if (followsLoss) {
            losses.begins(topic.hash());
        } else if (needsSecuring) {
            losses.add(topic);
        }
        RewritePlan.Scope scope = scopeFor(topic, isInCut && !followsLoss, followsLoss);
        CompactionState compaction = compactionOf(topic);
        boolean isCharged = scope == RewritePlan.Scope.CHANGES && compaction != null && compaction.needsBudget();
        RewritePlan plan = new RewritePlan(
                topic.keptView(),
                keeping.standingOf(topic),
                table.tableEpoch(),
                table.rounds().cut()::of,
                topic.settings().compacts(),
                followsLoss ? null : passFor(topic, isInCut),
                scope,
                followsLoss);
        long beganNanos = environment.clock().nanos();
        rewrites.start(topic, plan, (rewritten, bytesWritten, failure) -> {
            if (compaction != null && plan.pass() != null && failure == null) {
                compaction.passTook(environment.clock().nanos() - beganNanos);
            }
            if (isCharged) {
                charge(topic, bytesWritten);
            }
            ended(topic, bytesWritten, failure);
        });
    }

    private RewritePlan.Scope scopeFor(Topic topic, boolean isInCut, boolean followsLoss) {
        // What can't be read may be only a neighbour of what must move.
        if (state.log.isOutOfSpace() || (isInCut && failures.keepsFailing(topic.hash()))) {
            return RewritePlan.Scope.CUT;
        }
        CompactionState compaction = compactionOf(topic);
        return isInCut
                        || followsLoss
                        || compaction == null
                        || compaction.hasDoubled(settings.rewrites().leastDirtyBytes())
                ? RewritePlan.Scope.TIDY
                : RewritePlan.Scope.CHANGES;
    }

    private void charge(Topic topic, long bytesWritten) {
        long now = environment.clock().nanos();
        budget.charge(bytesWritten, now);
        if (!budget.isLeft(now) && budget.isReportDue(now)) {
            environment
                    .events()
                    .accept("passes for max.compaction.lag.ms, as of the topic "
                            + topic.ref().label() + ", write more than this node allows, so they come late");
        }
    }

    /** A round doesn't wait for a pass that has failed before, unless the disks are full. */
    private RewritePlan.@Nullable Pass passFor(Topic topic, boolean isInCut) {
        CompactionState compaction = compactionOf(topic);
        if (compaction == null
                || !compaction.hasWork()
                || (isInCut && failures.has(topic.hash()) && !state.log.isOutOfSpace())) {
            return null;
        }
        compaction.endWait();
        return new RewritePlan.Pass(
                compaction.oldEnoughBefore(),
                compaction.tombstonesGoBefore(),
                environment.random().nextLong());
    }

    private void ended(Topic topic, long bytesWritten, @Nullable Throwable failure) {
        losses.ended(topic, failure == null);
        if (failure == null) {
            failures.remove(topic.hash());
            sweep.lookAgain(topic.hash());
        } else {
            failures.add(topic, bytesWritten, failure, environment.clock().nanos());
            if (failures.keepsFailing(topic.hash())) {
                sweep.noteStuck(topic);
            }
        }
    }

    /** This deletes nothing. The archive stays until its records have been counted to their retention. */
    private void letLapse(Topic topic) {
        Archive archive = Objects.requireNonNull(topic.archive());
        boolean changes = topic.canDoWithoutArchive() || !archive.hasLapsed();
        if (changes && !store.awaitsPartitionZero(topic) && !rewrites.isRunning(topic.hash())) {
            topic.keepWith(topic.canDoWithoutArchive() ? null : archive.lapsed());
            store.replaceWith(topic);
        }
    }
}
