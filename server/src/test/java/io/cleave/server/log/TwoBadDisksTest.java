package io.cleave.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A limit of the fault model. Bookie 2 is down, so that only bookies 0 and 1 confirm the last ten entries. If both go back,
 * the log ends early, and whoever knows better says so.
 */
class TwoBadDisksTest {
    private LogCluster cluster;
    private LossWitnesses witnesses;
    private WrittenLog log;
    private Path first;
    private Path second;

    @BeforeEach
    void write(@TempDir Path folder) throws Exception {
        cluster = new LogCluster(folder, 3);
        witnesses = new LossWitnesses(cluster, folder);
        log = cluster.write(0, cluster.newStaleLogs()).save(10);
        first = cluster.snapshot(0);
        second = cluster.snapshot(1);
        cluster.stop(2);
        for (int entry = 0; entry < 10; entry++) {
            log.save(1);
        }
        witnesses.writerNotes(log);
        log.abandon();
        cluster.start(2);
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void theWriterReportsThatTwoRolledBackDisksHaveEndedItsLogEarly() throws Exception {
        cluster.restartFrom(0, first);
        cluster.restartFrom(1, second);

        assertThat(close()).isEqualTo(10);

        assertThat(witnesses.writerReports(log))
                .singleElement()
                .asString()
                .contains("ends after 10 entries", "at least 20");
    }

    @Test
    void anotherNodeReportsItIfTheWritersNoteHasGoneBackToo(@TempDir Path elsewhere) throws Exception {
        LossWitnesses keeper = new LossWitnesses(cluster, elsewhere, 2);
        keeper.keepsNotesOf(witnesses);
        cluster.restartFrom(0, first);
        cluster.restartFrom(1, second);

        assertThat(close()).isEqualTo(10);
        assertThat(keeper.writerReports(log))
                .singleElement()
                .asString()
                .contains("ends after 10 entries", "at least 20");
    }

    /** The third machine was down, so the only notes have gone back with the two disks. */
    @Test
    void aLossIsReportedThoughNoThirdMachineWasRunning(@TempDir Path elsewhere) throws Exception {
        cluster.restartFrom(0, first);
        cluster.restartFrom(1, second);
        assertThat(close()).isEqualTo(10);

        LossWitnesses withoutNotes = new LossWitnesses(cluster, elsewhere);
        for (int node = 0; node < 3; node++) {
            withoutNotes.diskReports(node, cluster.members.table());
        }
        List<String> reports = withoutNotes.writerReports(log);
        KnownBug.stillShows(
                "kb6-two-bad-disks-of-a-ledger", () -> assertThat(reports).isNotEmpty());
    }

    @Test
    void aTrueDiskThatIsMountedTooLateReportsItToo() throws Exception {
        Path newest = cluster.snapshot(1);
        cluster.restartFrom(0, first);
        cluster.restartFrom(1, second);
        assertThat(close()).isEqualTo(10);

        cluster.restartFrom(1, newest);

        assertThat(witnesses.diskReports(1, cluster.members.table()))
                .singleElement()
                .asString()
                .contains("ends after 10 entries", "at least 19");
    }

    @Test
    void aReportThatCannotBeSavedStopsNoSweepAndIsMadeLater(@TempDir Path elsewhere) throws Exception {
        Path newest = cluster.snapshot(1);
        cluster.restartFrom(0, first);
        cluster.restartFrom(1, second);
        close();
        cluster.restartFrom(1, newest);
        LossWitnesses hindered = new LossWitnesses(cluster, elsewhere);
        Path inTheWay = Files.createFile(
                Files.createDirectories(elsewhere.resolve("witness/losses")).resolve("reported"));

        assertThat(hindered.diskReports(1, cluster.members.table())).isEmpty();

        Files.delete(inTheWay);
        assertThat(hindered.diskReports(1, cluster.members.table())).hasSize(1);
    }

    @Test
    void oneRolledBackDiskLosesNothingAndNobodyReportsAnything() throws Exception {
        cluster.restartFrom(0, first);

        assertThat(close()).isEqualTo(20);

        assertThat(witnesses.writerReports(log)).isEmpty();
        for (int node = 0; node < 3; node++) {
            assertThat(witnesses.diskReports(node, cluster.members.table())).isEmpty();
        }
    }

    private long close() {
        return LogCluster.eventually()
                .ignoreExceptions()
                .until(() -> cluster.newLogs().close(log.id).join(), any -> true);
    }
}
