package io.cleave.server.kafka.login;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.server.config.Allowance;
import io.cleave.server.kafka.memory.AppendGate;
import io.cleave.server.kafka.memory.BulkAppends;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.memory.WideRequests;
import io.cleave.server.kafka.memory.WriteClock;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ProduceResponseData;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A real port, in front of a node whose next write is always a few milliseconds away. */
@Timeout(120)
class QuietWritersTest {
    private static final Limits LIMITS = Limits.of(Allowance.USUAL);
    private static final int WRITERS = 20;
    private static final int SMALL = 100;
    private static final short VERSION = 9;

    private final Address address = new Address("127.%d.%d.%d".formatted(octet(), octet(), octet()), 12_100);
    private final ExecutorService node = Executors.newSingleThreadExecutor();
    private final WriteClock clock = new WriteClock(() -> {});
    private final MemoryPools budgets = budgetsWith(clock);
    private final List<Writer> writers = new ArrayList<>();
    private final KafkaPort port = new KafkaPort(LIMITS, budgets, Optional.empty(), this::newest);
    private volatile @Nullable Writer connecting;

    @BeforeEach
    void connect() throws IOException {
        port.listen(address);
        for (int i = 0; i < WRITERS; i++) {
            Writer writer = new Writer();
            connecting = writer;
            writer.connect();
            writer.ask(Api.API_VERSIONS, SMALL);
            writers.add(writer);
        }
    }

    @AfterEach
    void close() throws IOException {
        port.close();
        node.shutdown();
        for (Writer writer : writers) {
            writer.socket.close();
        }
    }

    @Test
    void theyGatherOnOneThreadAndLeaveItWhenTheyAskForSomethingElse() throws IOException {
        Writer reader = writers.get(0);
        Writer bulky = writers.get(1);
        Thread readersFirst = reader.servedOn;
        Thread bulkysFirst = bulky.servedOn;
        gather();
        assertThat(writers.stream().map(writer -> writer.servedOn).distinct()).hasSize(1);

        bulky.ask(Api.PRODUCE, BulkAppends.MIN_BYTES);
        reader.ask(Api.LIST_OFFSETS, SMALL);
        for (int i = 0; i < 10; i++) {
            for (Writer writer : writers) {
                writer.ask(Api.PRODUCE, SMALL);
            }
        }

        assertThat(reader.servedOn).isEqualTo(readersFirst);
        assertThat(bulky.servedOn).isEqualTo(bulkysFirst);
        assertThat(writers.stream().skip(2).map(writer -> writer.moves)).containsOnly(1);
    }

    @Test
    void requestsThatAreUnderWayDuringMovesAreAllAnsweredInOrder() throws IOException {
        while (writers.stream().anyMatch(writer -> writer.moves < 6)) {
            for (Writer writer : writers) {
                for (int i = 0; i < 4; i++) {
                    writer.send(Api.PRODUCE, writer.isOnQuietThread() && i == 1 ? BulkAppends.MIN_BYTES : SMALL);
                }
            }
            for (Writer writer : writers) {
                writer.readAll();
            }
        }

        assertThat(budgets.arrived().used()).isZero();
    }

    @Test
    void aClientThatStopsReadingGetsEveryAnswerWhole() throws Exception {
        gather();
        Writer slow = writers.get(0);
        int count = 60_000;
        CompletableFuture<Void> sending = CompletableFuture.runAsync(() -> {
            for (int i = 0; i < count; i++) {
                slow.send(Api.API_VERSIONS, SMALL);
            }
        });
        while (budgets.responses().used() < 1 << 20) {
            Thread.sleep(10);
        }

        for (int i = 0; i < count; i++) {
            slow.readOne();
        }

        sending.get();
        while (budgets.responses().used() != 0) {
            Thread.sleep(10);
        }
    }

    private void gather() throws IOException {
        while (!writers.stream().allMatch(Writer::isOnQuietThread)) {
            for (Writer writer : writers) {
                writer.ask(Api.PRODUCE, SMALL);
            }
        }
    }

    private ConnectionHandler newest() {
        return Objects.requireNonNull(connecting);
    }

    private static MemoryPools budgetsWith(WriteClock clock) {
        AppendGate gate = new AppendGate();
        gate.setClock(clock);
        return MemoryPools.of(LIMITS, gate, WideRequests.unpaced());
    }

    private static int octet() {
        return ThreadLocalRandom.current().nextInt(2, 255);
    }

    /** Both ends of one connection. */
    private final class Writer implements ConnectionHandler {
        final Socket socket = new Socket();
        volatile Thread servedOn = Thread.currentThread();
        volatile int moves = -1;
        private DataInputStream in = new DataInputStream(InputStream.nullInputStream());
        private int sent;
        private int answered;

        void connect() throws IOException {
            socket.setTcpNoDelay(true);
            socket.setReceiveBufferSize(8 << 10);
            socket.connect(new InetSocketAddress(address.host(), address.port()));
            in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        }

        boolean isOnQuietThread() {
            return moves % 2 == 1;
        }

        void ask(Api api, int bytes) throws IOException {
            send(api, bytes);
            readAll();
        }

        void send(Api api, int bytes) {
            ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + bytes)
                    .putInt(bytes)
                    .putShort(api.key().id)
                    .putShort(api == Api.API_VERSIONS ? 0 : VERSION)
                    .putInt(sent++);
            try {
                socket.getOutputStream().write(frame.array());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void readAll() throws IOException {
            while (answered < sent) {
                readOne();
            }
        }

        void readOne() throws IOException {
            int bytes = in.readInt();
            assertThat(in.readInt()).isEqualTo(answered++);
            in.skipNBytes(bytes - Integer.BYTES);
        }

        @Override
        public void handle(KafkaRequest request) {
            if (!Thread.currentThread().equals(servedOn)) {
                servedOn = Thread.currentThread();
                int before = moves;
                moves = before + 1;
            }
            clock.willWriteAt(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(2));
            if (request.api() == Api.API_VERSIONS) {
                request.answer(Api.advertised());
            } else {
                node.execute(() -> request.onIoThread(() -> request.answer(new ProduceResponseData())));
            }
        }

        @Override
        public void end() {}
    }
}
