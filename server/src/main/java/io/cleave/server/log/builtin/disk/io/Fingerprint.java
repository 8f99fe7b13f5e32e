package io.cleave.server.log.builtin.disk.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.TimeUnit;

/** What the file system says of a file. Anything that is done to a finished file through the file system changes it. */
public record Fingerprint(long bytes, long modifiedMicros) {
    public static final Fingerprint MISSING = new Fingerprint(-1, 0);

    public static Fingerprint of(Path file) throws IOException {
        try {
            BasicFileAttributes seen = Files.readAttributes(file, BasicFileAttributes.class);
            return new Fingerprint(seen.size(), seen.lastModifiedTime().to(TimeUnit.MICROSECONDS));
        } catch (NoSuchFileException e) {
            return MISSING;
        }
    }

    /** A file that can't be looked at, as with a damaged inode, is as good as gone, and must not hold up the others. */
    public static Fingerprint orMissing(Path file) {
        try {
            return of(file);
        } catch (IOException unreadable) {
            return MISSING;
        }
    }
}
