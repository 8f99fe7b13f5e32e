package io.cleave.server;

import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** What every owner of a data folder needs, and {@link Files} lacks. */
public final class Disk {
    private Disk() {}

    /** Makes a file's contents, or the names in a folder, survive a power loss. */
    public static void sync(Path path) throws IOException {
        // An interrupt would fail a plain channel, and ZooKeeper, which stops its threads that way, would exit the JVM.
        try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Puts a draft in the place of a file in the same folder. A power loss leaves one or the other, whole. */
    public static void replace(Path file, Path draft) throws IOException {
        sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        sync(file.toAbsolutePath().resolveSibling(""));
    }

    /** False if anybody, this process included, holds the lock. Otherwise it lasts until the file is closed. */
    public static boolean tryLock(FileChannel file) throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }
}
