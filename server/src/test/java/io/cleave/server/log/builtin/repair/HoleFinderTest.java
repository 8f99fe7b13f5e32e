package io.cleave.server.log.builtin.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.LostEntryException;
import io.cleave.server.log.LogCluster;
import io.cleave.server.log.WrittenLog;
import io.cleave.server.log.chain.Holes;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HoleFinderTest {
    /** Every node has denied entry 0, and one goes down before it is asked about the next. */
    @Test
    void aHoleIsNotMeasuredWithoutANodeThatMayHaveASurplusCopy(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            cluster.members.atNewestLevel();
            WrittenLog log = cluster.write(0).save(10);
            log.abandon();
            cluster.newLogs().close(log.id).join();
            cluster.addNodes(1);
            cluster.storeCopy(3, log, 4);
            for (int node = 0; node < 3; node++) {
                cluster.restartEmpty(node);
                cluster.members.acceptLoss(node);
            }
            LogCluster.eventually()
                    .untilAsserted(() -> assertThat(firstHole(cluster, log)).contains(new Holes.Run(0, 4, false)));

            cluster.stop(3);
            cluster.members.evict(3);

            assertThat(firstHole(cluster, log)).isEmpty();
        }
    }

    private static Optional<Holes.Run> firstHole(LogCluster cluster, WrittenLog log) throws Exception {
        Ledger ledger = cluster.lastLedger(log);
        return new HoleFinder(cluster.chains, cluster.newBookies(), Scheduler.SYSTEM)
                .holeAt(
                        new CopyFiller.EntryIsGone(0, new LostEntryException(log.id, 0)),
                        ledger,
                        cluster.members.table());
    }
}
