package io.cleave.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.internal.net.RingNews;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.ring.Route;
import io.cleave.gateway.fetch.FetchMemory;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.memory.MemoryPools;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UpstreamsTest {
    private static final Address FIRST = new Address("127.0.0.1", 1);
    private static final Address OTHER = new Address("127.0.0.1", 2);

    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    @AfterEach
    void stop() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void theNodesAreStillKnownOnceTheLastUpstreamHasClosed() {
        Upstreams upstreams = new Upstreams(new Upstream.Shared(
                new GatewayOptions(List.of(FIRST), FIRST, FIRST, Optional.empty(), Limits.SMALL),
                threads.next(),
                threads.next(),
                Runnable::run,
                MemoryPools.of(Limits.SMALL),
                new AtomicLong(),
                Long.MAX_VALUE,
                new MemoryPool(1),
                new FetchMemory(Limits.SMALL),
                false,
                UnaryOperator.identity()));
        Upstream upstream = upstreams.acquire(Optional.empty());
        RingNews.tell(
                upstream.queryEngine,
                new RingUpdate(
                        0, 1, List.of(new Route(HashRange.ALL, 2, 1)), List.of(new RingUpdate.Endpoint(2, OTHER))));

        upstream.principal.end();

        assertThat(upstreams.knownNodes()).containsExactly(FIRST, OTHER);
    }
}
