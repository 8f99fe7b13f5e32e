package io.cleave.server.peer;

import io.cleave.server.net.Hello;
import io.cleave.server.net.PendingChannels;
import io.cleave.server.net.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** The way to one peer, from the start of connecting until the connection closes. Used by the I/O thread. */
final class Link implements Backlog.Holder {
    /** Once this much is waiting, further messages are dropped. One message may be bigger. */
    private static final long MAX_WAITING_BYTES = 8 << 20;

    private final Channel channel;
    private final Hello hello;
    private final Backlog backlog;
    private final SocketBuffers buffers;

    /** What the socket hasn't been given yet. The arrays may be shared with other links. */
    private final Deque<byte[]> waiting = new ArrayDeque<>();

    private long waitingBytes;
    private int givenOfFirst;
    private int inSocketBytes;
    private boolean feeding;
    private boolean connected;
    private boolean closed;
    private boolean watched;

    Link(ChannelFuture connecting, Hello hello, Backlog backlog, SocketBuffers buffers) {
        this.backlog = backlog;
        this.buffers = buffers;
        this.channel = connecting.channel();
        this.hello = hello;

        connecting.addListener(attempt -> {
            connected = attempt.isSuccess();
            if (connected) {
                channel.flush();
                feed();
            } else {
                channel.close();
            }
        });
        // Without a file descriptor to spare there is no channel that could close.
        closed = connecting.cause() != null;
        if (!closed) {
            whenClosed(this::dropWaiting);
        }
    }

    Hello hello() {
        return hello;
    }

    void send(byte[] message) {
        boolean fits = waitingBytes < MAX_WAITING_BYTES
                && (waitingBytes + message.length <= Backlog.ALLOWANCE_BYTES
                        || backlog.holds(message)
                        || backlog.hasRoomFor(message.length));
        if (fits && !closed) {
            waiting.add(message);
            waitingBytes += message.length;
            backlog.hold(this, message);
            feed();
        }
    }

    /** Whether or not it was ever open. */
    void whenClosed(Runnable task) {
        channel.closeFuture().addListener(ended -> task.run());
    }

    /** Only the first task is kept, so this may be called again and again. */
    void ifLost(Runnable task) {
        if (!watched) {
            watched = true;
            channel.closeFuture().addListener(ended -> {
                if (connected) {
                    task.run();
                }
            });
        }
    }

    boolean isUnacknowledgedFor(Duration time) {
        return Sockets.isUnacknowledgedFor(channel, time);
    }

    void close() {
        channel.close();
    }

    @Override
    public void giveUp() {
        dropWaiting();
        PendingChannels.drop(channel);
    }

    private void dropWaiting() {
        closed = true;
        waiting.forEach(backlog::release);
        waiting.clear();
        backlog.moved(this, false);
    }

    /** A write that the kernel takes at once calls this again, before it has returned. */
    private void feed() {
        if (feeding || !connected) {
            return;
        }
        feeding = true;
        try {
            while (!waiting.isEmpty() && inSocketBytes < buffers.windowBytes()) {
                giveNextPart();
            }
        } finally {
            feeding = false;
        }
    }

    private void giveNextPart() {
        byte[] message = waiting.element();
        int bytes = Math.min(message.length - givenOfFirst, buffers.windowBytes());
        ByteBuf part = Transport.partOfFrame(message, givenOfFirst, bytes);
        givenOfFirst += bytes;
        waitingBytes -= bytes;
        if (givenOfFirst == message.length) {
            backlog.release(waiting.remove());
            givenOfFirst = 0;
        }
        backlog.moved(this, !waiting.isEmpty());
        inSocketBytes += bytes;
        buffers.add(bytes);
        channel.writeAndFlush(part).addListener(written -> {
            inSocketBytes -= bytes;
            buffers.add(-bytes);
            if (written.isSuccess()) {
                feed();
            } else {
                giveUp();
            }
        });
    }
}
