package io.cleave.server.log.builtin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.LogCluster;
import io.cleave.server.log.WrittenLog;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShortLedgersTest {
    @Test
    void onlyALedgerThatEndsBeyondWhatTheDiskHasOfItIsShort(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(10);
            Ledger open = cluster.lastLedger(log);
            Ledger absent = Ledger.on(open.id() + 1, List.of(0)).startingAt(0);
            Entries disk = cluster.bookie(0).bookie().store();
            LogCluster.eventually()
                    .until(() -> disk.ledgers().contains(open.id()) && disk.firstMissing(open.id(), 0) == 10);

            assertThat(ShortLedgers.first(endedAt(open, 11), 0, disk)).isPresent();
            assertThat(ShortLedgers.first(endedAt(open, 10), 0, disk)).isEmpty();
            assertThat(ShortLedgers.first(endedAt(absent, 11), 0, disk)).isEmpty();
        }
    }

    private static List<Chain> endedAt(Ledger ledger, long end) {
        return List.of(Chain.UNWRITTEN.join(ledger).closed(List.of(ledger.endingAt(end, place -> end))));
    }
}
