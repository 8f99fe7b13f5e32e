package io.cleave.server.log.retention;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.protocol.ExpiryTrouble;
import io.cleave.core.table.Table;
import io.cleave.server.log.time.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Retention's thread. Each pass first records in the store what has expired, and only then deletes anything. */
public final class RetentionWorker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RetentionWorker.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    /** Far longer than the store takes to elect a leader. */
    private static final Duration REPORT_AFTER = Duration.ofSeconds(30);

    private final Supplier<Table> tables;
    private final Supplier<DiskUsage> disk;
    private final Expirer expirer;
    private final Sweeper sweeper;
    private final Scheduler scheduler;
    private final PassSchedule schedule;
    private Scheduler.Task task = () -> {};
    private boolean failing;
    private long failingSinceNanos;
    private volatile boolean keepsFailing;
    private volatile boolean awaitsBackup;
    private volatile ExpiryWish wish = ExpiryWish.NONE;

    public RetentionWorker(
            Supplier<Table> tables, Supplier<DiskUsage> disk, Expirer expirer, Sweeper sweeper, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.tables = tables;
        this.disk = disk;
        this.expirer = expirer;
        this.sweeper = sweeper;
        schedule = new PassSchedule(scheduler.nanos());
    }

    public void start() {
        task = scheduler.repeat("log-retention", Duration.ZERO, this::round);
    }

    /** Whether every pass has failed for a while. Any thread may ask. */
    public boolean keepsFailing() {
        return keepsFailing;
    }

    /** Any thread may ask. */
    public ExpiryTrouble trouble() {
        return new ExpiryTrouble(keepsFailing, awaitsBackup);
    }

    /** Any thread may ask. */
    public ExpiryWish wish() {
        return wish;
    }

    /** Waits, so that nothing is deleted once the bookie has let go of its folder. */
    @Override
    public void close() {
        task.stop();
    }

    private Duration round() throws InterruptedException {
        Table table = tables.get();
        // Until there is a table, the store may be another cluster's, and its chains say nothing of this disk.
        if (table.version() == 0) {
            return CHECK_INTERVAL;
        }
        DiskUsage usage = disk.get();
        schedule.noteDisk(table.retention(), usage.level() == DiskUsage.Level.FULL);
        schedule.noteRounds(
                table.rounds(),
                usage.level() != DiskUsage.Level.OK || table.retention().isExceededBy(usage.recordBytes()));
        long waitNanos = schedule.nanosUntilDue(table.logRetention(), usage.recordBytes(), scheduler.nanos());
        if (waitNanos > 0) {
            return Duration.ofNanos(Math.min(waitNanos, CHECK_INTERVAL.toNanos()));
        }
        pass();
        keepsFailing = failing && scheduler.nanos() - failingSinceNanos >= REPORT_AFTER.toNanos();
        awaitsBackup = sweeper.awaitsBackup();
        if (failing || awaitsBackup) {
            schedule.failed(scheduler.nanos());
        } else {
            schedule.passed(scheduler.nanos());
        }
        return Duration.ZERO;
    }

    private void pass() throws InterruptedException {
        try {
            List<Long> logIds = expirer.expire(tables);
            sweeper.sweep(tables.get(), logIds);
            failing = false;
        } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
            if (!failing && !Thread.currentThread().isInterrupted()) {
                LOG.warn("nothing expires for now: {}", e.toString());
            }
            failingSinceNanos = failing ? failingSinceNanos : scheduler.nanos();
            failing = true;
        }
        wish = expirer.wish(sweeper.wantedForSize());
    }
}
