package io.cleave.server.log.builtin.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.faultydisk.FaultyDisk;
import io.cleave.server.log.builtin.disk.io.Access;
import io.cleave.server.log.builtin.disk.io.BlockWriter;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another program's write shows only in the file's time, so that is all that is changed here. */
class FileAppenderTest {
    private static final FileId FILE = new FileId(1, 1);

    @TempDir
    Path folder;

    private boolean touchedDuringSyncs;
    private long touches;

    @Test
    void anotherProgramsWriteDuringASyncIsNoticed() throws IOException {
        try (FileAppender appender = open()) {
            write(appender, 0);
            assertThat(appender.wasChangedByOthers()).isFalse();

            touchedDuringSyncs = true;
            write(appender, 1);

            assertThat(appender.wasChangedByOthers()).isTrue();
        }
    }

    @Test
    void aFileSystemWhoseSyncsChangeTheTimeIsNotTakenForAnotherProgram() throws IOException {
        touchedDuringSyncs = true;
        try (FileAppender appender = open()) {
            write(appender, 0);
            write(appender, 1);

            assertThat(appender.wasChangedByOthers()).isFalse();
        }
    }

    private FileAppender open() throws IOException {
        Path root = new FaultyDisk(folder, call -> {
                    if (call == FaultyDisk.Call.SYNC_FILE && touchedDuringSyncs) {
                        Files.setLastModifiedTime(FILE.in(folder), FileTime.fromMillis(1000 * ++touches));
                    }
                })
                .root();
        Files.createFile(FILE.in(root));
        return new FileAppender(root, FILE, Access.CACHED, BlockWriter.newBuffer());
    }

    private static void write(FileAppender appender, long id) throws IOException {
        appender.writeAndSync(List.of(Unpooled.copyLong(7, id, 0, 0, 0, 0, 0, 0)));
    }
}
