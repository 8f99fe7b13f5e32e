package io.cleave.lab.cluster;

import io.cleave.core.access.Right;
import io.cleave.core.ring.Address;
import io.cleave.core.table.EngineKind;
import io.cleave.lab.os.Folders;
import io.cleave.lab.os.LabException;
import io.cleave.lab.os.Threads;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.config.Config;
import io.cleave.server.config.Role;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.util.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The cluster that {@code cleave up} leaves running. All that is known about it is in its folder. */
public final class StandingCluster implements AutoCloseable {
    public static final int KAFKA_PORT = 9092;
    public static final int ADMIN_PORT = 9640;

    private static final int GATEWAY_METRICS_PORT = 9651;

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration POLL = Duration.ofMillis(20);

    private final Path folder;
    private final FileChannel lock;

    /** Keeps other {@code up} and {@code down} commands out of the folder until it is closed. */
    public StandingCluster(Path folder) throws IOException {
        this.folder = Folders.create(folder).toRealPath();
        FileChannel taken = Disk.tryLock(this.folder);
        if (taken == null) {
            throw new LabException("another cleave command is starting or stopping " + folder);
        }
        lock = taken;
    }

    /** Whether a cluster has ever been founded in the folder. */
    public static boolean exists(Path folder) {
        return Files.isDirectory(folder) && !servers(folder).isEmpty();
    }

    /** False after a finished run or soak, which leaves only its logs and configurations behind. */
    public static boolean holdsData(Path folder) {
        return exists(folder) && servers(folder).stream().anyMatch(server -> Files.exists(server.data()));
    }

    /** Where a secure cluster's keys are. */
    public KeyFolder keys() {
        return new KeyFolder(folder.resolve("keys"));
    }

    public boolean isSecure() {
        return !with(Role.NODE).get(0).config().text(Setting.SECURITY_DIR).isEmpty();
    }

    public EngineKind engine() {
        return with(Role.NODE).get(0).config().logEngine();
    }

    public int nodes() {
        return with(Role.NODE).size();
    }

    public int partitions() {
        return with(Role.NODE).get(0).config().number(Setting.PARTITIONS);
    }

    /** Returns once the new cluster serves. */
    public void found(ClusterSpec spec, boolean withGateway) throws IOException {
        try (Hosts hosts = LoopbackHosts.withFrontDoor(KAFKA_PORT, ADMIN_PORT).lasting()) {
            List<Layout.Place> places = new Layout(spec, Sizing.ofThisMachine(spec.nodes()), hosts).founders();
            places.forEach(place -> requireFreePorts(place.name(), place.config()));
            Files.writeString(foundingMark(), "The first start of this cluster has not finished.\n");
            places.forEach(place -> ServerFolder.create(folder, place.name(), place.settings()));
            if (withGateway) {
                addGateway();
            }
            start();
        }
    }

    /** Forgets a first start that ended before any process had begun, since it may have configured only some of them. */
    public void forgetUnstartedFounding() {
        if (Files.exists(foundingMark())
                && !holdsData(folder)
                && servers(folder).stream()
                        .allMatch(server -> new PidFile(server.path()).process().isEmpty())) {
            servers(folder).forEach(server -> Folders.delete(server.path()));
        }
    }

    /** Exists until the cluster has served once. Until then its store has to be told that it is new. */
    private Path foundingMark() {
        return folder.resolve("founding");
    }

    public boolean hasGateway() {
        return Files.isDirectory(gateway().path());
    }

    /** Gives {@link #KAFKA_PORT} to a gateway, from the next start on. The node that had it takes a spare port of its own. */
    public void addGateway() {
        for (ServerFolder node : with(Role.NODE)) {
            if (node.config().number(Setting.KAFKA_PORT) == KAFKA_PORT) {
                if (new PidFile(node.path()).process().isPresent()) {
                    throw new LabException("%s has port %d; stop the cluster with `cleave down`, and then add --gateway"
                            .formatted(node.name(), KAFKA_PORT));
                }
                Map<Setting, String> settings = new EnumMap<>(node.config().given());
                settings.put(Setting.KAFKA_PORT, Integer.toString(KAFKA_PORT + Host.ADMIN_OFFSET));
                node.writeConfig(settings);
            }
        }
        Folders.create(gateway().path());
    }

    /** Changes these settings of every node, from the next start on. Nodes that lack them must not be running. */
    public void giveToNodes(Map<Setting, String> changed) {
        Map<ServerFolder, Map<Setting, String>> changes = new LinkedHashMap<>();
        for (ServerFolder node : with(Role.NODE)) {
            Map<Setting, String> settings = new EnumMap<>(node.config().given());
            if (!settings.entrySet().containsAll(changed.entrySet())) {
                if (new PidFile(node.path()).process().isPresent()) {
                    throw new LabException("stop the cluster with `cleave down` before you change its nodes' settings");
                }
                settings.putAll(changed);
                Layout.configOf(settings);
                changes.put(node, settings);
            }
        }
        changes.forEach(ServerFolder::writeConfig);
    }

    private GatewayFolder gateway() {
        return new GatewayFolder(folder.resolve("gateway"));
    }

    private void startGateway(Sizing sizing) throws IOException {
        PidFile pid = new PidFile(gateway().path());
        if (hasGateway() && pid.process().isEmpty()) {
            requireFreePort("the gateway", KAFKA_PORT);
            List<Address> nodes = with(Role.NODE).stream()
                    .map(node -> node.config().address(Setting.KAFKA_PORT))
                    .toList();
            Process process = pid.startDetached(gateway()
                    .command(KAFKA_PORT, GATEWAY_METRICS_PORT, nodes, isSecure() ? keys() : null, sizing, List.of()));
            gateway().awaitListening(process, KAFKA_PORT);
        }
    }

