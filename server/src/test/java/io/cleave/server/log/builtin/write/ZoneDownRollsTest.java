package io.cleave.server.log.builtin.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.Members;
import io.cleave.server.log.chain.Ledger;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Node 0 writes while node 4's zone is down. Node 1 shares the writer's zone, and nodes 2 and 3 are the other. */
class ZoneDownRollsTest {
    private static final long TICK_MILLIS = 100;

    private final Members members = Members.inZones("a", "a", "b", "b", "c");
    private final RollPolicy policy = new RollPolicy(members.member(0).incarnation(), 3, new Random(1));
    private final Set<Integer> silent = new HashSet<>(Set.of(4));
    private WriteQuorum writing = begin(policy.first(members.table()).orElseThrow());
    private long now;
    private int rolls;

    ZoneDownRollsTest() {
        members.evict(4);
        writeFor(1_000);
    }

    @Test
    void anEvictedNodeBecomesAStandbyOnce() {
        writeFor(60_000);
        assertThat(ledger().nodes()).contains(4);
        assertThat(ledger().countedNodes()).hasSize(2).doesNotContain(4);
        assertThat(rolls).isEqualTo(1);
    }

    @Test
    void aStandbyMakesNothingDurable() {
        silent.remove(4);
        silent.add(1);
        long durable = writing.durable();
        writeFor(300);
        assertThat(writing.durable()).isEqualTo(durable);
    }

    @Test
    void anEvictedNodeCountsForAsLongAsItsBookieWorks() {
        silent.remove(4);
        writeFor(60_000);
        assertThat(ledger().countedNodes()).contains(4);
        assertThat(rolls).isEqualTo(2);

        silent.add(4);
        writeFor(1_000);
        assertThat(ledger().countedNodes()).doesNotContain(4);
    }

    @Test
    void ofTwoEvictedNodesOneCountsAsSoonAsItsBookieStores() {
        silent.addAll(Set.of(2, 3));
        members.evict(2).evict(3);
        writing = begin(policy.first(members.table()).orElseThrow());
        assertThat(ledger().countedNodes()).hasSize(1);

        silent.remove(4);
        writeFor(300);

        assertThat(ledger().countedNodes()).hasSize(2).contains(4);
    }

    @Test
    void ordinaryRollsDoNotLengthenTheWaitForAHungDisk() {
        for (int roll = 0; roll < 6; roll++) {
            policy.endLedger();
            writeFor(15_000);
        }
        silent.add(1);
        writeFor(600);
        assertThat(ledger().nodes()).doesNotContain(1);
    }

    @Test
    void diskAfterDiskIsLeftBeforeTheLogCountsAsStalled() {
        for (int roll = 0; roll < 6; roll++) {
            int hung = ledger().nodes().contains(2) ? 2 : 3;
            silent.add(hung);
            writeFor(1_000);
            assertThat(ledger().nodes()).doesNotContain(hung);
            silent.remove(hung);
        }
    }

    @Test
    void theLogLeavesItsOwnDiskOnceTheNeighbourHasRejoined() {
        fleeFromTheNeighbour();
        silent.remove(1);
        members.evict(1).rejoin(1);
        writeFor(200);
        assertThat(ledger().nodes()).contains(1).doesNotContain(0);
    }

    @Test
    void aNeighbourThatAnswersLateGetsOneChanceAndAHungOneNone() {
        fleeFromTheNeighbour();
        int before = rolls;
        writeFor(5_000);
        assertThat(rolls).isEqualTo(before);

        policy.storedLate(1);
        writeFor(200);
        assertThat(ledger().nodes()).contains(1);

        fleeFromTheNeighbour();
        policy.storedLate(1);
        writeFor(200);
        assertThat(ledger().nodes()).doesNotContain(1);
    }

    private void fleeFromTheNeighbour() {
        silent.add(1);
        writeFor(1_000);
        assertThat(ledger().nodes()).contains(0).doesNotContain(1);
    }

    private void writeFor(long millis) {
        for (long passed = 0; passed < millis; passed += TICK_MILLIS) {
            long entries = writing.replicas().stream()
                            .mapToLong(ReplicaWriter::next)
                            .max()
                            .orElseThrow()
                    + 1;
            for (int place = 0; place < Ledger.COPIES; place++) {
                ReplicaWriter replica = writing.replicas().get(place);
                replica.sent(1, now);
                while (!silent.contains(writing.nodeAt(place)) && replica.confirmed() < entries) {
                    replica.stored(replica.confirmed(), 1, now + 1);
                }
            }
            now += TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS);
            policy.looking(now, 0);
            policy.next(members.table(), writing, entries, 0, now).ifPresent(roll -> {
                writing = begin(roll);
                rolls++;
            });
        }
    }

    private Ledger ledger() {
        return writing.ledger();
    }

    private static WriteQuorum begin(RollPolicy.Roll roll) {
        return new WriteQuorum(roll.next().startingAt(0), 1);
    }
}
