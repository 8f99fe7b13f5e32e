package io.cleave.server.util;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.format.Format;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What every owner of a data folder needs, and {@link Files} lacks. */
public final class Disk {
    private static final Logger LOG = LoggerFactory.getLogger(Disk.class);

    private Disk() {}

    /** Makes a file's contents, or the names in a folder, survive a power loss. */
    public static void sync(Path path) throws IOException {
        // An interrupt would fail a plain channel, and ZooKeeper, which stops its threads that way, would exit the JVM.
        try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Creates a folder and its parents if need be, so that they survive a power loss. */
    public static Path createFolders(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Path parent = createFolders(folder.toAbsolutePath().resolveSibling(""));
            Files.createDirectories(folder);
            sync(parent);
        }
        return folder;
    }

    /** Creates a folder if need be, and keeps other users from all that is in it, whatever the umask is. */
    public static Path createPrivateFolder(Path folder) throws IOException {
        Files.createDirectories(folder);
        try {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
        } catch (FileSystemException notOurs) {
            LOG.warn("other users may be able to read {}: {}", folder, notOurs.toString());
        }
        return folder;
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

    /** Keeps a record in a private file, compressed for the checksum. A power loss leaves the old one or the new. */
    public static <T> void save(Path file, Format<T> format, T value) throws IOException {
        saveBytes(file, format.encode(value));
    }

    public static void saveBytes(Path file, byte[] bytes) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.deleteIfExists(draft);
        createPrivateFile(draft);
        fill(draft, bytes);
        replace(file, draft);
    }

    public static void createPrivateFile(Path file) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    /** Writes what {@link #load} reads into an empty file, and fails if that is gone. */
    public static void fill(Path draft, byte[] bytes) throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(draft, StandardOpenOption.WRITE))) {
            out.write(bytes);
        }
    }

    /** Reads what {@link #save} wrote. */
    public static <T> T load(Path file, Format<T> format) throws IOException {
        try {
            return format.decode(loadBytes(file));
        } catch (MalformedException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    public static byte[] loadBytes(Path file) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            return in.readAllBytes();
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
