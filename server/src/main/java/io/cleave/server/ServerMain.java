package io.cleave.server;

import io.cleave.core.access.Token;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.ExpiryTrouble;
import io.cleave.core.protocol.TurnedAway;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Table;
import io.cleave.server.admin.http.MetricsServer;
import io.cleave.server.audit.AuditFiles;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.config.Config;
import io.cleave.server.config.Role;
import io.cleave.server.config.Setting;
import io.cleave.server.context.ProcessContext;
import io.cleave.server.coordinator.CoordinatorRole;
import io.cleave.server.health.SymptomReporter;
import io.cleave.server.kafka.frozen.Sentinel;
import io.cleave.server.log.LogEngine;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.ProcessMonitor;
import io.cleave.server.node.NodeRole;
import io.cleave.server.peer.ClusterIdentity;
import io.cleave.server.peer.Peers;
import io.cleave.server.peer.SilentZoneWatch;
import io.cleave.server.peer.StoredTable;
import io.cleave.server.peer.TableFeed;
import io.cleave.server.process.DescriptorTable;
import io.cleave.server.process.FailStop;
import io.cleave.server.process.FolderGuard;
import io.cleave.server.process.JvmDefaults;
import io.cleave.server.process.SoftHeapLimit;
import io.cleave.server.process.Watchdog;
import io.cleave.server.security.Revocations;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.StoredRevocations;
import io.cleave.server.store.TableReader;
import io.cleave.server.store.member.EmbeddedStore;
import io.cleave.server.store.member.OwnMembers;
import io.cleave.server.store.verify.OwnLedgers;
import io.cleave.server.store.verify.StoreVerifier;
import io.cleave.server.util.ConfigException;
import io.cleave.server.util.RunSeed;
import io.cleave.server.util.UnpackedLibraries;
import java.io.File;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process of a cluster, with the roles that its configuration gives it: {@code ServerMain [FILE] [FLAGS]}. */
public final class ServerMain {
    private static final Logger LOG = LoggerFactory.getLogger(ServerMain.class);

    /** Every part survives being killed, so a tidy stop is a courtesy that isn't worth a long wait. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

    /** The lease holder, of revocations that a restore has undone. */
    private static final Duration REMIND_EVERY = Duration.ofMillis(500);

    private final Deque<AutoCloseable> started = new ConcurrentLinkedDeque<>();
    private final FailStop failStop = new FailStop(Runtime.getRuntime()::halt);
    private final Watchdog watchdog = new Watchdog(failStop);
    private volatile @Nullable NodeRole node;
    private volatile Runnable leaveStore = () -> {};
    private volatile Supplier<Table> tables = () -> Table.UNSEEDED;
    private volatile Optional<Revocations> revocations = Optional.empty();

    private ServerMain() {}

    /** Runs until the process is told to stop. {@code --found} is for the first start of a new cluster's store. */
    public static void main(String[] args) throws InterruptedException {
        JvmDefaults.apply();
        Optional<Path> file = Stream.of(args)
                .findFirst()
                .filter(first -> !first.startsWith("--"))
                .map(Path::of);
        List<String> flags = List.of(args).subList(file.isPresent() ? 1 : 0, args.length);
        if (!Set.of("--found", "--insecure").containsAll(flags)) {
            System.err.println("usage: ServerMain [FILE] [--found] [--insecure]");
            System.exit(FailStop.BAD_CONFIGURATION);
        }
        ServerMain server = new ServerMain();
        server.failStop.guardProcess();
        Runtime.getRuntime().addShutdownHook(new Thread(server::stopPromptly, "shutdown"));
        new Thread(server.failStop, () -> server.run(file, flags), "server").start();
        Thread.currentThread().join();
    }

    private void run(Optional<Path> configFile, List<String> flags) {
        Config config = Config.read(configFile, System.getenv());
        checkExposure(config, flags.contains("--insecure"));
        start(config, flags.contains("--found"));
        SoftHeapLimit softLimit = new SoftHeapLimit();
        while (true) {
            watchdog.check();
            softLimit.adjust();
            LockSupport.parkNanos(Watchdog.INTERVAL.toNanos());
        }
    }

