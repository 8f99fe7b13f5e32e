package io.cleave.server.net;

import io.cleave.core.Bugs;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link PendingConnections} for a port that gives each caller a thread. Closing a caller's socket ends its handshake,
 * so the limit holds for threads too.
 */
public final class PendingSockets {
    private static final Logger LOG = LoggerFactory.getLogger(PendingSockets.class);

    public interface Handshake {
        void run() throws IOException;
    }

    private final PendingConnections<Socket> pending;

    public PendingSockets(int limit) {
        pending = new PendingConnections<>(limit);
    }

    /**
     * Runs the handshake on this thread. If that fails, takes too long or has to make room, the socket is closed.
     *
     * @param tcp the socket below TLS, since closing a TLS socket can wait for the caller
     * @return whether the caller has proved itself
     */
    public boolean authenticate(Socket tcp, Handshake handshake) {
        pending.add(tcp, tcp.getInetAddress().getHostAddress()).ifPresent(PendingSockets::close);
        CompletableFuture<Boolean> proved = new CompletableFuture<Boolean>()
                .completeOnTimeout(false, PendingChannels.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        proved.thenAccept(success -> {
                    if (!success) {
                        close(tcp);
                    }
                })
                .exceptionally(Bugs::report);
        try {
            handshake.run();
            proved.complete(true);
        } catch (IOException e) {
            LOG.debug(
                    "refused {}: {}", tcp.getRemoteSocketAddress(), e.getClass().getSimpleName());
        } finally {
            proved.complete(false);
            pending.remove(tcp);
        }
        return !tcp.isClosed();
    }

    private static void close(Socket socket) {
        try {
            socket.close();
        } catch (IOException e) {
            LOG.debug("can't close a socket", e);
        }
    }
}
