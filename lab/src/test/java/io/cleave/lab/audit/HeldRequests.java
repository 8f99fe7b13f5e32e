package io.cleave.lab.audit;

import io.cleave.core.ring.Address;
import io.cleave.lab.os.Programs;
import io.cleave.lab.os.Threads;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Diverts every connection that clients and gateways make to a Kafka port through a relay. That holds some requests for longer
 * than their senders wait, and the server gets them before it hears that the sender has hung up.
 */
final class HeldRequests {
    /** The relay's own connections come from these ports, and aren't diverted. */
    private static final int FIRST_PORT = 1024;

    private static final int PORTS = 8000;

    private final Evidence evidence;
    private final Random random;
    private final AtomicInteger connections = new AtomicInteger();
    private final AtomicInteger held = new AtomicInteger();
    private volatile boolean holding;

    HeldRequests(Evidence evidence, Random random) {
        this.evidence = evidence;
        this.random = random;
    }

    /** For the connections that are made from now on. */
    void divert(Address server) throws IOException {
        ServerSocket listener = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
        Programs.run(List.of("nft", "-f", "-"), """
                add table ip held
                add chain ip held leaving { type nat hook output priority -100; }
                add rule ip held leaving ip daddr %s tcp dport %d tcp sport >= %d dnat to 127.0.0.1:%d
                """.formatted(
                        server.host(), server.port(), FIRST_PORT + PORTS, listener.getLocalPort()));
        Threads.start("relay", () -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Threads.start("requests", () -> relay(client, server));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    void holdSomeFor(Duration time) {
        evidence.tell("requests are held up");
        holding = true;
        Workers.rest(time.toMillis());
        holding = false;
        evidence.tell("  %d have been held so far".formatted(held.get()));
    }

    private void relay(Socket client, Address address) {
        try (client;
                Socket server = new Socket()) {
            server.setReuseAddress(true);
            server.bind(new InetSocketAddress(FIRST_PORT + connections.getAndIncrement() % PORTS));
            server.connect(new InetSocketAddress(address.host(), address.port()), 30_000);
            server.setTcpNoDelay(true);
            client.setTcpNoDelay(true);
            Threads.start("answers", () -> passAnswers(server, client));
            passRequests(client, server);
        } catch (IOException ended) {
            // Both ends are closed, as they would be without a relay.
        }
    }

    private void passRequests(Socket client, Socket server) throws IOException {
        byte[] bytes = new byte[1 << 16];
        for (int length; (length = client.getInputStream().read(bytes)) > 0; ) {
            boolean holds = holding && random.nextInt(25) == 0;
            if (holds) {
                held.incrementAndGet();
                Workers.rest(random.nextInt(3000, 8000));
            }
            server.getOutputStream().write(bytes, 0, length);
            Workers.rest(holds ? 1000 : 0);
        }
    }

    private static void passAnswers(Socket server, Socket client) {
        try (OutputStream answers = client.getOutputStream()) {
            server.getInputStream().transferTo(answers);
        } catch (IOException ended) {
            // The other thread closes the server's end, once it has passed on what it holds.
        }
    }
}
