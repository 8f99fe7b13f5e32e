package io.cleave.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.ReclaimedEntryException;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.log.builtin.read.EntryReader;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Holes;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.ReclaimedFronts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored chain lists a ledger that its bookies have deleted since the backup. */
class ReclaimedLedgerTest {
    @Test
    void thatIsFinalOnlyForALedgerFromBeforeTheRestoreOnceEveryNodeLacksIt(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(10);
            cluster.closeOnEveryBookie(log);
            long ledger = cluster.chain(log).holding(0).get(0).id();
            cluster.addNodes(1);
            for (int node = 0; node < 3; node++) {
                cluster.bookie(node).bookie().delete(ledger);
            }
            long restoredAt = cluster.members.beginEpoch().table().version();

            checkFails(read(cluster, log, restoredAt), ReclaimedEntryException.class);
            checkFails(read(cluster, log, Ledger.tableVersion(ledger)), IOException.class);
            cluster.members.evict(3);
            checkFails(read(cluster, log, restoredAt), IOException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLedgerIsNotGivenUpWhileAnyNodeRemembersAnotherThatMayHoldIt(boolean lossAccepted, @TempDir Path folder)
            throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(1);
            cluster.closeOnEveryBookie(log);
            long ledger = cluster.chain(log).holding(0).get(0).id();
            cluster.addNodes(1);
            cluster.rememberTableOn(2);
            Bookies bookies = cluster.newBookies();
            LogCluster.eventually()
                    .until(() -> bookies.restore(3, ledger, 0, Envelope.Watermarks.NONE, log.entry(0), false)
                            .join());
            cluster.stop(3);
            for (int node = 0; node < 3; node++) {
                cluster.bookie(node).bookie().delete(ledger);
            }
            long restoredAt = cluster.members.forget(3).beginEpoch().table().version();
            if (lossAccepted) {
                cluster.restartEmpty(0);
                cluster.members.acceptLoss(0);
            }

            assertThat(read(cluster, log, restoredAt))
                    .failsWithin(Duration.ofSeconds(60))
                    .withThrowableThat()
                    .withCauseInstanceOf(IOException.class)
                    .withMessageContaining("waiting for nodes [3]");
            cluster.start(3);
            assertThat(read(cluster, log, restoredAt).join()).isEqualTo(log.entry(0));
        }
    }

    private static CompletableFuture<byte[]> read(LogCluster cluster, WrittenLog log, long restoredAt) {
        return new EntryReader(cluster.chainsRestoredAt(restoredAt), cluster.newBookies(), 1).read(log.id, 0);
    }

    private static void checkFails(CompletableFuture<?> read, Class<? extends Exception> cause) {
        assertThat(read).failsWithin(Duration.ofSeconds(60)).withThrowableThat().withCauseInstanceOf(cause);
    }

