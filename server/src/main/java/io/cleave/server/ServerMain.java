package io.cleave.server;

import io.cleave.server.config.Config;
import io.cleave.server.config.ConfigException;
import io.cleave.server.config.Role;
import io.cleave.server.config.Setting;
import io.cleave.server.coordinator.CoordinatorRole;
import io.cleave.server.node.NodeRole;
import io.cleave.server.peer.ClusterIdentity;
import io.cleave.server.peer.Peers;
import io.cleave.server.peer.StoredTable;
import io.cleave.server.peer.TableFeed;
import io.cleave.server.store.EmbeddedStore;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.TableReader;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process of a cluster, with the roles that its configuration gives it: {@code ServerMain FILE [FLAGS]}. */
public final class ServerMain {
    private static final Logger LOG = LoggerFactory.getLogger(ServerMain.class);
    private static final int FAILED = 1;
    private static final int BAD_CONFIGURATION = 2;

    /** Every part survives being killed, so a tidy stop is a courtesy that isn't worth a long wait. */
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(3);

    private final Deque<AutoCloseable> started = new ConcurrentLinkedDeque<>();
    private volatile @Nullable NodeRole node;
    private volatile boolean stopping;

    private ServerMain() {}

    /** Runs until the process is told to stop. {@code --found} is for the first start of a new cluster's store. */
    public static void main(String[] args) throws InterruptedException {
        List<String> flags = List.of(args).subList(Math.min(1, args.length), args.length);
        if (args.length == 0 || !Set.of("--found", "--insecure").containsAll(flags)) {
            System.err.println("usage: ServerMain FILE [--found] [--insecure]");
            System.exit(BAD_CONFIGURATION);
        }
        ServerMain server = new ServerMain();
        Thread.setDefaultUncaughtExceptionHandler(server::halt);
        Runtime.getRuntime().addShutdownHook(new Thread(server::stopPromptly, "shutdown"));
        Config config = Config.read(Path.of(args[0]));
        checkExposure(config, flags.contains("--insecure"));
        server.start(config, flags.contains("--found"));
        Thread.currentThread().join();
    }

    private static void checkExposure(Config config, boolean insecure) {
        String host = config.text(Setting.HOST);
        try {
            if (config.keys().isPresent() || InetAddress.getByName(host).isLoopbackAddress()) {
                return;
            }
        } catch (UnknownHostException e) {
            throw new ConfigException("host can't be '" + host + "': no address has that name");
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
        ClusterIdentity identity = keep(ClusterIdentity.open(config.dataDir()));
        if (roles.contains(Role.STORE)) {
            keep(EmbeddedStore.start(config, founding));
        }
        if (roles.contains(Role.NODE) || roles.contains(Role.COORDINATOR)) {
            ProcessContext process = connect(config, identity);
            if (roles.contains(Role.NODE)) {
                node = keep(NodeRole.start(process));
            }
            if (roles.contains(Role.COORDINATOR)) {
                keep(CoordinatorRole.start(process));
            }
        }
        LOG.info("started as {} in {}", new TreeSet<>(roles), config.dataDir());
    }

    private ProcessContext connect(Config config, ClusterIdentity identity) {
        Peers peers = keep(new Peers(config.address(Setting.PEER_PORT), identity, config.keys()));
        StoreSession store = keep(new StoreSession(config));
        TableFeed.Source source = new StoredTable(new TableReader(store), identity);
        return new ProcessContext(
                config, peers, store, keep(TableFeed.start(config, peers, source, identity)), identity);
    }

    private <T extends AutoCloseable> T keep(T part) {
        started.push(part);
        return part;
    }

    /** With a thread gone, the process would look alive and do only some of its work. Its heirs will do better. */
    private void halt(Thread thread, Throwable cause) {
        if (stopping) {
            return;
        }
        try {
            if (cause instanceof ConfigException) {
                System.err.println("cleave: " + cause.getMessage());
            } else {
                LOG.error("stopping, because thread {} failed", thread.getName(), cause);
            }
        } finally {
            Runtime.getRuntime().halt(cause instanceof ConfigException ? BAD_CONFIGURATION : FAILED);
        }
    }

    private void stopPromptly() {
        handOver();
        stopping = true;
        CompletableFuture.runAsync(this::closeAll, task -> new Thread(task, "closing").start())
                .completeOnTimeout(null, STOP_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        LOG.info("stopped");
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
