package io.cleave.server.log.builtin.space;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.LogCluster;
import io.cleave.server.log.WrittenLog;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.log.builtin.repair.RepairPlan;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.loss.NoLosses;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real bookies and a real store. One ledger fills four files of the giver. */
class DiskShedderTest {
    private static final int ENTRY_BYTES = 100_000;
    private static final int GIVER = 2;
    private static final int TAKER = 3;

    @Test
    void noMoveBeginsUnlessTheTakerHasRoomForAllThatAFileNeeds(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0);
            for (int file = 0; file < 4; file++) {
                log.save(2, ENTRY_BYTES);
                cluster.bookie(GIVER).bookie().store().beginAnotherFile();
            }
            log.abandon();
            cluster.newLogs().close(log.id).join();
            cluster.addNodes(1);
            BookieLogs giver = cluster.logsOf(GIVER);
            giver.startShedding(cluster.bookie(GIVER), new NoLosses());
            for (int node = 0; node <= TAKER; node++) {
                cluster.repairing(node);
            }
            eventually()
                    .until(() ->
                            RepairPlan.soundCopies(cluster.lastLedger(log), cluster.members.table()) == Ledger.COPIES);

            eventually().until(() -> !giver.shed(TAKER, 100 * ENTRY_BYTES, 6 * ENTRY_BYTES));
            assertThat(cluster.bookie(TAKER).bookie().store().ledgers()).isEmpty();

            eventually().until(() -> {
                giver.shed(TAKER, 100 * ENTRY_BYTES, 10 * ENTRY_BYTES);
                return cluster.lastLedger(log).copyOn(TAKER).isPresent();
            });
        }
    }
}
