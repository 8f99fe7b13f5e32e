package io.cleave.core.coordinator.state;

import io.cleave.core.Clock;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * The last ten minutes of load over the ring, for the console's map. The ring is cut into bands of equal width, so the
 * size doesn't depend on the partitions, and a band shows its busiest partition, so one of thousands still stands out.
 */
public final class HeatHistory {
    public static final int BANDS = 256;
    private static final long EVERY_MS = 1000;
    private static final int KEPT = 600;

    /** For each band in hash order, the most appends a second and the highest load of any partition that reaches into it. */
    public record Sample(long atMs, List<Integer> bands, List<Integer> loads) {}

    private final Clock clock;
    private final TermClock time;
    private final PartitionLoads loads;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long sampledAt;

    public HeatHistory(Clock clock, TermClock time, PartitionLoads loads) {
        this.clock = clock;
        this.time = time;
        this.loads = loads;
    }

    public void tick(Table table) {
        if (time.since(sampledAt) < EVERY_MS) {
            return;
        }
        sampledAt = time.now();
        int[] bands = new int[BANDS];
        int[] totals = new int[BANDS];
        for (Partition partition : table.partitions()) {
            int rate = (int) Math.round(loads.rateOf(partition));
            int total = (int) Math.round(loads.totalOf(partition));
            // Rounded inwards where it can be, since seeded ranges overhang a band's edge by a few hashes.
            long trim = (partition.range().last() - partition.range().first()) >>> 16;
            int last = HashRange.evenShareOf(partition.range().last() - trim, BANDS);
            for (int band = HashRange.evenShareOf(partition.range().first() + trim, BANDS); band <= last; band++) {
                bands[band] = Math.max(bands[band], rate);
                totals[band] = Math.max(totals[band], total);
            }
        }
        if (samples.size() == KEPT) {
            samples.removeFirst();
        }
        samples.addLast(new Sample(
                clock.wallMillis(),
                Arrays.stream(bands).boxed().toList(),
                Arrays.stream(totals).boxed().toList()));
    }

    public List<Sample> after(long wallMillis) {
        return samples.stream().filter(sample -> sample.atMs() > wallMillis).toList();
    }
}