    /** Gives folders to more nodes, each like the last but a machine of its own, for {@link #resume} to start. */
    public void grow(int nodes) throws IOException {
        ServerFolder last = new ServerFolder(folder.resolve("node-" + (nodes() - 1)));
        try (Hosts hosts = new LoopbackHosts().lasting()) {
            for (int id = nodes(); id < nodes; id++) {
                Host host = hosts.claim("node-" + id);
                while (isSpokenFor(host)) {
                    host = hosts.claim("node-" + id);
                }
                Map<Setting, String> settings = new EnumMap<>(last.config().given());
                settings.remove(Setting.DATA_DIR);
                settings.putAll(Layout.ports(host));
                settings.putAll(Map.of(Setting.NODE_ID, Integer.toString(id), Setting.NODE_MACHINE, "machine-" + id));
                ServerFolder.create(folder, "node-" + id, settings);
            }
        }
    }

    /** A process that is down holds no ports, but will want its own again. */
    private boolean isSpokenFor(Host host) {
        return servers(folder).stream()
                .map(ServerFolder::config)
                .anyMatch(config -> config.number(Setting.PEER_PORT) == host.peerPort()
                        || config.addresses(Setting.STORE_MEMBERS)
                                .contains(new Address(host.address(), host.firstPort())));
    }

    /** Starts whichever processes aren't running, and returns once the cluster serves. */
    public void resume() throws IOException {
        start();
    }

    /** Coordinators first, so that nobody is evicted for leaving, and the store last. Says how many were running. */
    public int stop() {
        // A demo that was kept is one process that owns all the others.
        int stopped = stop(List.of(new PidFile(folder), new PidFile(gateway().path())));
        List<ServerFolder> bookKeeper =
                servers(folder).stream().filter(ServerFolder::isStock).toList();
        for (List<ServerFolder> group :
                List.of(with(Role.COORDINATOR), with(Role.NODE), bookKeeper, with(Role.STORE))) {
            stopped += stop(
                    group.stream().map(server -> new PidFile(server.path())).toList());
        }
        return stopped;
    }

    private void start() throws IOException {
        boolean founding = Files.exists(foundingMark());
        Sizing sizing = Sizing.ofThisMachine(nodes());
        List<ServerFolder> down = servers(folder).stream()
                .filter(server -> new PidFile(server.path()).process().isEmpty())
                .toList();
        down.forEach(server -> requireFreePorts(server.name(), server.config()));
        Map<ServerFolder, Process> started = new LinkedHashMap<>();
        try {
            for (ServerFolder server : down) {
                started.put(
                        server,
                        new PidFile(server.path())
                                .startDetached(server.command(List.of(), sizing, founding, List.of())));
            }
            List<Address> admin = with(Role.COORDINATOR).stream()
                    .map(server -> server.config().address(Setting.ADMIN_PORT))
                    .toList();
            Readiness.await(
                    new AdminClient(admin, Readiness.ASKING, isSecure() ? keys().credentials(Right.VIEWER) : null),
                    nodes(),
                    sizing.startTimeout(),
                    () -> down.stream()
                            .filter(server ->
                                    !Objects.requireNonNull(started.get(server)).isAlive()));
            Files.deleteIfExists(foundingMark());
            startGateway(sizing);
        } catch (IOException | RuntimeException e) {
            started.values().forEach(Process::destroyForcibly);
            throw e;
        }
    }

    private static int stop(List<PidFile> files) {
        Supplier<List<ProcessHandle>> running =
                () -> files.stream().flatMap(file -> file.process().stream()).toList();
        List<ProcessHandle> before = running.get();
        before.forEach(ProcessHandle::destroy);
        if (!Threads.await(STOP_TIMEOUT, POLL, () -> running.get().isEmpty())) {
            running.get().forEach(ProcessHandle::destroyForcibly);
            Threads.await(STOP_TIMEOUT, POLL, () -> running.get().isEmpty());
        }
        return before.size();
    }

    private static void requireFreePorts(String name, Config config) {
        List<Setting> ports = config.roles().contains(Role.NODE)
                ? List.of(Setting.KAFKA_PORT, Setting.PEER_PORT, Setting.BOOKIE_PORT)
                : config.roles().contains(Role.COORDINATOR)
                        ? List.of(Setting.ADMIN_PORT, Setting.PEER_PORT)
                        : List.of();
        ports.forEach(port -> requireFreePort(name, config.number(port)));
        requireFreePort(name, config.number(Setting.METRICS_PORT));
    }

    private static void requireFreePort(String name, int port) {
        if (!LoopbackHosts.isFree(port)) {
            throw new LabException(
                    "%s needs port %d, which is in use. If another cluster has it, stop that with `cleave down`"
                            .formatted(name, port));
        }
    }

    private List<ServerFolder> with(Role role) {
        return servers(folder).stream()
                .filter(server -> server.config().roles().contains(role))
                .toList();
    }

    private static List<ServerFolder> servers(Path folder) {
        try (Stream<Path> children = Files.list(folder)) {
            return children.sorted()
                    .map(ServerFolder::new)
                    .filter(server -> Files.exists(server.configFile()))
                    .toList();
        } catch (IOException e) {
            throw new LabException("can't list " + folder, e);
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
