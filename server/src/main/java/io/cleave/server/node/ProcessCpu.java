package io.cleave.server.node;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Measures how near this process is to the end of its CPU: that of one thread, or that of the cores which it may use. It leaves out the
 * compilers and the collector, whose work passes or yields. It belongs to one thread.
 */
final class ProcessCpu {
    private static final long PERIOD_NANOS = Duration.ofMillis(150).toNanos();

    /** Below this share of one core, the threads aren't looked at. */
    private static final double QUIET = 0.15;

    private static final long COUNT_CORES_EVERY_NANOS = Duration.ofSeconds(3).toNanos();
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final Pattern CPUS_ALLOWED = Pattern.compile("(?m)^Cpus_allowed:\\s*([0-9a-f][0-9a-f,]*)$");

    private final OperatingSystemMXBean process = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private Map<Long, Long> nanosByThread = Map.of();
    private long processNanos;
    private long sampledAtNanos = System.nanoTime();
    private int percent;
    private int cores;
    private long countedAtNanos;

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
        return Math.max(busiest, all / cores());
    }

    /** The JVM may have been told another number than the process is confined to, and that can change while it runs. */
    private int cores() {
        if (cores == 0 || sampledAtNanos - countedAtNanos >= COUNT_CORES_EVERY_NANOS) {
            countedAtNanos = sampledAtNanos;
            cores = Runtime.getRuntime().availableProcessors();
            try {
                cores = Math.min(cores, coresAllowedBy(Files.readString(STATUS, StandardCharsets.ISO_8859_1)));
            } catch (IOException notOnLinux) {
                // The JVM's number stands.
            }
        }
        return cores;
    }

    static int coresAllowedBy(String status) {
        Matcher mask = CPUS_ALLOWED.matcher(status);
        return mask.find()
                ? Math.max(1, new BigInteger(mask.group(1).replace(",", ""), 16).bitCount())
                : Integer.MAX_VALUE;
    }
}
