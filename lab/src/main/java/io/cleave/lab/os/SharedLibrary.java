package io.cleave.lab.os;

import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.rocksdb.util.Environment;

/**
 * The bookies' native library, unpacked once beside the lab's own code. Left to itself, each node would write its own
 * 15 MB at every start, and keep its own copy in memory.
 */
public final class SharedLibrary {
    private static final List<String> JVM_OPTIONS = unpack();

    private SharedLibrary() {}

    /** Empty if the lab is installed where it can't write. */
    public static List<String> jvmOptions() {
        return JVM_OPTIONS;
    }

    private static List<String> unpack() {
        String name = Environment.getJniLibraryFileName("rocksdb");
        URL packed = Environment.class.getResource("/" + name);
        if (packed == null) {
            return List.of();
        }
        try {
            Path code = Path.of(SharedLibrary.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
            // The size tells one version of the library from the next.
            Path folder = Files.createDirectories(
                    code.resolveSibling("native-" + packed.openConnection().getContentLengthLong()));
            if (Files.notExists(folder.resolve(name))) {
                Path partial = folder.resolve(ProcessHandle.current().pid() + ".partial");
                try (InputStream in = packed.openStream()) {
                    Files.copy(in, partial, StandardCopyOption.REPLACE_EXISTING);
                }
                Files.move(partial, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            }
            return List.of("-Djava.library.path=" + folder);
        } catch (IOException | URISyntaxException readOnly) {
            return List.of();
        }
    }
}
