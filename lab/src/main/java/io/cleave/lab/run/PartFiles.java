package io.cleave.lab.run;

import io.cleave.lab.os.LabException;
import io.cleave.server.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A part's diary and its result, in files that are always whole, also after a power loss. */
final class PartFiles {
    private PartFiles() {}

    static <T> void write(Path file, Class<T> type, T value) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        Disk.save(file, type, value);
    }

    static <T> T read(Path file, Class<T> type) {
        try {
            return Disk.load(file, type);
        } catch (IOException e) {
            throw new LabException("can't read " + file + ": " + e);
        }
    }
}
