package io.cleave.server.log;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each node stands for a zone. One is evicted, a second fails, and the first returns. A log of ten entries is then to be closed. */
class TwoLostZonesTest {
    private static final int LAST = 0;
    private static final int SECOND = 1;
    private static final int FIRST = 2;

    @TempDir
    Path folder;

    @Test
    void theFirstZoneIsEnoughIfTheLastHasKeptRunning() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = writeWithoutTheFirstZone(cluster);
            exchangeZones(cluster, log);

            awaitEnd(cluster, log, 10);
        }
    }

    @Test
    void itIsEnoughIfTheLastHasRestarted() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = writeWithoutTheFirstZone(cluster);
            exchangeZones(cluster, log);
            cluster.restart(LAST);

            CompletableFuture<Long> end = cluster.newLogs().close(log.id);
            eventually().until(end::isDone);

            KnownBug.stillShows(
                    "restarted-last-zone-waits", () -> assertThat(end).isCompletedWithValue(10L));
            assertThatThrownBy(end::join).hasMessageContaining("waiting for");
            cluster.start(SECOND);
            awaitEnd(cluster, log, 10);
        }
    }

    /** The two running bookies have the same disks as in the test above, so closing there would lose ten entries here. */
    @Test
    void aLastZoneThatRestartsFromASnapshotCostsNoEntry() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = writeWithoutTheFirstZone(cluster);
            Path old = cluster.snapshot(LAST);
            exchangeZones(cluster, log.save(10));
            cluster.restartFrom(LAST, old);

            assertThatThrownBy(() -> cluster.newLogs().close(log.id).join()).hasMessageContaining("waiting for");

            cluster.start(SECOND);
            awaitEnd(cluster, log, 20);
        }
    }

    private static WrittenLog writeWithoutTheFirstZone(LogCluster cluster) throws IOException {
        cluster.stop(FIRST);
        cluster.members.atNewestLevel().evict(FIRST);
        WrittenLog log = cluster.write(LAST).save(10);
        assertThat(cluster.lastLedger(log).countedNodes()).hasSameElementsAs(List.of(LAST, SECOND));
        return log;
    }

    private static void exchangeZones(LogCluster cluster, WrittenLog log) throws IOException {
        log.abandon();
        cluster.stop(SECOND);
        cluster.start(FIRST);
    }

    private static void awaitEnd(LogCluster cluster, WrittenLog log, int entries) {
        eventually()
                .ignoreExceptions()
                .until(() -> cluster.newLogs().close(log.id).join() == entries);
        log.checkReadable(cluster.newLogs(), entries);
    }
}
