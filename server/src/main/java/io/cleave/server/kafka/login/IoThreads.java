package io.cleave.server.kafka.login;

import io.cleave.common.PollingIoHandler;
import io.cleave.server.kafka.wire.PortThread;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

/**
 * The Kafka port's threads. Many clients send small requests, which cost these threads most, so a second set joins in once
 * there are many. With few clients it would only add wake-ups, and take CPU from the node's thread where that is short.
 */
final class IoThreads extends MultiThreadIoEventLoopGroup {
    static final int CONNECTIONS_PER_THREAD = 64;

    private final List<IoEventLoop> loops = new ArrayList<>();
    private final Map<EventLoop, PortThread> byLoop = new HashMap<>();
    private final AtomicInteger turn = new AtomicInteger();
    private final int usual;
    private final IntSupplier connections;

    /** @param usual the size of each set. One means a small machine, which gets no second. */
    IoThreads(int usual, IntSupplier connections) {
        super(
                usual == 1 ? 1 : 2 * usual,
                new DefaultThreadFactory("kafka-io", true),
                PollingIoHandler.newFactory(PollingIoHandler.Tasks.WAKE_THREAD));
        this.usual = usual;
        this.connections = connections;
        forEach(loop -> loops.add((IoEventLoop) loop));
        loops.forEach(loop -> byLoop.put(loop, new PortThread(loop)));
    }

    PortThread of(Channel channel) {
        return Objects.requireNonNull(byLoop.get(channel.eventLoop()));
    }

    /** The second set takes the new connections until it has as many as the first. */
    @Override
    public IoEventLoop next() {
        int setsFilled = connections.getAsInt() / (usual * CONNECTIONS_PER_THREAD);
        int first = setsFilled == 1 ? loops.size() - usual : 0;
        int choices = setsFilled < 2 ? usual : loops.size();
        return loops.get(first + Math.floorMod(turn.getAndIncrement(), choices));
    }
}
