package io.cleave.server.kafka.wire;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;

/** A large response for many requests, which is built and encoded once for each version that they speak. */
public final class SharedResponse {
    private final Supplier<ApiMessage> build;
    private final Map<Short, ByteBuffer> bodies = new HashMap<>();

    public SharedResponse(Supplier<ApiMessage> build) {
        this.build = build;
    }

    synchronized ByteBuffer body(short version) {
        // Only the latest version's is kept, since a client could ask in all thirteen.
        bodies.keySet().removeIf(other -> other != version);
        return bodies.computeIfAbsent(
                        version,
                        any -> MessageUtil.toByteBufferAccessor(build.get(), version)
                                .buffer())
                .duplicate();
    }
}
