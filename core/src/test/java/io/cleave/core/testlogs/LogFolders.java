package io.cleave.core.testlogs;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.io.TempDirFactory;

/** The folders in which a test's servers may write logs. JUnit makes every {@code @TempDir} here, so all are known. */
public final class LogFolders implements TempDirFactory {
    private static final Namespace NAMESPACE = Namespace.create(LogFolders.class);

    /** Not every {@code *.log}: a bookie's files of entries end that way too. */
    private static final Set<String> LOG_NAMES = Set.of("server.log", "gateway.log");

    /** A program that a test runs writes its verdict into a file of this name, for the test's failure to quote. */
    public static final String FINDINGS = "findings.txt";

    private record Folders(List<Path> paths) {}

    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
        Path folder = Files.createTempDirectory("junit-");
        add(context, folder);
        return folder;
    }

    /** For a folder that isn't a {@code @TempDir}. */
    public static void add(ExtensionContext context, Path folder) {
        ownedBy(context).add(folder);
    }

    /** Reads the logs in the folders of a test and of its class. The keys are their paths. */
    static Map<String, LogDigest> digests(ExtensionContext context) throws IOException {
        Map<String, LogDigest> digests = new TreeMap<>();
        for (Path log : filesOf(context, LOG_NAMES)) {
            digests.put(log.toString(), digestOf(log));
        }
        return digests;
    }

    static String findings(ExtensionContext context) throws IOException {
        StringBuilder findings = new StringBuilder();
        for (Path file : filesOf(context, Set.of(FINDINGS))) {
            findings.append(Files.readString(file));
        }
        return findings.toString();
    }

    private static List<Path> filesOf(ExtensionContext context, Set<String> names) throws IOException {
        List<Path> files = new ArrayList<>();
        for (ExtensionContext owner = context;
                owner != null;
                owner = owner.getParent().orElse(null)) {
            for (Path folder : ownedBy(owner)) {
                files.addAll(filesUnder(folder, names));
            }
        }
        return files;
    }

    /** The key is the context's own, or a test would inherit its class's list and add to that. */
    private static List<Path> ownedBy(ExtensionContext context) {
        return context.getStore(NAMESPACE)
                .getOrComputeIfAbsent(context.getUniqueId(), id -> new Folders(new ArrayList<>()), Folders.class)
                .paths();
    }

    private static List<Path> filesUnder(Path folder, Set<String> names) throws IOException {
        List<Path> files = new ArrayList<>();
        Files.walkFileTree(folder, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (names.contains(file.getFileName().toString())) {
                    files.add(file);
                }
                return FileVisitResult.CONTINUE;
            }

            /** The servers may still be running, and deleting files. */
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException gone) {
                return FileVisitResult.CONTINUE;
            }
        });
        return files;
    }

    private static LogDigest digestOf(Path log) throws IOException {
        LogDigest digest = new LogDigest();
        // Any bytes are valid in this encoding, and a killed server may have written half a character.
        try (Stream<String> lines = Files.lines(log, StandardCharsets.ISO_8859_1)) {
            lines.forEach(digest::add);
        }
        return digest;
    }
}
