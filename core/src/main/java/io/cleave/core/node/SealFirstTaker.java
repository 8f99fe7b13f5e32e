package io.cleave.core.node;

import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.table.Child;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Tenure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Declares every copy caught up before it has begun, and keeps a {@link DemandLoad} going after each cutover. */
final class SealFirstTaker {
    private final Estate estate;
    private final Surroundings world;
    private final int chunkTopics;
    private final List<Control.CopyProgress> awaitingCutover = new ArrayList<>();
    private final Map<Holding, DemandLoad> loads = new LinkedHashMap<>();

    SealFirstTaker(Estate estate, Surroundings world, int chunkTopics) {
        this.estate = estate;
        this.world = world;
        this.chunkTopics = chunkTopics;
    }

    /** Returns the partitions that it takes care of. */
    Set<Long> tableChanged() {
        Set<Long> partitions = new HashSet<>();
        awaitingCutover.clear();
        for (Split split : estate.table().splits()) {
            for (Child child : split.children()) {
                if (split.phase() == Phase.INTENT && child.destination().equals(estate.self)) {
                    awaitingCutover.add(new Control.CopyProgress(child.partition(), 0, 0, true));
                    partitions.add(child.partition());
                }
            }
        }
        loads.keySet().retainAll(estate.holdings());
        for (Holding holding : estate.holdings()) {
            List<Tenure> lineage = holding.partition().lineage();
            if (holding.needsAdopting()
                    && lineage.size() == 1
                    && estate.table().isLive(lineage.get(0).holder())) {
                holding.loading =
                        loads.computeIfAbsent(holding, key -> new DemandLoad(estate, world, key, chunkTopics));
            }
        }
        loads.keySet().forEach(holding -> partitions.add(holding.partition().id()));
        return partitions;
    }

    List<Control.CopyProgress> copies() {
        return awaitingCutover;
    }

    /** Returns whether more topics can now be served. */
    boolean receive(Handover.Chunk chunk) {
        return loads.values().stream().anyMatch(load -> load.receive(chunk));
    }

    /** Returns when to be called again. {@code onLoaded} is given each whole range, and its pause in microseconds. */
    long step(BiConsumer<Holding, Long> onLoaded) {
        long wakeAt = Long.MAX_VALUE;
        for (Iterator<Map.Entry<Holding, DemandLoad>> each = loads.entrySet().iterator(); each.hasNext(); ) {
            Map.Entry<Holding, DemandLoad> entry = each.next();
            if (entry.getValue().isComplete()) {
                entry.getKey().loading = null;
                onLoaded.accept(entry.getKey(), entry.getValue().pauseMicros());
                each.remove();
            } else {
                wakeAt = Math.min(wakeAt, entry.getValue().step());
            }
        }
        return wakeAt;
    }
}
