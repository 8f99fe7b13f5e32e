package io.cleave.server.net;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.util.IntervalLimiter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.TimeoutException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the other end's {@link Hello}. It holds a few kilobytes at most, and lets nothing else through. */
public abstract class HelloReader extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(HelloReader.class);
    private static final IntervalLimiter COMPLAINTS = new IntervalLimiter(Duration.ofSeconds(10));

    protected abstract void received(ChannelHandlerContext context, Hello theirs);

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        if (!context.channel().isOpen()) {
            in.skipBytes(in.readableBytes());
        } else if (in.readableBytes() >= Integer.BYTES) {
            int length = in.getInt(in.readerIndex());
            if (length < 0 || length > Hello.MAX_BYTES) {
                throw new MalformedException(
                        "it doesn't begin with a hello; check that both ends have security.dir, or neither");
            }
            if (in.readableBytes() >= Integer.BYTES + length) {
                byte[] frame = new byte[length];
                in.skipBytes(Integer.BYTES).readBytes(frame);
                received(context, Hello.parse(frame));
            }
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failed(context, cause);
    }

    /** Closes a connection between servers after an error, and reports one that an operator could mend. */
    public static void failed(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), cause);
        } else if (cause.getCause() instanceof SSLException failure) {
            // Not its message, which may quote what a stranger sent.
            refuse(context, failure.getClass().getSimpleName() + "; check that both ends have keys from one authority");
        } else if (cause instanceof IOException || cause instanceof TimeoutException) {
            context.close();
        } else {
            refuse(context, cause.toString());
        }
    }

    public static void refuse(ChannelHandlerContext context, String why) {
        if (COMPLAINTS.isDue()) {
            LOG.warn("refused the connection with {}: {}", context.channel().remoteAddress(), why);
        }
        context.channel().close();
    }
}
