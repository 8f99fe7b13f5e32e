package io.cleave.server.config;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * What a process has been given of its machine or container. Its threads, its connections and the memory for its clients and its caches
 * all follow from this.
 *
 * @param directBytes the JVM's limit on memory for buffers
 * @param descriptors how many files and sockets it may have open
 */
public record Allowance(int cores, long heapBytes, long directBytes, long descriptors) {
    /** What the shipped options give, on a machine of eight cores. */
    public static final Allowance USUAL = new Allowance(8, 4L << 30, 2L << 30, 65_536);

    /** The budgets are counted in 31 bits, and one thread serves all topics. */
    private static final int MOST_SHARES = 8;

    private static final int MOST_THREADS = 16;
    private static final int CORES_PER_THREAD = 4;

    public static Allowance ofThisProcess() {
        long heap = Runtime.getRuntime().maxMemory();
        long direct = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
        long descriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : USUAL.descriptors;
        return new Allowance(
                Runtime.getRuntime().availableProcessors(), heap, direct == 0 ? heap : direct, descriptors);
    }

    /** How many times it has the usual memory, of both kinds. Some collectors report a little less heap than they were given. */
    public int shares() {
        double times = Math.min(1.05 * heapBytes / USUAL.heapBytes, (double) directBytes / USUAL.directBytes);
        return (int) Math.max(1, Math.min(MOST_SHARES, times));
    }

    /** For each kind of work that several threads can share. */
    public int threads() {
        return Math.max(1, Math.min(MOST_THREADS, cores / CORES_PER_THREAD));
    }
}
