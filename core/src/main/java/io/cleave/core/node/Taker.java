package io.cleave.core.node;

import io.cleave.core.log.RecordKind;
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
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps an {@link Intake} going for everything that the table sends this way, and adopts each when it is ready. */
final class Taker {
    private record Task(
            Intake intake, LongSupplier step, @Nullable Holding owned) {}

    private final Estate estate;
    private final Surroundings world;
    private final Checkpointer checkpointer;
    private final Archives archives;
    private final int chunkTopics;
    private final Map<Holding, Control.Adoption> durableAdoptions = new LinkedHashMap<>();
    private Map<Long, Task> tasks = new TreeMap<>();

    Taker(Estate estate, Surroundings world, Checkpointer checkpointer, Archives archives, int chunkTopics) {
        this.estate = estate;
        this.world = world;
        this.checkpointer = checkpointer;
        this.chunkTopics = chunkTopics;
        this.archives = archives;
    }

    void tableChanged() {
        Map<Long, Task> next = new TreeMap<>();
        for (Split split : estate.table().splits()) {
            for (Child child : split.children()) {
                if (split.phase() == Phase.INTENT && child.destination().equals(estate.self)) {
                    Intake intake = intakeOf(child.partition(), child.range());
                    next.put(child.partition(), new Task(intake, () -> intake.prepare(split, child), null));
                }
            }
        }
        for (Holding holding : estate.holdings()) {
            if (holding.needsAdopting()) {
                Partition partition = holding.partition();
                Intake intake = intakeOf(partition.id(), partition.range());
                next.put(partition.id(), new Task(intake, () -> intake.claim(partition), holding));
            }
        }
        tasks = next;
        estate.stages.values().stream()
                .filter(stage -> !next.containsKey(stage.partition))
                .forEach(Stage::discard);
        estate.stages.keySet().retainAll(tasks.keySet());
        durableAdoptions
                .keySet()
                .removeIf(holding ->
                        !holding.hasUnsettledAdoption() || !estate.holdings().contains(holding));
    }

    void receive(Handover.Chunk chunk) {
        for (Task task : tasks.values()) {
            task.intake().receive(chunk);
        }
        cutIfFull();
    }

    /** Returns when to be called again. {@code onAdopted} runs as soon as a range can be served. */
    long step(Runnable onAdopted) {
        archives.release(!tasks.isEmpty());
        if (tasks.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long wakeAt = Long.MAX_VALUE;
        for (Iterator<Task> each = tasks.values().iterator(); each.hasNext(); ) {
            Task task = each.next();
            if (!task.intake().isReadyToAdopt()) {
                wakeAt = Math.min(wakeAt, task.step().getAsLong());
            }
            Holding owned = task.owned();
            if (owned != null && task.intake().isReadyToAdopt()) {
                each.remove();
                adopt(owned, task.intake().pauseMicros());
                cutIfFull();
                onAdopted.run();
            }
            cutIfFull();
        }
        return wakeAt;
    }

    /** An heir may take in hundreds of partitions at once, and a chunk of each would be more than an entry can hold. */
    private void cutIfFull() {
        if (estate.log.isFull()) {
            checkpointer.cutEntry();
        }
    }

    List<Control.Adoption> adoptions() {
        return List.copyOf(durableAdoptions.values());
    }

    List<Control.CopyProgress> copies() {
        return tasks.values().stream()
                .flatMap(task -> task.intake().progress().stream())
                .toList();
    }

    /** Grows when there is something that the coordinator should hear without waiting for the next heartbeat. */
    int milestones() {
        int milestones = durableAdoptions.size();
        for (Task task : tasks.values()) {
            if (task.owned() == null && task.intake().isCaughtUp()) {
                milestones++;
            }
        }
        return milestones;
    }

    /**
     * Serving needn't wait for ADOPT to be durable: appends follow it in the same log, and they wait for themselves.
     */
    private void adopt(Holding holding, long pauseMicros) {
        Partition partition = holding.partition();
        HashRange range = partition.range();
        estate.log
                .begin(RecordKind.ADOPT)
                .varint(partition.id())
                .varint(partition.epoch())
                .int64(range.first())
                .int64(range.last());
        estate.log.end();
        estate.topics.paste(range, Objects.requireNonNull(estate.stages.remove(partition.id())).topics);
        holding.adopted();
        checkpointer.adopted(range);
        estate.log.afterDurable(() -> {
            durableAdoptions.put(holding, new Control.Adoption(partition.id(), partition.epoch(), pauseMicros));
            world.events().accept("adopted partition " + partition.id() + " at epoch " + partition.epoch());
        });
    }

    private Intake intakeOf(long partition, HashRange range) {
        Task running = tasks.get(partition);
        return running != null
                ? running.intake()
                : new Intake(estate, world, checkpointer, archives, chunkTopics, partition, range);
    }
}
