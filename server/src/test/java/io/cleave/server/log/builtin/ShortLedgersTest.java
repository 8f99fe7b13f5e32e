package io.cleave.server.log.builtin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.server.log.LogCluster;
import io.cleave.server.log.WrittenLog;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.StoreMoment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShortLedgersTest {
    @Test
    void aLedgerIsShortIfTheStoreCountsOnAnEntryThatHadNotReachedTheDisk(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(10);
            Ledger open = cluster.lastLedger(log);
            Ledger later = Ledger.on(open.id() + 1, List.of(0)).startingAt(0);
            Ledger earlier =
                    Ledger.on(open.id() - Ledger.id(1, 0, 0), List.of(0)).startingAt(0);
            Entries disk = cluster.bookie(0).bookie().store();
            LogCluster.eventually()
                    .until(() -> disk.ledgers().contains(open.id()) && disk.firstMissing(open.id(), 0) == 10);

            assertThat(first(closedAt(open, 11), disk)).isPresent();
            assertThat(first(closedAt(open, 10), disk)).isEmpty();
            assertThat(first(closedAt(later, 11), disk)).isEmpty();

            assertThat(first(rolledAt(later, 11), disk)).as("never arrived").isPresent();
            assertThat(first(rolledAt(later, 11), disk, later.id()))
                    .as("dropped")
                    .isEmpty();
            assertThat(first(rolledAt(earlier, 11), disk)).as("dropped").isEmpty();

            assertThat(first(Chain.UNWRITTEN.join(open).checkpointed(9), disk)).isEmpty();
            assertThat(first(Chain.UNWRITTEN.join(open).checkpointed(10), disk)).isPresent();
            assertThat(ShortLedgers.first(
                            List.of(Chain.UNWRITTEN.join(open).checkpointed(10)), member(false), disk, List.of()))
                    .as("the node was down")
                    .isEmpty();
            assertThat(first(Chain.UNWRITTEN.join(later), disk))
                    .as("still empty")
                    .isEmpty();
            assertThat(first(Chain.UNWRITTEN.join(later).checkpointed(20), disk))
                    .as("all that the disk has is expired")
                    .isPresent();
        }
    }

    /** The writer stays in a ledger after the next has joined, for as long as the store's answer takes. */
    @Test
    void anotherWritersLedgerShowsThatTheDiskHadPassedOneOnlyIfItBeganAfterTheSwitch(@TempDir Path folder)
            throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            Entries empty = cluster.bookie(0).bookie().store();
            Ledger missing = Ledger.on(Ledger.id(5, 1, 0), List.of(0)).startingAt(0);
            Chain rolled = Chain.UNWRITTEN
                    .join(missing)
                    .join(Ledger.on(missing.id() + 1, List.of(0)))
                    .beginningAt(new StoreMoment(5, 100))
                    .switchFrom(missing.endingAt(11, place -> 11).withEnding(new StoreMoment(5, 200)));

            assertThat(besideOneBegunAt(new StoreMoment(5, 150), rolled, empty)).isPresent();
            assertThat(besideOneBegunAt(new StoreMoment(5, 201), rolled, empty)).isEmpty();
            assertThat(besideOneBegunAt(new StoreMoment(6, 1), rolled, empty))
                    .as("a restored store numbers its writes anew")
                    .isEmpty();
        }
    }

    @Test
    void aLogThatOnlyTheForkHasBegunToCloseCountsAsWritten(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            Entries empty = cluster.bookie(0).bookie().store();
            Ledger missing = Ledger.on(Ledger.id(5, 1, 0), List.of(0)).startingAt(0);
            List<Chain> now = List.of(rolledAt(missing, 11).closing());

            assertThat(first(now.get(0), empty)).isEmpty();
            assertThat(first(ShortLedgers.asAtFork(now, 100, List.of(1)).get(0), empty))
                    .isPresent();
            assertThat(ShortLedgers.asAtFork(now, 100, List.of(0)))
                    .as("its writer was down")
                    .isEqualTo(now);
            assertThat(ShortLedgers.asAtFork(now, 5, List.of(1)))
                    .as("the fork's own log")
                    .isEmpty();
        }
    }

    private static Optional<String> besideOneBegunAt(StoreMoment moment, Chain chain, Entries disk) throws IOException {
        Ledger other = Ledger.on(Ledger.id(5, 2, 0), List.of(0));
        return ShortLedgers.first(
                List.of(chain, Chain.UNWRITTEN.join(other).beginningAt(moment)),
                member(true),
                disk,
                List.of(other.id()));
    }

    private static Optional<String> first(Chain chain, Entries disk, Long... marked) throws IOException {
        return ShortLedgers.first(List.of(chain), member(true), disk, List.of(marked));
    }

    private static Member member(boolean live) {
        Address nowhere = new Address("127.0.0.1", 1);
        return new Member(new NodeInfo(0, "machine", nowhere, nowhere, nowhere), 0, new Incarnation(0, 1), live, false);
    }

    private static Chain closedAt(Ledger ledger, long end) {
        return Chain.UNWRITTEN.join(ledger).closed(List.of(ledger.endingAt(end, place -> end)));
    }

    private static Chain rolledAt(Ledger ledger, long end) {
        return Chain.UNWRITTEN
                .join(ledger)
                .join(Ledger.on(ledger.id() + 1, List.of(1)))
                .switchFrom(ledger.endingAt(end, place -> end));
    }
}
