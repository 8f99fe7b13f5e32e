package io.cleave.server.loss;

import io.cleave.server.util.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each report as a text in {@code data.dir/losses}, which stands until an operator deletes it. An empty file in
 * {@code reported} below it keeps the same report from being made again.
 */
public final class LossFolder implements Losses {
    private static final Logger LOG = LoggerFactory.getLogger(LossFolder.class);
    private static final String ENDING = ".txt";

    private final Path folder;

    public LossFolder(Path dataDir) {
        folder = dataDir.resolve("losses");
    }

    @Override
    public boolean report(String subject, String text) throws IOException {
        Path report = folder.resolve(subject + ENDING);
        Path reported = folder.resolve("reported").resolve(subject);
        if (!Files.exists(reported)) {
            LOG.error("acknowledged records may be lost: {}", text);
            Files.createDirectories(folder.resolve("reported"));
            Disk.replace(
                    report, Files.writeString(folder.resolve(subject + ".new"), Instant.now() + " " + text + "\n"));
            Files.createFile(reported);
        }
        return Files.exists(report);
    }

    /** How many reports stand. */
    public int count() throws IOException {
        if (Files.notExists(folder)) {
            return 0;
        }
        try (Stream<Path> files = Files.list(folder)) {
            return (int) files.filter(file -> file.toString().endsWith(ENDING)).count();
        }
    }
}