    @Test
    void onlyAnAcceptanceAfterTheRestoreGivesItUp(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(10);
            cluster.closeOnEveryBookie(log);
            for (int node = 0; node < 3; node++) {
                cluster.bookie(node).bookie().delete(cluster.lastLedger(log).id());
                cluster.members.rejoin(node);
                cluster.members.acceptLoss(node);
            }
            long restoredAt = cluster.members.beginEpoch().table().version();

            assertThat(read(cluster, log, restoredAt))
                    .failsWithin(Duration.ofSeconds(60))
                    .withThrowableThat()
                    .withMessageContaining("'cleave node accept-loss 0 1 2'");

            for (int node = 0; node < 3; node++) {
                cluster.members.rejoin(node);
                cluster.members.acceptLoss(node);
            }
            checkFails(read(cluster, log, restoredAt), LostEntryException.class);
        }
    }

    @Test
    void readersStartAfterWhatHasExpiredSinceTheBackup(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(10);
            cluster.newLogs().close(log.id).join();
            ChainStore restored = cluster.chainsRestoredAt(
                    cluster.members.beginEpoch().table().version());
            restored.read(log.id).join();

            for (long gone = 0; gone <= 10; gone++) {
                assertThat(new ReclaimedFronts(
                                        restored,
                                        cluster.members::table,
                                        new WithoutFront(gone, new ReclaimedEntryException(log.id, 0, List.of(0))))
                                .firstLeft(log.id))
                        .isCompletedWithValue(gone);
            }
            assertThat(new ReclaimedFronts(
                                    restored,
                                    cluster.members::table,
                                    new WithoutFront(5, new IOException("a node is away")))
                            .firstLeft(log.id))
                    .isCompletedWithValue(0L);
        }
    }

    /** Repair has made the ledger whole, so only its holes still tell of the loss. */
    @Test
    void whatWasGivenUpBeforeTheBackupIsNotTakenForExpiry(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(10);
            cluster.newLogs().close(log.id).join();
            ChainStore restored = cluster.chainsRestoredAt(
                    cluster.members.atNewestLevel().beginEpoch().table().version());
            restored.read(log.id).join();
            cluster.chains
                    .update(
                            log.id,
                            chain -> chain.withEach(ledger ->
                                    ledger.withHole(new Holes.Run(0, 2, false)).withHole(new Holes.Run(4, 10, false))))
                    .join();

            assertThat(cluster.newLogs().firstLeft(log.id).join()).isZero();

            // A process that hears of the holes only while it searches.
            CompletableFuture<Void> heard = new CompletableFuture<>();
            LogReader logs = new WithoutFront(10, new LostEntryException(log.id, 0), heard);
            CompletableFuture<Long> first =
                    new ReclaimedFronts(restored, cluster.members::table, logs).firstLeft(log.id);
            restored.read(log.id).join();
            heard.complete(null);
            assertThat(first).isCompletedWithValue(0L);
        }
    }

    @Test
    void oneReplacedDiskHidesNoExpiry(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(10);
            cluster.closeOnEveryBookie(log);
            for (int node = 0; node < 3; node++) {
                cluster.bookie(node).bookie().delete(cluster.lastLedger(log).id());
            }
            long restoredAt = cluster.members.beginEpoch().table().version();
            cluster.restartEmpty(0);
            checkFails(read(cluster, log, restoredAt), ReclaimedEntryException.class);
        }
    }

    /** Disks delete in their own time, so one may still have an entry that is older than those which all have deleted. */
    @Test
    void repairFindsWhatHasExpiredBehindEntriesThatAreLeft(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = expiredEverywhere(cluster);
            cluster.restartEmpty(0);
            LongStream.range(0, 3).forEach(entry -> cluster.storeCopy(0, log, entry));

            BookieLogs logs = cluster.repairing(0);

            LogCluster.eventually()
                    .untilAsserted(
                            () -> assertThat(logs.firstLeft(log.id).join()).isEqualTo(10));
            LogCluster.eventually()
                    .untilAsserted(() -> assertThat(cluster.copyProblems(log)).isEmpty());
            checkFails(logs.readEntry(log.id, 3), ReclaimedEntryException.class);
            log.checkReadable(logs, 3);
        }
    }

    @Test
    void twoReplacedDisksMayHaveTakenTheLedgerSoTheStatusAsksForThem(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = expiredEverywhere(cluster);
            cluster.restartEmpty(0);
            cluster.restartEmpty(1);
            cluster.restart(2);

            BookieLogs logs = cluster.repairing(0);

            LogCluster.eventually()
                    .untilAsserted(() -> assertThat(cluster.copyProblems(log))
                            .anyMatch(problem -> problem.contains("'cleave node accept-loss 0 1'")));
            cluster.members.acceptLoss(0).acceptLoss(1);
            LogCluster.eventually()
                    .untilAsserted(() -> assertThat(cluster.copyProblems(log)).isEmpty());
            checkFails(logs.readEntry(log.id, 3), LostEntryException.class);
        }
    }

    private static WrittenLog expiredEverywhere(LogCluster cluster) throws IOException {
        WrittenLog log = cluster.write(0).save(10);
        cluster.closeOnEveryBookie(log);
        for (int node = 0; node < 3; node++) {
            cluster.restart(node);
            cluster.bookie(node).bookie().delete(cluster.lastLedger(log).id());
        }
        cluster.chainsRestoredAt(
                cluster.members.atNewestLevel().beginEpoch().table().version());
        return log;
    }

    /** @param ready no read is answered before this */
    private record WithoutFront(long entries, Exception failure, CompletableFuture<Void> ready) implements LogReader {
        WithoutFront(long entries, Exception failure) {
            this(entries, failure, CompletableFuture.completedFuture(null));
        }

        @Override
        public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
            return readEntry(logId, entry);
        }

        @Override
        public CompletableFuture<byte[]> readEntry(long logId, long entry) {
            return ready.thenCompose(now -> entry < entries
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(new byte[0]));
        }

        @Override
        public CompletableFuture<Long> firstKept(long logId) {
            return CompletableFuture.completedFuture(0L);
        }
    }
}
