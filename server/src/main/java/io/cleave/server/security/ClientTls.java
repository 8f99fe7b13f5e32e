package io.cleave.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * TLS towards a caller who may be anybody. Records without data, such as new keys and new handshakes, cost work and
 * answers that no limit on requests sees, so a caller who sends many of them loses the connection.
 */
public final class ClientTls extends SslHandler {
    /** The handshake's own are among them. One more is allowed for each minute of the connection's life. */
    private static final int MAX_RECORDS_WITHOUT_DATA = 64;

    private final long openedAtNanos = System.nanoTime();
    private long recordsWithoutData;

    public ClientTls(SSLEngine engine) {
        super(engine);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        super.handlerAdded(context);
        context.pipeline().addAfter(context.name(), null, new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext next, Object data) {
                recordsWithoutData--;
                next.fireChannelRead(data);
            }
        });
    }

    /** With the JDK's engine, each call takes one record at most. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws SSLException {
        if (hasSentTooMany()) {
            in.skipBytes(in.readableBytes());
            // This closes the socket without waiting to say goodbye.
            context.close();
            return;
        }
        int start = in.readerIndex();
        super.decode(context, in, out);
        if (in.readerIndex() != start) {
            recordsWithoutData++;
        }
    }

    private boolean hasSentTooMany() {
        return recordsWithoutData > MAX_RECORDS_WITHOUT_DATA
                && recordsWithoutData - MAX_RECORDS_WITHOUT_DATA
                        > TimeUnit.NANOSECONDS.toMinutes(System.nanoTime() - openedAtNanos);
    }
}
