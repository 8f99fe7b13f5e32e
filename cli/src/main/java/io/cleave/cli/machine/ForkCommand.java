package io.cleave.cli.machine;

import io.cleave.cli.terminal.ExitCodes;
import io.cleave.server.config.Config;
import io.cleave.server.log.LogEngine;
import io.cleave.server.peer.ClusterIdentity;
import io.cleave.server.store.StoreLocation;
import io.cleave.server.store.member.StoreFork;
import io.cleave.server.store.verify.SettingsFile;
import io.cleave.server.util.ConfigException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "fork",
        description = "Gives a copy of a stopped server's data folder to a new cluster, which keeps the copy's records."
                + " Run it on every machine of the copy, with the same id. See docs/operating/backup.md.",
        footer = "%nExample:%n  cleave fork --config /etc/cleave/cleave.properties --cluster-id staging-2027-01-05")
public final class ForkCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The copy's properties file, which already names the copy's own store.")
    private Path configFile;

    @Option(
            names = "--cluster-id",
            required = true,
            paramLabel = "ID",
            description = "The new cluster's id, which no cluster has had before.")
    private String clusterId;

    @Override
    public Integer call() {
        if (!clusterId.matches("[\\w-]{1,64}")) {
            throw new ConfigException("--cluster-id is up to 64 letters, digits, hyphens and underscores");
        }
        Config config = Config.read(configFile);
        if (!Files.isDirectory(config.dataDir())) {
            throw new ConfigException("there is no data.dir " + config.dataDir().toAbsolutePath()
                    + "; mount the copy there, or create the folder if this process is to start empty");
        }
        try (ClusterIdentity identity = ClusterIdentity.open(config.dataDir())) {
            if (!identity.isForking()) {
                checkIsACopy(config, identity);
            }
            LogEngine.fork(config, clusterId);
            SettingsFile.fork(config.dataDir(), clusterId);
            identity.fork(clusterId);
            StoreFork.fork(config, clusterId);
        }
        spec.commandLine()
                .getOut()
                .printf(
                        "%s now belongs to cluster %s. Do the same on the other machines, and start them.%n",
                        config.dataDir(), clusterId);
        return ExitCodes.OK;
    }

    private static void checkIsACopy(Config config, ClusterIdentity identity) {
        StoreFork.checkIsACopy(config);
        StoreLocation configured = StoreLocation.of(config);
        if (identity.marks().store().coversMostOf(configured)) {
            throw new ConfigException(("%s was last used with the store that it still names, with %s. This may be the"
                            + " original; a copy needs a store at other addresses")
                    .formatted(config.dataDir(), configured));
        }
    }
}
