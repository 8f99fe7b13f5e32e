package io.cleave.cli;

import io.cleave.server.admin.api.AdminException;
import io.cleave.server.config.ConfigException;
import java.util.ServiceLoader;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code cleave} command. */
@Command(
        name = "cleave",
        version = "Cleave 0.1.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        usageHelpAutoWidth = true,
        description = "A replicated message log whose partitions split while they stay live.",
        subcommands = {
            StatusCommand.class,
            TopCommand.class,
            SplitCommands.class,
            PartitionCommands.class,
            PolicyCommands.class,
            NodeCommands.class,
            TopicCommands.class,
            RingCommands.class,
            KeysCommands.class,
            TableCommands.class,
            ServerCommand.class
        })
public final class Cleave {
    private static final String[] FOOTER = """

            When a partition is hot:
              cleave top                             find it
              cleave split start busiest --dry-run   see what a split would do
              cleave split start busiest --wait      do it

            Exit codes:
               0  done
               1  refused, or the split was aborted
               2  the command line is wrong
               4  no lease holder answered in time
              10  status: serving, but something is wrong
              11  status: some partitions aren't being served""".split("\n");

    private Cleave() {}

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    public static CommandLine commandLine() {
        CommandLine cleave = new CommandLine(new Cleave());
        ServiceLoader.load(ExtraCommand.class).forEach(cleave::addSubcommand);
        CommandLine completion = new CommandLine(new AutoComplete.GenerateCompletion());
        completion
                .getCommandSpec()
                .usageMessage()
                .description("Prints completion for bash and zsh: source <(cleave completion)");
        cleave.addSubcommand("completion", completion);
        cleave.getCommandSpec().usageMessage().footer(FOOTER);
        return cleave.setCaseInsensitiveEnumValuesAllowed(true).setExecutionExceptionHandler(Cleave::explain);
    }

    private static int explain(Exception failure, CommandLine command, CommandLine.ParseResult parsed)
            throws Exception {
        if (failure instanceof AdminException || failure instanceof ConfigException) {
            command.getErr().println("cleave: " + Terminal.printable(String.valueOf(failure.getMessage())));
            if (failure instanceof AdminException admin) {
                return admin.isRefusal() ? ExitCodes.REFUSED : ExitCodes.UNREACHABLE;
            }
            return CommandLine.ExitCode.USAGE;
        }
        throw failure;
    }
}
