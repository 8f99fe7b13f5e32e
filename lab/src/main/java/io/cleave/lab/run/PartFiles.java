package io.cleave.lab.run;

import io.cleave.core.bytes.Codec;
import io.cleave.core.bytes.MalformedException;
import io.cleave.lab.os.LabException;
import io.cleave.server.Disk;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Keeps a record in a compressed file that is always whole, also after a power loss. */
final class PartFiles {
    private PartFiles() {}

    static <T> void write(Path file, Class<T> type, T value) throws IOException {
        Path folder = Files.createDirectories(file.toAbsolutePath().getParent());
        Path draft = folder.resolve(file.getFileName() + ".draft");
        try (OutputStream out = new GZIPOutputStream(new FileOutputStream(draft.toFile()), 1 << 16)) {
            out.write(Codec.encode(type, value));
        }
        Disk.replace(file, draft);
    }

    static <T> T read(Path file, Class<T> type) {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            return Codec.decode(type, in.readAllBytes());
        } catch (IOException | MalformedException e) {
            throw new LabException("can't read " + file + ": " + e);
        }
    }
}
