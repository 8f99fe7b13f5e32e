package io.cleave.core.testlogs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Measures how well the machine serves a test, so that a failure shows whether a starved CPU or a stalled disk can have
 * caused it. It syncs one byte four times a second, on the disk that holds the servers' folders.
 */
final class MachineWatch implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Path CPU_TIMES = Path.of("/proc/stat");

    /** The place of stolen time in a line of {@link #CPU_TIMES}. Later ones repeat earlier ones. */
    private static final int STOLEN = 7;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final long[] firstCpuTimes = cpuTimes();
    private final FileChannel file;

    private double highestLoad;
    private final Longest sync = new Longest();
    private final Longest lateness = new Longest();

    MachineWatch() throws IOException {
        file = FileChannel.open(
                Files.createTempFile("sync-", ".probe"), StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
        thread.execute(this::probe);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void probe() {
        lateness.end();
        noteLoad();
        sync.beginIn(Duration.ZERO);
        try {
            file.write(ByteBuffer.allocate(1), 0);
            file.force(false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        sync.end();
        lateness.beginIn(INTERVAL);
        thread.schedule(this::probe, INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    }

    private synchronized void noteLoad() {
        highestLoad = Math.max(
                highestLoad, ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }

    synchronized String describe() {
        noteLoad();
        long[] times = cpuTimes();
        long all = 0;
        for (int i = 0; i <= STOLEN; i++) {
            all += times[i] - firstCpuTimes[i];
        }
        return "load up to %.0f on %d cores, %d%% of CPU time stolen, slowest sync %s, latest wake-up %s"
                .formatted(
                        highestLoad,
                        Runtime.getRuntime().availableProcessors(),
                        100 * (times[STOLEN] - firstCpuTimes[STOLEN]) / Math.max(1, all),
                        sync,
                        lateness);
    }

    /** Zeros on systems other than Linux. */
    private static long[] cpuTimes() {
        try {
            return Arrays.stream(Files.readAllLines(CPU_TIMES).get(0).split(" +", -1))
                    .skip(1)
                    .mapToLong(Long::parseLong)
                    .toArray();
        } catch (IOException notLinux) {
            return new long[STOLEN + 1];
        }
    }

    @Override
    public void close() throws IOException {
        thread.shutdownNow();
        file.close();
    }

    /** The longest of some waits, including one that is still going on. */
    private static final class Longest {
        private boolean waiting;
        private long sinceNanos;
        private long longestNanos;
        private Instant endedAt = Instant.now();

        synchronized void beginIn(Duration delay) {
            waiting = true;
            sinceNanos = System.nanoTime() + delay.toNanos();
        }

        synchronized void end() {
            note();
            waiting = false;
        }

        private void note() {
            long nanos = System.nanoTime() - sinceNanos;
            if (waiting && nanos > longestNanos) {
                longestNanos = nanos;
                endedAt = Instant.now();
            }
        }

        @Override
        public synchronized String toString() {
            note();
            return "%d ms (until %s)"
                    .formatted(TimeUnit.NANOSECONDS.toMillis(longestNanos), endedAt.truncatedTo(ChronoUnit.MILLIS));
        }
    }
}
