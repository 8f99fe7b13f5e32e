package io.cleave.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Table;
import io.cleave.server.log.bookkeeper.BookKeeperLogs;
import java.nio.file.Path;
import org.apache.zookeeper.ZKUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerNumbersTest {
    @Test
    void aNewEpochUsesNoNumberAgainThatBookKeepersCounterHasForgotten(@TempDir Path folder) throws Exception {
        try (StockCluster cluster = new StockCluster(folder, 3)) {
            WrittenLog lost = cluster.base.write(0, cluster.newLogs()).save(3);
            long forgotten = cluster.base.lastLedger(lost).externalId();
            lost.abandon();
            cluster.members().rejoin(0);
            cluster.outsider.deleteLedger(forgotten);
            ZKUtil.deleteRecursive(cluster.base.session.current(), "/ledgers/idgen");
            BookKeeperLogs logs = cluster.newLogs(
                    () -> new Table(EpochChange.after(cluster.members().table().snapshot(), TableMark.NONE, 0)));

            WrittenLog log = cluster.base.write(0, logs).save(10);
            assertThat(cluster.base.chain(log).ledgers()).noneMatch(ledger -> ledger.externalId() == forgotten);
            assertThat(cluster.newLogs().close(log.id).join()).isEqualTo(10);

            for (int bookie = 0; bookie < 3; bookie++) {
                cluster.stop(bookie);
                cluster.startAndCollect(bookie, forgotten);
            }
            log.checkReadable(cluster.newLogs(), 10);
        }
    }
}
