package io.cleave.core.node.handover;

import io.cleave.core.log.RecordKind;
import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.node.recovery.Checkpointer;
import io.cleave.core.node.recovery.ContinuedReplays;
import io.cleave.core.node.recovery.Estate;
import io.cleave.core.node.recovery.ReplayCache;
import io.cleave.core.node.state.Continuation;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.node.state.Stage;
import io.cleave.core.node.state.Transfer;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps an {@link Intake} going for everything that the table sends this way, and adopts each when it is ready. */
public final class HandoverDestination {
    private static final long REWRITE_BYTES_PER_CHUNK_TOPIC = 512;
    private static final int SMALLER_WHILE_SERVING = 4;

    private record Task(
            Intake intake, LongSupplier step, @Nullable LocalPartition owned) {}

    private final OwnerState state;
    private final LatencyTotal pauses;
    private final NodeEnvironment environment;
    private final Checkpointer checkpointer;
    private final ReplayCache replayCache;
    private final Intake.Shared shared;
    private final Rewriter rewriter;
    private final Map<LocalPartition, Control.Adoption> durableAdoptions = new LinkedHashMap<>();
    private Map<Long, Task> tasks = new TreeMap<>();

    public HandoverDestination(
            OwnerState state,
            NodeEnvironment environment,
            Checkpointer checkpointer,
            ReplayCache replayCache,
            NodeSettings settings,
            LatencyTotal pauses) {
        this.pauses = pauses;
        this.state = state;
        this.environment = environment;
        this.checkpointer = checkpointer;
        this.replayCache = replayCache;
        long stepBytes = settings.chunkTopics() * REWRITE_BYTES_PER_CHUNK_TOPIC;
        shared = new Intake.Shared(
                state,
                environment,
                settings,
                checkpointer,
                replayCache,
                new ContinuedReplays(environment),
                new RewriteWindow(state.log::afterDurable, environment.clock(), stepBytes));
        rewriter = new Rewriter(state, checkpointer, environment.clock(), stepBytes / SMALLER_WHILE_SERVING);
    }

    public void tableChanged() {
        replayCache.tableChanged(state.table(), state.self.node());
        Map<Long, Task> next = new TreeMap<>();
        for (Split split : state.table().splits()) {
            for (Child child : split.children()) {
                if (split.phase() == Phase.INTENT && child.destination().equals(state.self)) {
                    Intake intake = intakeOf(child.partition(), child.range());
                    next.put(child.partition(), new Task(intake, () -> intake.prepare(split, child), null));
                }
            }
        }
        for (LocalPartition local : state.partitions()) {
            if (local.needsAdopting()) {
                Partition partition = local.partition();
                Intake intake = intakeOf(partition.id(), partition.range());
                next.put(partition.id(), new Task(intake, () -> intake.claim(partition), local));
            }
        }
        tasks.forEach((partition, task) -> {
            if (!next.containsKey(partition)) {
                task.intake().leaveSource();
            }
        });
        tasks = next;
        state.stages.values().stream()
                .filter(stage -> !next.containsKey(stage.partition))
                .forEach(Stage::discard);
        state.stages.keySet().retainAll(tasks.keySet());
        durableAdoptions
                .keySet()
                .removeIf(local ->
                        !local.hasUnsettledAdoption() || !state.partitions().contains(local));
    }

    public void receive(Handover message) {
        for (Task task : tasks.values()) {
            task.intake().receive(message);
        }
    }

    /** Returns when to be called again. {@code onAdopted} runs as soon as a range can be served. */
    public long step(Consumer<Partition> onAdopted) {
        replayCache.fetchPreviousLogs();
        replayCache.release(!tasks.isEmpty());
        long wakeAt = rewriter.step();
        if (tasks.isEmpty()) {
            return wakeAt;
        }
        cutIfFull();
        for (Iterator<Task> each = tasks.values().iterator(); each.hasNext(); ) {
            Task task = each.next();
            if (!task.intake().isReady()) {
                wakeAt = Math.min(wakeAt, task.step().getAsLong());
            }
            LocalPartition owned = task.owned();
            if (owned != null && task.intake().isReady()) {
                each.remove();
                Partition partition = owned.partition();
                take(owned, task.intake().estate(), task.intake().pauseMicros());
                wakeAt = state.continuations.oldest().isPresent()
                        ? environment.clock().nanos()
                        : wakeAt;
                cutIfFull();
                onAdopted.accept(partition);
            }
            cutIfFull();
        }
        return Math.min(wakeAt, shared.continued().step());
    }

