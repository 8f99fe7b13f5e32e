package io.cleave.server.log.builtin.disk.io;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells the folder that a bookie opened from whatever has its name later. {@code FolderGuard} ends the process when that
 * happens, but only after a moment, in which nothing may be created or deleted on what could be another node's volume.
 */
public final class OwnFolder implements AutoCloseable {
    private final Path path;

    /** An open folder keeps its inode number, which could otherwise pass to its replacement. */
    private final FileChannel held;

    private final @Nullable Object key;

    public OwnFolder(Path path) throws IOException {
        this.path = path;
        key = currentKey();
        held = FileChannel.open(path);
    }

    public void check() throws IOException {
        if (!Objects.equals(key, currentKey())) {
            throw new IOException(path + " has been replaced, mounted over or deleted while in use");
        }
    }

    @Override
    public void close() throws IOException {
        held.close();
    }

    private @Nullable Object currentKey() throws IOException {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
        } catch (NoSuchFileException gone) {
            return null;
        }
    }
}
