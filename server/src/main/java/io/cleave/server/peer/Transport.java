package io.cleave.server.peer;

import io.cleave.server.net.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.nio.ByteBuffer;

/** The sockets under {@link Peers}, and how frames are laid on them: a 32-bit length, then that many bytes. */
final class Transport {
    static final int MAX_FRAME_BYTES = 64 << 20;

    /**
     * A connection whose packets go unanswered this long is given up, and the next message makes a new one. Left alone,
     * TCP would double its pauses through a cut, and stay silent for as long again after the cut had healed. A paused
     * process's kernel still answers, so its connections are kept.
     */
    static final int TIMEOUT_MS = 1000;

    /** Less than the second that TCP waits before it repeats a lost opening packet. */
    private static final int CONNECT_TIMEOUT_MS = 400;

    private Transport() {}

    static Bootstrap dialer(EventLoopGroup thread) {
        return Sockets.dialer(thread, CONNECT_TIMEOUT_MS, TIMEOUT_MS);
    }

    /** Copies nothing. The first part begins with the frame's length. */
    static ByteBuf partOfFrame(byte[] message, int from, int bytes) {
        ByteBuffer part = ByteBuffer.wrap(message, from, bytes);
        return from > 0
                ? Unpooled.wrappedBuffer(part)
                : Unpooled.wrappedBuffer(ByteBuffer.allocate(Integer.BYTES).putInt(0, message.length), part);
    }
}
