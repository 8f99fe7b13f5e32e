package io.cleave.server.util;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

    /** Where Netty, Snappy, Zstandard and JNA unpack. LZ4 has no such property, and does without its native code if it must. */
    private static final List<String> FOLDER_PROPERTIES =
            List.of("io.netty.native.workdir", "org.xerial.snappy.tempdir", "ZstdTempFolder", "jna.tmpdir");

    private static @Nullable Path elsewhere;

    private UnpackedLibraries() {}

    /**
     * Has the libraries unpacked in the first of these folders that allows execution, or else in the user's cache, if the
     * temporary folder doesn't. Call it before any is loaded.
     */
    public static synchronized void avoidNoexec(Path... preferred) {
        if (allowsExecution(temporaryFolder())) {
            return;
        }
        Path cache = Path.of(System.getProperty("user.home"), ".cache", "cleave");
        Path chosen = Stream.concat(Stream.of(preferred), Stream.of(cache).filter(Path::isAbsolute))
                .filter(UnpackedLibraries::allowsExecution)
                .findFirst()
                .orElse(null);
        if (chosen == null) {
            LOG.warn(
                    "native libraries can't be loaded from {}, nor from data.dir or {}. Name a folder that is writable and"
                            + " isn't mounted noexec with CLEAVE_JAVA_OPTS=-Djava.io.tmpdir=FOLDER",
                    temporaryFolder(),
                    cache);
        } else {
            elsewhere = chosen.toAbsolutePath();
            FOLDER_PROPERTIES.forEach(property -> System.getProperties()
                    .putIfAbsent(property, chosen.toAbsolutePath().toString()));
        }
    }

    /** The folder that is used in place of the temporary one, if any. */
    public static synchronized Optional<Path> elsewhere() {
        return Optional.ofNullable(elsewhere);
    }

    /** Deletes the files that this process has unpacked and loaded so far. It does nothing on other systems than Linux. */
    public static synchronized void deleteFiles() {
        if (!Files.isReadable(MAPPED_FILES)) {
            return;
        }
        try {
            Path temporary = elsewhere().orElse(temporaryFolder()).toRealPath();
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

    private static Path temporaryFolder() {
        return Path.of(System.getProperty("java.io.tmpdir"));
    }

    private static boolean allowsExecution(Path folder) {
        try {
            File probe = Files.createTempFile(Files.createDirectories(folder), "cleave", "")
                    .toFile();
            boolean allowed = probe.setExecutable(true) && probe.canExecute();
            Files.delete(probe.toPath());
            return allowed;
        } catch (IOException unwritable) {
            return false;
        }
    }
}
