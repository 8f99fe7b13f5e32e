package io.cleave.server.kafka.login;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A real port that has all the connections that it may have. It answers ApiVersions, and leaves every other request waiting. */
@Timeout(60)
class FullPortTest implements ConnectionHandler {
    private static final int MOST = 8;
    private static final Limits LIMITS = new Limits(1, MOST, 1 << 20, 1 << 20, 1 << 20, 1);

    private final Address address = new Address("127.%d.%d.%d".formatted(octet(), octet(), octet()), 12_100);
    private final MemoryPools budgets = MemoryPools.of(LIMITS);
    private final KafkaPort port = new KafkaPort(LIMITS, budgets, Optional.empty(), () -> this);
    private final List<Socket> sockets = new ArrayList<>();
    private final Semaphore waiting = new Semaphore(0);

    @BeforeEach
    void listen() {
        port.listen(address);
    }

    @AfterEach
    void close() throws IOException {
        port.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void idleConnectionsMakeWayForNewClientsOneForOne() throws Exception {
        for (int i = 0; i < MOST; i++) {
            assertThat(isServed(connect())).isTrue();
        }
        while (budgets.idle().count() < MOST) {
            Thread.sleep(50);
        }

        for (int i = 0; i < 3; i++) {
            assertThat(isServed(connect())).isTrue();
        }

        assertThat(sockets.stream().filter(FullPortTest::isServed)).hasSize(MOST);
        assertThat(port.isRefusingClients()).isFalse();
    }

    @Test
    void aClientThatAwaitsAnAnswerKeepsItsPlace() throws Exception {
        for (int i = 0; i < MOST; i++) {
            send(connect(), Api.METADATA);
        }
        waiting.acquire(MOST);

        assertThat(isServed(connect())).isFalse();
        assertThat(port.isRefusingClients()).isTrue();
    }

    @Override
    public void handle(KafkaRequest request) {
        if (request.api() == Api.API_VERSIONS) {
            request.answer(Api.advertised());
        } else {
            waiting.release();
        }
    }

    @Override
    public void end() {}

    private Socket connect() throws IOException {
        Socket socket = new Socket(address.host(), address.port());
        sockets.add(socket);
        return socket;
    }

    private static void send(Socket socket, Api api) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(14).putInt(10).putShort(api.key().id).array());
    }

    private static boolean isServed(Socket socket) {
        try {
            send(socket, Api.API_VERSIONS);
            DataInputStream in = new DataInputStream(socket.getInputStream());
            in.readFully(new byte[in.readInt()]);
            return true;
        } catch (IOException closed) {
            return false;
        }
    }

    private static int octet() {
        return ThreadLocalRandom.current().nextInt(2, 255);
    }
}
