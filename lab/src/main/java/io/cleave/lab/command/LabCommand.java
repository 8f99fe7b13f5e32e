package io.cleave.lab.command;

import io.cleave.cli.ExtraCommand;
import picocli.CommandLine.Command;

/** The parent of the lab's own commands. */
@Command(
        name = "lab",
        mixinStandardHelpOptions = true,
        description = "Run workloads on one machine or several, with faults, and check every append.",
        subcommands = {RunCommand.class, PartCommand.class, CheckCommand.class, SoakCommand.class})
public final class LabCommand implements ExtraCommand {}
