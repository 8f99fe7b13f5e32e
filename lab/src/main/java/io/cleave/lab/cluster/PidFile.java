package io.cleave.lab.cluster;

import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Remembers, in a folder, the process that works there, so that a later command can find it. */
public record PidFile(Path folder) {
    public void write(long pid) throws IOException {
        Files.writeString(file(), pid + "\n");
    }

    /** Starts a process that outlives this one. A Ctrl-C waits until its id is written, or nothing could find it again. */
    Process startDetached(ProcessBuilder command) throws IOException {
        CompletableFuture<Void> written = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(written::join));
        try {
            Process process = Programs.startDetached(command);
            write(process.pid());
            return process;
        } finally {
            written.complete(null);
        }
    }

    /** Ids are reused, so a process counts only if its arguments name the folder or a file in it. */
    public Optional<ProcessHandle> process() {
        try {
            Path real = folder.toRealPath();
            return ProcessHandle.of(Long.parseLong(Files.readString(file()).strip()))
                    .filter(process -> Arrays.stream(process.info().arguments().orElse(new String[0]))
                            .anyMatch(argument -> (argument.replaceFirst("^@", "") + "/").startsWith(real + "/")));
        } catch (IOException | NumberFormatException none) {
            return Optional.empty();
        }
    }

    private Path file() {
        return folder.resolve("pid");
    }
}
