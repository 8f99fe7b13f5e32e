package io.cleave.lab.docs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.cli.Cleave;
import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.cli.terminal.Terminal;
import io.cleave.core.Examples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgGroupSpec;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Generates docs/reference/commands.md from the commands' own help, and fails if the checked-in page differs. */
class CommandsReferenceTest {
    private static final Path PAGE = Path.of("../docs/reference/commands.md");
    private static final String INTRODUCTION = """
            # Commands

            <!-- Generated from the commands' help. Run formats/regenerate after changing that. -->

            These are all the subcommands of `cleave`. Each also takes `--help`. [The runbook](../operating/operations.md) says when to use which.
            """;

    /** Options that many commands take are listed once. The larger set comes first, since it includes the other. */
    private static final List<SharedOptions> SHARED = List.of(
            new SharedOptions("Kafka", rowsOf(CommandSpec.forAnnotatedObject(new KafkaAccess()))),
            new SharedOptions("admin", rowsOf(CommandSpec.forAnnotatedObject(new Terminal()))));

    private record SharedOptions(String name, List<String> rows) {}

    private final StringBuilder page = new StringBuilder(INTRODUCTION);

    @Test
    void thePageListsEveryCommandAndOption() throws IOException {
        CommandSpec cleave = Cleave.commandLine().getCommandSpec();
        page.append("\n| command | what it does |\n| --- | --- |\n");
        for (CommandSpec command : subcommandsOf(cleave)) {
            page.append("| [`%s`](#cleave-%s) | %s |\n"
                    .formatted(command.name(), command.name(), cell(descriptionOf(command))));
        }
        addFooter(cleave);
        for (SharedOptions shared : SHARED) {
            page.append("\n## The %s options\n".formatted(shared.name()));
            addTable(shared.rows());
        }
        subcommandsOf(cleave).forEach(command -> addCommand(command, "##"));
        if (Examples.isRegenerating()) {
            Files.writeString(PAGE, page);
        }

        assertThat(PAGE).as("run formats/regenerate").hasContent(page.toString());
    }

    private void addCommand(CommandSpec command, String level) {
        page.append("\n%s %s\n\n%s\n".formatted(level, command.qualifiedName(), escaped(descriptionOf(command))));
        List<String> rows = new ArrayList<>(rowsOf(command));
        for (SharedOptions shared : SHARED) {
            if (rows.containsAll(shared.rows())) {
                rows.removeAll(shared.rows());
                page.append("It takes [the %s options](#the-%s-options).\n"
                        .formatted(shared.name(), shared.name().toLowerCase(Locale.ROOT)));
            }
        }
        addTable(rows);
        if (!footerOf(command).equals(footerOf(command.parent()))) {
            addFooter(command);
        }
        subcommandsOf(command).forEach(subcommand -> addCommand(subcommand, "###"));
    }

    private void addTable(List<String> rows) {
        if (!rows.isEmpty()) {
            page.append("\n| argument | meaning |\n| --- | --- |\n");
            rows.forEach(page::append);
        }
    }

    private void addFooter(CommandSpec command) {
        if (!footerOf(command).isEmpty()) {
            page.append("\n```text\n").append(footerOf(command)).append("\n```\n");
        }
    }

    // Reflection finds methods and fields in no fixed order, so commands and options are sorted by name.
    private static List<CommandSpec> subcommandsOf(CommandSpec command) {
        return command.subcommands().values().stream()
                .map(CommandLine::getCommandSpec)
                .distinct()
                .sorted(Comparator.comparing(CommandSpec::name))
                .toList();
    }

    private static List<String> rowsOf(CommandSpec command) {
        List<ArgSpec> arguments = new ArrayList<>(command.positionalParameters());
        command.options().stream()
                .filter(option -> !option.hidden() && !option.usageHelp() && !option.versionHelp())
                .sorted(Comparator.comparing(OptionSpec::longestName))
                .forEach(arguments::add);
        return arguments.stream().map(CommandsReferenceTest::rowOf).toList();
    }

    private static String rowOf(ArgSpec argument) {
        String usage = argument.paramLabel() + (argument.isMultiValue() ? "..." : "");
        String meaning = String.join(" ", argument.description());
        if (argument instanceof OptionSpec option) {
            usage = String.join(", ", option.names()) + (option.arity().max() > 0 ? " " + usage : "");
            meaning = needOf(option) + meaning;
        } else if (!argument.required()) {
            usage = "[" + usage + "]";
        }
        return "| `%s` | %s |\n".formatted(usage.replace("|", "\\|"), cell(meaning));
    }

    private static String needOf(OptionSpec option) {
        ArgGroupSpec group = option.group();
        if (group == null || !group.exclusive()) {
            return option.required() ? "Required. " : "";
        }
        List<String> others = group.options().stream()
                .filter(other -> !other.equals(option))
                .map(OptionSpec::longestName)
                .sorted()
                .toList();
        return (group.multiplicity().min() > 0 ? "Give either this or %s. " : "Not with %s. ")
                .formatted(String.join(" or ", others));
    }

    private static String descriptionOf(CommandSpec command) {
        return rendered(command.usageMessage().description()).replace('\n', ' ');
    }

    private static String footerOf(CommandSpec command) {
        return rendered(command.usageMessage().footer());
    }

    private static String rendered(String[] lines) {
        return String.join("\n", lines).replace("%n", "\n").replace("%%", "%").strip();
    }

    private static String cell(String text) {
        return escaped(text).replace("|", "\\|").lines().collect(Collectors.joining(" "));
    }

    private static String escaped(String text) {
        return text.replace("<", "\\<").replace("*", "\\*");
    }
}
