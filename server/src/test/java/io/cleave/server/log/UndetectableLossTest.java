package io.cleave.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bookie 2 is down, so that only bookies 0 and 1 have confirmed the last ten entries. */
class UndetectableLossTest {
    private static final String BUG = "kb6-two-bad-disks-of-a-ledger";

    @TempDir
    Path folder;

    @Test
    void twoRolledBackDisksShouldNotEndALogEarlyInSilence() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0, cluster.newStaleLogs()).save(10);
            Path first = cluster.snapshot(0);
            Path second = cluster.snapshot(1);
            cluster.stop(2);
            log.save(10).abandon();
            cluster.start(2);
            cluster.restartFrom(0, first);
            cluster.restartFrom(1, second);

            long end = LogCluster.eventually()
                    .ignoreExceptions()
                    .until(() -> cluster.newLogs().close(log.id).join(), any -> true);

            KnownBug.stillShows(BUG, () -> assertThat(end).isEqualTo(log.appended));
        }
    }
}
