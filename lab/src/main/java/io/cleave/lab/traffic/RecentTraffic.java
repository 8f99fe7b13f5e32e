package io.cleave.lab.traffic;

import io.cleave.client.Attempt;
import io.cleave.core.load.Load;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.lab.history.LabClock;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;

/** Remembers a load's last appends and relays. Any thread may use it. */
final class RecentTraffic implements Heat {
    private static final int KEPT = 4096;
    private static final long RECENT = 2 * LabClock.SECOND;

    /** One lane's last appends. A reader may see one of them half replaced, which a sample can bear. */
    static final class Appends {
        private final int[] topics = new int[KEPT];
        private final int[] sizes = new int[KEPT];
        private final long[] dueAt = new long[KEPT];
        private int next;

        void note(int topic, int size, long due) {
            topics[next] = topic;
            sizes[next] = size;
            dueAt[next] = due;
            next = (next + 1) % KEPT;
        }
    }

    private final TopicPlan plan;
    private final List<Appends> lanes = new CopyOnWriteArrayList<>();
    private final List<AtomicReference<Attempt>> lastRelayed = new CopyOnWriteArrayList<>();

    RecentTraffic(TopicPlan plan) {
        this.plan = plan;
    }

    Appends newLane() {
        Appends lane = new Appends();
        lanes.add(lane);
        return lane;
    }

    /** For a client's last attempt that went through a relay. */
    AtomicReference<Attempt> newClient() {
        AtomicReference<Attempt> last = new AtomicReference<>();
        lastRelayed.add(last);
        return last;
    }

    @Override
    public Optional<Partition> busiest(Table table, HashRange within) {
        long newest = lanes.stream()
                .flatMapToLong(lane -> Arrays.stream(lane.dueAt))
                .max()
                .orElse(0);
        // Over the same span for all lanes, or a quiet one would count as much as a busy one.
        long since = lanes.stream()
                .mapToLong(lane -> Arrays.stream(lane.dueAt).min().orElseThrow())
                .reduce(Math.max(0, newest - RECENT), Math::max);
        Map<Partition, Double> loads = new HashMap<>();
        for (Appends lane : lanes) {
            for (int i = 0; i < KEPT; i++) {
                int topic = lane.topics[i];
                if (lane.dueAt[i] > since) {
                    long hash = TopicNames.hash(plan.nameOf(topic));
                    if (within.contains(hash)) {
                        loads.merge(table.partitionOf(hash), loadOf(topic, lane.sizes[i]), Double::sum);
                    }
                }
            }
        }
        return loads.keySet().stream().max(Comparator.comparing(loads::get));
    }

    private double loadOf(int topic, int bytes) {
        double readers = plan.furtherReadersOf(topic);
        return new Load(1, 1, bytes, readers * bytes, readers, 0).total();
    }

    @Override
    public List<Integer> relaysOf(int owner) {
        return lastRelayed.stream()
                .map(AtomicReference::get)
                .filter(Objects::nonNull)
                .filter(attempt -> attempt.node() == owner
                        && LabClock.now() - LabClock.fromNanoTime(attempt.sentAtNanos()) < RECENT)
                .map(Attempt::relay)
                .distinct()
                .sorted()
                .toList();
    }
}
