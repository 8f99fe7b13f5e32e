package io.cleave.server.log.upkeep;

import io.cleave.core.table.Table;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Retention's thread. Each pass first records in the store what has expired, and only then deletes anything. */
public final class Reaper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Reaper.class);

    /** Soon, so that a node that keeps restarting still gets its turn, but not while it is busy inheriting. */
    private static final long FIRST_PASS_MILLIS = 60_000;

    private final long pauseMillis;
    private final Supplier<Table> tables;
    private final Expirer expirer;
    private final DiskSweeper sweeper;
    private final Thread thread = new Thread(this::run, "log-retention");
    private boolean failing;

    public Reaper(Retention retention, Supplier<Table> tables, Expirer expirer, DiskSweeper sweeper) {
        this.pauseMillis = retention.betweenPasses().toMillis();
        this.tables = tables;
        this.expirer = expirer;
        this.sweeper = sweeper;
    }

    public void start() {
        thread.setDaemon(true);
        thread.start();
    }

    /** Waits, so that nothing is deleted once the bookie has let go of its folder. */
    @Override
    public void close() {
        Blocking.stop(thread);
    }

    private void run() {
        try {
            // Ledgers age only between two passes of one process, so a short run needs short pauses.
            for (long pause = Math.min(FIRST_PASS_MILLIS, pauseMillis); ; pause = Math.min(2 * pause, pauseMillis)) {
                Thread.sleep(pause);
                pass(tables.get());
            }
        } catch (InterruptedException closed) {
            LOG.debug("retention has stopped");
        }
    }

    private void pass(Table table) throws InterruptedException {
        try {
            // Until there is a table, the store may be another cluster's, and its chains say nothing of this disk.
            if (table.version() > 0) {
                sweeper.sweep(expirer.expire(table));
            }
            failing = false;
        } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
            if (!failing && !thread.isInterrupted()) {
                LOG.warn("nothing expires for now: {}", e.toString());
            }
            failing = true;
        }
    }
}
