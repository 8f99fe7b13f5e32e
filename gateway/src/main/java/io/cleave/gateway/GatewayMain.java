package io.cleave.gateway;

import io.cleave.core.ring.Address;
import io.cleave.server.admin.http.MetricsServer;
import io.cleave.server.metrics.ProcessMonitor;
import io.cleave.server.process.DescriptorTable;
import io.cleave.server.process.FailStop;
import io.cleave.server.process.Watchdog;
import io.cleave.server.security.Revocations;
import io.cleave.server.util.ConfigException;
import io.cleave.server.util.UnpackedLibraries;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Gateway} as the whole of a process. It has nothing to save, so a tidy stop only finishes its appends. */
public final class GatewayMain {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayMain.class);

    private static final String ROLE = "gateway";

    private GatewayMain() {}

    /** Runs until the process is ended. */
    public static void run(GatewayOptions options, Address metrics, boolean insecure) throws InterruptedException {
        checkExposure(options, insecure);
        UnpackedLibraries.avoidNoexec();
        FailStop failStop = new FailStop(Runtime.getRuntime()::halt);
        failStop.guardProcess();
        new Thread(failStop, () -> serve(options, metrics, new Watchdog(failStop)), "gateway").start();
        Thread.currentThread().join();
    }

    private static void serve(GatewayOptions options, Address metrics, Watchdog watchdog) {
        ProcessMonitor monitor = new ProcessMonitor(List.of(ROLE), "", watchdog::problem);
        DescriptorTable.growInBackground();
        Gateway gateway = new Gateway(options);
        Optional<Revocations> revocations =
                options.keys().map(keys -> Revocations.following(new NodesRevocations(keys, gateway::knownNodes)));
        MetricsServer.start(
                metrics,
                "--metrics",
                List.of(metrics.host(), options.advertised().host()),
                options.keys(),
                token -> revocations.filter(known -> known.include(token)).isPresent(),
                monitor);
        try {
            monitor.started(ROLE, gateway.start());
        } catch (IllegalStateException cantListen) {
            throw ConfigException.orPassingFault(cantListen.getMessage() + "; choose another address with --listen");
        }
        Runtime.getRuntime().addShutdownHook(new Thread(gateway::finishWithClients, "shutdown"));
        LOG.info("serving Kafka clients on {}, for the cluster at {}", options.advertised(), options.bootstrap());
        while (true) {
            watchdog.check();
            LockSupport.parkNanos(Watchdog.INTERVAL.toNanos());
        }
    }

    private static void checkExposure(GatewayOptions options, boolean insecure) {
        InetAddress address = new InetSocketAddress(options.listen().host(), 0).getAddress();
        if (address == null) {
            throw ConfigException.orPassingFault(
                    "can't listen on '" + options.listen().host() + "': no address has that name");
        }
        if (address.isAnyLocalAddress() && options.advertised().equals(options.listen())) {
            throw new ConfigException("clients can't connect to " + options.listen() + "; give --advertise too");
        }
        if (options.keys().isEmpty() && !address.isLoopbackAddress() && !insecure) {
            throw new ConfigException(
                    "without --security-dir, anybody who can reach " + options.listen()
                            + " can read and delete every topic. Listen on 127.0.0.1, or add --insecure on a network that you trust.");
        }
    }
}
