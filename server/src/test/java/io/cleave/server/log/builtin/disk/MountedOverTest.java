package io.cleave.server.log.builtin.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another volume has taken the place of a running store's files, and the process hasn't been stopped yet. */
class MountedOverTest {
    private static final FileId FOREIGN = new FileId(0, 7);

    @TempDir
    Path root;

    private EntryStore store;
    private Path entries;

    @BeforeEach
    void mountOver() throws Exception {
        store = EntryStore.open(root, UnpooledByteBufAllocator.DEFAULT, 1 << 20);
        assertThat(save(0)).isTrue();
        entries = root.resolve("entries");
        Files.move(entries, root.resolve("beneath"));
        Files.createFile(FOREIGN.in(Files.createDirectory(entries)));
    }

    @AfterEach
    void close() throws IOException {
        store.close();
    }

    @Test
    void nothingIsAcknowledgedOrWrittenToTheOtherVolume() throws Exception {
        assertThat(save(1)).isFalse();
        assertThat(EntryFiles.list(entries)).containsExactly(FOREIGN);
    }

    @Test
    void nothingOnTheOtherVolumeExpires() {
        assertThatThrownBy(() -> store.recycle(FOREIGN)).hasMessageContaining("mounted over");
        assertThatThrownBy(() -> store.delete(FOREIGN)).hasMessageContaining("mounted over");
        assertThat(FOREIGN.in(entries)).exists();
    }

    private boolean save(long id) throws InterruptedException {
        store.offer(Unpooled.copyLong(1, id), () -> {});
        while (!store.awaitStored(store.accepted())) {
            if (!store.isRunning()) {
                return false;
            }
        }
        return true;
    }
}
