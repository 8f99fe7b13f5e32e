package io.cleave.server.log.builtin.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test begins with one entry of a new ledger, in a file that was full of an expired ledger's. */
class RecyclingTest {
    private static final int FULL_FILE_BYTES = 1 << 20;
    private static final int ENTRY_BYTES = 100_000;
    private static final long EXPIRED = 1;
    private static final long NEW = 2;

    @TempDir
    Path root;

    private EntryStore store;
    private Path reused;

    @BeforeEach
    void reuseOneFile() throws Exception {
        open();
        for (int id = 0; id <= FULL_FILE_BYTES / ENTRY_BYTES; id++) {
            save(EXPIRED, id);
        }
        store.beginAnotherFile();
        store.forget(EXPIRED);
        for (FileId file : store.filesUntouchedFor(Duration.ZERO).keySet()) {
            store.recycle(file);
        }
        save(NEW, 0);
        reused = store.locate(NEW, 0).orElseThrow().file();
        assertThat(Files.size(reused)).isGreaterThan(FULL_FILE_BYTES);
    }

    @AfterEach
    void close() throws IOException {
        store.close();
    }

    @Test
    void theExpiredEntriesDoNotComeBackWhenTheIndexIsMadeAgain() throws IOException {
        close();
        FileUtils.deleteDirectory(root.resolve("index").toFile());
        open();

        assertThat(store.ledgers()).containsOnly(NEW);
        assertThat(store.firstMissing(NEW, 0)).isOne();
    }

    @Test
    void aFileThatIsFinishedEarlyGivesTheRestBackAndIsStillVouchedFor() throws Exception {
        store.beginAnotherFile();

        store.freeUnusedSpace();

        assertThat(Files.size(reused)).isLessThan(2 * ENTRY_BYTES);
        store.checker().findChangedFiles();
        assertThat(store.firstMissing(NEW, 0)).isOne();
        assertThat(store.read(NEW, 0).orElseThrow().release()).isTrue();
    }

    @Test
    void aReusedFileCountsOnlyAsFarAsItHasBeenWritten() throws Exception {
        assertThat(store.fileSizes().values())
                .singleElement()
                .satisfies(bytes -> assertThat(bytes).isLessThan(2 * ENTRY_BYTES));
    }

    private void open() throws IOException {
        store = EntryStore.open(
                root, UnpooledByteBufAllocator.DEFAULT, new EntryStore.Limits(1 << 20, FULL_FILE_BYTES, path -> true));
    }

    private void save(long ledgerId, long id) throws InterruptedException {
        store.offer(Unpooled.buffer().writeLong(ledgerId).writeLong(id).writeZero(ENTRY_BYTES), () -> {});
        while (!store.awaitStored(store.accepted())) {
            assertThat(store.isRunning()).isTrue();
        }
    }
}
