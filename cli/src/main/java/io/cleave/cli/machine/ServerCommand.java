package io.cleave.cli.machine;

import io.cleave.cli.terminal.ExitCodes;
import io.cleave.server.ServerMain;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "server",
        description = "Runs one process of a cluster, with the roles that its configuration gives it.",
        footer = "%nExample:%n  cleave server --config /etc/cleave.properties")
public final class ServerCommand implements Callable<Integer> {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "A properties file. Variables such as CLEAVE_CONF_NODE_ID override it, or take its place.")
    private @Nullable String config;

    @Option(
            names = "--found",
            description =
                    "Only for the very first start of a new cluster: lets store members vote with empty disks, and a coordinator seed the ring without cluster.peers.")
    private boolean found;

    @Option(
            names = "--insecure",
            description = "Lets it listen beyond loopback without security.dir, open to anybody who can reach it.")
    private boolean insecure;

    @Override
    public Integer call() throws InterruptedException {
        List<String> arguments = new ArrayList<>();
        if (config != null) {
            arguments.add(config);
        }
        if (found) {
            arguments.add("--found");
        }
        if (insecure) {
            arguments.add("--insecure");
        }
        ServerMain.main(arguments.toArray(String[]::new));
        return ExitCodes.OK;
    }
}
