package io.cleave.lab.command;

import io.cleave.cli.ExtraCommand;
import picocli.CommandLine.Command;

/** The parent of the lab's own commands. */
@Command(
        name = "lab",
        mixinStandardHelpOptions = true,
        description = "Run workloads against a local cluster, with faults, and check every append.",
        subcommands = RunCommand.class)
public final class LabCommand implements ExtraCommand {}
