package io.cleave.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.ReclaimedEntryException;
import io.cleave.server.log.builtin.read.EntryReader;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restored chain lists a ledger that its bookies have deleted since the backup. */
class ReclaimedLedgerTest {
    @Test
    void thatIsFinalOnlyForALedgerFromBeforeTheRestoreOnceEveryNodeLacksIt(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(10);
            cluster.newLogs().close(log.id).join();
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

    private static CompletableFuture<byte[]> read(LogCluster cluster, WrittenLog log, long restoredAt) {
        return new EntryReader(cluster.chainsRestoredAt(restoredAt), cluster.newBookies(), 1).read(log.id, 0);
    }

    private static void checkFails(CompletableFuture<?> read, Class<? extends Exception> cause) {
        assertThat(read).failsWithin(Duration.ofSeconds(60)).withThrowableThat().withCauseInstanceOf(cause);
    }
}
