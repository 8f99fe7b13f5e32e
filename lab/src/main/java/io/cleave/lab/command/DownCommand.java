package io.cleave.lab.command;

import io.cleave.lab.cluster.StandingCluster;
import io.cleave.lab.os.LabException;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stops what {@code up} or {@code demo --keep} left running. */
@Command(
        name = "down",
        description = "Stop the cluster that `cleave up` started in a folder. Its data stays.",
        footer = {"%nExample:", "  cleave down --dir /tmp/cleave"})
public final class DownCommand extends PlainCommand {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The folder that was given to `up`.")
    Path folder;

    @Override
    int run() throws IOException {
        if (!StandingCluster.exists(folder)) {
            throw new LabException("there is no cluster in " + folder);
        }
        try (StandingCluster cluster = new StandingCluster(folder)) {
            System.out.println(cluster.stop() == 0 ? "Nothing was running." : "Cleave has stopped.");
        }
        return 0;
    }
}
