package io.cleave.cli;

import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code cleave} command. */
@Command(name = "cleave", mixinStandardHelpOptions = true)
public final class Cleave {
    private Cleave() {}

    public static void main(String[] args) {
        CommandLine cleave = new CommandLine(new Cleave());
        ServiceLoader.load(ExtraCommand.class).forEach(cleave::addSubcommand);
        System.exit(cleave.execute(args));
    }
}
