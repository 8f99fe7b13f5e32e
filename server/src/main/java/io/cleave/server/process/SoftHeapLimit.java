package io.cleave.server.process;

import com.google.common.collect.EvictingQueue;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Raises ZGC's {@code SoftMaxHeapSize} while what is alive takes over half of it, or collections take much of the time. The
 * collector would otherwise run without a
 * break, and every reference that the node's thread loads would take its slow path. Other collectors are left alone.
 */
public final class SoftHeapLimit {
    private static final int TIMES_WHAT_IS_ALIVE = 4;

    /** It goes by the least that collections have left at so many looks, since a burst is no reason to touch fresh memory. */
    private static final int LOOKS = 5;

    private static final int TIMES_GIVEN_WHILE_BUSY = 3;
    private static final int BUSY_MILLIS_PER_LOOK = 300;

    /** Collections are far rarer under the higher limit, so it takes a long and real calm to end that. */
    private static final int CALM_LOOKS = 60;

    private static final int CALM_MILLIS_PER_LOOK = 30;

    private static final String OPTION = "SoftMaxHeapSize";

    // ZGC has two generations from Java 23 on.
    private static final Set<String> POOLS = Set.of("ZHeap", "ZGC Young Generation", "ZGC Old Generation");
    private static final Set<String> COLLECTORS = Set.of("ZGC Cycles", "ZGC Minor Cycles", "ZGC Major Cycles");

    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final List<MemoryPoolMXBean> heaps = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> POOLS.contains(pool.getName()))
            .toList();
    private final long givenBytes = Long.parseLong(options.getVMOption(OPTION).getValue());
    private final Queue<Long> bytesLeft = EvictingQueue.create(LOOKS);

    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> COLLECTORS.contains(collector.getName()))
            .toList();

    /** For how long the collector had run in all, at each of the latest looks. */
    private final List<Long> collectingMillis = new ArrayList<>();

    private boolean busy;

    /** Call it about once a second. */
    public void adjust() {
        long millis = collectors.stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
        long maxBytes = Runtime.getRuntime().maxMemory();
        long least = isBusy(millis) ? Math.min(TIMES_GIVEN_WHILE_BUSY * givenBytes, maxBytes / 2) : 0;
        if (!heaps.isEmpty()) {
            bytesLeft.add(heaps.stream()
                    .mapToLong(heap -> heap.getCollectionUsage().getUsed())
                    .sum());
            long limit = limitFor(Collections.min(bytesLeft), givenBytes, maxBytes);
            options.setVMOption(OPTION, Long.toString(Math.max(least, limit)));
        }
    }

    /** Call it once for each look. */
    boolean isBusy(long totalCollectingMillis) {
        collectingMillis.add(0, totalCollectingMillis);
        if (collectingMillis.size() > CALM_LOOKS) {
            busy &= totalCollectingMillis - collectingMillis.remove(CALM_LOOKS) > CALM_LOOKS * CALM_MILLIS_PER_LOOK;
        }
        if (collectingMillis.size() > LOOKS) {
            busy |= totalCollectingMillis - collectingMillis.get(LOOKS) > LOOKS * BUSY_MILLIS_PER_LOOK;
        }
        return busy;
    }

    /** The upper half of the heap stays free for bursts and inheritances. */
    static long limitFor(long aliveBytes, long givenBytes, long maxBytes) {
        return 2 * aliveBytes <= givenBytes
                ? givenBytes
                : Math.max(givenBytes, Math.min(TIMES_WHAT_IS_ALIVE * aliveBytes, maxBytes / 2));
    }
}
