package io.cleave.lab.command;

import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.StandingCluster;
import io.cleave.lab.os.LabException;
import io.cleave.lab.soak.Soak;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows whether a cluster that is left running stops growing. */
@Command(
        name = "soak",
        description =
                "Run load, splits and merges with a short retention, and print disk, memory and store size as CSV.",
        footer = {"%nExample:", "  cleave lab soak --dir lab-runs/soak --for 1h --retention 2m"})
final class SoakCommand extends PlainCommand {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "For the servers' data and logs.")
    Path folder;

    @Option(names = "--for", defaultValue = "1h", description = "How long to run (default: ${DEFAULT-VALUE}).")
    String length;

    @Option(
            names = "--retention",
            defaultValue = "2m",
            description = "How long records are kept (default: ${DEFAULT-VALUE}).")
    String retention;

    @Option(names = "--rate", defaultValue = "2000", description = "Appends a second (default: ${DEFAULT-VALUE}).")
    int rate;

    @Override
    int run() throws InterruptedException {
        Duration lasting = duration("--for", length);
        Duration kept = duration("--retention", retention);
        if (StandingCluster.holdsData(folder)) {
            throw new LabException(folder + " holds a cluster's data, which a soak would delete; give another folder");
        }
        ClusterSpec spec = ClusterSpec.ofNodes(4)
                .withRelief(true)
                .withMachines(4)
                .with(Setting.RETENTION, retention)
                .with(Setting.HISTORY, "256");
        try (LocalCluster cluster = LocalCluster.start(folder, spec)) {
            return new Soak(cluster, lasting, kept, System.out).run(rate) ? 0 : 1;
        }
    }
}
