package io.cleave.server.log;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.log.Logs;
import io.cleave.server.log.bookkeeper.BookKeeperLogs;
import io.cleave.server.log.builtin.BookieLogsTest;
import io.cleave.server.log.chain.Ledger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is particular to the BookKeeper engine, including the promises that it can't keep. */
class BookKeeperLogsTest {
    @TempDir
    Path folder;

    @Test
    void withTooFewBookiesAppendsWaitAndTheOperatorIsTold() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 2)) {
            BookKeeperLogs logs = cluster.newLogs();
            WrittenLog log = write(cluster, logs).append(10, 100);
            eventually().untilAsserted(() -> assertThat(problems(logs)).contains("2 writable bookies"));
            assertThat(log.durable).isZero();

            cluster.addBookie();
            log.save(10);
            eventually().until(() -> problems(logs).isEmpty());

            cluster.stop(0);
            eventually()
                    .untilAsserted(() -> assertThat(problems(logs)).contains("2 writable bookies", "short of copies"));
            appendUntilOneWaits(log);

            cluster.start(0);
            checkNothingLost(cluster, log.save(10));
        }
    }

    @Test
    void aClientThatFailedToReadTheBookiesAddressesReadsThemAgain() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3, "bookieAddressResolverEnabled=true")) {
            BookKeeperLogs logs = cluster.newLogs();
            cluster.makeClientsForgetAddresses();

            write(cluster, logs).save(1);
        }
    }

    @Test
    void entriesThatTwoDeadBookiesHeldUpAreSavedOnOthers() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 5)) {
            WrittenLog log = write(cluster, cluster.newLogs()).save(10);
            for (int bookie : cluster.bookiesOf(log).subList(0, 2)) {
                cluster.stop(bookie);
            }
            assertThat(cluster.newLogs().close(log.save(10).id).join()).isEqualTo(20);
        }
    }

    @Test
    void nothingIsAcknowledgedInALedgerUntilItsMarkIsSaved() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3)) {
            CompletableFuture<Void> saved = new CompletableFuture<>();
            CompletableFuture<Long> marked = new CompletableFuture<>();
            BookKeeperLogs logs = cluster.newLogs();
            logs.onNewLedger(ledger -> {
                marked.complete(ledger);
                return saved;
            });
            WrittenLog log = write(cluster, logs).append(1, 100);

            eventually().until(marked::isDone);
            eventually().during(Duration.ofMillis(500)).until(() -> log.durable == 0);
            saved.complete(null);
            log.save(1);
        }
    }

    /** Auto-recovery does that to an open ledger which has lost a bookie. */
    @Test
    void aWriterWhoseLedgerBookKeeperFencesGoesOnInAnother() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3)) {
            WrittenLog log = write(cluster, cluster.newLogs()).save(10);
            for (int round = 0; round < 5; round++) {
                long ledger = cluster.base.lastLedger(log.append(200, 2_000)).externalId();
                new BookKeeperAdmin(cluster.outsider).openLedger(ledger).close();
                assertThat(cluster.base.lastLedger(log.save(10)).externalId()).isNotEqualTo(ledger);
            }
            assertThat(log.fenced).isFalse();
            checkNothingLost(cluster, log);
        }
    }

    @Test
    void anotherClustersLedgerOfTheSameNumberIsNeitherFencedNorTakenForEmpty() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3)) {
            WrittenLog log = write(cluster, cluster.newLogs()).save(10);
            Logs stranger = cluster.newLogs(cluster.members()::table, "another");

            assertThatThrownBy(() -> stranger.close(log.id).join()).hasMessageContaining("no such ledger");
            checkNothingLost(cluster, log.save(10));
        }
    }

    @Test
    void withoutTheMetadataStoreOnlyTheNewestLedgersAreRead() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3)) {
            WrittenLog older = write(cluster, cluster.newLogs()).save(1);
            cluster.members().rejoin(0);
            WrittenLog newer = write(cluster, cluster.newLogs()).save(1);
            Logs reader = cluster.newLogsThatKeepOpen(1);

            cluster.storeGate().hold();
            newer.checkReadable(reader, 1);
            CompletableFuture<byte[]> waiting = reader.readEntry(older.id, 0);
            assertThat(waiting).failsWithin(Duration.ofSeconds(2));

            cluster.storeGate().release();
            eventually().ignoreExceptions().untilAsserted(() -> older.checkReadable(reader, 1));
        }
    }

    @Test
    void aRolledBackDiskCostsNoAcknowledgedEntries() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3, "addEntryTimeoutSec=600")) {
            WrittenLog log = leaveOnlyOnBookieOne(cluster);
            cluster.gate(1).hold();

            assertThat(log.durable).isEqualTo(10);
            Logs heir = cluster.newLogs();
            assertThatThrownBy(() -> heir.close(log.id).join())
                    .hasMessageContaining(
                            "waiting for bookies [" + cluster.gate(1).address());

            cluster.gate(1).release();
            assertThat(eventually()
                            .ignoreExceptions()
                            .until(() -> heir.close(log.id).join(), end -> true))
                    .isEqualTo(10);
            log.checkReadable(heir, 10);
        }
    }

    /** The rolled-back bookie and the lagging one answer first, and BookKeeper's own recovery would believe them. */
    @Test
    void theOnlyCopyOfTheLastEntriesIsSpreadBeforeALedgerIsRecovered() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3, "addEntryTimeoutSec=600")) {
            WrittenLog log = leaveOnlyOnBookieOne(cluster);
            Logs heir = cluster.newLogs();

            assertThat(heir.close(log.id).join()).isEqualTo(10);

            cluster.stop(1);
            assertThat(heir.readEntry(log.id, 9).join()).isEqualTo(log.entry(9));
        }
    }

    /** Auto-recovery closes an open ledger by itself if one of its bookies is lost. */
    @Test
    void ifBookKeeperItselfClosesTheLedgerTooEarlyItsEndIsPutRight() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3, "addEntryTimeoutSec=600")) {
            WrittenLog log = leaveOnlyOnBookieOne(cluster);
            cluster.gate(1).hold();
            cluster.closeAsAutoRecoveryWould(cluster.base.lastLedger(log).externalId());
            cluster.gate(1).release();

            checkNothingLost(cluster, log);
        }
    }

    @Test
    void aFailoverWaitsOnForABookieThatAutoRecoveryHasReplacedMeanwhile() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3, "addEntryTimeoutSec=600")) {
            WrittenLog log = leaveOnlyOnBookieOne(cluster);
            long ledger = cluster.base.lastLedger(log).externalId();
            cluster.stop(1);
            Logs heir = cluster.newLogs();
            assertThatThrownBy(() -> heir.close(log.id).join()).hasMessageContaining("waiting for bookies");

            cluster.closeAsAutoRecoveryWould(ledger);
            cluster.replaceAsAutoRecoveryWould(ledger, 1);
            assertThatThrownBy(() -> heir.close(log.id).join()).hasMessageContaining("waiting for bookies");

            cluster.start(1);
            checkNothingLost(cluster, log);
        }
    }

    /** Only the writer's note then says which bookies the ledger was written to. */
    @Test
    void nothingIsLostIfBookKeeperAlsoReplacesTheBookieBeforeAnyFailover() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3, "addEntryTimeoutSec=600")) {
            WrittenLog log = leaveOnlyOnBookieOne(cluster);
            long ledger = cluster.base.lastLedger(log).externalId();
            cluster.stop(1);
            cluster.closeAsAutoRecoveryWould(ledger);
            cluster.replaceAsAutoRecoveryWould(ledger, 1);
            cluster.start(1);

            checkNothingLost(cluster, log);
        }
    }

    /** No copy is left then, and only the writer knows. */
    @Test
    void exception_ifTheReplacedBookieAlsoDeletesItsCopyARolledBackDiskCanCostAcknowledgedEntries() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3, "addEntryTimeoutSec=600")) {
            WrittenLog log = leaveOnlyOnBookieOne(cluster);
            LossWitnesses witnesses = new LossWitnesses(cluster.base, folder);
            witnesses.writerNotes(log);
            long ledger = cluster.base.lastLedger(log).externalId();
            cluster.stop(1);
            cluster.closeAsAutoRecoveryWould(ledger);
            cluster.replaceAsAutoRecoveryWould(ledger, 1);
            cluster.startAndCollect(1, ledger);

            long end = cluster.newLogs().close(log.id).join();

            assertThat(end).isZero();
            assertThat(witnesses.writerReports(log))
                    .singleElement()
                    .asString()
                    .contains("ends after 0 entries", "at least 10");
        }
    }

    @Test
    void theWritersNoteFollowsItToOtherBookies() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3)) {
            WrittenLog log = write(cluster, cluster.newLogs()).save(10);
            cluster.addBookie();
            cluster.stop(0);
            eventually().until(() -> cluster.bookiesOf(log.save(1)).contains(3));
            log.save(1);

            byte[] note = cluster.outsider
                    .getLedgerMetadata(cluster.base.lastLedger(log).externalId())
                    .join()
                    .getCustomMetadata()
                    .get("cleave.written");
            assertThat(note)
                    .asString(StandardCharsets.UTF_8)
                    .contains(cluster.gate(3).address().toString());
            checkNothingLost(cluster, log);
        }
    }

    @Test
    void aReplacedWriterGetsNothingAcknowledgedByABookieThatHasForgottenItsFence() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3, "addEntryTimeoutSec=600")) {
            Path snapshot = snapshot(cluster, 0);
            WrittenLog log = write(cluster, cluster.newLogs()).save(10);
            cluster.gate(2).hold();
            assertThat(cluster.newLogs().close(log.id).join()).isEqualTo(10);

            // Bookie 2 never gets the fence, bookie 0 forgets it, and bookie 1 can't tell of it.
            cluster.gate(2).reset();
            restore(cluster, 0, snapshot);
            cluster.gate(1).hold();
            log.append(1, 100);

            eventually().until(() -> log.fenced || log.durable > 10);
            assertThat(log.durable).isEqualTo(10);
        }
    }

    /** Unlike an heir, it knows that the end is late enough. */
    @Test
    void aWriterGoesOnWithoutABookieThatAutoRecoveryHasReplaced() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3)) {
            WrittenLog log = write(cluster, cluster.newLogs()).save(10);
            long ledger = cluster.base.lastLedger(log).externalId();
            cluster.closeAsAutoRecoveryWould(ledger);
            cluster.stop(0);
            cluster.start(0);
            cluster.stop(1);
            cluster.replaceAsAutoRecoveryWould(ledger, 1);

            checkNothingLost(cluster, log.save(10));
        }
    }

    @Test
    void aFullBookieDoesNotHoldUpAFailover() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3, "addEntryTimeoutSec=600")) {
            cluster.gate(2).hold();
            WrittenLog log = write(cluster, cluster.newLogs()).save(10);
            log.abandon();
            cluster.stop(2);
            cluster.startFull(2);
            // Now all three must be heard.
            cluster.stop(0);
            cluster.start(0);

            checkNothingLost(cluster, log);
        }
    }

    @Test
    void aBookieThatAnswersUntilItIsWrittenToDoesNotHoldUpAFailover() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3)) {
            int entryBytes = 5_000;
            Phaser mended = new Phaser(1);
            cluster.gate(2).slowBy(bytes -> {
                if (bytes >= entryBytes) {
                    mended.awaitAdvance(0);
                }
            });
            WrittenLog log = write(cluster, cluster.newLogs()).save(10, entryBytes);
            log.abandon();
            cluster.stop(0);
            cluster.start(0);

            try {
                assertThat(cluster.newLogs().close(log.id).join()).isEqualTo(10);
            } finally {
                mended.arrive();
            }
        }
    }

    @Test
    void aLogThatHasUsedEveryIdOfItsTableVersionEndsSoThatItsNodeJoinsAgain() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3)) {
            BookKeeperLogs logs = cluster.newLogs();
            WrittenLog log = write(cluster, logs).save(10);
            // It would take minutes to make that many ledgers.
            long lastId = Ledger.id(cluster.members().table().version(), 0, Ledger.SERIALS - 1);
            FieldUtils.writeField(FieldUtils.readField(logs, "newestWriter", true), "lastLedgerId", lastId, true);

            cluster.closeAsAutoRecoveryWould(cluster.base.lastLedger(log).externalId());
            log.append(1, 100);

            eventually().until(() -> log.fenced);
            assertThat(cluster.newLogs().close(log.id).join()).isEqualTo(10);
        }
    }

    /** The built-in engine goes on: see {@link BookieLogsTest#appendsGoOnWithTheStoreAwayAndABookiePaused}. */
    @Test
    void exception_ifABookieFailsWhileTheMetadataStoreIsAwayAppendsWaitForIt() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 4)) {
            WrittenLog log = write(cluster, cluster.newLogs()).save(10);
            Gate bookie = cluster.gateOfABookieOf(log);
            cluster.storeGate().hold();
            bookie.close();

            appendUntilOneWaits(log);

            cluster.storeGate().release();
            checkNothingLost(cluster, log.save(10));
        }
    }

    private WrittenLog leaveOnlyOnBookieOne(StockCluster cluster) throws Exception {
        Path snapshot = snapshot(cluster, 0);
        cluster.gate(2).hold();
        WrittenLog log = write(cluster, cluster.newLogs()).save(10);

        // Bookie 2 never gets the entries, and bookie 0 forgets them.
        cluster.stop(2);
        cluster.start(2);
        restore(cluster, 0, snapshot);
        return log;
    }

    private Path snapshot(StockCluster cluster, int bookie) throws Exception {
        Path snapshot = folder.resolve("snapshot");
        cluster.stop(bookie);
        FileUtils.copyDirectory(cluster.disk(bookie).toFile(), snapshot.toFile());
        cluster.start(bookie);
        return snapshot;
    }

    private static void restore(StockCluster cluster, int bookie, Path snapshot) throws Exception {
        cluster.stop(bookie);
        FileUtils.deleteDirectory(cluster.disk(bookie).toFile());
        Files.move(snapshot, cluster.disk(bookie));
        cluster.start(bookie);
    }

    /** The first few may be confirmed by the other two bookies before the failure is noticed. */
    private static void appendUntilOneWaits(WrittenLog log) {
        long[] waitingFrom = {log.durable};
        eventually().during(Duration.ofSeconds(1)).until(() -> {
            long before = waitingFrom[0];
            waitingFrom[0] = log.append(1, 100).durable;
            return waitingFrom[0] == before;
        });
    }

    private static void checkNothingLost(StockCluster cluster, WrittenLog log) {
        Logs heir = cluster.newLogs();
        assertThat(heir.close(log.id).join()).isEqualTo(log.appended);
        log.checkReadable(heir, log.appended);
    }

    static WrittenLog write(StockCluster cluster, Logs logs) {
        return cluster.base.write(0, logs);
    }

    private static String problems(BookKeeperLogs logs) {
        return String.join("\n", logs.copies(Map.of()).join().problems());
    }
}
