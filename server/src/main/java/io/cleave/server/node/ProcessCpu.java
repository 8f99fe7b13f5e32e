package io.cleave.server.node;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.cleave.server.util.AllowedCores;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures how near this process is to the end of its CPU: that of one thread, or that of the cores which it may use. It leaves out the
 * compilers and the collector, whose work passes or yields. It belongs to one thread.
 */
final class ProcessCpu {
    private static final long PERIOD_NANOS = Duration.ofMillis(150).toNanos();

    /** Below this share of one core, the threads aren't looked at. */
    private static final double QUIET = 0.15;

    private final OperatingSystemMXBean process = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final AllowedCores cores = new AllowedCores();
    private Map<Long, Long> nanosByThread = Map.of();
    private long processNanos;
    private long sampledAtNanos = System.nanoTime();
    private int percent;

    /** Since it was last measured, which is a moment ago if this is called often. */
    int busyPercent() {
        long passed = System.nanoTime() - sampledAtNanos;
        if (passed >= PERIOD_NANOS) {
            sampledAtNanos += passed;
            long before = processNanos;
            processNanos = process.getProcessCpuTime();
            if (processNanos - before < QUIET * passed) {
                nanosByThread = Map.of();
                percent = 0;
            } else {
                percent = (int) Math.min(100, 100 * fullestNanos() / passed);
            }
        }
        return percent;
    }

    private long fullestNanos() {
        long[] ids = threads.getAllThreadIds();
        long[] nanos = threads.getThreadCpuTime(ids);
        Map<Long, Long> next = new HashMap<>();
        long busiest = 0;
        long all = 0;
        for (int i = 0; i < ids.length; i++) {
            if (nanos[i] >= 0) {
                long spent = nanos[i] - nanosByThread.getOrDefault(ids[i], nanos[i]);
                busiest = Math.max(busiest, spent);
                all += spent;
                next.put(ids[i], nanos[i]);
            }
        }
        nanosByThread = next;
        return Math.max(busiest, all / cores.at(sampledAtNanos));
    }
}