    /** Whether the lease holder is following a hand-over's progress. */
    public boolean isTaking() {
        return !state.stages.isEmpty()
                || (!tasks.isEmpty()
                        && tasks.values().stream()
                                .anyMatch(task -> task.intake().hasLiveSource()));
    }

    /** An heir may take in hundreds of partitions at once, and a step of each would be more than an entry can hold. */
    private void cutIfFull() {
        if (state.log.isFull()) {
            checkpointer.cutEntry();
        }
    }

    public List<HashRange> rangesToReplay() {
        return tasks.values().stream()
                .flatMap(task -> task.intake().rangeToReplay().stream())
                .toList();
    }

    public List<Control.Adoption> adoptions() {
        return List.copyOf(durableAdoptions.values());
    }

    public List<Control.CopyProgress> copies() {
        return Stream.concat(
                        tasks.values().stream().flatMap(task -> task.intake().progress().stream()),
                        rewriter.progress().stream())
                .toList();
    }

    /** Grows when there is something that the coordinator should hear without waiting for the next heartbeat. */
    public int milestones() {
        int milestones = durableAdoptions.size();
        for (Task task : tasks.values()) {
            if (task.owned() == null && task.intake().isCaughtUp()) {
                milestones++;
            }
        }
        return milestones;
    }

    private void take(LocalPartition local, Estate estate, long pauseMicros) {
        if (state.stages.remove(local.partition().id()) == null) {
            continueLogs(local, estate, pauseMicros);
        } else {
            adoptStage(local, estate, pauseMicros);
        }
        state.topics.paste(local.partition().range(), estate.items());
        state.log.expedite();
        local.taken();
        long now = environment.clock().nanos();
        long recordedFor = estate.recordedForNanos();
        state.tenures.adopted(local, recordedFor == Long.MAX_VALUE ? Tenure.NEVER : now - recordedFor, now);
        if (pauseMicros > 0) {
            pauses.record(pauseMicros * 1000, 1);
        }
    }

    /** The adoption follows once the {@link Rewriter} has been over the range. Until then the lineage keeps the earlier logs. */
    private void continueLogs(LocalPartition local, Estate estate, long pauseMicros) {
        Partition partition = local.partition();
        state.log.raiseFormatLevel(estate.items().formatLevel());
        state.log.stampAfter(estate.lastStamp());
        state.continuations.begin(
                local,
                new Continuation(
                        partition.id(),
                        partition.epoch(),
                        partition.range(),
                        state.table().tableEpoch(),
                        estate.epoch(),
                        estate.lastStamp(),
                        state.log.entriesCut()),
                () -> reportWhenDurable(local, pauseMicros));
        environment.events().accept("serves partition " + partition.id() + " at epoch " + partition.epoch());
    }

    /** Serving needn't wait for ADOPT to be durable: appends follow it in the same log, and they wait for themselves. */
    private void adoptStage(LocalPartition local, Estate estate, long pauseMicros) {
        Partition partition = local.partition();
        HashRange range = partition.range();
        state.log
                .begin(RecordKind.ADOPT)
                .varint(partition.id())
                .varint(partition.epoch())
                .int64(range.first())
                .int64(range.last());
        state.log.end();
        var adoption = new Transfer.Adoption(
                partition.id(), estate.epoch(), estate.items().newestStamp());
        state.transfers.adopted(partition, adoption, state.table());
        local.written();
        checkpointer.adopted(range);
        reportWhenDurable(local, pauseMicros);
    }

    private void reportWhenDurable(LocalPartition local, long pauseMicros) {
        Partition partition = local.partition();
        state.log.afterDurable(() -> {
            durableAdoptions.put(local, new Control.Adoption(partition.id(), partition.epoch(), pauseMicros));
            environment.events().accept("adopted partition " + partition.id() + " at epoch " + partition.epoch());
        });
    }

    private Intake intakeOf(long partition, HashRange range) {
        Task running = tasks.get(partition);
        return running != null ? running.intake() : new Intake(shared, partition, range);
    }
}
