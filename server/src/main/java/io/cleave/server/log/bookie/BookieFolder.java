package io.cleave.server.log.bookie;

import com.google.common.base.Suppliers;
import io.cleave.server.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A bookie's folder, locked against a second process, and how much room its disk has. Thread-safe. */
final class BookieFolder implements AutoCloseable {
    private static final long MB = 1 << 20;
    private static final long LEAST_FREE_BYTES = 16 * MB;
    private static final long MOST_RESERVE_BYTES = 1024 * MB;
    private static final long LOOK_EVERY_MILLIS = 200;

    private final Path root;
    private final FileChannel lock;
    private final long reserveBytes;
    private final Supplier<Long> freeBytes;

    BookieFolder(Path root) throws IOException {
        this.root = Files.createDirectories(root);
        Disk.sync(root.toAbsolutePath().resolveSibling(""));
        reserveBytes = Math.min(MOST_RESERVE_BYTES, Files.getFileStore(root).getTotalSpace() / 20);
        freeBytes = Suppliers.memoizeWithExpiration(
                root.toFile()::getUsableSpace, LOOK_EVERY_MILLIS, TimeUnit.MILLISECONDS);
        FileChannel taken = Disk.tryLock(root);
        if (taken == null) {
            throw new IOException("another process is using " + root);
        }
        lock = taken;
    }

    Path root() {
        return root;
    }

    boolean hasMoreThanReserve() {
        return freeBytes.get() > reserveBytes;
    }

    boolean hasAnyRoom() {
        return freeBytes.get() >= LEAST_FREE_BYTES;
    }

    /** Even starting writes, to the index. */
    void checkRoom() throws IOException {
        if (!hasAnyRoom()) {
            throw new IOException(
                    "the disk that holds " + root + " is full; free some space on it, but delete nothing in there");
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
