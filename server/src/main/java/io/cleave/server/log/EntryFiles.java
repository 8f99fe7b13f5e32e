package io.cleave.server.log;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.bookkeeper.bookie.LedgerDirsManager.LedgerDirsListener;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files that a bookie keeps entries in, all ledgers mixed, in order of arrival. Used by one thread. */
final class EntryFiles {
    private static final Logger LOG = LoggerFactory.getLogger(EntryFiles.class);

    // Freeing blocks stalls every fsync on the disk for a time that grows with their number.
    private static final long STEP_BYTES = 2 << 20;
    private static final long STEP_MILLIS = 10;

    private final Path folder;
    private final EntryLogger logger;
    private final List<LedgerDirsListener> loggersListeners;
    private final Map<Long, Set<Long>> ledgersByFile = new HashMap<>();

    EntryFiles(Path folder, EntryLogger logger, List<LedgerDirsListener> loggersListeners) {
        this.folder = folder;
        this.logger = logger;
        this.loggersListeners = loggersListeners;
    }

    Path path(long file) {
        return folder.resolve(Long.toHexString(file) + ".log");
    }

    /** From the next entry on. BookKeeper ends a file only for its size, or when told that its disk is filling up. */
    void beginAnother() {
        loggersListeners.forEach(listener -> listener.diskAlmostFull(folder.toFile()));
    }

    /**
     * The ledgers in each finished file of this age. A damaged file may list too few, so its age is what keeps young
     * entries from going with it.
     */
    Map<Long, Set<Long>> untouchedFor(Duration age) {
        Map<Long, Set<Long>> old = new TreeMap<>();
        for (long file : logger.getFlushedLogIds()) {
            try {
                if (System.currentTimeMillis()
                                - Files.getLastModifiedTime(path(file)).toMillis()
                        >= age.toMillis()) {
                    old.put(file, ledgersIn(file));
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("can't tell what {} holds, so it stays: {}", path(file), e.toString());
            }
        }
        return old;
    }

    /** The name goes first, and the blocks little by little through the open file, so a crash leaves no half. */
    void delete(long file) throws IOException, InterruptedException {
        try (FileChannel open = FileChannel.open(path(file), StandardOpenOption.WRITE)) {
            if (!logger.removeEntryLog(file)) {
                throw new IOException("can't delete " + path(file));
            }
            ledgersByFile.remove(file);
            LOG.info("deleting {}, whose {} MiB have expired", path(file).getFileName(), open.size() >> 20);
            for (long size = open.size(); size > 0; size -= STEP_BYTES) {
                open.truncate(Math.max(0, size - STEP_BYTES));
                Thread.sleep(STEP_MILLIS);
            }
        }
    }

    private Set<Long> ledgersIn(long file) throws IOException {
        Set<Long> ledgers = ledgersByFile.get(file);
        if (ledgers == null) {
            ledgers =
                    Set.copyOf(logger.getEntryLogMetadata(file).getLedgersMap().keys());
            ledgersByFile.put(file, ledgers);
        }
        return ledgers;
    }
}
