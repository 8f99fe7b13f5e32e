package io.cleave.core.coordinator;

import io.cleave.core.protocol.Control.Adoption;
import io.cleave.core.protocol.Control.CopyProgress;
import io.cleave.core.protocol.Control.Heartbeat;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.core.table.Tenure;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Records the adoptions that owners report, and breaks the deadlock when one never comes. */
final class Settlement {
    /** The new owner already serves, so this is only bookkeeping, and one write can do for many. */
    private static final long GATHER_MS = 50;

    /** Reading a dead node's log can take long in a busy cluster, and an eviction would only start it again. */
    private static final int RECOVERY_IN_DEADLINES = 4;

    private static final int CUT_OFF_IN_TIMEOUTS = 3;

    /** One tenure of an unsettled partition. */
    private static final class Wait {
        final Partition partition;
        long waitedMs;
        long steps = -1;
        long steppedAtMs;
        long adoptedAt;

        @Nullable
        Adoption adoption;

        Wait(Partition partition) {
            this.partition = partition;
        }
    }

    private final long deadlineMs;
    private final long cutOffMs;
    private final Attention time;
    private final Liveness liveness;
    private final SplitProgress progress;
    private Map<Long, Wait> waits = Map.of();

    Settlement(Settings settings, Attention time, Liveness liveness, SplitProgress progress) {
        this.deadlineMs = settings.splitDeadline().toMillis();
        this.cutOffMs = CUT_OFF_IN_TIMEOUTS * settings.nodeTimeout().toMillis();
        this.time = time;
        this.liveness = liveness;
        this.progress = progress;
    }

    void follow(Holdings holdings) {
        Map<Long, Wait> next = new LinkedHashMap<>();
        for (Partition partition : holdings.unsettled()) {
            Wait known = waits.get(partition.id());
            next.put(partition.id(), known != null && known.partition.equals(partition) ? known : new Wait(partition));
        }
        waits = next;
    }

    void passed(long ms) {
        waits.values().forEach(wait -> wait.waitedMs += ms);
    }

    void heard(Heartbeat heartbeat, Holdings holdings) {
        for (CopyProgress copy : heartbeat.copies()) {
            Wait wait = waits.get(copy.partition());
            if (wait != null && wait.partition.owner().equals(heartbeat.from()) && isMoving(wait, copy)) {
                wait.steps = copy.steps();
                wait.steppedAtMs = wait.waitedMs;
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
                movingIn(wait.partition, holdings).ifPresent(progress::advanced);
            }
        }
    }

    void settle(Draft draft, Holdings holdings) {
        if (waits.values().stream()
                .noneMatch(wait -> wait.adoption != null && time.since(wait.adoptedAt) >= GATHER_MS)) {
            return;
        }
        Map<Long, Split> advanced = new TreeMap<>();
        int settled = 0;
        for (Wait wait : waits.values()) {
            Adoption adoption = wait.adoption;
            if (adoption != null && !draft.isFull()) {
                draft.add(new Change.PutPartition(wait.partition.settled()));
                settled++;
                movingIn(wait.partition, holdings)
                        .ifPresent(split -> advanced.put(
                                split.id(),
                                Splits.withPause(advanced.getOrDefault(split.id(), split), adoption.pauseMicros())));
            }
        }
        advanced.values().forEach(draft::put);
        draft.because(Commit.NOTED + "the adoption of " + settled + " partitions");
    }

    /** Doesn't wait for a split's deadline if the two ends can't talk, and covers hand-overs that have no deadline. */
    void unstick(Draft draft, Holdings holdings) {
        List<Partition> stuck = waits.values().stream()
                .filter(wait -> wait.adoption == null && (isCutOff(wait) || isOverdue(wait, holdings)))
                .map(wait -> wait.partition)
                .limit(1)
                .toList();
        evictStuck(stuck, draft, holdings);
    }

    /**
     * From here it can't be told which end of a hand-over is at fault. The taker goes first, as it has less to lose. If
     * its heir gets no further, the giver goes, and the range is rebuilt from its log.
     */
    void evictStuck(List<Partition> unsettled, Draft draft, Holdings holdings) {
        Table table = holdings.table();
        Set<Incarnation> stuck = new LinkedHashSet<>();
        for (Partition partition : unsettled) {
            Incarnation giver = partition.lineage().get(0).holder();
            if (table.isLive(partition.owner())) {
                stuck.add(partition.lineage().size() > 1 && table.isLive(giver) ? giver : partition.owner());
            }
        }
        stuck.stream()
                .filter(liveness::anyFitBesides)
                .forEach(incarnation -> draft.evict(holdings.memberOf(incarnation), "a hand-over is stuck"));
    }

    /** A giver answers only with what is durable, so time in which either log is stalled doesn't count. */
    private boolean isMoving(Wait wait, CopyProgress copy) {
        return copy.steps() != wait.steps || !areBothFit(wait.partition);
    }

    private boolean areBothFit(Partition partition) {
        return liveness.isFit(partition.owner())
                && liveness.isFit(partition.lineage().get(0).holder());
    }

    /** Both ends answer the coordinator, yet the taker gets nothing from the giver. Appends are waiting meanwhile. */
    private boolean isCutOff(Wait wait) {
        return wait.steps >= 0 && wait.waitedMs - wait.steppedAtMs > cutOffMs && areBothFit(wait.partition);
    }

    /** Each new heir of a dead giver is given longer than the last. */
    private boolean isOverdue(Wait wait, Holdings holdings) {
        List<Tenure> lineage = wait.partition.lineage();
        boolean giverLives = holdings.table().isLive(lineage.get(0).holder());
        return wait.waitedMs > (giverLives ? deadlineMs : deadlineMs * RECOVERY_IN_DEADLINES * lineage.size())
                && movingIn(wait.partition, holdings).isEmpty();
    }

    private static Optional<Split> movingIn(Partition partition, Holdings holdings) {
        return Optional.ofNullable(holdings.busyWith(partition.id()))
                .filter(split -> split.phase() == Phase.CUTOVER
                        && split.moving().stream().anyMatch(child -> child.partition() == partition.id()));
    }
}
