package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceResponseData;
import org.junit.jupiter.api.Test;

class ConnectionTest {
    private static final int KIB = 1024;
    private static final Limits LIMITS = new Limits(1, 10, 400 * KIB, KIB, KIB, 10);

    private final MemoryPools budgets = MemoryPools.of(LIMITS);

    @Test
    void responsesKeepTheOrderOfTheRequests() {
        Client client = new Client();
        client.send(3, 100);

        client.answer(2);
        client.answer(1);
        assertThat(client.responses()).isEmpty();
        client.answer(0);
        assertThat(client.responses()).containsExactly(0, 1, 2);
    }

    @Test
    void aTimerThatFailsClosesItsConnection() {
        Client client = new Client();
        client.channel.pipeline().get(Connection.class).schedule(Duration.ofSeconds(1), () -> {
            throw new IllegalStateException("planted");
        });

        client.pass(1);

        assertThat(client.channel.isOpen()).isFalse();
    }

    @Test
    void aRequestFollowsTheGreetingOnlyIfItsClientWaitedForTheAnswer() {
        Client patient = new Client();
        patient.channel.writeInbound(greeting());
        patient.answerGreeting();
        patient.send(2, 10);
        assertThat(patient.started)
                .extracting(request -> request.lateness().followsGreeting())
                .containsExactly(false, true, true);

        Client halfWay = new Client();
        ByteBuf straddling = frame(1, 10);
        halfWay.channel.writeInbound(greeting(), straddling.readRetainedSlice(3));
        halfWay.answerGreeting();
        halfWay.channel.writeInbound(straddling);
        assertThat(halfWay.started)
                .hasSize(2)
                .noneMatch(request -> request.lateness().followsGreeting());
    }

    /** More may be waiting in the socket, where the connection can't see it. */
    @Test
    void noRequestFollowsTheGreetingOfAClientThatSentSeveralAtOnce() {
        Client hasty = new Client();
        hasty.channel.writeInbound(greeting(), greeting());
        hasty.answerGreeting();
        hasty.send(1, 10);

        assertThat(hasty.started)
                .hasSize(3)
                .noneMatch(request -> request.lateness().followsGreeting());
    }

    @Test
    void aFrameMayComeInAnyPieces() {
        Client client = new Client();
        ByteBuf frames = Unpooled.wrappedBuffer(frame(0, 50 * KIB), frame(1, 10));
        while (frames.isReadable()) {
            client.channel.writeInbound(frames.readRetainedSlice(Math.min(7, frames.readableBytes())));
        }

        assertThat(client.started).hasSize(2);
    }

    @Test
    void aConnectionStopsReadingAtItsShareAndGoesOnWhenAnswered() {
        Client greedy = new Client();
        Client other = new Client();

        greedy.send(5, 50 * KIB);
        other.send(1, 50 * KIB);

        assertThat(greedy.started).hasSize(2);
        assertThat(greedy.channel.config().isAutoRead()).isFalse();
        assertThat(other.started).hasSize(1);
        greedy.answer(0);
        assertThat(greedy.started).hasSize(3);
    }

    @Test
    void aFullNodeAdmitsConnectionsInTurn() {
        Client large = new Client();
        Client first = new Client();
        Client second = new Client();
        large.send(2, 400 * KIB);
        first.send(1, 400 * KIB);
        second.send(1, 10);

        large.answer(0);

        assertThat(List.of(large.count(), first.count(), second.count())).containsExactly(1, 1, 0);
        first.answer(0);
        assertThat(List.of(large.count(), second.count())).containsExactly(2, 1);
    }

    @Test
    void aStalledRequestHoldsUpOnlyOthersThatAreStillArriving() {
        Client bluffer = new Client();
        Client quitter = new Client();
        Client honest = new Client();
        bluffer.channel.writeInbound(frame(0, 800 * KIB).writerIndex(100));
        quitter.channel.writeInbound(frame(0, 800 * KIB).writerIndex(100 * KIB));
        ByteBuf large = frame(1, 100 * KIB);

        honest.send(1, 10);
        honest.channel.writeInbound(large.readRetainedSlice(50 * KIB), large);
        assertThat(honest.count()).isOne();

        quitter.channel.close();
        assertThat(honest.count()).isEqualTo(2);
    }

    @Test
    void requestsThatWaitForMinutesKeepNobodyElseOut() {
        for (int i = 0; i < 400; i++) {
            Client joiner = new Client();
            joiner.send(1, 10);
            assertThat(joiner.count())
                    .as("the requests started on connection %d", i)
                    .isOne();
            joiner.started.get(0).memory().discardBody();
            joiner.channel.runPendingTasks();
        }

        assertThat(budgets.arrived().used()).isZero();
    }

    @Test
    void anImpossibleLengthClosesTheConnection() {
        for (int length : new int[] {-1, 0, Limits.MAX_PRODUCE_BYTES + 1}) {
            Client client = new Client();
            client.channel.writeInbound(Unpooled.copyInt(length));
            assertThat(client.channel.isOpen()).isFalse();
        }
    }

    @Test
    void aRequestThatTricklesInIsDroppedAfterHalfAMinute() {
        Client slow = new Client();
        ByteBuf frame = frame(0, 100 * KIB);
        slow.channel.writeInbound(frame.readRetainedSlice(40 * KIB));
        slow.pass(25);
        slow.channel.writeInbound(frame.readRetainedSlice(1));
        assertThat(slow.channel.isOpen()).isTrue();

        slow.pass(10);

        assertThat(slow.channel.isOpen()).isFalse();
    }

