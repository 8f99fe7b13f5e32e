package io.cleave.lab.interop;

import io.cleave.core.ring.Address;
import io.cleave.lab.kafka.Stock;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** Stands between a client and a cluster on this machine, and holds or loses chosen messages. It lists itself as each broker. */
final class KafkaProxy implements AutoCloseable {
    /** A message that is kept back, with all that follows it in its direction. */
    static final class Held {
        private enum Fate {
            PASS,
            PASS_AND_CUT,
            DROP,
            CUT
        }

        private final CompletableFuture<Void> caught = new CompletableFuture<>();
        private final CompletableFuture<Fate> fate = new CompletableFuture<>();

        Held await() throws Exception {
            caught.get(Stock.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            return this;
        }

        void pass() {
            fate.complete(Fate.PASS);
        }

        void passAndCut() {
            fate.complete(Fate.PASS_AND_CUT);
        }

        /** For a message that nobody waits for any more. The connection stays. */
        void drop() {
            fate.complete(Fate.DROP);
        }

        /** The message is lost with its connection. */
        void cut() {
            fate.complete(Fate.CUT);
        }
    }

    private record Trap(ApiKeys api, boolean forAnswer, Held held) {}

    private interface Pump {
        void run() throws Exception;
    }

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Map<Address, Integer> ports = new ConcurrentHashMap<>();
    private final Queue<Closeable> sockets = new ConcurrentLinkedQueue<>();
    private final Queue<Trap> traps = new ConcurrentLinkedQueue<>();
    private final Address first;

    KafkaProxy(String servers) {
        first = Address.parse(servers.split(",", -1)[0]);
    }

    String servers() {
        return "127.0.0.1:" + portFor(first.host(), first.port());
    }

    /** The next one of this kind. The server doesn't hear if its client hangs up. */
    Held holdRequest(ApiKeys api) {
        return set(api, false);
    }

    /** The next one to such a request. */
    Held holdAnswer(ApiKeys api) {
        return set(api, true);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        sockets.forEach(socket -> Utils.closeQuietly(socket, "a proxy's socket"));
    }

    private Held set(ApiKeys api, boolean forAnswer) {
        Held held = new Held();
        traps.add(new Trap(api, forAnswer, held));
        return held;
    }

    private int portFor(String host, int port) {
        return ports.computeIfAbsent(new Address(host, port), this::listenFor);
    }

    private int listenFor(Address broker) {
        try {
            ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
            sockets.add(listener);
            start(
                    () -> {
                        while (true) {
                            Socket client = listener.accept();
                            sockets.add(client);
                            new Link(client, new Socket(broker.host(), broker.port())).open();
                        }
                    },
                    () -> {});
            return listener.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void start(Pump pump, Runnable ended) {
        threads.execute(() -> {
            try {
                pump.run();
            } catch (IOException | InterruptedException closed) {
                ended.run();
            } catch (Exception e) {
                throw new IllegalStateException("the proxy failed", e);
            }
        });
    }

    private final class Link {
        private final Socket client;
        private final Socket server;
        private final Map<Integer, RequestHeader> asked = new ConcurrentHashMap<>();
        private volatile boolean hidesHangUp;

        Link(Socket client, Socket server) {
            this.client = client;
            this.server = server;
        }

        void open() throws IOException {
            sockets.add(server);
            client.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            start(this::carryRequests, () -> Utils.closeQuietly(hidesHangUp ? client : server, "a proxy's socket"));
            start(this::carryAnswers, () -> Utils.closeQuietly(client, "a proxy's socket"));
        }

        private void carryRequests() throws Exception {
            while (true) {
                ByteBuffer frame = read(client);
                RequestHeader header = RequestHeader.parse(frame.duplicate());
                asked.put(header.correlationId(), header);
                carry(frame, header.apiKey(), server);
            }
        }

        private void carryAnswers() throws Exception {
            while (true) {
                ByteBuffer frame = read(server);
                RequestHeader header = Objects.requireNonNull(asked.remove(frame.getInt(0)));
                carry(readdressed(frame, header), header.apiKey(), client);
            }
        }

        private void carry(ByteBuffer frame, ApiKeys api, Socket to) throws Exception {
            Held.Fate fate = Held.Fate.PASS;
            for (Trap trap : traps) {
                if (trap.api() == api && trap.forAnswer() == to.equals(client) && traps.remove(trap)) {
                    hidesHangUp |= !trap.forAnswer();
                    trap.held().caught.complete(null);
                    fate = trap.held().fate.get();
                    break;
                }
            }
            if (fate == Held.Fate.DROP) {
                return;
            }
            if (fate != Held.Fate.CUT) {
                to.getOutputStream()
                        .write(ByteBuffer.allocate(Integer.BYTES + frame.remaining())
                                .putInt(frame.remaining())
                                .put(frame)
                                .array());
            }
            if (fate != Held.Fate.PASS) {
                client.close();
                server.close();
            }
        }
    }

    private ByteBuffer readdressed(ByteBuffer frame, RequestHeader header) {
        if (header.apiKey() != ApiKeys.METADATA && header.apiKey() != ApiKeys.FIND_COORDINATOR) {
            return frame;
        }
        ApiMessage answer = AbstractResponse.parseResponse(frame, header).data();
        if (answer instanceof MetadataResponseData metadata) {
            metadata.brokers()
                    .forEach(broker -> broker.setPort(portFor(broker.host(), broker.port()))
                            .setHost("127.0.0.1"));
        } else if (answer instanceof FindCoordinatorResponseData found) {
            if (found.port() > 0) {
                found.setPort(portFor(found.host(), found.port())).setHost("127.0.0.1");
            }
            found.coordinators().stream()
                    .filter(each -> each.port() > 0)
                    .forEach(each ->
                            each.setPort(portFor(each.host(), each.port())).setHost("127.0.0.1"));
        }
        var reply = header.toResponseHeader();
        return RequestUtils.serialize(reply.data(), reply.headerVersion(), answer, header.apiVersion());
    }

    private static ByteBuffer read(Socket from) throws IOException {
        DataInputStream in = new DataInputStream(from.getInputStream());
        byte[] frame = new byte[in.readInt()];
        in.readFully(frame);
        return ByteBuffer.wrap(frame);
    }
}
