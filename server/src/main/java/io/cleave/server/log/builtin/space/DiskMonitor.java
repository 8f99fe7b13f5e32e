package io.cleave.server.log.builtin.space;

import io.cleave.core.Units;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.bookie.DistrustingBookie;
import io.cleave.server.log.builtin.bookie.LocalBookie;
import io.cleave.server.log.builtin.disk.FileId;
import io.cleave.server.log.time.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures this node's disk, warns as it fills, and ends a grain whenever it has grown by a share of its size or of the size limit. */
public final class DiskMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);

    /** For a disk with room that takes no entries. Every write looks at the free space by itself. */
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

    private static final long IDLE_LISTING_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long REMINDER_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** A large disk has tens of thousands of files, and is listed less often. */
    private static final long NANOS_PER_FILE_LISTED = TimeUnit.MILLISECONDS.toNanos(1);

    /** Every disk holds three logs on average. So checkpoints of this size can't by themselves end the next grain. */
    private static final int CHECKPOINTS_PER_GRAIN = 8;

    /** Only whole ledgers move to another disk, and only whole files are freed, so neither may be a large part of a small disk. */
    private static final int GRAINS_PER_DISK = 32;

    private static final long LEAST_GRAIN_BYTES = 4 << 20;

    private final DistrustingBookie bookie;
    private final Supplier<Table> tables;
    private final LongConsumer grainEnded;
    private final Scheduler scheduler;
    private Scheduler.Task task = () -> {};
    private Map<FileId, Long> sizes = Map.of();
    private long acceptedAtListing = -1;
    private long listAtNanos;
    private long grownBytes;
    private long warnedAtNanos;
    private volatile DiskUsage usage = DiskUsage.UNKNOWN;

    /** @param grainEnded is told how large a checkpoint is worth writing for that */
    public DiskMonitor(LocalBookie host, Supplier<Table> tables, LongConsumer grainEnded, Scheduler scheduler) {
        bookie = host.bookie();
        this.tables = tables;
        this.grainEnded = grainEnded;
        this.scheduler = scheduler;
        listAtNanos = scheduler.nanos();
    }

    public void start() {
        task = scheduler.repeat("log-disk-monitor", Duration.ZERO, this::round);
    }

    public DiskUsage usage() {
        return usage;
    }

    @Override
    public void close() {
        task.stop();
    }

    private Duration round() {
        long accepted = bookie.store().accepted();
        boolean idle = accepted == acceptedAtListing
                && usage.level() == DiskUsage.Level.OK
                && !tables.get().retention().limitsSize();
        if (scheduler.nanos() - listAtNanos >= (idle ? IDLE_LISTING_NANOS : 0)) {
            acceptedAtListing = accepted;
            try {
                measureFiles();
            } catch (IOException e) {
                LOG.debug("can't measure the bookie's files", e);
            }
        }
        DiskUsage before = usage;
        usage = bookie.space().usage();
        if (usage.level() != before.level()
                || (usage.level() != DiskUsage.Level.OK && scheduler.nanos() - warnedAtNanos > REMINDER_NANOS)) {
            warnedAtNanos = scheduler.nanos();
            report(usage);
        }
        return idle ? IDLE_INTERVAL : INTERVAL;
    }

    private void measureFiles() throws IOException {
        Map<FileId, Long> before = sizes;
        sizes = bookie.store().fileSizes();
        listAtNanos = scheduler.nanos() + sizes.size() * NANOS_PER_FILE_LISTED;
        bookie.space()
                .setRecordBytes(
                        sizes.values().stream().mapToLong(Long::longValue).sum());
        sizes.forEach((file, bytes) -> grownBytes += Math.max(0, bytes - before.getOrDefault(file, 0L)));
        long grainBytes = Math.min(
                tables.get().retention().grainBytes(),
                Math.max(LEAST_GRAIN_BYTES, bookie.space().usage().totalBytes() / GRAINS_PER_DISK));
        if (grownBytes >= grainBytes) {
            grownBytes = 0;
            bookie.store().beginAnotherFile();
            grainEnded.accept(grainBytes / CHECKPOINTS_PER_GRAIN);
        }
    }

    private static void report(DiskUsage usage) {
        String figures = "%s of %s are free, and records take %s"
                .formatted(
                        Units.bytes(usage.freeBytes()),
                        Units.bytes(usage.totalBytes()),
                        Units.bytes(usage.recordBytes()));
        switch (usage.level()) {
            case OK -> LOG.info("the disk has enough room again: {}", figures);
            case LOW -> LOG.warn("the disk is nearly full: {}. Add space or shorten the retention", figures);
            case FULL ->
                LOG.error(
                        "the disk is full, and takes no more records: {}. The rest is reserved for failovers and expiry",
                        figures);
        }
    }
}
