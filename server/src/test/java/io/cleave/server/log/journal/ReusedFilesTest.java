package io.cleave.server.log.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.bookkeeper.bookie.BookieFileChannel;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReusedFilesTest {
    private final ServerConfiguration settings = new ServerConfiguration();

    @TempDir
    Path folder;

    @BeforeEach
    void startWithNothingFlushed() throws IOException {
        settings.setLedgerDirNames(new String[] {folder.toString()});
        Files.createDirectories(folder.resolve("current"));
        mark(0);
    }

    @Test
    void aFileThatARestartWouldReplayIsLeftAlone() throws IOException {
        write(1, "one", "two");
        mark(1);
        write(2, "three");

        assertThat(read(1)).isEqualTo("onetwo");
        assertThat(read(2)).isEqualTo("three");
    }

    @Test
    void aReusedFileShowsNothingOfItsPast() throws IOException {
        write(1, "old", "old", "old");
        write(2);
        mark(2);
        long size = Files.size(file(1));
        write(3, "new");

        assertThat(file(1)).doesNotExist();
        assertThat(file(3)).hasSize(size);
        assertThat(read(3)).isEqualTo("new");
    }

    @Test
    void aFileThatWasRenamedJustBeforeAPowerLossIsEmpty() throws IOException {
        write(1, "old");
        Files.move(file(1), file(3));

        assertThat(read(3)).isEmpty();
    }

    @Test
    void aMarkThatIsBeingRewrittenFreesNothing() throws IOException {
        write(1, "old");
        Files.write(ReusedFiles.markOf(settings), new byte[0]);
        write(2);

        assertThat(read(1)).isEqualTo("old");
    }

    @Test
    void whereverAFileIsTornOrDamagedOnlyWholeWritesAreRead() throws IOException {
        write(1, "one", "two", "three");
        byte[] whole = Files.readAllBytes(file(1));

        for (int at = 0; at < whole.length; at++) {
            Files.write(file(1), Arrays.copyOf(whole, at));
            String torn = read(1);
            byte[] damaged = whole.clone();
            damaged[at] ^= (byte) 0x81;
            Files.write(file(1), damaged);

            assertThat(read(1)).isEqualTo(torn).isIn("", "one", "onetwo");
        }
    }

    private void mark(long id) throws IOException {
        Files.write(
                ReusedFiles.markOf(settings),
                ByteBuffer.allocate(16).putLong(id).array());
    }

    private void write(long id, String... writes) throws IOException {
        BookieFileChannel opened = new ReusedFiles().open(file(id).toFile(), settings);
        Files.createFile(file(id));
        try (FileChannel channel = opened.getFileChannel()) {
            for (String text : writes) {
                channel.write(StandardCharsets.UTF_8.encode(text));
            }
        }
    }

    private String read(long id) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(100);
        new ReusedFiles().open(file(id).toFile(), settings).getFileChannel().read(bytes);
        return StandardCharsets.UTF_8.decode(bytes.flip()).toString();
    }

    private Path file(long id) {
        return folder.resolve(Long.toHexString(id) + ".txn");
    }
}
