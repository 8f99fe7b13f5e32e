package io.cleave.server.log.wire;

import io.cleave.server.security.Keys;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Supplier;
import org.apache.bookkeeper.auth.AuthCallbacks;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.auth.BookieAuthProvider;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieConnectionPeer;
import org.apache.bookkeeper.tls.SecurityHandlerFactory;

/** Gives BookKeeper this process's {@link Keys}. It is public because BookKeeper makes it from its name. */
public final class BookieTls implements SecurityHandlerFactory {
    private static final String KEYS = "cleave.keys";

    private Supplier<SslHandler> handlers = () -> {
        throw new IllegalStateException("BookKeeper used TLS before setting it up");
    };

    static void require(ClientConfiguration settings, Keys keys) {
        keys.prepare(Keys.Side.CALLING_MEMBERS);
        settings.setTLSProviderFactoryClass(BookieTls.class.getName());
        settings.setProperty(KEYS, keys);
    }

    public static void require(ServerConfiguration settings, Keys keys) {
        keys.prepare(Keys.Side.SERVING_MEMBERS_AFTER_ONE_ANSWER);
        settings.setTLSProviderFactoryClass(BookieTls.class.getName());
        settings.setProperty(KEYS, keys);
        settings.setBookieAuthProviderFactoryClass(MembersOnly.class.getName());
    }

    @Override
    public String getHandlerName() {
        return "tls";
    }

    @Override
    @SuppressWarnings("rawtypes")
    public void init(NodeType type, AbstractConfiguration settings, ByteBufAllocator allocator) {
        Keys keys = (Keys) settings.getProperty(KEYS);
        Keys.Side side =
                type == NodeType.Server ? Keys.Side.SERVING_MEMBERS_AFTER_ONE_ANSWER : Keys.Side.CALLING_MEMBERS;
        handlers = () -> {
            SslHandler handler = keys.handler(side, allocator);
            handler.handshakeFuture().addListener(done -> {
                if (done.isSuccess()) {
                    refuseLeftovers(((Channel) done.getNow()).pipeline(), settings.getNettyMaxFrameSizeBytes());
                }
            });
            return handler;
        };
    }

    @Override
    public SslHandler newTLSHandler() {
        return handlers.get();
    }

    /**
     * The connection began in plain text. Somebody on the path could have left most of a request in the frame decoder,
     * for the first encrypted bytes to complete. A decoder that is replaced gives up what it holds.
     */
    private static void refuseLeftovers(ChannelPipeline pipeline, int maxFrameBytes) {
        var tripwire = new SimpleChannelInboundHandler<Object>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, Object leftover) {
                context.close();
            }
        };
        pipeline.replace(LengthFieldBasedFrameDecoder.class, "tripwire", tripwire);
        pipeline.replace(
                tripwire,
                "frames",
                new LengthFieldBasedFrameDecoder(maxFrameBytes, 0, Integer.BYTES, 0, Integer.BYTES));
    }

    /** By itself, a bookie offers TLS but also serves those who never ask for it. */
    public static final class MembersOnly implements BookieAuthProvider.Factory {
        @Override
        public void init(ServerConfiguration settings) {}

        @Override
        public String getPluginName() {
            return "members-only";
        }

        @Override
        public BookieAuthProvider newProvider(
                BookieConnectionPeer caller, AuthCallbacks.GenericCallback<Void> verdict) {
            return new BookieAuthProvider() {
                @Override
                public void onProtocolUpgrade() {
                    if (caller.isSecure() && !caller.getProtocolPrincipals().isEmpty()) {
                        verdict.operationComplete(Code.OK, null);
                    } else {
                        caller.disconnect();
                    }
                }

                @Override
                public void process(AuthToken offered, AuthCallbacks.GenericCallback<AuthToken> reply) {
                    caller.disconnect();
                }
            };
        }
    }
}
