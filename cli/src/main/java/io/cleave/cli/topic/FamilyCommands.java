package io.cleave.cli.topic;

import io.cleave.cli.terminal.Terminal;
import io.cleave.core.table.Family;
import io.cleave.server.admin.api.FamilyView;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "family",
        description =
                "Sets up prefixes with very many topics: their retention, and how Kafka's clients list, write and read them.",
        subcommands = FamilyAddCommand.class)
public final class FamilyCommands {
    @Command(name = "list", description = "Lists the families.")
    void list(@Mixin Terminal terminal) {
        terminal.show(terminal.connect().families(), FamilyCommands::describe);
    }

    @Command(
            name = "remove",
            description =
                    "Removes a declaration. The topics stay, are listed again, and lose the family's settings. A feed gets no further records.")
    void remove(
            @Parameters(paramLabel = "PREFIX", description = "As it was declared.") String prefix,
            @Option(names = "--yes", description = "Accept that a shorter retention deletes records.") boolean yes,
            @Mixin Terminal terminal) {
        terminal.show(terminal.connect().removeFamily(prefix, yes), FamilyCommands::describe);
    }

    static String describe(List<FamilyView> families) {
        if (families.isEmpty()) {
            return "No family is declared, so Kafka's list of all topics leaves none out.";
        }
        return families.stream().map(FamilyCommands::describeOne).collect(Collectors.joining("\n"));
    }

    private static String describeOne(FamilyView family) {
        return family.prefix()
                + (family.unlisted()
                        ? "\n  Kafka's list of all topics leaves its members out, so pattern subscriptions don't find them."
                        : "")
                + (family.feedId() == null
                        ? ""
                        : "\n  Its members' records are copied to %s.".formatted(Family.feedName(family.prefix())))
                + describeTime("Its members keep their records", family.retentionMs())
                + describeTime(
                        "After its carrier, its members keep their records at least", family.carrierRetentionMs())
                + describeTime("A member is deleted when it has been empty", family.deleteEmptyAfterMs());
    }

    private static String describeTime(String sentence, @Nullable Long timeMs) {
        if (timeMs == null) {
            return "";
        }
        return "\n  %s %s."
                .formatted(
                        sentence,
                        Family.Members.describe(timeMs == FamilyView.FOR_EVER ? Family.Members.FOR_EVER : timeMs));
    }
}
