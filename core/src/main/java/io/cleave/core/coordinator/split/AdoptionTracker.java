package io.cleave.core.coordinator.split;

import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.Pacing;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control.Adoption;
import io.cleave.core.protocol.Control.CopyProgress;
import io.cleave.core.protocol.Control.Heartbeat;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.core.table.Tenure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Records the adoptions that owners report, and breaks the deadlock when one never comes. */
public final class AdoptionTracker {
    /** The new owner already serves, so this is only bookkeeping, and one write can do for many. */
    private static final long GATHER_MS = 50;
    /** After a restart thousands are on their way, and every node applies each commit. */
    private static final long LONGEST_GATHER_MS = 1500;
    /** When many are on their way, an owner's first adoptions wait this long for its last, since one small change does for all. */
    private static final int STRAGGLERS_IN_GATHERS = 4;

    /** Reading a dead node's log can take long in a busy cluster, and an eviction would only start it again. */
    private static final int RECOVERY_IN_DEADLINES = 4;

    private static final int CUT_OFF_IN_TIMEOUTS = 3;

    private static final int FAILING_READS_IN_TIMEOUTS = 10;

    /** If this many heirs can't read a log, the log is at fault, and evicting more of them quickly would only do harm. */
    private static final int HEIRS_TRIED_QUICKLY = 2;

    private static final int FAILURES_NAMED = 3;

    /** One tenure of an unsettled partition. */
    private static final class Wait {
        final Partition partition;
        long waitedMs;
        long steps = -1;
        long steppedAtMs;
        long adoptedAt;
        long withoutStoreMs;
        long withoutSealMs;
        boolean awaitsSeal;
        long failedReads;
        boolean lacksMemory;
        String failure = "";
        long firstFailedAtMs;
        long lastFailedAtMs;

        @Nullable
        Adoption adoption;

        Wait(Partition partition) {
            this.partition = partition;
        }
    }

    private final long deadlineMs;
    private final long cutOffMs;
    private final long sealMs;
    private final long failingReadsMs;
    private final TermClock time;
    private final FailureDetector failureDetector;
    private final SplitProgress progress;
    private final Map<Long, Wait> waits = new LinkedHashMap<>();

    /** Those of the waits that have had their report, the earliest first. */
    private final Set<Wait> adopted = new LinkedHashSet<>();

    private final Pacing pacing;
    private long uncountedMs;
    private boolean mayBeStuck;
    private long gatheringSince;

    public AdoptionTracker(
            CoordinatorSettings settings, TermClock time, FailureDetector failureDetector, SplitProgress progress) {
        this.deadlineMs = settings.splitDeadline().toMillis();
        this.cutOffMs = CUT_OFF_IN_TIMEOUTS * settings.nodeTimeout().toMillis();
        this.sealMs = settings.nodeTimeout().toMillis();
        this.failingReadsMs = FAILING_READS_IN_TIMEOUTS * settings.nodeTimeout().toMillis();
        this.time = time;
        pacing = new Pacing(time);
        this.failureDetector = failureDetector;
        this.progress = progress;
    }

    public void follow(TableIndex.Edits edits) {
        edits.removed().forEach(partition -> adopted.remove(waits.remove(partition.id())));
        for (Partition partition : edits.added()) {
            if (!partition.isSettled()) {
                waits.put(partition.id(), new Wait(partition));
            }
        }
    }

    public void passed(long ms) {
        uncountedMs += ms;
        if (pacing.isDue()) {
            countTime();
        }
    }

    private void countTime() {
        long ms = uncountedMs;
        uncountedMs = 0;
        mayBeStuck = true;
        pacing.visited(waits.size());
        boolean anyHasStore = !waits.isEmpty() && failureDetector.anyFitWithStore();
        for (Wait wait : waits.values()) {
            wait.waitedMs += wait.lacksMemory ? 0 : ms;
            wait.withoutSealMs =
                    wait.awaitsSeal && failureDetector.isFit(wait.partition.owner()) ? wait.withoutSealMs + ms : 0;
            wait.withoutStoreMs =
                    anyHasStore && failureDetector.lacksStore(wait.partition.owner()) ? wait.withoutStoreMs + ms : 0;
        }
    }

