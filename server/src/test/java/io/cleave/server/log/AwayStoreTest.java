package io.cleave.server.log;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.ChainFollower;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.time.Scheduler;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node does so that its reads don't need the store. */
class AwayStoreTest {
    @TempDir
    Path folder;

    @Test
    void theChainsAreReadAgainWhenAPartitionComesIn() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            AtomicReference<Table> table = new AtomicReference<>(cluster.members.table());
            ChainStore chains = cluster.newChains();
            ChainFollower follower = ChainFollower.start(0, table::get, chains, Scheduler.SYSTEM);
            cluster.<AutoCloseable>closedAtEnd(follower::stop);
            eventually().until(follower::hasCaughtUp);
            WrittenLog log = cluster.write(1).save(1);
            assertThat(chains.remembered(log.id).ledgers()).isEmpty();

            table.set(cluster.members.allOwnedBy(0));
            follower.tableChanged();

            eventually().until(() -> !chains.remembered(log.id).holding(0).isEmpty());
        }
    }

    @Test
    void aLedgerThatHasMovedSinceItsChainWasReadIsFound() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(1);
            log.abandon();
            BookieLogs reader = cluster.newLogs();
            eventually().ignoreExceptions().until(() -> reader.close(log.id).join() == 1);
            long ledgerId = cluster.chain(log).holding(0).get(0).id();
            cluster.addNodes(1);
            Bookies bookies = cluster.newBookies();
            eventually()
                    .until(() -> bookies.restore(3, ledgerId, 0, Envelope.Watermarks.NONE, log.entry(0), false)
                            .join());
            for (int node = 0; node < 3; node++) {
                cluster.stop(node);
                cluster.members.retire(node);
            }

            cluster.storeGate.hold();

            eventually()
                    .ignoreExceptions()
                    .untilAsserted(
                            () -> assertThat(reader.readEntry(log.id, 0).join()).isEqualTo(log.entry(0)));
        }
    }
}
