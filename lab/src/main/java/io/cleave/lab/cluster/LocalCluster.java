package io.cleave.lab.cluster;

import io.cleave.core.Invariant;
import io.cleave.core.access.Right;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Leader;
import io.cleave.lab.bookkeeper.StockRole;
import io.cleave.lab.workload.Workload;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.config.Config;
import io.cleave.server.config.Role;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine in which every node, coordinator and store member is a JVM of its own. Several can run at
 * once. Closing it, or the end of this process, ends them all and deletes their data, but keeps their logs.
 *
 * <pre>
 * try (LocalCluster cluster = LocalCluster.start(folder, ClusterSpec.ofNodes(4))) {
 *     cluster.node(2).kill();
 *     cluster.node(2).start();
 *     cluster.awaitServing();
 * }
 * </pre>
 */
public final class LocalCluster implements AutoCloseable {
    private final Path folder;
    private final Hosts hosts;
    private final Sizing sizing;
    private final Layout layout;
    private final JvmOptions jvmOptions;
    private final @Nullable KeyFolder keys;
    private final List<ServerProcess> processes = new CopyOnWriteArrayList<>();
    private final List<GatewayProcess> gateways = new CopyOnWriteArrayList<>();
    private boolean closed;

    private LocalCluster(
            Path folder, ClusterSpec spec, Hosts hosts, Sizing sizing, boolean founding, JvmOptions jvmOptions) {
        this.jvmOptions = jvmOptions;
        this.folder = folder;
        this.hosts = hosts;
        this.sizing = sizing;
        this.keys = spec.keys();
        this.layout = new Layout(spec, sizing, hosts);
        layout.founders().forEach(place -> processes.add(processAt(place, founding)));
    }

    /** Founds a new cluster on the loopback address, and returns once it serves. */
    public static LocalCluster start(Path folder, ClusterSpec spec) {
        return start(folder, spec, new LoopbackHosts());
    }

    public static LocalCluster start(Path folder, ClusterSpec spec, Hosts hosts) {
        return start(folder, spec, hosts, List.of());
    }

    /** @param jvmOptions every process begins with these, for example to run it from another class path */
    public static LocalCluster start(Path folder, ClusterSpec spec, Hosts hosts, List<String> jvmOptions) {
        return start(folder, spec, hosts, new JvmOptions(jvmOptions, List.of()));
    }

