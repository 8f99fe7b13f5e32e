package io.cleave.server;

import io.cleave.core.bytes.Codec;
import io.cleave.core.bytes.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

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

    /** Keeps everybody else out of a folder until the result is closed. Null if anybody, this process included, is in. */
    public static @Nullable FileChannel tryLock(Path folder) throws IOException {
        FileChannel file =
                FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (isLockedNow(file)) {
            return file;
        }
        file.close();
        return null;
    }

    /** Keeps a record in a compressed file, which gives it a checksum. A power loss leaves the old one or the new. */
    public static <T> void save(Path file, Class<T> type, T value) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(draft))) {
            out.write(Codec.encode(type, value));
        }
        replace(file, draft);
    }

    /** Reads what {@link #save} wrote. */
    public static <T> T load(Path file, Class<T> type) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            return Codec.decode(type, in.readAllBytes());
        } catch (MalformedException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static boolean isLockedNow(FileChannel file) throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException heldByThisProcess) {
            return false;
        }
    }
}
