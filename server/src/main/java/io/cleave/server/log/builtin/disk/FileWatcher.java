package io.cleave.server.log.builtin.disk;

import io.cleave.server.log.time.Scheduler;
import io.cleave.server.util.IntervalLimiter;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a store check its files and free what they don't need, from its start and then again and again. */
public final class FileWatcher {
    private static final Logger LOG = LoggerFactory.getLogger(FileWatcher.class);
    private static final Duration MIN_PAUSE = Duration.ofSeconds(1);

    /** A disk with tens of thousands of files is looked over less often. */
    private static final int PAUSE_PER_WORK = 50;

    /** In each round. That takes half a second, and makes about 20 MiB/s with the pause. */
    private static final long READ_BACK_BYTES = Long.getLong("x.readback", 32) << 20;

    private final EntryStore store;
    private final IntervalLimiter failureReports = new IntervalLimiter(Duration.ofMinutes(1));
    private long lookAgainAt = System.nanoTime();

    private FileWatcher(EntryStore store) {
        this.store = store;
    }

    public static Scheduler.Task start(EntryStore store) {
        return Scheduler.SYSTEM.repeat("bookie-files", Duration.ZERO, new FileWatcher(store)::check);
    }

    private Duration check() throws InterruptedException {
        try {
            store.checker().readUncheckedFiles();
            long began = System.nanoTime();
            if (began - lookAgainAt >= 0) {
                store.checker().findChangedFiles();
                lookAgainAt = began + PAUSE_PER_WORK * (System.nanoTime() - began);
                store.checker().readUncheckedFiles();
                store.checker().countFinishedFiles();
            }
            store.freeUnusedSpace();
            store.checker().readBack(READ_BACK_BYTES);
        } catch (IOException e) {
            if (!Thread.currentThread().isInterrupted() && failureReports.isDue()) {
                LOG.warn("the bookie can't check its files for now: {}", e.toString());
            }
        }
        return MIN_PAUSE;
    }
}
