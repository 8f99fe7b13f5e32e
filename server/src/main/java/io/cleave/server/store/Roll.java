package io.cleave.server.store;

import io.cleave.core.bytes.Codec;
import io.cleave.core.bytes.MalformedException;
import io.cleave.server.Sparingly;
import io.cleave.server.security.Keys;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLHandshakeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How store members ask each other for their {@link Standing}: a member that connects is sent it, and nothing is read.
 */
final class Roll implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Roll.class);
    private static final Sparingly COMPLAINTS = new Sparingly(Duration.ofSeconds(10));
    private static final int TIMEOUT_MS = 500;
    private static final int MAX_ANSWER_BYTES = 256;
    private static final int MAX_ASKERS = 64;

    private final Ensemble ensemble;
    private final ServerSocket listener;
    private final Semaphore room = new Semaphore(MAX_ASKERS);

    Roll(Ensemble ensemble) throws IOException {
        this.ensemble = ensemble;
        listener = ensemble.keys().isPresent() ? ensemble.keys().get().listenerForMembers() : new ServerSocket();
        listener.setReuseAddress(true);
        listener.bind(ensemble.rollAddress(ensemble.self()));
    }

    void answerWith(Supplier<Optional<Standing>> own) {
        inBackground(() -> {
            while (!listener.isClosed()) {
                try {
                    Socket asker = listener.accept();
                    if (room.tryAcquire()) {
                        inBackground(() -> answer(asker, own));
                    } else {
                        asker.close();
                    }
                } catch (IOException e) {
                    LOG.debug("a roll call went unanswered", e);
                }
            }
        });
    }

    /** On a thread of its own, since a stranger can stall a TLS handshake. */
    private void answer(Socket asker, Supplier<Optional<Standing>> own) {
        try (asker;
                OutputStream out = asker.getOutputStream()) {
            asker.setSoTimeout(TIMEOUT_MS);
            asker.setTcpNoDelay(true);
            out.write(own.get()
                    .map(standing -> Codec.encode(Standing.class, standing))
                    .orElse(new byte[0]));
        } catch (IOException | RuntimeException e) {
            LOG.debug("a roll call went unanswered", e);
        } finally {
            room.release();
        }
    }

    /** Asks everybody at once, so that those who are away cost one timeout between them. */
    RollCall call() {
        var questions = IntStream.rangeClosed(1, ensemble.size())
                .mapToObj(id -> CompletableFuture.supplyAsync(() -> ask(id), Roll::inBackground))
                .toList();
        return new RollCall(
                ensemble.size(),
                questions.stream().flatMap(answer -> answer.join().stream()).toList());
    }

    Optional<Standing> ask(int id) {
        InetSocketAddress address = ensemble.rollAddress(id);
        try (Socket socket = Keys.socketToMember(ensemble.keys())) {
            socket.connect(address, TIMEOUT_MS);
            socket.setSoTimeout(TIMEOUT_MS);
            socket.setTcpNoDelay(true);
            byte[] answer = socket.getInputStream().readNBytes(MAX_ANSWER_BYTES);
            return Optional.of(answer)
                    .filter(bytes -> bytes.length > 0)
                    .map(bytes -> Codec.decode(Standing.class, bytes))
                    .filter(standing -> standing.id() == id);
        } catch (MalformedException | SSLHandshakeException e) {
            if (COMPLAINTS.isDue()) {
                LOG.warn("can't understand store member {}, so it counts as absent: {}", id, e.getMessage());
            }
            return Optional.empty();
        } catch (IOException away) {
            return Optional.empty();
        }
    }

    private static void inBackground(Runnable task) {
        Thread thread = new Thread(task, "store-roll");
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
