package io.cleave.server.kafka.home;

import io.cleave.core.ring.Address;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.security.Throttles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A gateway inside a node, which serves some of the node's own connections. To every owner, this node included, it is a client like
 * any other gateway.
 */
public interface InnerGateway extends AutoCloseable {

    interface Session extends ConnectionHandler {
        /** What the owners demand of its token, if anything. From any thread. */
        @Nullable
        Throttles throttles();
    }

    /** Call it before the client has had any answer. It holds nothing until it is given a request. */
    Session newSession();

    /** They are apart from the node's, which the requests that it passes on will need. */
    MemoryPools budgets();

    /** Whether a connection is accepted, and left open for so long. The future always succeeds, in time. */
    CompletableFuture<Boolean> canConnectTo(Address node, Duration held);

    /** Once the port accepts no connection. It sends the producers away, and returns when the appends that it has begun are done. */
    void finishWithClients();

    @Override
    void close();
}
