package io.cleave.gateway;

import io.cleave.core.ring.Address;
import io.cleave.server.identity.Identities;
import io.cleave.server.kafka.login.KafkaPort;
import io.cleave.server.kafka.login.Logins;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.RequestMetrics;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Monitored;
import io.cleave.server.metrics.Samples;
import io.cleave.server.process.PauseDetector;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Kafka port whose requests are served by the cluster's nodes. It holds the ring, and stores nothing. */
public final class Gateway implements Monitored, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

    private final EventLoopGroup loginThread = Sessions.newThread("gateway-login");

    /** A busy thread would take its own work for a pause. */
    private final ScheduledExecutorService pauseThread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("gateway-pause", true));

    private final Sessions sessions;
    private final GatewayOptions options;
    private final Upstreams upstreams;
    private final Optional<Identities> identities;
    private final Optional<NodesVerifiers> verifiers;
    private final KafkaPort port;
    private final ClusterProbe cluster;
    private final Isolation isolation;

    /** For the login thread. */
    private boolean hasStoppedListening;

    public Gateway(GatewayOptions options) {
        this.options = options;
        // Half of what requests that arrive whole may take, so that those are still admitted.
        long crowdedBytes = options.limits().requestBytes() / 4;
        sessions = new Sessions(
                options, PauseDetector.startedOn(pauseThread), crowdedBytes, false, UnaryOperator.identity());
        upstreams = sessions.upstreams;
        cluster = new ClusterProbe(sessions.queryThread, options.bootstrap());
        isolation = new Isolation(upstreams::knownNodes, node -> ClusterProbe.connects(loginThread, node));
        identities = Identities.of(options.identities(), options.keys(), Optional.empty());
        verifiers = identities.map(
                own -> new NodesVerifiers(options.keys().orElseThrow(), own.vouchers(), upstreams::knownNodes));
        Optional<Logins> logins = options.keys()
                .map(keys -> new Logins(
                        new GatewayAuthenticator(
                                upstreams, isolation, verifiers.orElseThrow(), loginThread.next(), keys),
                        identities.orElseThrow()));
        port = new KafkaPort(options.limits(), sessions.budgets(), logins, sessions::newSession);
    }

    /** Listens at once, even if no node can be reached yet. Requests wait for one. */
    public Gateway start() {
        // Kafka's table of APIs loads some 500 classes, which the first client would wait for.
        Api.advertised();
        if (options.keys().isEmpty()) {
            // Without tokens, the ring can be fetched before the first client comes.
            upstreams.acquire(Optional.empty());
        }
        cluster.start();
        port.listen(options.listen());
        var unused = loginThread.scheduleWithFixedDelay(this::listenUnlessCutOff, 0, 1, TimeUnit.SECONDS);
        return this;
    }

    /** Several clients try their next address only if this one refuses them. */
    private void listenUnlessCutOff() {
        try {
            boolean isCutOff = isolation.isCutOff();
            isolation.runRound();
            if (isCutOff && !hasStoppedListening) {
                LOG.warn(
                        "No node has accepted a connection for {} s, so the gateway takes no clients until one does.",
                        Isolation.ROUNDS);
                port.stopListening();
            } else if (!isCutOff && hasStoppedListening) {
                port.listen(options.listen());
                LOG.info("A node accepts connections, so the gateway takes clients again.");
            }
            hasStoppedListening = isCutOff;
        } catch (RuntimeException e) {
            LOG.error("The gateway will try again in a second", e);
        }
    }

    /** Those that it was started with, and those that it has learnt of since. */
    List<Address> knownNodes() {
        return upstreams.knownNodes();
    }

    @Override
    public Optional<String> readinessProblem() {
        return cluster.isReachable()
                ? Optional.empty()
                : Optional.of("none of the nodes in --bootstrap accepts a connection");
    }

    @Override
    public void collect(Samples samples) {
        port.collect(samples);
        samples.add(Metric.GATEWAY_APPEND_LATENCY_SECONDS, RequestMetrics.GATEWAY_APPENDS);
    }

    /** Just before the process ends. It returns once no producer can be left in doubt by that. */
    void finishWithClients() {
        port.stopAccepting();
        sessions.finishWithClients();
    }

    @Override
    public void close() {
        port.close();
        sessions.close();
        identities.ifPresent(Identities::close);
        verifiers.ifPresent(NodesVerifiers::close);
        loginThread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        pauseThread.shutdown();
    }
}
