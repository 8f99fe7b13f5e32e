package io.cleave.lab.command;

import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.StandingCluster;
import io.cleave.lab.os.LabException;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts a cluster that outlives the command. */
@Command(
        name = "up",
        description =
                "Start a cluster on this machine, with Kafka on localhost:9092 and the admin API on localhost:9640. The same folder brings the same data back.",
        footer = {"%nExample:", "  cleave up --dir /tmp/cleave --nodes 6"})
public final class UpCommand extends PlainCommand {
    private static final int DEFAULT_NODES = 4;
    private static final int DEFAULT_PARTITIONS = 16;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where it keeps everything.")
    Path folder;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "At least 3. More than the cluster has adds nodes to it. Default: " + DEFAULT_NODES + ".")
    @Nullable
    Integer nodes;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "For a new cluster. Default: " + DEFAULT_PARTITIONS + ".")
    @Nullable
    Integer partitions;

    @Option(names = "--secure", description = "For a new cluster: TLS and tokens on every port, with keys in DIR/keys.")
    boolean secure;

    @Option(
            names = "--gateway",
            description =
                    "Puts a gateway on localhost:9092, in place of the first node. The cluster keeps it from then on.")
    boolean gateway;

    @Mixin
    ObjectStoreOptions objects;

    @Mixin
    EngineOption engine;

    @Override
    int run() throws IOException {
        int nodeCount = Objects.requireNonNullElse(nodes, DEFAULT_NODES);
        int partitionCount = Objects.requireNonNullElse(partitions, DEFAULT_PARTITIONS);
        if (nodeCount < 3 || partitionCount < 1) {
            throw new LabException(
                    "--nodes must be at least 3, for three copies of each append, and --partitions at least 1");
        }
        Map<Setting, String> objectStore = objects.settings();
        try (StandingCluster cluster = new StandingCluster(folder)) {
            cluster.forgetUnstartedFounding();
            if (StandingCluster.exists(folder)) {
                if (nodes != null) {
                    cluster.grow(nodes);
                }
                warnIfIgnored("--nodes", nodes, cluster.nodes());
                warnIfIgnored("--partitions", partitions, cluster.partitions());
                if (secure && !cluster.isSecure()) {
                    throw new LabException("the cluster in " + folder + " was founded without --secure");
                }
                if (engine.given().orElse(cluster.engine()) != cluster.engine()) {
                    throw new LabException("the cluster in %s was founded with --engine %s"
                            .formatted(folder, cluster.engine().key()));
                }
                if (gateway) {
                    cluster.addGateway();
                }
                cluster.giveToNodes(objectStore);
                cluster.resume();
            } else {
                ClusterSpec spec = engine.applyTo(ClusterSpec.ofNodes(nodeCount))
                        .withRelief(true)
                        .withMachines(nodeCount)
                        .withCoordinators(2)
                        .withPartitions(partitionCount);
                for (Map.Entry<Setting, String> each : objectStore.entrySet()) {
                    spec = spec.with(each.getKey(), each.getValue());
                }
                cluster.found(secure ? spec.securedBy(cluster.keys().path()) : spec, gateway);
            }
            System.out.printf(
                    """
                    Cleave is serving, with %d nodes.
                      Kafka               localhost:%d%s
                      admin API, console  %s://localhost:%d
                      to stop it          cleave down --dir %s
                    """,
                    cluster.nodes(),
                    StandingCluster.KAFKA_PORT,
                    cluster.hasGateway() ? ", through a gateway" : "",
                    cluster.isSecure() ? "https" : "http",
                    StandingCluster.ADMIN_PORT,
                    folder);
            if (cluster.isSecure()) {
                System.out.printf("""
                        It is secure. For kcat add -F %1$s/client.kcat, and for the cleave command:
                          export CLEAVE_CA=%1$s/ca.pem CLEAVE_TOKEN_FILE=%1$s/operator.token CLEAVE_CLIENT_TOKEN_FILE=%1$s/client.token
                        """, cluster.keys().path());
            }
        }
        return 0;
    }

    private void warnIfIgnored(String option, @Nullable Integer asked, int founded) {
        if (asked != null && asked != founded) {
            System.err.printf("cleave: %s %d is ignored: the cluster in %s has %d%n", option, asked, folder, founded);
        }
    }
}
