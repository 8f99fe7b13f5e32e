package io.cleave.server.store.ports;

import io.cleave.server.net.PendingChannels;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.lang.reflect.Field;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;

/** The port for sessions. ZooKeeper's own limit on handshakes refuses newcomers, so it would lock members out. */
public final class ClientPort extends ChannelInboundHandlerAdapter {
    /** Every process of a large cluster connects at once after an election. */
    private static final int MAX_PENDING = 1024;

    private final PendingChannels pending = new PendingChannels(MAX_PENDING);

    private ClientPort() {}

    /** A server that speaks TLS, and is guarded from its first connection on. ZooKeeper offers no hook before it listens. */
    public static ServerCnxnFactory secure() throws IOException {
        System.setProperty(ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, NettyServerCnxnFactory.class.getName());
        ServerCnxnFactory server = ServerCnxnFactory.createFactory();
        try {
            Field bootstrap = NettyServerCnxnFactory.class.getDeclaredField("bootstrap");
            bootstrap.setAccessible(true);
            ((ServerBootstrap) bootstrap.get(server)).handler(new ClientPort());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of ZooKeeper opens its port differently", e);
        }
        return server;
    }

    @Override
    public void channelRead(ChannelHandlerContext listener, Object accepted) {
        ((Channel) accepted).pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelActive(ChannelHandlerContext context) {
                awaitHandshake(context.channel());
                context.fireChannelActive().pipeline().remove(this);
            }
        });
        listener.fireChannelRead(accepted);
    }

    private void awaitHandshake(Channel channel) {
        pending.accepted(channel);
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null) {
            channel.pipeline().addAfter(channel.pipeline().context(tls).name(), null, new AfterHandshake(tls));
        }
    }

    /** Tells ZooKeeper of a connection only once it is secure. It throws if a handshake fails while it has no quorum. */
    private final class AfterHandshake extends ChannelInboundHandlerAdapter {
        private final SslHandler tls;

        AfterHandshake(SslHandler tls) {
            this.tls = tls;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            tls.handshakeFuture().addListener(handshake -> {
                if (handshake.isSuccess()) {
                    pending.remove(context.channel());
                    context.fireChannelActive().pipeline().remove(this);
                } else {
                    context.close();
                }
            });
        }
    }
}
