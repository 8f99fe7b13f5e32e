package io.cleave.server.log.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Retention;
import io.cleave.server.log.LogCluster;
import io.cleave.server.log.Members;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.builtin.repair.ScrubPlan;
import io.cleave.server.log.builtin.repair.Scrubber;
import io.cleave.server.log.builtin.space.DiskSweeper;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Rotation;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.loss.NoLosses;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disk with ledgers of a hundred logs. Its background work reads few chains at a time, and still gets to all. */
class ManyLogsTest {
    private static final int LOGS = 100;

    private final LogCluster cluster;
    private final Entries disk;
    private final ChainStore chains;
    private final List<Long> logIds = new ArrayList<>();
    private final List<Long> ledgerIds = new ArrayList<>();

    ManyLogsTest(@TempDir Path folder) throws Exception {
        cluster = new LogCluster(folder, 1);
        disk = cluster.bookie(0).bookie().store();
        chains = cluster.newChains();
        Bookies bookies = cluster.newBookies();
        for (int writer = 1; writer <= LOGS; writer++) {
            long logId = new Incarnation(writer, 1).logId();
            Ledger ledger = Ledger.on(Ledger.id(1, writer, 0), List.of(0)).onDisksOf(cluster.members.table());
            Ledger ended = ledger.startingAt(0).endingAt(1, place -> 1);
            cluster.chains
                    .update(logId, chain -> chain.join(ledger).closing().closed(List.of(ended)))
                    .join();
            while (!bookies.restore(0, ledger.id(), 0, Envelope.Watermarks.NONE, new byte[100], false)
                    .join()) {
                Thread.sleep(10);
            }
            logIds.add(logId);
            ledgerIds.add(ledger.id());
        }
        disk.beginAnotherFile();
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void youngLedgersTakeTurnsToBeAskedAbout() throws Exception {
        expireFirst(LOGS / 2);
        DiskSweeper sweeper = new DiskSweeper(0, chains, cluster.bookie(0), new NoLosses(), Scheduler.SYSTEM);

        sweeper.sweep(cluster.members.table(), logIds);
        assertThat(chainsRead()).isEqualTo(Rotation.FEW);
        for (int pass = 0; pass < 4; pass++) {
            sweeper.sweep(cluster.members.table(), logIds);
        }

        assertThat(disk.ledgers()).containsExactlyInAnyOrderElementsOf(ledgerIds.subList(LOGS / 2, LOGS));
    }

    @Test
    void aSizeLimitCostsAllChainsOnlyOnceTheDiskIsOverIt() throws Exception {
        DiskSweeper sweeper = new DiskSweeper(0, chains, cluster.bookie(0), new NoLosses(), Scheduler.SYSTEM);
        long ageMs = Retention.DEFAULT.ageMs();

        sweeper.sweep(Members.withRetention(cluster.members.table(), new Retention(ageMs, 1L << 40)), logIds);
        assertThat(chainsRead()).isEqualTo(Rotation.FEW);
        assertThat(disk.ledgers()).hasSize(LOGS);

        expireFirst(LOGS);
        new DiskSweeper(0, cluster.newChains(), cluster.bookie(0), new NoLosses(), Scheduler.SYSTEM)
                .sweep(Members.withRetention(cluster.members.table(), new Retention(ageMs, 1000)), logIds);
        assertThat(disk.ledgers()).isEmpty();
    }

    @Test
    void anOldFileIsClearedInOnePassButNotOfWhatAChainStillHas() throws Exception {
        expireFirst(LOGS - 1);

        new DiskSweeper(0, chains, cluster.bookie(0), new NoLosses(), Scheduler.SYSTEM)
                .sweep(Members.withRetention(cluster.members.table(), Retention.of(Duration.ZERO)), logIds);

        assertThat(disk.ledgers()).containsExactly(ledgerIds.get(LOGS - 1));
        assertThat(disk.firstMissing(ledgerIds.get(LOGS - 1), 0)).isEqualTo(1);
    }

    @Test
    void theScrubReadsAFewChainsInARoundAndGetsToEveryCopy() throws Exception {
        long age = ScrubPlan.PERIOD.toMillis();
        for (long logId : logIds) {
            cluster.chains
                    .update(logId, chain -> chain.withEach(ledger -> ledger.agedAtLeast(age)))
                    .join();
        }
        Scrubber scrubber =
                new Scrubber(0, cluster.members::table, chains, cluster.bookie(0), 1 << 30, Scheduler.SYSTEM);

        scrubber.round();
        assertThat(chainsRead()).isLessThan(LOGS / 2);
        for (int round = 0; round < 3; round++) {
            scrubber.round();
        }

        assertThat(cluster.newChains().readAll().join())
                .flatMap(Chain::ledgers)
                .hasSize(LOGS)
                .allMatch(ledger -> ledger.unscrubbedMs(ledger.copies().get(0)) == 0);
    }

    private void expireFirst(int logs) {
        for (long logId : logIds.subList(0, logs)) {
            cluster.chains
                    .update(logId, chain -> chain.expire(ledger -> true, false, Long.MAX_VALUE))
                    .join();
        }
    }

    private long chainsRead() {
        return logIds.stream()
                .filter(logId -> !chains.remembered(logId).equals(Chain.UNWRITTEN))
                .count();
    }
}