    private static void checkExposure(Config config, boolean insecure) {
        String host = config.text(Setting.HOST);
        try {
            if (config.keys().isPresent() || InetAddress.getByName(host).isLoopbackAddress()) {
                return;
            }
        } catch (UnknownHostException e) {
            throw ConfigException.orPassingFault("host can't be '" + host + "': no address has that name");
        }
        String danger = "anybody who can reach " + host + " can read, change and destroy the cluster's data";
        if (!insecure) {
            throw new ConfigException("without security.dir, " + danger
                    + ". Make keys with 'cleave keys create', or start with --insecure on a network that you trust.");
        }
        LOG.warn("started with --insecure: {}", danger);
    }

    private void start(Config config, boolean founding) {
        Set<Role> roles = config.roles();
        if (roles.isEmpty()) {
            throw new ConfigException("roles is empty: give any of node, coordinator and store, with commas");
        }
        if (roles.contains(Role.NODE) || roles.contains(Role.COORDINATOR)) {
            DescriptorTable.growInBackground();
        }
        ClusterIdentity identity = keep(ClusterIdentity.open(config.dataDir()));
        UnpackedLibraries.avoidNoexec(config.dataDir().resolve("native"));
        FolderGuard folders = keep(FolderGuard.start(config.dataDir(), Runtime.getRuntime()::halt));
        AuditLog audit = keep(AuditFiles.open(config.dataDir().resolve("audit")));
        ProcessMonitor monitor = startMonitoring(config, audit);
        if (roles.contains(Role.STORE)) {
            EmbeddedStore member = keep(EmbeddedStore.start(config, founding));
            monitor.started(nameOf(Role.STORE), member);
            leaveStore = member::leave;
            monitor.foundsBy(() -> found(member, identity));
        }
        if (roles.equals(Set.of(Role.STORE)) && config.keys().isPresent()) {
            StoreSession store = keep(new StoreSession(config));
            revocations = Optional.of(keep(Revocations.following(new StoredRevocations(store))));
        }
        if (roles.contains(Role.NODE) || roles.contains(Role.COORDINATOR)) {
            ProcessContext process = connect(config, identity, audit);
            tables = process.tables()::forLogins;
            monitor.rejoinsBy(new Rejoin(process.tables()::current, config.keys())::obstacles);
            monitor.add(samples -> {
                samples.add(Metric.STORE_CONNECTED, process.store().isConnected());
                samples.add(
                        Metric.STORE_DISTRUSTED,
                        process.store().trust().obstacle().isPresent());
            });
            if (roles.contains(Role.NODE)) {
                NodeRole role = keep(NodeRole.start(process));
                node = role;
                watchdog.watchNode(role::execute);
                keep(Sentinel.start(config.number(Setting.KAFKA_PORT), config.duration(Setting.NODE_TIMEOUT)));
                monitor.started(nameOf(Role.NODE), role);
            }
            if (roles.contains(Role.COORDINATOR)) {
                CoordinatorRole role = keep(CoordinatorRole.start(process, founding, watchdog::problem));
                watchdog.watchCoordinator(role::checkProgress);
                monitor.started(nameOf(Role.COORDINATOR), role);
            }
            Optional<NodeRole> asNode = Optional.ofNullable(node);
            SymptomReporter.start(
                    process,
                    asNode.map(NodeRole::logWriteLatencies),
                    () -> asNode.filter(NodeRole::diskHangs).isPresent(),
                    () -> asNode.map(NodeRole::expiryTrouble).orElse(ExpiryTrouble.NONE),
                    () -> asNode.map(NodeRole::lossReports).orElse(0),
                    () -> asNode.map(NodeRole::turnedAway).orElse(TurnedAway.NOBODY),
                    () -> asNode.map(NodeRole::feedTrouble).orElse(""));
        }
        folders.rolesHaveStarted();
        LOG.info("started as {} in {}, with the seed {}", new TreeSet<>(roles), config.dataDir(), RunSeed.VALUE);
    }

