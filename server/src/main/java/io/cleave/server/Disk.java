package io.cleave.server;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;

/** What every owner of a data folder needs, and {@link java.nio.file.Files} lacks. */
public final class Disk {
    private Disk() {}

    /** Makes a file's contents, or the names in a folder, survive a power loss. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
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
