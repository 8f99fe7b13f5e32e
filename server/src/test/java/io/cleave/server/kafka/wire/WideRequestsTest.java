package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.access.Scope;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.memory.AppendGate;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.memory.WideRequests;
import io.cleave.server.security.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WideRequestsTest {
    private static final int WIDE = 256 << 10;

    /** A wide request makes a sixteenth of it in garbage. */
    private static final long HEAP = 16L * WIDE * WideRequests.GARBAGE_PER_BYTE;

    private long used;
    private final MemoryPools budgets =
            MemoryPools.of(Limits.SMALL, new AppendGate(), new WideRequests(HEAP, () -> used));
    private final List<Client> clients = new ArrayList<>();

    @AfterEach
    void closeAll() {
        clients.forEach(client -> client.channel.finishAndReleaseAll());
    }

    @Test
    void theyFollowEachOtherAtOnceWhileTheHeapHasRoom() {
        Client reader = new Client("a");
        for (int i = 0; i < 20; i++) {
            reader.send(Api.FETCH, WIDE).answer();
        }

        assertThat(reader.started).hasSize(20);
    }

    @Test
    void aFullHeapSpacesThemOutAndStopsNone() {
        used = HEAP;
        Client reader = new Client("a");
        reader.send(Api.FETCH, WIDE).answer();

        assertThat(reader.send(Api.FETCH, WIDE).pass(4000).started).hasSize(1);
        assertThat(reader.pass(2000).started).hasSize(2);
    }

    @Test
    void oneThatWaitsBeginsOnceTheHeapIsCollected() {
        used = HEAP;
        Client reader = new Client("a");
        reader.send(Api.FETCH, WIDE).answer();
        reader.send(Api.FETCH, WIDE);

        used = 0;

        assertThat(reader.pass(100).started).hasSize(2);
    }

    @Test
    void thoseUnderWayCountBeforeTheyHaveAllocatedAnything() {
        for (int i = 0; i < 12; i++) {
            new Client("a").send(Api.FETCH, WIDE);
        }

        assertThat(clients).filteredOn(client -> !client.started.isEmpty()).hasSize(8);
    }

    @Test
    void thoseThatNeverArriveCountNoLonger() {
        for (int i = 0; i < 8; i++) {
            Client leaver = new Client("a");
            leaver.channel.writeInbound(frame(Api.FETCH, WIDE).writerIndex(WIDE / 2));
            leaver.channel.close();
        }

        assertThat(new Client("a").send(Api.FETCH, WIDE).started).hasSize(1);
    }

    @Test
    void otherTokensAndOtherRequestsDoNotWaitForThem() {
        used = HEAP;
        new Client("a").send(Api.FETCH, WIDE);

        assertThat(new Client("a").send(Api.FETCH, WIDE).started).isEmpty();
        assertThat(new Client("b").send(Api.FETCH, WIDE).started).hasSize(1);
        assertThat(new Client("a").send(Api.FETCH, 1000).started).hasSize(1);
        assertThat(new Client("a").send(Api.PRODUCE, WIDE).started).hasSize(1);
        assertThat(new Client("a").send(Api.JOIN_GROUP, WIDE).started).hasSize(1);
    }

    private static ByteBuf frame(Api api, int bytes) {
        return Unpooled.buffer().writeInt(bytes).writeShort(api.key().id).writeZero(bytes - Short.BYTES);
    }

    private final class Client implements ConnectionHandler {
        /** All clients' clocks stand at one time, until {@link #pass}. */
        final EmbeddedChannel channel =
                EmbeddedChannel.builder().ticker(Ticker.newMockTicker()).build();

        final List<KafkaRequest> started = new ArrayList<>();

        Client(String token) {
            Principal principal = new Principal(token, Scope.EVERYTHING, AuditLog.NONE);
            channel.pipeline().addLast(new Connection(channel, Limits.SMALL, budgets, this, principal));
            clients.add(this);
        }

        @Override
        public void handle(KafkaRequest request) {
            started.add(request);
        }

        @Override
        public void end() {}

        Client send(Api api, int bytes) {
            channel.writeInbound(frame(api, bytes));
            return this;
        }

        void answer() {
            started.get(started.size() - 1).answerNothing();
            channel.runPendingTasks();
        }

        Client pass(int millis) {
            ((MockTicker) channel.eventLoop().ticker()).advance(millis, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
            return this;
        }
    }
}
