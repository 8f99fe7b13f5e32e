package io.cleave.server.log;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.store.StoreSession;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A writer hears neither the store nor any new table, and the store goes on from a copy that lacks its log. */
class GivenUpWriterTest {
    private static final int ENTRIES = 10;

    private LogCluster cluster;
    private Gate link;
    private WrittenLog log;

    @BeforeEach
    void cutOff(@TempDir Path folder) throws Exception {
        cluster = new LogCluster(folder, 3);
        link = cluster.closedAtEnd(new Gate());
        link.leadTo(cluster.storeGate.address().port());
        StoreSession own = cluster.closedAtEnd(new StoreSession(
                new Config(Map.of("store.members", link.address().toString()))));
        Table stale = cluster.members.table();
        log = cluster.write(
                        0,
                        cluster.closedAtEnd(
                                new BookieLogs(cluster.config(Map.of()), own, () -> stale, cluster.newAppender())))
                .save(ENTRIES);
        link.hold();
        cluster.forgetChainOf(log);
    }

    @AfterEach
    void stop() throws Exception {
        link.release();
        cluster.close();
    }

    /** A node restarts as soon as it hears of a new epoch. */
    @Test
    void nothingIsAcknowledgedOnceTwoOfItsBookiesHaveHeardOfTheNewEpoch() throws Exception {
        cluster.restart(1);
        cluster.restart(2);

        log.append(1, 100);

        eventually().during(Duration.ofSeconds(1)).until(() -> log.durable == ENTRIES);
    }

    @Test
    void aWriterThatWasWronglyDeclaredStoppedAcknowledgesNothingMore() throws Exception {
        cluster.restart(2);

        log.save(1);

        KnownBug.stillShows(
                "cut-off-nodes-outlive-their-epoch",
                () -> assertThat(log.durable).isEqualTo(ENTRIES));
    }

    /** So an operator must declare such nodes stopped. */
    @Test
    void whileTwoOfItsBookiesAreCutOffWithItItGoesOnAndReportsThatWhenItIsBack(@TempDir Path folder) throws Exception {
        cluster.restart(2);
        cluster.storeFirstCommitOfEpoch(System.currentTimeMillis() - 1);
        LossWitnesses witnesses = new LossWitnesses(cluster, folder);

        witnesses.writerNotes(log.save(1));

        assertThat(witnesses.writerReports(tableOfANewEpoch()))
                .singleElement()
                .asString()
                .contains("ends after 0 entries", "at least " + (ENTRIES + 1));
    }

    @Test
    void whatItAcknowledgedBeforeTheNewEpochIsPartOfTheAcceptedLoss(@TempDir Path folder) throws Exception {
        LossWitnesses witnesses = new LossWitnesses(cluster, folder);
        witnesses.writerNotes(log);

        cluster.storeFirstCommitOfEpoch(System.currentTimeMillis() + 1);

        assertThat(witnesses.writerReports(tableOfANewEpoch())).isEmpty();
    }

    @Test
    void itReportsThoughItsClockIsFarBehindTheCoordinators(@TempDir Path folder) throws Exception {
        cluster.storeFirstCommitOfEpoch(
                System.currentTimeMillis() + Duration.ofMinutes(10).toMillis());
        // The commit's age is known only to within the time that the store takes to answer.
        eventually().until(() -> cluster.chains.millisSinceCommit(1).join().orElseThrow() > 3000);
        LossWitnesses witnesses = new LossWitnesses(cluster, folder);
        witnesses.writerNotes(log.save(1));

        assertThat(witnesses.writerReports(tableOfANewEpoch())).hasSize(1);
    }

    @Test
    void itReportsThoughItsClockHasBeenSetForwardSince(@TempDir Path folder) throws Exception {
        cluster.storeFirstCommitOfEpoch(System.currentTimeMillis() - 1);
        LossWitnesses witnesses = new LossWitnesses(cluster, folder);
        witnesses.writerNotes(log.save(1));
        witnesses.clockIsSetForward(Duration.ofMinutes(10));

        assertThat(witnesses.writerReports(tableOfANewEpoch())).hasSize(1);
    }

    private Table tableOfANewEpoch() {
        return new Table(EpochChange.after(cluster.members.evict(0).table().snapshot(), TableMark.NONE, 0));
    }
}