    public void heard(Heartbeat heartbeat, TableIndex index) {
        for (CopyProgress copy : heartbeat.copies()) {
            Wait wait = waits.get(copy.partition());
            if (wait != null && wait.partition.owner().equals(heartbeat.from())) {
                wait.lacksMemory = copy.lackingBytes() > 0;
                wait.failure = copy.failure();
                wait.awaitsSeal = copy.awaitsSeal();
                if (copy.serving() && copy.steps() != wait.steps) {
                    // Nobody waits for a rewrite, so it may take as long as it keeps moving.
                    wait.waitedMs = 0;
                    wait.failedReads = 0;
                    wait.lastFailedAtMs = wait.firstFailedAtMs;
                    movingIn(wait.partition, index).ifPresent(progress::advanced);
                }
            }
            if (wait != null && wait.partition.owner().equals(heartbeat.from()) && isMoving(wait, copy)) {
                // An heir that gets on has found the log, and needs no store to read it.
                wait.withoutStoreMs = copy.steps() == wait.steps ? wait.withoutStoreMs : 0;
                wait.steps = copy.steps();
                wait.steppedAtMs = wait.waitedMs;
            }
            if (wait != null
                    && wait.partition.owner().equals(heartbeat.from())
                    && copy.failedReads() > wait.failedReads) {
                wait.firstFailedAtMs = wait.failedReads == 0 ? wait.waitedMs : wait.firstFailedAtMs;
                wait.lastFailedAtMs = wait.waitedMs;
                wait.failedReads = copy.failedReads();
            }
        }
        for (Adoption adoption : heartbeat.adoptions()) {
            Wait wait = waits.get(adoption.partition());
            if (wait != null
                    && wait.adoption == null
                    && wait.partition.owner().equals(heartbeat.from())
                    && wait.partition.epoch() == adoption.epoch()) {
                wait.adoption = adoption;
                wait.adoptedAt = time.now();
                gatheringSince = adopted.isEmpty() ? time.now() : gatheringSince;
                adopted.add(wait);
                movingIn(wait.partition, index).ifPresent(progress::advanced);
            }
        }
    }

    /** What heirs say keeps them from reading the logs that they need. */
    public List<String> waitingFor() {
        return waits.values().stream()
                .filter(wait -> wait.adoption == null && !wait.failure.isEmpty())
                .map(wait -> "node " + wait.partition.owner().node() + " can't take over yet: " + wait.failure)
                .distinct()
                .limit(FAILURES_NAMED)
                .toList();
    }

    public void settle(CommitDraft draft, TableIndex index) {
        long gatherMs = Math.max(GATHER_MS, Math.min(LONGEST_GATHER_MS, waits.size() / 2));
        if (adopted.isEmpty() || time.since(gatheringSince) < gatherMs) {
            return;
        }
        Map<Incarnation, List<Wait>> byOwner = new LinkedHashMap<>();
        adopted.forEach(wait -> byOwner.computeIfAbsent(wait.partition.owner(), owner -> new ArrayList<>())
                .add(wait));
        long patienceMs = draft.canChangeWholeOwners() && gatherMs > GATHER_MS ? STRAGGLERS_IN_GATHERS * gatherMs : 0;
        List<Wait> settled = new ArrayList<>();
        byOwner.forEach((owner, reported) -> settled.addAll(settle(owner, reported, patienceMs, draft, index)));
        Map<Long, Split> advanced = new TreeMap<>();
        for (Wait wait : settled) {
            long pauseMicros = Objects.requireNonNull(wait.adoption).pauseMicros();
            movingIn(wait.partition, index)
                    .ifPresent(split -> advanced.put(
                            split.id(), SplitEdits.withPause(advanced.getOrDefault(split.id(), split), pauseMicros)));
        }
        advanced.values().forEach(draft::put);
        // A full commit has left adoptions behind, which needn't wait for more.
        gatheringSince = draft.isFull() ? gatheringSince : time.now();
        if (!settled.isEmpty()) {
            draft.because(Commit.NOTED + "the adoption of " + settled.size() + " partitions");
        }
    }

    /** Returns those that it has drafted. A split is never kept waiting for the owner's other partitions. */
    private List<Wait> settle(
            Incarnation owner, List<Wait> reported, long patienceMs, CommitDraft draft, TableIndex index) {
        boolean complete = index.ownedBy(owner).stream()
                        .filter(partition -> !partition.isSettled())
                        .count()
                == reported.size();
        if (complete && reported.size() > 1 && draft.canChangeWholeOwners() && !draft.isFull()) {
            draft.settleAll(owner);
            return reported;
        }
        boolean due = complete || time.since(reported.get(0).adoptedAt) >= patienceMs;
        List<Wait> settled = new ArrayList<>();
        for (Wait wait : reported) {
            if (!draft.isFull() && (due || index.busyWith(wait.partition.id()) != null)) {
                draft.add(new Change.PutPartition(wait.partition.settled()));
                settled.add(wait);
            }
        }
        return settled;
    }

