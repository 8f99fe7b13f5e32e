package io.cleave.server.log.builtin.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.Members;
import io.cleave.server.log.chain.Ledger;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the ledgers that writers make in a cluster of 200 nodes, when more than one bookie is slow. */
class RollStormTest {
    private static final int NODES = 200;
    private static final int WRITERS = 50;
    private static final long MS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long NEVER = TimeUnit.DAYS.toNanos(1);

    private final Members members =
            Members.on(IntStream.range(0, NODES).mapToObj(node -> "m" + node).toArray(String[]::new));
    private final Random random = new Random(1);

    @Test
    void writersStayWhereTheyAreWhenEveryBookieIsSlow() {
        int rolls = 0;
        for (int node = 0; node < WRITERS; node++) {
            Writer writer = new Writer(node).run(5, bookie -> 2 * MS);
            for (long slowest = 100; slowest <= 1600; slowest *= 2) {
                long bound = slowest * MS;
                writer.run(slowest == 1600 ? 60 : 3, bookie -> random.nextLong(bound / 4, bound));
            }
            rolls += writer.rolls;
        }

        assertThat(rolls).isLessThan(WRITERS / 5);
    }

    @Test
    void aWriterThatWasPausedDoesNotBlameItsBookies() {
        Writer writer = new Writer(0).run(5, bookie -> 2 * MS);

        writer.now += 2000 * MS;
        writer.look();

        assertThat(writer.run(5, bookie -> 2 * MS).rolls).isZero();
    }

    @Test
    void oneSilentBookieIsStillLeftAtOnceAndTheOthersAreKept() {
        Writer writer = new Writer(0).run(5, bookie -> 2 * MS);
        var before = writer.quorum.ledger().nodes();

        writer.run(0.6, bookie -> bookie == before.get(0) ? NEVER : 2 * MS);

        assertThat(writer.quorum.ledger().nodes()).doesNotContain(before.get(0)).containsAll(before.subList(1, 3));
    }

    @Test
    void afterAFullRestartWritersSoonFindTheNodesThatAreBack() {
        int back = NODES / 4;
        IntStream.range(0, back).forEach(members::rejoin);
        int rolls = 0;
        for (int node = 0; node < back / 2; node++) {
            Writer writer = new Writer(node).run(10, bookie -> bookie < back ? 2 * MS : NEVER);
            assertThat(writer.quorum.ledger().nodes()).allMatch(bookie -> bookie < back);
            rolls += writer.rolls;
        }

        assertThat(rolls).isLessThanOrEqualTo(back / 2);
    }

    @Test
    void bookiesThatKeepMissingEntriesAreLeftEverMoreRarely() {
        Writer writer = new Writer(0);
        writer.outrunsOne = true;

        assertThat(writer.run(60, bookie -> 2 * MS).rolls).isBetween(3, 12);
    }

    /** It keeps one entry on its way to each bookie, and consults its policy ten times a second. */
    private final class Writer {
        final RollPolicy policy;
        final long[] answerAt = new long[Ledger.COPIES];
        WriteQuorum quorum;
        long startedAt;
        long lookedAt;
        long now;
        int rolls;
        boolean outrunsOne;

        Writer(int node) {
            policy = new RollPolicy(members.member(node).incarnation(), 3, random);
            quorum = new WriteQuorum(
                    policy.first(members.table()).orElseThrow().next().startingAt(0), 1);
        }

        Writer run(double seconds, IntToLongFunction latencyOf) {
            for (long end = now + (long) (seconds * 1000) * MS; now < end; ) {
                now += 10 * MS;
                for (int place = 0; place < Ledger.COPIES; place++) {
                    ReplicaWriter replica = quorum.replicas().get(place);
                    if (answerAt[place] != 0 && answerAt[place] <= now) {
                        replica.stored(replica.confirmed(), 1, now);
                        answerAt[place] = 0;
                    }
                    if (answerAt[place] == 0) {
                        if (outrunsOne && place == 0) {
                            replica.skipTo(replica.confirmed() + 1);
                        }
                        replica.sent(1, now);
                        answerAt[place] = now + latencyOf.applyAsLong(quorum.nodeAt(place));
                    }
                }
                if (now % (100 * MS) == 0) {
                    look();
                }
            }
            return this;
        }

        void look() {
            policy.looking(now, now - lookedAt - 100 * MS);
            lookedAt = now;
            policy.next(members.table(), quorum, 0, now - startedAt, now).ifPresent(roll -> {
                quorum = new WriteQuorum(roll.next().startingAt(quorum.durable()), 1);
                Arrays.fill(answerAt, 0);
                startedAt = now;
                rolls++;
            });
        }
    }
}
