package io.cleave.server.log;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.log.LostEntryException;
import io.cleave.server.log.builtin.wire.Bookies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two disks are given up, and the third refuses its reads for a while. */
class UnreadableCopyTest {
    private static final int ENTRIES = 10;
    private static final String ADVICE = "'cleave node accept-loss 2'";

    private final LogCluster cluster;
    private final WrittenLog log;
    private final Path aside;
    private final Map<Path, Path> moved = new HashMap<>();

    UnreadableCopyTest(@TempDir Path folder) throws Exception {
        aside = Files.createDirectory(folder.resolve("aside"));
        cluster = new LogCluster(folder, 3);
        cluster.members.atNewestLevel();
        log = cluster.write(0).save(ENTRIES);
        Bookies bookies = cluster.newBookies();
        long ledgerId = cluster.lastLedger(log).id();
        eventually().until(() -> bookies.read(2, ledgerId, ENTRIES - 1).join().has());
        log.abandon();
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void itsEntriesAreWaitedFor() throws Exception {
        cluster.newLogs().close(log.id).join();
        giveUpTwoAndBreakTheThird();

        assertThatThrownBy(() -> cluster.newLogs().readEntry(log.id, 1).join()).hasMessageContaining(ADVICE);

        mend();
        log.checkReadable(cluster.newLogs(), ENTRIES);
    }

    @Test
    void anOpenLogDoesNotEndBeforeThem() throws Exception {
        giveUpTwoAndBreakTheThird();

        assertThatThrownBy(() -> cluster.newLogs().close(log.id).join()).hasMessageContaining(ADVICE);

        mend();
        assertThat(cluster.newLogs().close(log.id).join()).isEqualTo(ENTRIES);
    }

    @Test
    void theyAreGivenUpOnceItsLossIsAcceptedToo() throws Exception {
        cluster.newLogs().close(log.id).join();
        giveUpTwoAndBreakTheThird();

        cluster.members.rejoin(2);
        cluster.members.acceptLoss(2);

        assertThatThrownBy(() -> cluster.newLogs().readEntry(log.id, 1).join())
                .hasCauseInstanceOf(LostEntryException.class);
    }

    /** A file that is away fails its reads as one with bad sectors does. */
    private void giveUpTwoAndBreakTheThird() throws IOException {
        for (int node = 0; node < 2; node++) {
            cluster.restartEmpty(node);
            cluster.members.acceptLoss(node);
        }
        cluster.bookie(2).bookie().store().beginAnotherFile();
        for (Path file : BadDiskTest.files(cluster.disk(2).resolve("bookie/entries"), ".log")) {
            moved.put(file, Files.move(file, aside.resolve(file.getFileName())));
        }
    }

    private void mend() throws IOException {
        for (Map.Entry<Path, Path> file : moved.entrySet()) {
            Files.move(file.getValue(), file.getKey());
        }
    }
}
