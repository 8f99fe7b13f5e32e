package io.cleave.server.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a connection's small responses, and writes them straight to its socket. Netty's way there takes a pooled buffer, a promise and
 * a place in a queue for each, which cost a third as much as the kernel's part. One serves all connections of a thread, in turn.
 */
final class SocketShortcut {
    private static final int BYTES = 16 << 10;

    private @Nullable ByteBuffer gathered;

    /** Null if what is written must pass through the pipeline. */
    static @Nullable SocketChannel socketOf(Channel channel) {
        return channel.pipeline().get(SslHandler.class) == null
                        && channel.unsafe() instanceof AbstractNioChannel.NioUnsafe nio
                        && nio.ch() instanceof SocketChannel socket
                ? socket
                : null;
    }

    /** Copies the response if there is room, and returns whether there was. */
    boolean add(ByteBuf response) {
        if (gathered == null) {
            gathered = ByteBuffer.allocateDirect(BYTES);
        }
        int bytes = response.readableBytes();
        if (bytes > gathered.remaining()) {
            return false;
        }
        if (response.hasArray()) {
            gathered.put(response.array(), response.arrayOffset() + response.readerIndex(), bytes);
        } else {
            response.getBytes(response.readerIndex(), gathered.limit(gathered.position() + bytes));
            gathered.limit(BYTES);
        }
        return true;
    }

    /** Returns what the socket didn't take, which must go the usual way before anything else, or null. */
    byte @Nullable [] writeTo(SocketChannel socket) {
        if (gathered == null || gathered.position() == 0) {
            return null;
        }
        try {
            socket.write(gathered.flip());
        } catch (IOException e) {
            // Netty's own attempt will fail too, and close the connection.
        }
        byte[] rest = gathered.hasRemaining() ? new byte[gathered.remaining()] : null;
        if (rest != null) {
            gathered.get(rest);
        }
        gathered.clear();
        return rest;
    }
}