    @Test
    void aConnectionThatCompletesNoRequestIsDroppedAfterTenMinutes() {
        Client idle = new Client();
        idle.pass(590);
        idle.channel.writeInbound(frame(0, 100).writerIndex(10));
        assertThat(idle.channel.isOpen()).isTrue();

        idle.pass(20);

        assertThat(idle.channel.isOpen()).isFalse();
    }

    @Test
    void aClientIsNotBlamedForAnAnswerThatWaitsBehindAnEarlierRequest() {
        Client patient = new Client();
        patient.send(2, 10);
        patient.answer(1);

        patient.pass(40);
        assertThat(patient.channel.isOpen()).isTrue();

        patient.answer(0);
        assertThat(patient.responses()).containsExactly(0, 1);
    }

    @Test
    void aLargeAnswerMayWaitBehindAnEarlierRequestOnlyWhileMemoryIsAmple() {
        MemoryPools ample = MemoryPools.of(Limits.SMALL);
        Client patient = new Client(ample);
        patient.send(2, 10);
        ProduceResponseData large = new ProduceResponseData();
        large.responses().add(new ProduceResponseData.TopicProduceResponse().setName("t".repeat(8 * KIB)));
        patient.started.get(1).answer(large);

        patient.pass(40);
        assertThat(patient.channel.isOpen()).isTrue();

        ample.responses().charge(Limits.SMALL.responseBytes() / 2);
        patient.pass(40);
        assertThat(patient.channel.isOpen()).isFalse();
    }

    @Test
    void aLargeAppendKeepsNoOrdinaryRequestWaitingButAnotherLargeOne() {
        Client large = new Client();
        Client alsoLarge = new Client();
        Client ordinary = new Client();
        large.send(1, 2 * Limits.MAX_REQUEST_BYTES);
        alsoLarge.send(1, 2 * Limits.MAX_REQUEST_BYTES);
        ByteBuf frame = frame(0, 100 * KIB);
        ordinary.channel.writeInbound(frame.readRetainedSlice(40 * KIB), frame);

        assertThat(large.started).hasSize(1);
        assertThat(ordinary.started).hasSize(1);
        assertThat(alsoLarge.started).isEmpty();

        large.answer(0);
        alsoLarge.channel.runPendingTasks();
        assertThat(alsoLarge.started).hasSize(1);
    }

    @Test
    void aLargeAppendHasAsMuchTimeForEachPartAsAnOrdinaryOne() {
        Client client = new Client();
        int part = Limits.MAX_REQUEST_BYTES + 1;
        ByteBuf frame = frame(0, 4 * part);
        for (int i = 0; i < 3; i++) {
            client.channel.writeInbound(frame.readRetainedSlice(part));
            client.pass(25);
        }
        assertThat(client.channel.isOpen()).isTrue();

        client.channel.writeInbound(frame.readRetainedSlice(KIB));
        client.pass(10);

        assertThat(client.channel.isOpen()).isFalse();
        assertThat(budgets.large().used()).isZero();
    }

    @Test
    void onlyAnAppendMayBeLarge() {
        Client client = new Client();
        client.channel.writeInbound(frame(0, Limits.MAX_REQUEST_BYTES).setShort(Integer.BYTES, Api.METADATA.key().id));

        assertThat(client.channel.isOpen()).isFalse();
        assertThat(client.started).isEmpty();
    }

    @Test
    void onlyConnectionsWithNothingToDoMakeWayAndTheLongestIdleFirst() {
        Client waiting = new Client();
        Client heartbeating = new Client();
        Client awoken = new Client();
        Client older = new Client();
        Client younger = new Client();
        waiting.send(1, 10);
        heartbeating.send(1, 10);
        heartbeating.answer(0);
        List.of(waiting, awoken, older, younger).forEach(client -> client.pass(7));
        heartbeating.pass(4);
        awoken.send(1, 10);

        assertThat(budgets.idle().closeOldest()).isTrue();
        List.of(older, younger).forEach(client -> client.channel.runPendingTasks());
        assertThat(older.channel.isOpen()).isFalse();
        assertThat(younger.channel.isOpen()).isTrue();

        younger.channel.close();
        assertThat(budgets.idle().closeOldest()).isFalse();
    }

    /** A produce request, as far as the connection looks. */
    private static ByteBuf frame(int correlationId, int padding) {
        return Unpooled.buffer()
                .writeInt(8 + padding)
                .writeShort(0)
                .writeShort(3)
                .writeInt(correlationId)
                .writeZero(padding);
    }

    private static ByteBuf greeting() {
        return frame(0, 10).setShort(Integer.BYTES, Api.API_VERSIONS.key().id);
    }

    private final class Client implements ConnectionHandler {
        final EmbeddedChannel channel = new EmbeddedChannel();
        final List<KafkaRequest> started = new ArrayList<>();

        Client() {
            this(budgets);
        }

        Client(MemoryPools pools) {
            channel.pipeline().addLast(new Connection(channel, LIMITS, pools, this));
        }

        @Override
        public void handle(KafkaRequest request) {
            started.add(request);
        }

        @Override
        public void end() {
            started.forEach(KafkaRequest::answerNothing);
        }

        void send(int count, int padding) {
            IntStream.range(0, count).forEach(id -> channel.writeInbound(frame(id, padding)));
        }

        void answer(int id) {
            started.get(id).answer(new ProduceResponseData());
            channel.runPendingTasks();
        }

        void answerGreeting() {
            started.get(0).answer(Api.advertised());
            channel.runPendingTasks();
        }

        void pass(int seconds) {
            channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
            channel.runPendingTasks();
        }

        int count() {
            channel.runPendingTasks();
            return started.size();
        }

        List<Integer> responses() {
            return channel.outboundMessages().stream()
                    .map(response -> ((ByteBuf) response).getInt(Integer.BYTES))
                    .toList();
        }
    }
}
