package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.Needs;
import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The programs in {@code interop/python}. */
final class Python {
    private Python() {}

    /** Returns the lines that it prints, and fails with its errors if it does. */
    static List<String> run(String program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(Needs.PYTHON, "-B", Needs.interop() + "/python/" + program));
        command.addAll(List.of(arguments));
        Path errors = Files.createTempFile(program, ".errors");
        try {
            Process process = Programs.startTied(new ProcessBuilder(command).redirectError(errors.toFile()));
            List<String> lines = process.inputReader().lines().toList();
            assertThat(Programs.exitCodeOf(process))
                    .as("%s, which said %s", command, Files.readString(errors))
                    .isZero();
            return lines;
        } finally {
            Files.delete(errors);
        }
    }
}
