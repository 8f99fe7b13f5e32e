package io.cleave.server.kafka.login;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.ring.Address;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The port of a restarted node that doesn't serve yet. */
class ReservedPortTest implements ConnectionHandler {
    private static final Limits LIMITS = new Limits(1, 8, 1 << 20, 1 << 20, 1 << 20, 1);

    private final Address address = new Address("127.%d.%d.%d".formatted(octet(), octet(), octet()), 12_100);
    private final InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
    private final KafkaPort port = new KafkaPort(LIMITS, MemoryPools.of(LIMITS), Optional.empty(), () -> this);

    @AfterEach
    void close() {
        port.close();
    }

    @Test
    void itRefusesClientsUntilItListens() throws IOException {
        port.reserve(address);
        assertThatThrownBy(() -> new Socket(address.host(), address.port()).close())
                .isInstanceOf(ConnectException.class);

        port.listen(address);
        try (Socket client = new Socket(address.host(), address.port())) {
            assertThat(client.isConnected()).isTrue();
        }
    }

    @Test
    void noOutgoingConnectionCanTakeIt() throws IOException {
        port.reserve(address);

        try (Socket outgoing = new Socket()) {
            assertThatThrownBy(() -> outgoing.bind(socketAddress)).isInstanceOf(BindException.class);
        }
    }

    @Test
    void anAddressOnWhichAnotherListensIsReportedAtOnce() throws IOException {
        try (ServerSocket other = new ServerSocket()) {
            other.bind(socketAddress);

            assertThatThrownBy(() -> port.reserve(address))
                    .hasMessageContainingAll("can't listen for clients on " + address, "already in use");
        }
    }

    @Override
    public void handle(KafkaRequest request) {}

    @Override
    public void end() {}

    private static int octet() {
        return ThreadLocalRandom.current().nextInt(1, 255);
    }
}
