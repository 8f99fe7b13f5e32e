package io.cleave.gateway;

import io.cleave.core.ring.Address;
import io.cleave.gateway.api.SingleBroker;
import io.cleave.gateway.fetch.FetchMemory;
import io.cleave.server.kafka.login.KafkaPort;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.order.Senders;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.RequestMetrics;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Monitored;
import io.cleave.server.metrics.Samples;
import io.cleave.server.process.PauseDetector;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A Kafka port whose requests are served by the cluster's nodes. It holds the ring, and stores nothing. */
public final class Gateway implements Monitored, AutoCloseable {
    private final EventLoopGroup appendThread = newThread("gateway-append");
    private final EventLoopGroup queryThread = newThread("gateway-query");
    private final EventLoopGroup loginThread = newThread("gateway-login");
    private final ExecutorService listThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("gateway-list", true));

    /** A busy thread would take its own work for a pause. */
    private final ScheduledExecutorService pauseThread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("gateway-pause", true));

    private final PauseDetector pauses = PauseDetector.startedOn(pauseThread);
    private final Senders senders = new Senders();
    private final GatewayOptions options;
    private final Upstreams upstreams;
    private final KafkaPort port;
    private final ClusterProbe cluster;

    public Gateway(GatewayOptions options) {
        this.options = options;
        cluster = new ClusterProbe(queryThread, options.bootstrap());
        MemoryPools budgets = MemoryPools.of(options.limits());
        SingleBroker broker = new SingleBroker(options.advertised());
        Upstream.Shared shared = new Upstream.Shared(
                options,
                appendThread.next(),
                queryThread.next(),
                listThread,
                budgets,
                new AtomicLong(),
                new MemoryPool(Runtime.getRuntime().maxMemory() / 8),
                new FetchMemory(options.limits()),
                broker);
        upstreams = new Upstreams(shared);
        port = new KafkaPort(
                options.limits(),
                budgets,
                options.keys()
                        .map(keys -> new KafkaPort.Security(
                                keys, new GatewayAuthenticator(upstreams, loginThread.next(), keys))),
                () -> new ClientSession(upstreams, broker, pauses, senders.connected()));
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
        return this;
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

    @Override
    public void close() {
        port.close();
        appendThread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        queryThread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        loginThread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        listThread.shutdown();
        pauseThread.shutdown();
    }

    private static EventLoopGroup newThread(String name) {
        return new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }
}
