package io.cleave.server.kafka.login;

import io.cleave.common.PollingIoHandler;
import io.cleave.server.kafka.memory.WriteClock;
import io.cleave.server.kafka.wire.ClockedReads;
import io.cleave.server.kafka.wire.PortThread;
import io.cleave.server.kafka.wire.ThreadChoice;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** The I/O thread on which a node's quiet writers gather. It starts with the first of them. */
final class QuietThread {
    private final EventLoopGroup group;
    private final ThreadChoice.Quiet seat;

    QuietThread(WriteClock clock, IntSupplier connections) {
        ClockedReads reads = new ClockedReads(clock, connections);
        group = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("kafka-io", true), PollingIoHandler.newFactory(reads));
        seat = new ThreadChoice.Quiet(new PortThread(group.next()), reads);
    }

    ThreadChoice.Quiet seat() {
        return seat;
    }

    void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
}
