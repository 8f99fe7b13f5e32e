package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.access.Scope;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.security.Principal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** However a token's clients hold on to memory, another token's find some. */
class TokenSharesTest {
    private static final int KIB = 1024;
    private static final Limits LIMITS = new Limits(1, 1000, 2000 * KIB, 1000 * KIB, KIB, 10);

    private final MemoryPools budgets = MemoryPools.of(LIMITS);
    private final List<Client> clients = new ArrayList<>();

    @AfterEach
    void closeAll() {
        clients.forEach(client -> client.channel.finishAndReleaseAll());
    }

    @Test
    void requestsThatStallHalfWayKeepOnlyTheirOwnTokenWaiting() {
        for (int i = 0; i < 20; i++) {
            new Client("a").channel.writeInbound(frame(900 * KIB).writerIndex(40 * KIB));
        }
        Client honest = new Client("b");
        ByteBuf large = frame(100 * KIB);

        honest.channel.writeInbound(large.readRetainedSlice(50 * KIB), large);

        assertThat(honest.started).hasSize(1);
    }

    @Test
    void requestsThatWaitKeepOnlyTheirOwnTokenWaiting() {
        for (int i = 0; i < 100; i++) {
            new Client("a").send(30 * KIB);
        }

        assertThat(new Client("a").send(10).started).isEmpty();
        assertThat(new Client("b").send(10).started).hasSize(1);
    }

    @Test
    void aTokenThatWaitedGoesOnOnceItsOwnRequestsAreAnswered() {
        Client first = new Client("a").send(800 * KIB);
        Client second = new Client("a").send(10);

        first.answer(0);
        second.channel.runPendingTasks();

        assertThat(second.started).hasSize(1);
    }

    @Test
    void unreadResponsesKeepOnlyTheirOwnTokensFetchesWaiting() {
        leaveResponsesUnread("a");

        assertThat(new Client("a").send(10).mayBuildResponse()).isFalse();
        assertThat(new Client("b").send(10).mayBuildResponse()).isTrue();
    }

    @Test
    void twoTokensThatReadNothingDontGetAThirdOnesResponsesRefused() {
        leaveResponsesUnread("a");
        leaveResponsesUnread("b");

        assertThat(new Client("c").send(10).answer(50 * KIB).channel.isOpen()).isTrue();
    }

    @Test
    void aRequestThatComesQuicklyPassesItsOwnTokensStalledOnes() {
        for (int i = 0; i < 20; i++) {
            new Client("a").channel.writeInbound(frame(900 * KIB).writerIndex(40 * KIB));
        }
        Client honest = new Client("a");
        ByteBuf large = frame(100 * KIB);

        honest.channel.writeInbound(large.readRetainedSlice(50 * KIB), large);

        assertThat(honest.started).hasSize(1);
    }

    @Test
    void requestsThatArriveSlowlyAreAllServedWhileOthersWaitAndGiveTheirMemoryBack() {
        List<ByteBuf> requests = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            requests.add(frame((100 + 20 * i) * KIB));
            new Client("a").channel.writeInbound(requests.get(i).readRetainedSlice(40 * KIB));
        }
        for (int second = 0; second < 200; second++) {
            for (int i = 0; i < requests.size(); i++) {
                Client client = clients.get(i);
                ByteBuf rest = requests.get(i);
                if (rest.isReadable() && client.channel.config().isAutoRead()) {
                    client.channel.writeInbound(rest.readBytes(Math.min(20 * KIB, rest.readableBytes())));
                    client.started.forEach(KafkaRequest::answerNothing);
                }
                client.pass(1);
                assertThat(client.channel.isOpen()).isTrue();
            }
        }

