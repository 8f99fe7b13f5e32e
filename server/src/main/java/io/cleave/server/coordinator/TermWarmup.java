package io.cleave.server.coordinator;

import io.cleave.core.coordinator.FailoverWarmup;
import io.cleave.core.format.Formats;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import io.cleave.server.context.ProcessContext;
import io.cleave.server.log.CoordinatorLogs;
import io.cleave.server.store.Lease;
import io.cleave.server.store.TableReader;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs what a new term needs for a failover once, ahead of time, and changes nothing. A candidate that has never led
 * would otherwise load that code while appends wait, if a node dies along with the lease holder.
 */
final class TermWarmup {
    private static final Logger LOG = LoggerFactory.getLogger(TermWarmup.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private TermWarmup() {}

    /** Waits for a table whose partitions have been dealt out, and then works on a thread of its own. */
    static void startWhenReady(ProcessContext process, Lease lease) {
        AtomicBoolean started = new AtomicBoolean();
        process.tables().onChange(table -> {
            if (!started.get() && isDealtOut(table) && !started.getAndSet(true)) {
                Thread thread = new Thread(() -> run(process, lease, table), "term-warmup");
                thread.setDaemon(true);
                thread.start();
            }
        });
    }

    private static boolean isDealtOut(Table table) {
        return table.version() > 0 && table.isLive(table.partitions().get(0).owner());
    }

    private static void run(ProcessContext process, Lease lease, Table table) {
        try (CoordinatorLogs logs = process.logEngine().forCoordinator(process.store(), () -> table)) {
            for (Commit commit : FailoverWarmup.play(Term.settings(process.config()), table)) {
                Formats.COMMIT.encode(commit);
            }
            new TableReader(process.store()).load();
            new Term(process, lease, table).close();
            logs.knownDurable(table.partitions().get(0).owner().logId())
                    .thenCompose(durable -> logs.rehearseClose())
                    .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (RuntimeException e) {
            LOG.debug("the warm-up ended early, which only makes a first failover slower", e);
        }
    }
}
