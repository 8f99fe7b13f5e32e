package io.cleave.server.log;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.Logs;
import java.nio.file.Path;
import java.util.List;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HiddenMetadataTest {
    /**
     * A stock ZooKeeper server can keep a closer's uncommitted write in the place of the writer's committed ones. The next closer
     * then reads the metadata as if the writer had never changed it.
     */
    @Test
    void aCloserThatMissesTheWritersChangesToTheMetadataLosesNothing(@TempDir Path folder) throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 6)) {
            WrittenLog log = cluster.base.write(0, cluster.newLogs()).save(10);
            long ledger = cluster.base.lastLedger(log).externalId();
            LedgerManager ledgers = cluster.outsider.getLedgerManager();
            LedgerMetadata unchanged = ledgers.readLedgerMetadata(ledger).join().getValue();
            List<Integer> first = cluster.bookiesOf(log);
            for (int bookie : first) {
                cluster.stop(bookie);
                eventually().until(() -> !cluster.bookiesOf(log.save(1)).contains(bookie));
            }
            log.save(10);
            for (int bookie : first) {
                cluster.start(bookie);
            }

            LedgerMetadata shown =
                    LedgerMetadataBuilder.from(unchanged).withInRecoveryState().build();
            eventually()
                    .ignoreExceptions()
                    .untilAsserted(() -> ledgers.writeLedgerMetadata(
                                    ledger,
                                    shown,
                                    ledgers.readLedgerMetadata(ledger).join().getVersion())
                            .join());

            Logs heir = cluster.newLogs();
            assertThat(heir.close(log.id).join()).isEqualTo(log.appended);
            log.checkReadable(heir, log.appended);
        }
    }
}
