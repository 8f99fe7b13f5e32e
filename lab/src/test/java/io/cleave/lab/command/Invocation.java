package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.cli.Cleave;
import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One run of the {@code cleave} command, in a JVM of its own as a person would run it. */
public record Invocation(int exitCode, String output) {
    static Process start(Path output, String... arguments) {
        return start(List.of(), output, arguments);
    }

    private static Process start(List<String> jvmOptions, Path output, String... arguments) {
        List<String> options = new ArrayList<>(jvmOptions);
        options.add("-XX:+UseZGC");
        return Programs.startTied(new ProcessBuilder(Programs.likeThisJvm(options, Cleave.class, List.of(arguments)))
                .redirectErrorStream(true)
                .redirectOutput(output.toFile()));
    }

    public static Invocation of(String... arguments) throws IOException, InterruptedException {
        return of(List.of(), arguments);
    }

    static Invocation of(List<String> jvmOptions, String... arguments) throws IOException, InterruptedException {
        Path output = Files.createTempFile("cleave-", ".out");
        Process process = start(jvmOptions, output, arguments);
        try {
            assertThat(process.waitFor(10, TimeUnit.MINUTES))
                    .as("ended, after:%n%s", Files.readString(output))
                    .isTrue();
            return new Invocation(process.exitValue(), Files.readString(output));
        } finally {
            process.destroy();
            Files.delete(output);
        }
    }

    public Invocation succeeded() {
        assertThat(exitCode).as("the exit code, after:%n%s", output).isZero();
        return this;
    }

    /** The processes whose command line names something in the folder. */
    static List<ProcessHandle> runningIn(String folder) {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(folder))
                .toList();
    }
}