        assertThat(clients).allMatch(client -> client.started.size() == 1);
        assertThat(budgets.arriving().used()).isZero();
        assertThat(budgets.early().new Account("a", "", 375 * KIB).growTo(375 * KIB))
                .isTrue();
    }

    @Test
    void aRequestThatOnlyCreepsMakesWayForOthers() {
        Client creeping = new Client("a");
        ByteBuf request = frame(900 * KIB);
        creeping.channel.writeInbound(request.readRetainedSlice(40 * KIB));
        new Client("a").channel.writeInbound(frame(900 * KIB).writerIndex(40 * KIB));

        for (int second = 0; second < 100 && creeping.channel.isOpen(); second++) {
            creeping.channel.writeInbound(request.readBytes(4 * KIB));
            creeping.pass(1);
        }

        assertThat(creeping.channel.isOpen()).isFalse();
    }

    @Test
    void oneMachinesUnreadResponsesKeepNoFetchOfAnotherWaiting() {
        IntStream.range(0, 50).forEach(each -> new Client("a").fetch(100 * KIB));

        assertThat(new Client("a", "127.0.0.2").fetch(100 * KIB).wasAnswered).isTrue();
    }

    @Test
    void norAFetchOfItsOwnThatIsAtItsTopicsEnd() {
        IntStream.range(0, 50).forEach(each -> new Client("a").fetch(100 * KIB));

        assertThat(new Client("a").fetch(KIB).wasAnswered).isTrue();
    }

    @Test
    void aLargeFetchWaitsOnlyForTheFirstOfItsMachinesStalledOnes() {
        IntStream.range(0, 50).forEach(each -> new Client("a").fetch(100 * KIB));
        Client honest = new Client("a").fetch(100 * KIB);

        clients.subList(0, 6).forEach(client -> client.pass(3));

        assertThat(honest.wasAnswered).isTrue();
    }

    @Test
    void soDoesALargeRequest() {
        for (int i = 0; i < 20; i++) {
            new Client("a").channel.writeInbound(frame(900 * KIB).writerIndex(40 * KIB));
        }
        Client honest = new Client("a");
        ByteBuf large = frame(400 * KIB);
        honest.channel.writeInbound(large.readRetainedSlice(50 * KIB), large);

        clients.get(0).pass(3);
        honest.pass(0);

        assertThat(honest.started).hasSize(1);
    }

    @Test
    void oneClientsUnreadResponsesKeepTheFetchesOfItsTokenWaiting() {
        leaveResponsesUnread("a");
        Client honest = new Client("a").send(10);

        KnownBug.stillShows(
                "clients-of-one-token-share-memory",
                () -> assertThat(honest.mayBuildResponse()).isTrue());
    }

    @Test
    void aClientOnAnotherMachineWaitsForOnlyOneMoreOfManyStalledRequests() {
        for (int i = 0; i < 20; i++) {
            new Client("a").channel.writeInbound(frame(900 * KIB).writerIndex(40 * KIB));
        }
        Client honest = new Client("a", "127.0.0.2");
        // Too large to be read before its turn.
        ByteBuf large = frame(400 * KIB);
        honest.channel.writeInbound(large.readRetainedSlice(50 * KIB), large);

        for (int round = 0; round < 3; round++) {
            clients.forEach(client -> client.channel.advanceTimeBy(3, TimeUnit.SECONDS));
            clients.forEach(client -> client.channel.runPendingTasks());
        }

        assertThat(honest.started).hasSize(1);
    }

    @Test
    void aFetchThatHasWaitedLongIsEndedOnlyWhenAnotherRequestNeedsItsMemory() {
        Client reader = new Client("a");
        reader.channel.writeInbound(frame(900 * KIB).setShort(Integer.BYTES, Api.FETCH.key().id));
        reader.pass(5);
        assertThat(reader.hurried).isFalse();

        assertThat(new Client("a").send(10).started).isEmpty();
        reader.pass(1);

        assertThat(reader.hurried).isTrue();
    }

    private void leaveResponsesUnread(String token) {
        for (int i = 0; i < 20; i++) {
            new Client(token).send(10).answer(200 * KIB);
        }
    }

    private static ByteBuf frame(int padding) {
        return Unpooled.buffer()
                .writeInt(10 + padding)
                .writeShort(Api.SYNC_GROUP.key().id)
                .writeShort(0)
                .writeInt(1)
                .writeShort(-1)
                .writeZero(padding);
    }

    /** It never reads. */
    private final class Client extends ChannelOutboundHandlerAdapter implements ConnectionHandler {
        final EmbeddedChannel channel;
        final List<KafkaRequest> started = new ArrayList<>();
        boolean hurried;
        boolean wasAnswered;

        Client(String token) {
            this(token, "127.0.0.1");
        }

        Client(String token, String machine) {
            channel = new EmbeddedChannel() {
                @Override
                protected SocketAddress remoteAddress0() {
                    return new InetSocketAddress(machine, 1);
                }
            };
            Principal principal = new Principal(token, Scope.EVERYTHING, AuditLog.NONE);
            channel.pipeline().addLast(this, new Connection(channel, LIMITS, budgets, this, principal));
            clients.add(this);
        }

        @Override
        public void flush(ChannelHandlerContext context) {}

        @Override
        public void handle(KafkaRequest request) {
            started.add(request);
        }

        @Override
        public void hurry() {
            hurried = true;
        }

        @Override
        public void end() {}

        void pass(int seconds) {
            channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
            channel.runPendingTasks();
        }

        Client send(int bytes) {
            channel.writeInbound(frame(bytes));
            return this;
        }

        Client answer(int bytes) {
            KafkaRequest request = started.get(0);
            request.guarded(() -> request.answer(new SyncGroupResponseData().setAssignment(new byte[bytes])));
            channel.runPendingTasks();
            return this;
        }

        Client fetch(int bytes) {
            MemoryPool pool = send(10).started.get(0).memory().forRecords(budgets.responses(), bytes);
            Runnable granted = () -> {
                answer(bytes).wasAnswered = true;
                pool.giveBack(bytes);
            };
            if (pool.take(bytes, granted)) {
                granted.run();
            }
            return this;
        }

        /** As a fetch asks. */
        boolean mayBuildResponse() {
            return started.get(0).memory().shareOf(budgets.responses()).take(KIB, () -> {});
        }
    }
}
