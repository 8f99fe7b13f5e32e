package io.cleave.gateway;

import io.cleave.core.ring.Address;
import io.cleave.gateway.fetch.FetchMemory;
import io.cleave.server.kafka.home.InnerGateway;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.moves.Farewell;
import io.cleave.server.kafka.order.Senders;
import io.cleave.server.process.PauseDetector;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** The threads, memory and connections to the cluster that all of a gateway's clients share, whichever port they come to. */
final class Sessions implements InnerGateway {
    private final EventLoopGroup appendThread = newThread("gateway-append");
    final EventLoopGroup queryThread = newThread("gateway-query");
    private final ExecutorService listThread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("gateway-list", true));

    private final Senders senders = new Senders();
    private final Farewell farewell = new Farewell(System::nanoTime);
    private final AtomicLong heldAppendBytes = new AtomicLong();
    private final PauseDetector pauses;
    private final MemoryPools budgets;
    final Upstreams upstreams;

    /**
     * @param crowdedBytes when unanswered appends take more, those for a stalled owner fail at once
     * @param dialled where it finds a node with the given advertised address
     */
    Sessions(
            GatewayOptions options,
            PauseDetector pauses,
            long crowdedBytes,
            boolean isInNode,
            UnaryOperator<Address> dialled) {
        this.pauses = pauses;
        budgets = MemoryPools.of(options.limits());
        upstreams = new Upstreams(new Upstream.Shared(
                options,
                appendThread.next(),
                queryThread.next(),
                listThread,
                budgets,
                heldAppendBytes,
                crowdedBytes,
                new MemoryPool(Runtime.getRuntime().maxMemory() / 8),
                new FetchMemory(options.limits()),
                isInNode,
                dialled));
    }

    @Override
    public Session newSession() {
        return new ClientSession(upstreams, pauses, senders.connected(), farewell);
    }

    @Override
    public MemoryPools budgets() {
        return budgets;
    }

    @Override
    public CompletableFuture<Boolean> canConnectTo(Address node, Duration held) {
        return CompletableFuture.supplyAsync(() -> ClusterProbe.connects(queryThread, node, held), queryThread)
                .thenCompose(result -> result);
    }

    @Override
    public void finishWithClients() {
        farewell.finish(() -> heldAppendBytes.get() > 0);
    }

    @Override
    public void close() {
        appendThread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        queryThread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        listThread.shutdown();
    }

    static EventLoopGroup newThread(String name) {
        return new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }
}
