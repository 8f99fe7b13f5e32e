package io.cleave.cli.topic;

import io.cleave.cli.terminal.Terminal;
import io.cleave.server.admin.api.FamilyView;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "family",
        description = "Declares prefixes with so many topics that Kafka's clients shouldn't list them.")
public final class FamilyCommands {
    @Command(name = "list", description = "Lists the families.")
    void list(@Mixin Terminal terminal) {
        terminal.show(terminal.connect().families(), FamilyCommands::describe);
    }

    @Command(
            name = "add",
            description = "Declares the topics under a prefix a family.",
            footer = "%nExample:%n  cleave family add shipment. --unlisted")
    void add(
            @Parameters(paramLabel = "PREFIX", description = "The start of its members' names.") String prefix,
            @Option(
                            names = "--unlisted",
                            required = true,
                            description =
                                    "Leave its members out of Kafka's list of all topics. Pattern subscriptions, MirrorMaker and"
                                            + " kafka-topics then no longer find them. Clients that name them still do.")
                    boolean unlisted,
            @Mixin Terminal terminal) {
        terminal.show(terminal.connect().addFamily(new FamilyView(prefix, unlisted)), FamilyCommands::describe);
    }

    @Command(name = "remove", description = "Removes a declaration. The topics stay, and are listed again.")
    void remove(
            @Parameters(paramLabel = "PREFIX", description = "As it was declared.") String prefix,
            @Mixin Terminal terminal) {
        terminal.show(terminal.connect().removeFamily(prefix), FamilyCommands::describe);
    }

    private static String describe(List<FamilyView> families) {
        if (families.isEmpty()) {
            return "No family is declared, so Kafka's list of all topics leaves none out.";
        }
        return families.stream()
                .map(FamilyView::prefix)
                .collect(Collectors.joining(
                        "\n  ",
                        "Kafka's list of all topics leaves out those under these prefixes, so pattern subscriptions don't find them:\n  ",
                        ""));
    }
}
