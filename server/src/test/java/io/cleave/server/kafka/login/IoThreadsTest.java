package io.cleave.server.kafka.login;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IoThreadsTest {
    @ParameterizedTest
    @CsvSource({"2, 32, 2", "2, 256, 4", "2, 400, 4", "1, 400, 1"})
    void manyConnectionsAreSharedEvenlyAmongMoreThreads(int usual, int count, int threadsUsed) {
        AtomicInteger connections = new AtomicInteger();
        IoThreads threads = new IoThreads(usual, connections::get);
        Map<EventLoop, Integer> shares = new HashMap<>();
        for (; connections.get() < count; connections.incrementAndGet()) {
            shares.merge(threads.next(), 1, Integer::sum);
        }
        var unused = threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);

        assertThat(shares.values()).hasSize(threadsUsed).containsOnly(count / threadsUsed);
    }
}
