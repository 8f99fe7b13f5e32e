package io.cleave.cli;

import io.cleave.cli.cluster.FormatCommands;
import io.cleave.cli.cluster.NodeCommands;
import io.cleave.cli.cluster.RetentionCommands;
import io.cleave.cli.cluster.RingCommands;
import io.cleave.cli.cluster.StatusCommand;
import io.cleave.cli.cluster.TokenCommands;
import io.cleave.cli.cluster.TopCommand;
import io.cleave.cli.group.GroupCommands;
import io.cleave.cli.machine.CommandStart;
import io.cleave.cli.machine.ForkCommand;
import io.cleave.cli.machine.FoundCommand;
import io.cleave.cli.machine.GatewayCommand;
import io.cleave.cli.machine.KeysCommands;
import io.cleave.cli.machine.ServerCommand;
import io.cleave.cli.machine.TableCommands;
import io.cleave.cli.mirror.MirrorCommands;
import io.cleave.cli.split.PartitionCommands;
import io.cleave.cli.split.PolicyCommands;
import io.cleave.cli.split.SplitCommands;
import io.cleave.cli.terminal.ExitCodes;
import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.cli.terminal.Terminal;
import io.cleave.cli.topic.FamilyCommands;
import io.cleave.cli.topic.TopicCommands;
import io.cleave.common.Secrets;
import io.cleave.core.Release;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.process.JvmDefaults;
import io.cleave.server.util.ConfigException;
import java.util.ServiceLoader;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code cleave} command. */
@Command(
        name = "cleave",
        version = "Cleave " + Release.VERSION,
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
            RetentionCommands.class,
            NodeCommands.class,
            TopicCommands.class,
            FamilyCommands.class,
            GroupCommands.class,
            MirrorCommands.class,
            RingCommands.class,
            FormatCommands.class,
            KeysCommands.class,
            TokenCommands.class,
            TableCommands.class,
            ForkCommand.class,
            FoundCommand.class,
            ServerCommand.class,
            GatewayCommand.class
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
               2  the command line is wrong, or a server can't start as it is set up
               4  no lease holder, or no node, answered in time; a change may have been made
              10  status: serving, but something is wrong
              11  status: some partitions aren't being served""".split("\n");

    private static final int REPLACEMENT = 0xFFFD;

    private Cleave() {}

    public static void main(String[] args) {
        JvmDefaults.apply();
        CommandStart.wasWithProcess();
        System.exit(commandLine().execute(args));
    }

    public static CommandLine commandLine() {
        CommandLine cleave = new CommandLine(new Cleave());
        ServiceLoader.load(ExtraCommand.class).forEach(cleave::addSubcommand);
        CommandLine completion = new CommandLine(new AutoComplete.GenerateCompletion());
        completion
                .getCommandSpec()
                .name("completion")
                .usageMessage()
                .description("Prints completion for bash and zsh: source <(cleave completion)");
        cleave.addSubcommand("completion", completion);
        cleave.getCommandSpec().usageMessage().footer(FOOTER);
        CommandLine.IParameterExceptionHandler complain = cleave.getParameterExceptionHandler();
        return cleave.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(
                        (wrong, args) -> complain.handleParseException(withoutSecrets(wrong), args))
                .setExecutionStrategy(Cleave::runUnlessDamaged)
                .setExecutionExceptionHandler(Cleave::explain);
    }

    private static CommandLine.ParameterException withoutSecrets(CommandLine.ParameterException wrong) {
        String hidden = Secrets.hiddenIn(String.valueOf(wrong.getMessage()));
        return hidden.equals(wrong.getMessage())
                ? wrong
                : new CommandLine.ParameterException(wrong.getCommandLine(), hidden);
    }

    /** Java replaces the bytes of an argument that the locale can't decode. */
    private static int runUnlessDamaged(CommandLine.ParseResult parsed) {
        if (parsed.originalArgs().stream().anyMatch(argument -> argument.indexOf(REPLACEMENT) >= 0)) {
            parsed.commandSpec()
                    .commandLine()
                    .getErr()
                    .println(
                            "cleave: an argument has bytes that the locale can't represent. Set LC_ALL=C.UTF-8, or give a record's value on the input.");
            return CommandLine.ExitCode.USAGE;
        }
        return new CommandLine.RunLast().execute(parsed);
    }

    private static int explain(Exception thrown, CommandLine command, CommandLine.ParseResult parsed) throws Exception {
        Exception failure =
                KafkaAccess.explain(thrown).map(Exception.class::cast).orElse(thrown);
        if (failure instanceof AdminException || failure instanceof ConfigException) {
            command.getErr()
                    .println("cleave: " + Terminal.printable(Secrets.hiddenIn(String.valueOf(failure.getMessage()))));
            if (failure instanceof AdminException admin) {
                return admin.isRefusal() ? ExitCodes.REFUSED : ExitCodes.UNREACHABLE;
            }
            return CommandLine.ExitCode.USAGE;
        }
        throw failure;
    }
}
