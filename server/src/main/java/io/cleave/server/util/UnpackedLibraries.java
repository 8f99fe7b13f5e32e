package io.cleave.server.util;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * RocksDB, Snappy and LZ4 unpack their native code into the temporary folder, under a new name in each process, and delete
 * it only at a clean exit. A library that has been loaded no longer needs its file.
 */
public final class UnpackedLibraries {
    private static final Logger LOG = LoggerFactory.getLogger(UnpackedLibraries.class);
    private static final Path MAPPED_FILES = Path.of("/proc/self/maps");
    private static final Pattern UNPACKED =
            Pattern.compile(" (/.*/(librocksdbjni\\d+|liblz4-java-\\d+|snappy-[^/]*-libsnappyjava)\\.so)$");

    private UnpackedLibraries() {}

    /** Deletes the files that this process has unpacked and loaded so far. It does nothing on other systems than Linux. */
    public static synchronized void deleteFiles() {
        if (!Files.isReadable(MAPPED_FILES)) {
            return;
        }
        try {
            Path temporary = Path.of(System.getProperty("java.io.tmpdir")).toRealPath();
            for (String line : Files.readAllLines(MAPPED_FILES, StandardCharsets.ISO_8859_1)) {
                Matcher library = UNPACKED.matcher(line);
                if (library.find() && library.group(1).startsWith(temporary + "/")) {
                    Files.deleteIfExists(Path.of(library.group(1)));
                    Files.deleteIfExists(Path.of(library.group(1) + ".lck"));
                }
            }
        } catch (IOException e) {
            LOG.info("an unpacked library stays in the temporary folder until this process exits: {}", e.toString());
        }
    }
}
