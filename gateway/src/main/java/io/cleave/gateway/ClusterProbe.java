package io.cleave.gateway;

import io.cleave.common.HostNames;
import io.cleave.core.Bugs;
import io.cleave.core.ring.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether the gateway can reach the cluster. It only connects, because a gateway has no token of its own and
 * must be ready before its first client brings one.
 */
final class ClusterProbe {
    private static final int TIMEOUT_MS = 1000;
    private static final int INTERVAL_MS = 2000;
    private static final int RETRY_MS = 100;

    private final EventLoopGroup thread;
    private final List<Address> nodes;
    private int next;
    private int failuresInARow;
    private volatile boolean reachable;

    ClusterProbe(EventLoopGroup thread, List<Address> nodes) {
        this.thread = thread;
        this.nodes = nodes;
    }

    void start() {
        thread.execute(this::probe);
    }

    boolean isReachable() {
        return reachable;
    }

    private void probe() {
        var unused =
                connects(thread, nodes.get(next)).thenAccept(this::finished).exceptionally(Bugs::report);
    }

    static CompletableFuture<Boolean> connects(EventLoopGroup thread, Address node) {
        return connects(thread, node, Duration.ZERO);
    }

    /** @param held for so long the other side must leave the connection open */
    static CompletableFuture<Boolean> connects(EventLoopGroup thread, Address node, Duration held) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        Runnable tryAnotherAddress = HostNames.SYSTEM.onFailure(node);
        ChannelFuture attempt = new Bootstrap()
                .resolver(HostNames.SYSTEM.resolver())
                .group(thread)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TIMEOUT_MS)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
                        context.close();
                    }
                })
                .connect(node.host(), node.port());
        attempt.addListener(ended -> {
            if (!attempt.isSuccess()) {
                tryAnotherAddress.run();
            }
            if (attempt.isSuccess() && !held.isZero()) {
                attempt.channel().closeFuture().addListener(closed -> result.complete(false));
                result.completeOnTimeout(true, held.toNanos(), TimeUnit.NANOSECONDS);
            } else {
                result.complete(attempt.isSuccess());
            }
            var unused = result.thenRun(attempt.channel()::close);
        });
        return result;
    }

    private void finished(boolean connected) {
        failuresInARow = connected ? 0 : failuresInARow + 1;
        if (!connected) {
            next = (next + 1) % nodes.size();
        }
        boolean isSettled = connected
                || failuresInARow
                        >= nodes.size()
                                * nodes.stream()
                                        .mapToInt(HostNames.SYSTEM::count)
                                        .max()
                                        .orElse(1);
        if (isSettled) {
            reachable = connected;
        }
        if (!thread.isShuttingDown()) {
            var unused = thread.schedule(
                    Bugs.guarded(this::probe), isSettled ? INTERVAL_MS : RETRY_MS, TimeUnit.MILLISECONDS);
        }
    }
}
