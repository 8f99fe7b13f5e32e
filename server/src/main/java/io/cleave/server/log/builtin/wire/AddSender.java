package io.cleave.server.log.builtin.wire;

import io.cleave.server.log.time.Loop;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ReferenceCounted;
import java.util.function.IntConsumer;

/** How a log's writer reaches bookies, by node id. {@link AddLinks} does it over sockets. */
public interface AddSender extends AutoCloseable {
    /** The thread that must call {@link #add}, and that delivers every result. */
    Loop loop();

    ByteBufAllocator allocator();

    /**
     * Sends a request from {@link Envelope#compactRequests}, of which the caller keeps its reference. BookKeeper's result
     * code comes within seconds, and never from inside this call.
     */
    void add(int node, long ledgerId, long id, ReferenceCounted request, IntConsumer result);

    @Override
    void close();
}
