package io.cleave.server.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.SoundEntries;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.log.time.SystemScheduler;
import io.cleave.server.loss.NoLosses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All three disks of a ledger go, and are given up. */
class GivenUpDisksTest {
    private static final int ENTRIES = 10;

    /** A topic that had moved to another node still leads there. */
    @Test
    void entriesBeyondTheEndOfALogThatWasCutShortAreLostAndNotAwaited(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(ENTRIES);
            log.abandon();
            giveUpAllDisks(cluster);
            BookieLogs logs = cluster.newLogs();
            assertThat(logs.soundEntries(log.id)).failsWithin(Duration.ofSeconds(60));

            assertThat(logs.close(log.id).join()).isZero();

            assertThat(logs.soundEntries(log.id).join()).isEqualTo(new SoundEntries(0, 0));
            assertThatThrownBy(() -> logs.readEntry(log.id, 1).join()).hasCauseInstanceOf(LostEntryException.class);
        }
    }

    @Test
    void aNodeWhoseCopyWasGivenUpCanBeDrainedAndSwitchedOff(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(ENTRIES);
            log.abandon();
            cluster.newLogs().close(log.id).join();
            giveUpAllDisks(cluster);

            cluster.members.drain(1).acceptLoss(1);
            assertThat(CopyReport.of(cluster.chain(log).ledgers(), cluster.members.table())
                            .draining())
                    .containsEntry(1, 0);

            cluster.stop(1);
            cluster.members.retire(1).acceptLoss(1);
            assertThatThrownBy(() -> cluster.newLogs().readEntry(log.id, 1).join())
                    .hasCauseInstanceOf(LostEntryException.class);
        }
    }

    @Test
    void whatIsLeftOfALedgerGetsThreeCopiesSoThatItsLastHolderCanBeDrained(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            cluster.members.atNewestLevel();
            WrittenLog log = cluster.write(0).save(ENTRIES);
            log.abandon();
            cluster.newLogs().close(log.id).join();
            List<Long> left = List.of(0L, 1L, 5L, 7L);
            giveUpAllDisks(cluster);
            left.forEach(entry -> cluster.storeCopy(2, log, entry));
            cluster.addNodes(1);
            cluster.members.drain(2).acceptLoss(2);

            cluster.repairing(0);

            LogCluster.eventually()
                    .untilAsserted(() -> assertThat(cluster.copyProblems(log)).isEmpty());
            cluster.stop(2);
            cluster.members.retire(2);
            BookieLogs logs = cluster.newLogs();
            for (long entry = 0; entry < ENTRIES; entry++) {
                CompletableFuture<byte[]> read = logs.readEntry(log.id, entry);
                if (left.contains(entry)) {
                    assertThat(read.join()).isEqualTo(log.entry(entry));
                } else {
                    assertThatThrownBy(read::join).hasCauseInstanceOf(LostEntryException.class);
                }
            }
            assertThat(logs.soundEntries(log.id).join()).isEqualTo(new SoundEntries(ENTRIES, ENTRIES));

            Ledger repaired = cluster.lastLedger(log);
            cluster.restartEmpty(1);
            assertThat(cluster.copyProblems(log)).isNotEmpty();
            LogCluster.eventually()
                    .untilAsserted(() -> assertThat(cluster.copyProblems(log)).isEmpty());
            assertThat(cluster.newBookies().read(1, repaired.id(), 7).join().has())
                    .isTrue();
        }
    }

    /** Repair made such a copy again while its node was away, and the chain forgot it. */
    @Test
    void aSurplusCopyOutlivesTheDisksThatTheChainLists(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(1);
            log.abandon();
            cluster.newLogs().close(log.id).join();
            cluster.addNodes(1);
            cluster.storeCopy(3, log, 0);

            giveUpAllDisks(cluster);

            log.checkReadable(cluster.newLogs(), 1);
        }
    }

    @Test
    void aNodeThatIsDownIsWaitedForSinceItMayHaveASurplusCopy(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = leaveOnlyASurplusCopy(cluster);
            cluster.stop(3);
            cluster.members.evict(3);

            assertThatThrownBy(() -> cluster.newLogs().readEntry(log.id, 1).join())
                    .hasCauseInstanceOf(IOException.class)
                    .hasMessageContaining("waiting for nodes [3]");
            assertThat(cluster.copyProblems(log)).anyMatch(problem -> problem.contains("nodes [3] are down"));

            cluster.start(3);
            log.checkReadable(cluster.newLogs(), ENTRIES);
        }
    }

    @Test
    void aDrainedNodeThatIsOffIsWaitedForUntilItOrAnEmptyOneAnswers(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = leaveOnlyASurplusCopy(cluster);
            cluster.stop(3);
            cluster.members.retire(3);

            assertThatThrownBy(() -> cluster.newLogs().readEntry(log.id, 1).join())
                    .hasMessageContaining("waiting for nodes [3]");
            assertThat(cluster.copyProblems(log)).anyMatch(problem -> problem.contains("nodes [3] are down"));

            cluster.start(3);
            log.checkReadable(cluster.newLogs(), ENTRIES);

            cluster.restartEmpty(3);
            assertThatThrownBy(() -> cluster.newLogs().readEntry(log.id, 1).join())
                    .hasCauseInstanceOf(LostEntryException.class);
        }
    }

    /** Nothing waits for a node that the table doesn't list. */
    @Test
    void aSurplusCopyThatTurnsUpAfterItsEntriesWereGivenUpIsNotDeleted(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = leaveOnlyASurplusCopy(cluster);
            cluster.stop(3);
            cluster.members.forget(3);
            cluster.repairing(0);
            LogCluster.eventually()
                    .untilAsserted(() -> assertThat(cluster.copyProblems(log)).isEmpty());
            cluster.start(3);
            BookieLogs giver = cluster.logsOf(3);
            giver.startShedding(cluster.bookie(3), new NoLosses());

            LogCluster.eventually().until(() -> !giver.shed(0, 1 << 20, 1 << 20));

            assertThat(cluster.bookie(3).bookie().store().ledgers())
                    .contains(cluster.lastLedger(log).id());
        }
    }

    @Test
    void aDrainThatHasNotEndedExcusesNoNodeFromAnswering(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = closedAtNewestLevel(cluster, ENTRIES);
            giveUpAllDisks(cluster);
            cluster.storeCopy(2, log, 1);
            cluster.stop(2);
            cluster.members.retire(2).acceptLoss(2);

            assertThat(cluster.copyProblems(log)).anyMatch(problem -> problem.contains("node 2 is draining"));
            assertThatThrownBy(() -> cluster.newLogs().readEntry(log.id, 1).join())
                    .hasCauseInstanceOf(IOException.class);
        }
    }

    @Test
    void aLossStaysAcceptedWhileRepairFillsTheNewDiskInStretches(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = closedAtNewestLevel(cluster, 10 * ENTRIES);
            giveUpAllDisks(cluster);
            Bookies bookies = cluster.newBookies();
            LongStream.range(0, 9 * ENTRIES).forEach(entry -> cluster.storeCopy(2, log, entry, bookies));

            cluster.repairOn(0, new HastyScheduler());

            LogCluster.eventually()
                    .untilAsserted(() -> assertThat(cluster.copyProblems(log)).isEmpty());
            log.checkReadable(cluster.newLogs(), 9 * ENTRIES);
        }
    }

    @Test
    void anEndedLedgerIsSoundUntilItHasNoWholeCopy(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(ENTRIES);
            BookieLogs logs = cluster.newLogs();
            logs.close(log.id).join();
            assertThat(logs.soundEntries(log.id).join()).isEqualTo(new SoundEntries(0, ENTRIES));

            giveUpAllDisks(cluster);

            assertThat(logs.soundEntries(log.id).join()).isEqualTo(new SoundEntries(ENTRIES, ENTRIES));
        }
    }

    @Test
    void aWriterAsksForACheckpointAsSoonAsItsLastOneIsOutOfReach(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(ENTRIES);
            assertThat(log.checkpointWanted).isFalse();

            cluster.chains
                    .update(log.id, chain -> chain.withEach(ledger -> ledger.doubting(0)))
                    .join();
            cluster.addNodes(2);
            for (int node = 1; node < 3; node++) {
                cluster.stop(node);
                cluster.members.evict(node);
            }
            log.save(1);

            LogCluster.eventually().until(() -> log.checkpointWanted);
        }
    }

    @Test
    void aDiskThatWasNotNamedIsWaitedFor(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog closed = cluster.write(0).save(ENTRIES);
            WrittenLog open = cluster.write(1).save(ENTRIES);
            open.abandon();
            cluster.newLogs().close(closed.id).join();
            for (int node = 0; node < 3; node++) {
                cluster.restartEmpty(node);
            }
            cluster.members.acceptLoss(0).acceptLoss(1);
            BookieLogs logs = cluster.newLogs();

            LogCluster.eventually()
                    .untilAsserted(
                            () -> assertThatThrownBy(() -> logs.close(open.id).join())
                                    .hasMessageContaining("nodes [2] had before"));
            assertThatThrownBy(() -> logs.readEntry(closed.id, 1).join()).hasMessageContaining("nodes [2] had before");
        }
    }

    /** Its clock runs a thousand times too fast, so each stretch of repair ends after a batch or two. */
    private static final class HastyScheduler extends SystemScheduler {
        private final long start = System.nanoTime();

        @Override
        public long nanos() {
            return 1000 * (System.nanoTime() - start);
        }
    }

    private static WrittenLog closedAtNewestLevel(LogCluster cluster, int entries) {
        cluster.members.atNewestLevel();
        WrittenLog log = cluster.write(0).save(entries);
        log.abandon();
        cluster.newLogs().close(log.id).join();
        return log;
    }

    /** On node 3. */
    private static WrittenLog leaveOnlyASurplusCopy(LogCluster cluster) throws IOException {
        WrittenLog log = closedAtNewestLevel(cluster, ENTRIES);
        cluster.addNodes(1);
        LongStream.range(0, ENTRIES).forEach(entry -> cluster.storeCopy(3, log, entry));
        giveUpAllDisks(cluster);
        return log;
    }

    private static void giveUpAllDisks(LogCluster cluster) throws IOException {
        for (int node = 0; node < 3; node++) {
            cluster.restartEmpty(node);
            cluster.members.acceptLoss(node);
        }
    }
}
