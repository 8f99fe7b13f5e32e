package io.cleave.core.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class RelaySenderTest implements Clock {
    private long millis;

    @Test
    void anOwnerThatFallsBehindGetsFewerMessages() {
        List<Long> sentAt = new ArrayList<>();
        RelaySender sender = new RelaySender((to, message) -> sentAt.add(millis), this, 1, 4 << 20, new LatencyTotal());
        Table table = RelayWarmup.seededTable();
        Relayed.Ticket ticket = new Relayed.Ticket(new Incarnation(0, 1).logId(), 0);
        for (; millis <= 50; millis++) {
            Append append = new Append("t", 1, 1, 0, (int) millis, 1, 0, ByteBuffer.allocate(0));
            sender.add(new Relayed.Request(1, ticket, List.of(append)), table, answer -> {});
            sender.step();
        }
        assertThat(sentAt).containsExactly(0L, 2L, 6L, 12L, 20L, 30L, 40L, 50L);
    }

    @Test
    void whatASlowOwnerCannotTakeYetWaitsInOrderForAsLongAsItAnswers() {
        Backlog backlog = new Backlog(30);
        assertThat(backlog.sent).hasSize(16);

        for (int message = 0; message < 30; message++) {
            backlog.pass(500);
            backlog.answer(message);
        }

        assertThat(backlog.outcomes).hasSize(30).containsOnly(Outcome.OK);
        assertThat(backlog.sent)
                .extracting(message -> message.appends().get(0).sequence())
                .hasSize(30)
                .isSorted();
    }

    @Test
    void aLostMessageIsNoticedAlthoughLaterOnesAreAnsweredAndOnlyWhatWasSentHasAnUnknownFate() {
        Backlog backlog = new Backlog(30);
        backlog.pass(500);
        backlog.answer(1);
        backlog.pass(99);
        assertThat(backlog.outcomes).containsExactly(Outcome.OK);

        backlog.pass(1);
        backlog.answer(2);

        assertThat(backlog.sent).hasSize(17);
        assertThat(backlog.outcomes).hasSize(30);
        assertThat(backlog.outcomes.subList(1, 17)).containsOnly(Outcome.UNKNOWN);
        assertThat(backlog.outcomes.subList(17, 30)).containsOnly(Outcome.NOT_OWNER);
    }

    @Test
    void aFullRelayRefusesAndHasAllItsRoomAgainAfterGivingUp() {
        Backlog backlog = new Backlog(33);
        assertThat(backlog.outcomes).containsExactly(Outcome.NOT_OWNER);

        backlog.pass(600);
        backlog.outcomes.clear();
        backlog.add(32);

        assertThat(backlog.outcomes).isEmpty();
    }

    @Test
    void anOwnerThatIsBehindMayStallForLongerButNotOnceItIsEvicted() {
        Backlog backlog = new Backlog(30);
        backlog.pass(400);
        backlog.answer(0);
        backlog.pass(1500);
        assertThat(backlog.outcomes).containsExactly(Outcome.OK);

        Member owner = Objects.requireNonNull(backlog.table.member(0));
        Change eviction = new Change.PutMember(new Member(owner.info(), 0, owner.incarnation(), false, false));
        backlog.table = backlog.table.apply(new Commit(2, 1, 0, 0, 0, "", "", List.of(eviction)));
        backlog.add(1);
        backlog.pass(0);

        assertThat(backlog.outcomes).hasSize(31);
    }

    /** A relay with room for 32 requests, each of which fills a message. */
    private final class Backlog {
        final List<Relayed.Requests> sent = new ArrayList<>();
        final List<Outcome> outcomes = new ArrayList<>();
        Table table = RelayWarmup.seededTable();
        final RelaySender sender = new RelaySender(
                (to, message) -> sent.add((Relayed.Requests) message),
                RelaySenderTest.this,
                1,
                4 << 20,
                new LatencyTotal());

        Backlog(int requests) {
            add(requests);
        }

        void add(int requests) {
            Relayed.Ticket ticket = new Relayed.Ticket(new Incarnation(0, 1).logId(), 0);
            for (int i = 0; i < requests; i++) {
                Append append = new Append("t", 1, 1, 0, i, 1, 0, ByteBuffer.allocate(128 << 10));
                sender.add(
                        new Relayed.Request(1, ticket, List.of(append)),
                        table,
                        answer -> outcomes.add(answer.results().get(0).outcome()));
            }
        }

        void pass(long time) {
            millis += time;
            assertThat(sender.step()).as("it doesn't spin").isGreaterThan(nanos());
        }

        void answer(int message) {
            sender.receive(new Relayed.Answers(
                    1,
                    sent.get(message).sequence(),
                    List.of(new Appended(Outcome.OK, message)),
                    List.of(),
                    Relayed.Advice.DIRECT,
                    0));
        }
    }

    @Override
    public long nanos() {
        return millis * 1_000_000;
    }

    @Override
    public long wallMillis() {
        return millis;
    }
}
