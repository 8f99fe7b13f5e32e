package io.cleave.server.process;

import com.google.common.collect.EvictingQueue;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Collections;
import java.util.List;
import java.util.Queue;

/**
 * Raises ZGC's {@code SoftMaxHeapSize} while what is alive takes over half of it. The collector would otherwise run without a
 * break, and every reference that the node's thread loads would take its slow path. Other collectors are left alone.
 */
public final class SoftHeapLimit {
    private static final int TIMES_WHAT_IS_ALIVE = 4;

    /** It goes by the least that collections have left at so many looks, since a burst is no reason to touch fresh memory. */
    private static final int LOOKS = 5;

    private static final String OPTION = "SoftMaxHeapSize";

    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final List<MemoryPoolMXBean> heaps = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().equals("ZHeap"))
            .toList();
    private final long givenBytes = Long.parseLong(options.getVMOption(OPTION).getValue());
    private final Queue<Long> bytesLeft = EvictingQueue.create(LOOKS);

    /** Call it about once a second. */
    public void adjust() {
        for (MemoryPoolMXBean heap : heaps) {
            bytesLeft.add(heap.getCollectionUsage().getUsed());
            long limit = limitFor(
                    Collections.min(bytesLeft), givenBytes, Runtime.getRuntime().maxMemory());
            options.setVMOption(OPTION, Long.toString(limit));
        }
    }

    /** The upper half of the heap stays free for bursts and inheritances. */
    static long limitFor(long aliveBytes, long givenBytes, long maxBytes) {
        return 2 * aliveBytes <= givenBytes
                ? givenBytes
                : Math.max(givenBytes, Math.min(TIMES_WHAT_IS_ALIVE * aliveBytes, maxBytes / 2));
    }
}
