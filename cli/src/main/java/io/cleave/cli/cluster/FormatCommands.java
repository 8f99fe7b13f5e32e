package io.cleave.cli.cluster;

import io.cleave.cli.terminal.Columns;
import io.cleave.cli.terminal.Terminal;
import io.cleave.core.coordinator.state.FormatSupport;
import io.cleave.server.admin.api.FormatView;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "format",
        description = "Shows and raises the format level, which ends an upgrade. See docs/operating/upgrading.md.")
public final class FormatCommands {
    @Command(name = "show", description = "Shows the level that the cluster writes, and who can read which level.")
    void show(@Mixin Terminal terminal) {
        terminal.show(terminal.connect().format(), FormatCommands::describe);
    }

    @Command(
            name = "raise",
            description = "Lets the cluster write a newer version's formats. Older versions can then no longer run.",
            footer = "%nIt is refused until every node and coordinator can read the level, and it can't be undone."
                    + "%n%nExample:%n  cleave format raise 4")
    void raise(@Parameters(paramLabel = "LEVEL") int level, @Mixin Terminal terminal) {
        terminal.show(terminal.connect().raiseFormatLevel(level), FormatCommands::describe);
    }

    static String summary(FormatView format) {
        String level = "level " + format.level();
        if (format.readableByAll() > format.level()) {
            return "%s; all can read level %d, and 'cleave format raise %2$d' ends the upgrade"
                    .formatted(level, format.readableByAll());
        }
        return format.processes().size() > 1
                ? "%s; versions are mixed, and %s can read only up to level %d"
                        .formatted(level, format.processes().get(0).describe(), format.readableByAll())
                : level;
    }

    private static String describe(FormatView format) {
        return "The cluster writes format " + summary(format) + ".\n\n"
                + new Columns<FormatSupport>()
                        .text("READS UP TO", FormatSupport::newestLevel)
                        .text("PROCESSES", FormatSupport::describe)
                        .of(format.processes());
    }
}