    public static LocalCluster start(Path folder, ClusterSpec spec, Hosts hosts, JvmOptions jvmOptions) {
        LocalCluster cluster = new LocalCluster(
                folder, spec, hosts, Sizing.ofThisMachine(spec.nodes(), spec.coresPerNode()), true, jvmOptions);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "lab-clean-up"));
        try {
            cluster.processes.forEach(ServerProcess::start);
            cluster.awaitServing();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /**
     * Starts this machine's share of a cluster that spans a fleet, and doesn't wait for the rest. If this process is
     * ended before it closes the cluster, the data stays, and a later call that isn't {@code founding} carries on.
     */
    public static LocalCluster startPart(
            Path folder, ClusterSpec spec, Fleet fleet, boolean founding, JvmOptions jvmOptions) {
        Sizing sizing =
                Sizing.ofThisPart((spec.nodes() + fleet.nodeHosts() - 1) / fleet.nodeHosts(), fleet.nodeHosts());
        LocalCluster cluster = new LocalCluster(
                folder, spec.withMachines(fleet.nodeHosts()), fleet.places(), sizing, founding, jvmOptions);
        Runtime.getRuntime()
                .addShutdownHook(new Thread(() -> cluster.processes.forEach(ServerProcess::retire), "lab-clean-up"));
        cluster.processes.forEach(ServerProcess::start);
        return cluster;
    }

    private ServerProcess processAt(Layout.Place place, boolean founding) {
        ServerProcess process = new ServerProcess(folder, place, sizing, hosts.isHere(place.host()), founding);
        process.setJvmOptions(jvmOptions.of(process));
        return process;
    }

    /** Waits until every partition is served and every running node has joined. Throws if a process has crashed. */
    public void awaitServing() {
        long running = nodes().stream().filter(ServerProcess::isRunning).count();
        Readiness.await(
                admin(Readiness.ASKING),
                running,
                sizing.startTimeout(),
                () -> processes.stream().filter(ServerProcess::hasCrashed).map(ServerProcess::folder));
    }

    public Path folder() {
        return folder;
    }

    public List<ServerProcess> processes() {
        return List.copyOf(processes);
    }

    /** In order of id, from 0. */
    public List<ServerProcess> nodes() {
        return with(Role.NODE);
    }

    public ServerProcess node(int id) {
        return nodes().get(id);
    }

    public List<ServerProcess> coordinators() {
        return with(Role.COORDINATOR);
    }

    public List<ServerProcess> storeMembers() {
        return with(Role.STORE);
    }

    /** Stock BookKeeper's, in order of id. There are none with the built-in engine. */
    public List<ServerProcess> bookies() {
        return processes.stream()
                .filter(process -> process.folder().is(StockRole.BOOKIE))
                .toList();
    }

    /** The stock bookies on the machines of these processes. */
    public List<ServerProcess> bookiesBeside(List<ServerProcess> others) {
        return bookies().stream()
                .filter(bookie ->
                        others.stream().anyMatch(other -> other.machine().equals(bookie.machine())))
                .toList();
    }

    /** Its nodes and its stock bookie. */
    public List<ServerProcess> machine(int number) {
        String name = Layout.machineName(number);
        return processes.stream()
                .filter(process -> process.machine().equals(name))
                .toList();
    }

    /** The process that a table's leader ran in. */
    public Optional<ServerProcess> coordinator(Leader leader) {
        return coordinators().stream()
                .filter(process ->
                        process.config().advertised(Setting.ADMIN_PORT).equals(leader.admin()))
                .findFirst();
    }

    /** Starts one more node, on the next machine in turn, and doesn't wait for it. */
    public synchronized ServerProcess addNode() {
        Invariant.check(!closed, "the cluster is closed");
        int id = nodes().size();
        ServerProcess node = processAt(layout.node(id, hosts.claim("node-" + id)), false);
        processes.add(node);
        node.start();
        return node;
    }

    /** Gives a stopped process an address that none has had, for its later lives. No {@code store.members} changes. */
    public void moveToNewHost(ServerProcess process) {
        Host host = hosts.claim(process.name());
        process.move(host, layout.settingsOf(host));
    }

    /** Starts one more gateway on this machine, and returns once it listens. */
    public GatewayProcess startGateway() {
        GatewayProcess gateway;
        synchronized (this) {
            Invariant.check(!closed, "the cluster is closed");
            gateway = new GatewayProcess(
                    folder.resolve(GatewayProcess.PREFIX + gateways.size()), this::kafkaAddresses, keys, sizing);
            gateway.setJvmOptions(jvmOptions.forAll());
            gateways.add(gateway);
        }
        gateway.start();
        return gateway;
    }

    /** Those on this machine. */
    public List<GatewayProcess> gateways() {
        return List.copyOf(gateways);
    }

    public List<Address> kafkaAddresses() {
        return addresses(Role.NODE, Setting.KAFKA_PORT);
    }

    /** For a stock Kafka client's {@code bootstrap.servers}. */
    public String bootstrapServers() {
        return kafkaAddresses().stream().map(Address::toString).collect(Collectors.joining(","));
    }

    public List<Address> adminAddresses() {
        return addresses(Role.COORDINATOR, Setting.ADMIN_PORT);
    }

    /** Its calls ride out a change of lease holder. */
    public AdminClient admin() {
        return admin(Duration.ofSeconds(60));
    }

    public AdminClient admin(Duration timeout) {
        return new AdminClient(adminAddresses(), timeout, keys == null ? null : keys.credentials(Right.OPERATOR));
    }

    public Endpoints endpoints() {
        return new Endpoints(
                kafkaAddresses(),
                gateways.stream().map(GatewayProcess::address).toList(),
                keys == null ? null : keys.credentials(Right.CLIENT));
    }

    /** Starts a gateway first, if the traffic needs one and there is none. */
    public Endpoints endpointsFor(Workload.Traffic traffic) {
        if (traffic.needsGateway() && gateways.isEmpty()) {
            startGateway();
        }
        return endpoints();
    }

    /** Enough to open a session with the store. */
    public Config storeConfig() {
        return processes.get(0).config();
    }

    private List<Address> addresses(Role role, Setting port) {
        return with(role).stream()
                .map(process -> process.config().address(port))
                .toList();
    }

    private List<ServerProcess> with(Role role) {
        return processes.stream().filter(process -> process.has(role)).toList();
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            gateways.forEach(GatewayProcess::retire);
            processes.forEach(ServerProcess::retire);
            processes.forEach(ServerProcess::deleteData);
            hosts.close();
        }
    }
}
