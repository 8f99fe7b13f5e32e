package io.cleave.lab.docs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.cli.Cleave;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.Model.CommandSpec;

/** Every {@code cleave} command that the documents quote exists, and has the options that they give it. */
class ManualCommandsTest {
    /** In a code span or at the start of a block's line, up to a comment or the shell's next word. */
    private static final Pattern QUOTED = Pattern.compile("(?m)(?:`|^ {4,})(?:\\./)?cleave ([a-z][^`#|;<>\\n]*)");

    private final CommandSpec cleave = Cleave.commandLine().getCommandSpec();

    @Test
    void everyQuotedCommandAndOptionExists() throws IOException {
        List<String> quoted = new ArrayList<>(commandsIn(Path.of("../README.md")));
        try (Stream<Path> files = Files.walk(Path.of("../docs"))) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                quoted.addAll(commandsIn(page));
            }
        }

        assertThat(quoted).contains("status").filteredOn(line -> !exists(line)).isEmpty();
    }

    @Test
    void aMissingCommandOrOptionIsNoticed() {
        assertThat(List.of("history", "ring past", "split start busiest --dry")).noneMatch(this::exists);
    }

    private static List<String> commandsIn(Path page) throws IOException {
        return QUOTED.matcher(Files.readString(page).replace("\\\n", ""))
                .results()
                .map(match -> match.group(1).strip())
                .toList();
    }

    private boolean exists(String line) {
        CommandSpec command = cleave;
        for (String word : line.split("\\s+", 0)) {
            if (word.startsWith("--")) {
                if (command.findOption(word.split("=", 2)[0]) == null) {
                    return false;
                }
            } else if (command.subcommands().containsKey(word)) {
                command = command.subcommands().get(word).getCommandSpec();
            } else if (!command.subcommands().isEmpty()) {
                return false;
            }
        }
        return true;
    }
}
