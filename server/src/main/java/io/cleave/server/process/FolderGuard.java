package io.cleave.server.process;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the process when its data folder is replaced, mounted over or deleted. It would otherwise go on writing to open
 * files that no later start can find, and read another folder's files by their names. After a restart the folder counts
 * as an old or empty disk, which the cluster copes with.
 */
public final class FolderGuard implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FolderGuard.class);
    private static final Duration INTERVAL = Duration.ofMillis(50);

    /** The folder itself and its lock, and the folders in it that may be volumes of their own. */
    private static final List<String> NEVER_REPLACED = List.of("", "lock", "store", "bookie", "bookie/entries");

    /** A role that finds one of these damaged replaces it while it starts. */
    private static final List<String> REPLACED_AT_START = List.of("store/data", "store/data/version-2", "bookie/index");

    private final Path dataDir;
    private final IntConsumer halt;
    private final List<Watched> watched = new CopyOnWriteArrayList<>();
    private boolean closed;

    FolderGuard(Path dataDir, IntConsumer halt) {
        this.dataDir = dataDir;
        this.halt = halt;
        watch(NEVER_REPLACED);
    }

    /**
     * Call it as soon as the folder is locked.
     *
     * @param halt takes the exit code, and ends the process without running its shutdown hooks
     */
    public static FolderGuard start(Path dataDir, IntConsumer halt) {
        FolderGuard guard = new FolderGuard(dataDir, halt);
        Thread thread = new Thread(
                () -> {
                    while (guard.check()) {
                        LockSupport.parkNanos(INTERVAL.toNanos());
                    }
                },
                "folder-guard");
        thread.setDaemon(true);
        thread.start();
        return guard;
    }

    public void rolesHaveStarted() {
        watch(REPLACED_AT_START);
    }

    private void watch(List<String> names) {
        names.forEach(name -> watched.add(new Watched(dataDir.resolve(name))));
        check();
    }

    /** Returns whether to go on checking. */
    synchronized boolean check() {
        if (closed) {
            return false;
        }
        for (Watched each : watched) {
            if (each.hasChanged()) {
                stopProcess(each.path);
                return false;
            }
        }
        return true;
    }

    /** It hands nothing over, since that would write to the folder. The exit code makes a supervisor start it again. */
    private void stopProcess(Path changed) {
        try {
            LOG.error(
                    "stopping, because data.dir {} has been replaced, mounted over or deleted while in use: {} is gone, or"
                            + " isn't the one that this process opened. See that the right volume is mounted there before"
                            + " the process starts",
                    dataDir,
                    changed);
        } finally {
            halt.accept(FailStop.FAILED);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        for (FileChannel folder :
                watched.stream().flatMap(each -> Stream.ofNullable(each.held)).toList()) {
            folder.close();
        }
    }

    /** A path that must stay the same file from when it is first seen. Not every process has every folder. */
    private static final class Watched {
        private final Path path;
        private final File file;
        private boolean seen;
        private @Nullable Object fileKey;
        private @Nullable FileChannel held;

        Watched(Path path) {
            this.path = path;
            file = path.toFile();
        }

        boolean hasChanged() {
            try {
                if (!seen) {
                    // Most processes lack some of the folders for good, and an exception costs far more than a look.
                    if (!file.exists()) {
                        return false;
                    }
                    remember();
                }
                return !Objects.equals(fileKey, currentKey());
            } catch (NoSuchFileException gone) {
                return seen;
            } catch (IOException transientFailure) {
                LOG.debug("can't look at {}", path, transientFailure);
                return false;
            }
        }

        /**
         * An open folder keeps its inode number, which could otherwise pass to its replacement, or change on an overlay file
         * system. The lock is open already, and closing a second handle on it would release it.
         */
        private void remember() throws IOException {
            if (held == null && Files.isDirectory(path)) {
                held = FileChannel.open(path);
            }
            fileKey = currentKey();
            seen = true;
        }

        private @Nullable Object currentKey() throws IOException {
            return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
        }
    }
}