    /** Returns why the member isn't serving yet. */
    private static Optional<String> found(EmbeddedStore member, ClusterIdentity identity) {
        String cluster = identity.clusterId();
        if (!cluster.isEmpty()) {
            return member.readinessProblem()
                    .map(problem -> "it founds nothing, since its data.dir is of cluster %s, and %s"
                            .formatted(cluster, problem));
        }
        member.mayFound();
        return member.readinessProblem();
    }

    /** Before the roles, so that a probe can tell a long start from a dead process. */
    private ProcessMonitor startMonitoring(Config config, AuditLog audit) {
        ProcessMonitor monitor = new ProcessMonitor(
                config.roles().stream().sorted().map(ServerMain::nameOf).toList(),
                config.roles().contains(Role.NODE) ? config.text(Setting.NODE_ID) : "",
                watchdog::problem);
        File volume = config.dataDir().toFile();
        monitor.add(samples -> {
            samples.add(Metric.DATA_DIR_SIZE_BYTES, volume.getTotalSpace());
            samples.add(Metric.DATA_DIR_FREE_BYTES, volume.getUsableSpace());
        });
        keep(MetricsServer.start(
                config.address(Setting.METRICS_PORT),
                Setting.METRICS_PORT.key(),
                config.hostNames(),
                config.keys(),
                config.roles().equals(Set.of(Role.STORE)) ? Optional.empty() : Optional.of(() -> tables.get()),
                token -> revocations.filter(known -> known.include(token)).isPresent(),
                audit,
                monitor));
        return monitor;
    }

    private static String nameOf(Role role) {
        return role.name().toLowerCase(Locale.ROOT);
    }

    private ProcessContext connect(Config config, ClusterIdentity identity, AuditLog audit) {
        LogEngine engine = keep(LogEngine.open(config, identity));
        long disk = config.roles().contains(Role.NODE) ? engine.claimDisk() : Address.ANY_DISK;
        Peers peers = keep(new Peers(
                config.address(Setting.PEER_PORT),
                config.advertised(Setting.PEER_PORT).onDisk(disk),
                identity,
                config.keys()));
        StoreSession store = keep(OwnMembers.require(new StoreSession(config, identity::clusterId)));
        StoreVerifier verifier = keep(new StoreVerifier(
                        config,
                        store,
                        identity.marks(),
                        identity::clusterId,
                        LogEngine.ledgersIn(store),
                        new OwnLedgers(() -> engine.shortLedger(store), engine::newestLedgersOnDisk))
                .start());
        TableFeed.Source source = new StoredTable(new TableReader(store), identity, verifier);
        TableFeed feed = keep(TableFeed.start(config, peers, source, identity));
        // The first listener, so that no role is told of a table that fails this.
        feed.onChange(table -> LogEngine.checkSameAs(table, config));
        peers.repeat(SilentZoneWatch.LOOK_EVERY, new SilentZoneWatch(peers, feed::current, store::suspectMember)::look);
        peers.repeat(REMIND_EVERY, () -> {
            List<Token> lost = verifier.lostRevocations();
            if (!lost.isEmpty() && feed.current().leader().fence() > 0) {
                peers.send(feed.current().leader().peer(), new Control.Revoked(lost));
            }
        });
        return new ProcessContext(config, peers, store, feed, identity, engine, audit);
    }

    private <T extends AutoCloseable> T keep(T part) {
        started.push(part);
        return part;
    }

    private void stopPromptly() {
        handOver();
        failStop.beginShutdown();
        runForAWhile(this::closeAll);
        runForAWhile(leaveStore);
        LOG.info("stopped");
    }

    private static void runForAWhile(Runnable step) {
        CompletableFuture.runAsync(step, task -> new Thread(task, "closing").start())
                .completeOnTimeout(null, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** Before anything is closed, since this process may also be the lease holder or a store member. */
    private void handOver() {
        NodeRole leaving = node;
        try {
            if (leaving != null) {
                leaving.handOver();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void closeAll() {
        for (AutoCloseable part : started) {
            try {
                part.close();
            } catch (Exception e) {
                LOG.warn("{} didn't stop cleanly: {}", part.getClass().getSimpleName(), e.toString());
            }
        }
    }
}
