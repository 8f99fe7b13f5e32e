package io.cleave.lab.upgrade;

import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.LoopbackHosts;
import io.cleave.lab.os.Programs;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.StatusView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;

/**
 * Servers on data folders that may have been written elsewhere, under other ports. Each is a node, and the first is also
 * the coordinator and the store. Closing it kills them, and keeps their data.
 */
final class FolderCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    private static final String CONFIGURATION = """
            roles=%s
            data.dir=%s
            node.id=%d
            node.machine=%s
            cluster.nodes=%d
            cluster.partitions=4
            cluster.retention=36500d
            coordinator.lease=2s
            coordinator.grace=1s
            store.members=%s
            kafka.port=%d
            peer.port=%d
            bookie.port=%d
            admin.port=%d
            metrics.port=%d
            """;

    private final LoopbackHosts hosts = new LoopbackHosts();
    private final String store = "127.0.0.1:" + hosts.claim("store").firstPort();
    private final Path folder;
    private final Build build;
    private final List<Path> data;
    private final List<Integer> ports;
    private final Map<Integer, Process> running = new HashMap<>();

    /**
     * @param folder for configurations and logs
     * @param data each node's data folder, in order of id
     */
    FolderCluster(Path folder, Build build, List<Path> data) {
        this.folder = folder;
        this.build = build;
        this.data = data;
        ports = data.stream().map(each -> hosts.claim("node").firstPort()).toList();
    }

    void found() throws IOException {
        startAll(List.of("--found"));
    }

    void open() throws IOException {
        for (Path each : data) {
            Files.writeString(each.resolve("store-moved-to"), store);
        }
        startAll(List.of());
    }

    private void startAll(List<String> firstsArguments) throws IOException {
        for (int node = 0; node < data.size(); node++) {
            start(node, node == 0 ? firstsArguments : List.of());
        }
        awaitServing();
    }

    void start(int node) throws IOException {
        start(node, List.of());
    }

    private void start(int node, List<String> arguments) throws IOException {
        Path own = Files.createDirectories(folder.resolve("node-" + node));
        int port = ports.get(node);
        Path config = Files.writeString(
                own.resolve("cleave.properties"),
                CONFIGURATION.formatted(
                        node == 0 ? "node,coordinator,store\nstore.id=1" : "node",
                        data.get(node),
                        node,
                        node == 0 ? "127.0.0.1" : "machine-" + node,
                        data.size(),
                        store,
                        port,
                        port + 1,
                        port + 2,
                        port + 3,
                        port + 4));
        List<String> command = new ArrayList<>(List.of(
                Programs.java(), "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + own));
        command.addAll(build.jvmOptions());
        command.addAll(List.of("io.cleave.cli.Cleave", "server", "--config", config.toString()));
        command.addAll(arguments);
        running.put(
                node,
                Programs.startTied(new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                own.resolve("server.log").toFile()))));
    }

    void kill(int node) {
        Programs.exitCodeOf(Objects.requireNonNull(running.remove(node)).destroyForcibly());
    }

    /** The node hands its partitions over, and writes its bookie's index out. */
    void stop(int node) {
        Process process = Objects.requireNonNull(running.remove(node));
        process.destroy();
        Programs.exitCodeOf(process);
    }

    void killAll() {
        List.copyOf(running.keySet()).forEach(this::kill);
    }

    /** Until exactly the running nodes are live, and serve every partition. */
    void awaitServing() {
        Awaitility.await("the cluster in " + folder + " serves")
                .atMost(TIMEOUT)
                .failFast(
                        "a server has ended by itself",
                        () -> !running.values().stream().allMatch(Process::isAlive))
                .ignoreException(AdminException.class)
                .until(() -> admin(Duration.ofSeconds(1)).status(), this::serves);
    }

    private boolean serves(StatusView status) {
        return status.serving()
                && status.nodes().size() == data.size()
                && IntStream.range(0, data.size()).allMatch(id -> {
                    var node = status.nodes().get(id);
                    return running.containsKey(id)
                            ? node.live() && node.writable() && node.silentMs() >= 0
                            : !node.live();
                });
    }

    Address kafkaAddress(int node) {
        return new Address("127.0.0.1", ports.get(node));
    }

    String bootstrapServers() {
        return kafkaAddress(0).toString();
    }

    AdminClient admin() {
        return admin(TIMEOUT);
    }

    private AdminClient admin(Duration timeout) {
        return new AdminClient(List.of(new Address("127.0.0.1", ports.get(0) + 3)), timeout, null);
    }

    @Override
    public void close() {
        killAll();
        hosts.close();
    }
}
