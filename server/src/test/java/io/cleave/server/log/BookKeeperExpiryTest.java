package io.cleave.server.log;

import static io.cleave.server.log.BookKeeperLogsTest.write;
import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.log.Logs;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.ReclaimedEntryException;
import io.cleave.core.log.SoundEntries;
import io.cleave.core.table.Retention;
import io.cleave.server.log.bookkeeper.BookKeeperLogs;
import io.cleave.server.log.chain.Ledger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which ledgers the BookKeeper engine deletes, and what a restored backup makes of that. */
class BookKeeperExpiryTest {
    @TempDir
    Path folder;

    @Test
    void onlyThisClustersExpiredLedgersAreDeleted() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3)) {
            WrittenLog log = write(cluster, cluster.newExpiringLogs()).save(10);
            Ledger first = cluster.base.lastLedger(log);
            long unlabelled = createLedger(cluster, Map.of());
            long anothers = createLedger(cluster, labels("another", first));
            long neverJoined = createLedger(cluster, labels("test", first));

            cluster.members().retain(Retention.of(Duration.ofSeconds(1)));
            eventually().until(() -> cluster.base.lastLedger(log).first() == 10);
            log.save(10).checkpointed(10);
            eventually().until(() -> !exists(cluster, first.externalId()) && !exists(cluster, neverJoined));

            assertThat(exists(cluster, unlabelled)).isTrue();
            assertThat(exists(cluster, anothers)).isTrue();
            assertThat(cluster.newLogs().readEntry(log.id, 10).join()).isEqualTo(log.entry(10));
        }
    }

    @Test
    void aLedgerThatWasDeletedAfterARestoredBackupIsGoneForGood() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3)) {
            WrittenLog log = write(cluster, cluster.newLogs()).save(1);
            cluster.newLogs().close(log.id).join();
            cluster.outsider.deleteLedger(cluster.base.lastLedger(log).externalId());
            cluster.members().rejoin(0);
            Logs unsureOfItsUri = cluster.newLogs();
            BookKeeperLogs owner = cluster.newLogs();
            write(cluster, owner).save(1);

            CompletableFuture<byte[]> unexplained = owner.readEntry(log.id, 0);
            eventually().during(Duration.ofMillis(300)).until(() -> !isGivenUp(unexplained));
            cluster.base.chainsRestoredAt(cluster.members().table().version());
            CompletableFuture<byte[]> unsure = unsureOfItsUri.readEntry(log.id, 0);

            assertThatThrownBy(() -> owner.readEntry(log.id, 0).join())
                    .hasCauseInstanceOf(ReclaimedEntryException.class);
            eventually().during(Duration.ofMillis(300)).until(() -> !isGivenUp(unsure));
        }
    }

    @Test
    void aLogWhoseOpenLedgerWasDeletedAfterARestoredBackupIsClosedOnAnOperatorsWord() throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3)) {
            WrittenLog log = write(cluster, cluster.newLogs()).save(1);
            log.abandon();
            cluster.outsider.deleteLedger(cluster.base.lastLedger(log).externalId());
            cluster.base.chainsRestoredAt(cluster.members().beginEpoch().table().version());
            Logs heir = cluster.newLogs();

            assertThatThrownBy(() -> heir.close(log.id).join()).hasMessageContaining("'cleave node accept-loss 0'");
            cluster.members().rejoin(0);
            cluster.members().acceptLoss(0);

            assertThat(heir.close(log.id).join()).isZero();
            assertThatThrownBy(() -> heir.readEntry(log.id, 0).join()).hasCauseInstanceOf(LostEntryException.class);
            assertThat(heir.soundEntries(log.id).join()).isEqualTo(new SoundEntries(0, 0));
        }
    }

    private static boolean isGivenUp(CompletableFuture<byte[]> read) {
        return read.handle((bytes, failure) -> LostEntryException.costsRecords(failure))
                .getNow(false);
    }

    private static Map<String, byte[]> labels(String clusterId, Ledger ledger) {
        return Map.of(
                "cleave.cluster", clusterId.getBytes(StandardCharsets.UTF_8),
                "cleave.ledger", Long.toString(ledger.id()).getBytes(StandardCharsets.UTF_8));
    }

    private static long createLedger(StockCluster cluster, Map<String, byte[]> labels) {
        return cluster.outsider
                .newCreateLedgerOp()
                .withPassword(new byte[0])
                .withCustomMetadata(labels)
                .execute()
                .join()
                .getId();
    }

    private static boolean exists(StockCluster cluster, long ledger) {
        return cluster.outsider
                .getLedgerMetadata(ledger)
                .handle((metadata, failure) -> failure == null)
                .join();
    }
}