    /** Doesn't wait for a split's deadline if the two ends can't talk, and covers hand-overs that have no deadline. */
    public void unstick(CommitDraft draft, TableIndex index) {
        if (!mayBeStuck) {
            return;
        }
        fenceUnsealed(draft, index);
        if (!draft.isEmpty()) {
            return;
        }
        List<Partition> stuck = waits.values().stream()
                .filter(wait -> wait.adoption == null
                        && (isCutOff(wait)
                                || cannotFindLog(wait, index)
                                || cannotReadLog(wait, index)
                                || isOverdue(wait, index)))
                .map(wait -> wait.partition)
                .limit(1)
                .toList();
        evictStuck(stuck, draft, index);
        mayBeStuck = !draft.isEmpty();
    }

    /** The new owner has all that it needs but the end of the source's log, which a fence fixes as well as a seal does. */
    private void fenceUnsealed(CommitDraft draft, TableIndex index) {
        waits.values().stream()
                .filter(wait -> wait.adoption == null && wait.withoutSealMs > sealMs)
                .map(wait -> wait.partition.lineage().get(0).holder())
                .filter(source -> index.table().isLive(source) && failureDetector.anyFitBesides(source))
                .findFirst()
                .ifPresent(source -> draft.evict(index.memberOf(source), "it hasn't sealed what it has given away"));
    }

    /**
     * From here it can't be told which end of a hand-over is at fault. The destination goes first, as it has less to lose. If
     * its heir gets no further, the source goes, and the range is rebuilt from its log.
     */
    void evictStuck(List<Partition> unsettled, CommitDraft draft, TableIndex index) {
        Table table = index.table();
        Set<Incarnation> stuck = new LinkedHashSet<>();
        for (Partition partition : unsettled) {
            Incarnation source = partition.lineage().get(0).holder();
            if (table.isLive(partition.owner())) {
                stuck.add(partition.lineage().size() > 1 && table.isLive(source) ? source : partition.owner());
            }
        }
        stuck.stream().filter(failureDetector::anyFitBesides).forEach(incarnation -> {
            draft.evict(index.memberOf(incarnation), "a hand-over is stuck");
            draft.onLanding(() -> failureDetector.evictedAsStuck(incarnation));
        });
    }

    /** A source answers only with what is durable, so time in which either log is stalled doesn't count. */
    private boolean isMoving(Wait wait, CopyProgress copy) {
        return copy.steps() != wait.steps || !areBothFit(wait.partition);
    }

    private boolean areBothFit(Partition partition) {
        return failureDetector.isFit(partition.owner())
                && failureDetector.isFit(partition.lineage().get(0).holder());
    }

    /** Both ends answer the coordinator, yet the destination gets nothing from the source. Appends are waiting meanwhile. */
    private boolean isCutOff(Wait wait) {
        return wait.steps >= 0 && wait.waitedMs - wait.steppedAtMs > cutOffMs && areBothFit(wait.partition);
    }

    /** The heir needs the store to find the dead source's log, and another node has the store. */
    private boolean cannotFindLog(Wait wait, TableIndex index) {
        return wait.withoutStoreMs > cutOffMs
                && !index.table().isLive(wait.partition.lineage().get(0).holder())
                && failureDetector.anyFitWithStore();
    }

    /** The heir's reads go on failing, although every node but those on the source's machine is well. */
    private boolean cannotReadLog(Wait wait, TableIndex index) {
        List<Tenure> lineage = wait.partition.lineage();
        if (wait.lastFailedAtMs - wait.firstFailedAtMs <= failingReadsMs || lineage.size() > HEIRS_TRIED_QUICKLY) {
            return false;
        }
        Member source = index.table().member(lineage.get(0).holder().node());
        return source != null
                && index.table().members().stream()
                        .allMatch(member -> failureDetector.isFit(member.incarnation())
                                || (member.draining() && !member.live())
                                || member.info().machine().equals(source.info().machine()));
    }

    /** Each new heir of a dead source is given longer than the last. */
    private boolean isOverdue(Wait wait, TableIndex index) {
        List<Tenure> lineage = wait.partition.lineage();
        boolean sourceLives = index.table().isLive(lineage.get(0).holder());
        return wait.waitedMs > (sourceLives ? deadlineMs : deadlineMs * RECOVERY_IN_DEADLINES * lineage.size())
                && movingIn(wait.partition, index).isEmpty();
    }

    private static Optional<Split> movingIn(Partition partition, TableIndex index) {
        return Optional.ofNullable(index.busyWith(partition.id()))
                .filter(split -> split.phase() == Phase.CUTOVER
                        && split.moving().stream().anyMatch(child -> child.partition() == partition.id()));
    }
}
