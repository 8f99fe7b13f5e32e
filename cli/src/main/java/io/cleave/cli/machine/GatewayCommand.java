package io.cleave.cli.machine;

import io.cleave.cli.terminal.ExitCodes;
import io.cleave.core.ring.Address;
import io.cleave.gateway.GatewayMain;
import io.cleave.gateway.GatewayOptions;
import io.cleave.server.config.Config;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.security.Keys;
import io.cleave.server.util.ConfigException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "gateway",
        description = {
            "Runs a gateway: a process that Kafka clients use as their cluster, and that follows splits and failovers for them.",
            "It stores nothing. Run one beside each application, or several as a tier."
        },
        footer = "%nExample:%n  cleave gateway --bootstrap cleave-1:9092,cleave-2:9092")
public final class GatewayCommand implements Callable<Integer> {
    /** Not a server's, since a gateway may share its machine with one. */
    private static final int METRICS_PORT = 9651;

    @Option(
            names = "--bootstrap",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The Kafka addresses of a few nodes.")
    private List<String> bootstrap;

    @Option(
            names = "--listen",
            defaultValue = "127.0.0.1:9092",
            paramLabel = "HOST:PORT",
            description = "Where it takes clients. Default: ${DEFAULT-VALUE}.")
    private String listen;

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "Where clients are told to find it. Default: where it listens.")
    private @Nullable String advertise;

    @Option(
            names = "--metrics",
            paramLabel = "HOST:PORT",
            description = "Where it serves /metrics, /livez and /readyz. Default: port " + METRICS_PORT
                    + " of the host that it listens on.")
    private @Nullable String metrics;

    @Option(
            names = "--security-dir",
            paramLabel = "DIR",
            description =
                    "For a secure cluster: the folder that 'cleave keys add-gateway' made for the advertised host.")
    private @Nullable Path securityDir;

    @Option(
            names = "--identities",
            paramLabel = "FILE",
            description = "A server's configuration, of which it takes the settings that begin with clients. or oauth.")
    private @Nullable Path identities;

    @Option(
            names = "--insecure",
            description = "Lets it listen beyond loopback without --security-dir, open to anybody who can reach it.")
    private boolean insecure;

    /**
     * It is off because it leaves one thread and 2,048 connections, which is too few for a shared tier. Turn it on for a
     * gateway beside one application. journal/gateway.md has its memory under a flood.
     */
    @Option(names = "--small", description = "Holds less for its clients, so that a heap of 256 MB is enough.")
    private boolean small;

    @Override
    public Integer call() throws InterruptedException {
        GatewayMain.run(
                new GatewayOptions(
                        bootstrap.stream().map(GatewayCommand::address).toList(),
                        address(listen),
                        address(advertise == null ? listen : advertise),
                        Optional.ofNullable(securityDir).map(Keys::new),
                        Limits.ofThisMachine(small),
                        Config.readIdentities(Optional.ofNullable(identities), System.getenv())),
                metrics == null ? new Address(address(listen).host(), METRICS_PORT) : address(metrics),
                insecure);
        return ExitCodes.OK;
    }

    private static Address address(String text) {
        try {
            return Address.parse(text).withoutBrackets();
        } catch (IllegalArgumentException e) {
            throw new ConfigException(String.valueOf(e.getMessage()));
        }
    }
}
