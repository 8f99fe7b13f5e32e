package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.access.Scope;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.security.Principal;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UnreadResponsesTest {
    private static final int KIB = 1024;
    private static final int BUDGET = 100 * KIB;
    private static final int LARGE = 50 * KIB;
    private static final Limits LIMITS = new Limits(1, 100, 4000 * KIB, BUDGET, KIB, 10);

    private final MemoryPools budgets = MemoryPools.of(LIMITS);
    private final List<Client> clients = new ArrayList<>();

    @AfterEach
    void closeAll() {
        clients.forEach(client -> client.channel.finishAndReleaseAll());
    }

    @Test
    void aTokenThatReadsNothingHoldsOnlyItsShare() {
        flood("a", Api.SYNC_GROUP);

        assertThat(budgets.responses().used()).isBetween(2L * BUDGET, 2L * BUDGET + LARGE);
        assertThat(new Client("b", true).isAnswered(Api.SYNC_GROUP, 10 * BUDGET))
                .isTrue();
    }

    @Test
    void manyTokensReachACeilingThatSparesSmallAnswersAndAppends() {
        List.of("a", "b", "c", "d").forEach(token -> flood(token, Api.SYNC_GROUP));

        assertThat(budgets.responses().used()).isLessThan(4L * BUDGET + LARGE);
        assertThat(new Client("a", true).isAnswered(Api.SYNC_GROUP, 100)).isTrue();
        assertThat(new Client("a", true).isAnswered(Api.PRODUCE, LARGE)).isTrue();
    }

    @Test
    void answersToAppendsAreBoundedToo() {
        flood("a", Api.PRODUCE);

        assertThat(budgets.responses().used()).isLessThan(BUDGET + LARGE);
    }

    @Test
    void closingAndReadingGiveTheShareBack() {
        flood("a", Api.SYNC_GROUP);
        clients.forEach(client -> client.channel.close());

        Client reader = new Client("a", true);
        for (int i = 0; i < 20; i++) {
            assertThat(reader.isAnswered(Api.SYNC_GROUP, LARGE)).isTrue();
        }
    }

    @Test
    void smallAnswersStopPilingUpWhileMemoryIsShortAndGoOnOnceRead() {
        flood("a", Api.SYNC_GROUP);
        Client slow = new Client("b", false);

        for (int i = 0; i < 100; i++) {
            slow.isAnswered(Api.SYNC_GROUP, 2 * KIB);
        }
        assertThat(slow.answered).isLessThan(30);

        slow.reads = true;
        slow.channel.flush();
        slow.channel.runPendingTasks();
        assertThat(slow.answered).isEqualTo(100);
    }

    private void flood(String token, Api api) {
        for (int i = 0; i < 20; i++) {
            new Client(token, false).isAnswered(api, LARGE);
        }
    }

    private final class Client extends ChannelOutboundHandlerAdapter implements ConnectionHandler {
        final EmbeddedChannel channel = new EmbeddedChannel();
        boolean reads;
        int answered;
        private int answerBytes;

        Client(String token, boolean reads) {
            this.reads = reads;
            Principal principal = new Principal(token, Scope.EVERYTHING, AuditLog.NONE);
            channel.pipeline().addLast(this, new Connection(channel, LIMITS, budgets, this, principal));
            clients.add(this);
        }

        @Override
        public void flush(ChannelHandlerContext context) {
            if (reads) {
                context.flush();
            }
        }

        /** A connection doesn't look at what kind a response is. */
        @Override
        public void handle(KafkaRequest request) {
            answered++;
            request.answer(new SyncGroupResponseData().setAssignment(new byte[answerBytes]));
        }

        @Override
        public void end() {}

        boolean isAnswered(Api api, int bytes) {
            answerBytes = bytes;
            int before = channel.outboundMessages().size();
            channel.writeInbound(Unpooled.buffer()
                    .writeInt(18)
                    .writeShort(api.key().id)
                    .writeShort(3)
                    .writeZero(14));
            channel.runPendingTasks();
            return channel.isOpen() && channel.outboundMessages().size() > before;
        }
    }
}
