package io.cleave.server.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;

/** What the peer port and the bookie port have in common. */
public final class Sockets {
    private static final int ACCEPTS_PER_TURN = 1024;

    private Sockets() {}

    public static EventLoopGroup threads(String name, int count) {
        return threads(new DefaultThreadFactory(name, true), count);
    }

    /** One thread with exactly that name, which starts with its first task. */
    public static EventLoop thread(String name, boolean daemon) {
        ThreadGroup group = Thread.currentThread().getThreadGroup();
        ThreadFactory factory = task -> {
            Thread thread = new FastThreadLocalThread(group, task, name);
            thread.setDaemon(daemon);
            return thread;
        };
        return threads(factory, 1).next();
    }

    private static EventLoopGroup threads(ThreadFactory factory, int count) {
        return new MultiThreadIoEventLoopGroup(
                count, factory, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** @param unacknowledgedMs after which a connection whose bytes don't get through is given up */
    public static Bootstrap dialer(EventLoopGroup thread, int connectTimeoutMs, int unacknowledgedMs) {
        Bootstrap dialer = new Bootstrap()
                .group(thread)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectTimeoutMs);
        return Epoll.isAvailable()
                ? dialer.channel(EpollSocketChannel.class)
                        .option(EpollChannelOption.TCP_USER_TIMEOUT, unacknowledgedMs)
                        .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
                : dialer.channel(NioSocketChannel.class);
    }

    /** Whether the kernel is sending bytes again, and has had no acknowledgement for so long. It takes Linux, and the channel's thread. */
    public static boolean isUnacknowledgedFor(Channel channel, Duration time) {
        if (!(channel instanceof EpollSocketChannel socket) || !channel.isActive()) {
            return false;
        }
        EpollTcpInfo state = socket.tcpInfo();
        return state.retransmits() > 0 && state.lastAckRecv() >= time.toMillis();
    }

    /**
     * Left to itself Netty accepts one connection in each turn of its loop, and a busy loop's turn can take a second.
     */
    public static ServerBootstrap listener(EventLoopGroup thread) {
        return new ServerBootstrap()
                .group(thread)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(ACCEPTS_PER_TURN));
    }
}
