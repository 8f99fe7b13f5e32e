package io.cleave.server.log.builtin.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.metrics.RoundTrip;
import io.cleave.server.log.Members;
import io.cleave.server.log.chain.Ledger;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A writer on node 0 consults its policy ten times a second, with the round trips that the test sets. */
class SlowCopiesTest {
    private static final long MS = 1_000_000;
    private static final long BUSY = 20 << 20;
    private static final long QUIET = 200 << 10;

    private Members members = machines(20);
    private final RollPolicy policy = new RollPolicy(members.member(0).incarnation(), 3, new Random(1));
    private List<Integer> copies = List.of(1, 2, 3);
    private long bytesPerSecond = BUSY;
    private long now;
    private long startedAt;
    private int rolls;

    @Test
    void twoSlowCopiesAreLeftAtOnceAndTheQuickOneIsKept() {
        bytesPerSecond = QUIET;
        run(1000, node -> 1);
        run(100, node -> node <= 2 ? 100 : 1);

        assertThat(copies).contains(3).doesNotContain(0, 1, 2);
    }

    @Test
    void aBusyLogSoonLeavesOneAsAPrecaution() {
        run(1000, node -> 1);
        run(400, node -> node == 1 ? 10 : 1);
        assertThat(rolls).isZero();

        run(300, node -> node == 1 ? 10 : 1);
        assertThat(copies).contains(2, 3).doesNotContain(1);
    }

    @Test
    void aQuietLogWaitsToSeeWhetherOneRecovers() {
        bytesPerSecond = QUIET;
        run(1000, node -> 1);
        run(9000, node -> node == 1 ? 10 : 1);
        assertThat(rolls).isZero();

        run(2000, node -> node == 1 ? 10 : 1);
        assertThat(rolls).isOne();
    }

    @Test
    void copiesThatWereAlwaysFarOrAreAllSlowAreKept() {
        run(20_000, node -> node == 1 ? 1 : 15);
        run(20_000, node -> node == 1 ? 50 : 65);

        assertThat(rolls).isZero();
    }

    @Test
    void soAreCopiesThatShareTheWritersFullLinkUnevenly() {
        run(1000, node -> 1);
        run(20_000, node -> node == 1 ? 15 : 60);

        assertThat(rolls).isZero();
    }

    @Test
    void theLeaseHoldersWordSettlesADoubtAndGuidesTheChoice() {
        policy.slowCopies().avoid(IntStream.range(2, 18).boxed().toList());
        run(100, node -> node == 1 || node >= 18 ? 1 : 15);

        assertThat(copies).containsExactlyInAnyOrder(1, 18, 19);
    }

    @Test
    void aWriterThatIsListedItselfBlamesOnlyListedCopies() {
        run(1000, node -> 1);
        policy.slowCopies().avoid(List.of(0));
        run(5000, node -> node <= 2 ? 100 : 1);
        assertThat(rolls).isZero();

        policy.slowCopies().avoid(List.of(0, 1, 2));
        run(100, node -> node <= 2 ? 100 : 1);
        assertThat(copies).doesNotContain(1, 2);
    }

    @Test
    void speedNeverBringsACopyToTheWritersOwnMachine() {
        members = machines(4);
        RollPolicy own = new RollPolicy(members.member(0).incarnation(), 3, new Random(1));
        run(own, 1000, node -> 1);
        run(own, 20_000, node -> node == 1 || node == 2 ? 100 : 1);

        assertThat(rolls).isZero();
    }

    @Test
    void slownessThatFollowsTheLogEndsFewLedgers() {
        for (int second = 0; second < 600; second++) {
            List<Integer> struck = copies.subList(0, 2);
            run(500, node -> 1);
            run(500, node -> struck.contains(node) ? 100 : 1);
        }

        assertThat(rolls).isBetween(20, 8 + 600 / 30);
    }

    private static Members machines(int count) {
        return Members.on(IntStream.range(0, count).mapToObj(node -> "m" + node).toArray(String[]::new));
    }

    private void run(long millis, IntToLongFunction millisOf) {
        run(policy, millis, millisOf);
    }

    private void run(RollPolicy rules, long millis, IntToLongFunction millisOf) {
        for (long end = now + millis * MS; now < end; ) {
            now += 100 * MS;
            rules.looking(now, 0);
            rules.measured(
                    copies.stream()
                            .map(node -> new RoundTrip(node, 1000 * millisOf.applyAsLong(node)))
                            .toList(),
                    now);
            Ledger ledger = Ledger.on(Ledger.id(members.table().version(), 0, 0), copies)
                    .startingAt(0);
            long age = now - startedAt;
            rules.next(members.table(), new WriteQuorum(ledger, 1), bytesPerSecond * (age / MS) / 1000, age, now)
                    .ifPresent(roll -> {
                        copies = roll.next().nodes();
                        rules.slowCopies().ledgerBegan();
                        startedAt = now;
                        rolls++;
                    });
        }
    }
}
