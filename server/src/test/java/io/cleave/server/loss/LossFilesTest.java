package io.cleave.server.loss;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.cleave.core.rollback.Acknowledged;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LossFilesTest {
    private static final Acknowledged FIRST = new Acknowledged(7, 1000, 0, 123, 4);
    private static final Acknowledged SECOND = new Acknowledged(8, 5, 1, 456, 9);

    @TempDir
    Path folder;

    /** Later versions must go on reading this line. */
    @Test
    void aNoteIsOneLineAndMayBeWrittenOverALongerOne() throws IOException {
        AcknowledgedFile file = new AcknowledgedFile(folder);
        assertThat(file.read("ours")).isEmpty();
        file.write("ours", List.of(FIRST, SECOND));
        assertThat(file.read("ours")).containsExactly(FIRST, SECOND);
        assertThat(folder.resolve("acknowledged")).content().matches("[0-9a-f]{8} ours 7,1000,0,123,4 8,5,1,456,9\n");

        file.write("ours", List.of(SECOND));

        assertThat(file.read("ours")).containsExactly(SECOND);
        assertThat(file.read("a-fork")).isEmpty();
    }

    @Test
    void anEarlierBuildsNoteIsReadWithoutATableVersion() throws IOException {
        String body = "ours 7,1000,0,123";
        Files.writeString(
                folder.resolve("acknowledged"),
                Hashing.crc32c().hashString(body, StandardCharsets.ISO_8859_1) + " " + body + "\n");

        assertThat(new AcknowledgedFile(folder).read("ours")).containsExactly(new Acknowledged(7, 1000, 0, 123, 0));
    }

    @Test
    void aDamagedNoteCountsAsMissing() throws IOException {
        AcknowledgedFile file = new AcknowledgedFile(folder);
        file.write("ours", List.of(FIRST));
        Path path = folder.resolve("acknowledged");

        Files.writeString(path, Files.readString(path).replace("1000", "9000"));
        assertThat(file.read("ours")).isEmpty();
        Files.write(path, new byte[] {0, -1, ' ', -1});
        assertThat(file.read("ours")).isEmpty();
    }

    @Test
    void aReportStandsUntilItIsDeletedAndIsNotMadeAgain() throws IOException {
        assertThat(new LossFolder(folder).count()).isZero();
        assertThat(new LossFolder(folder).report("log-1", "it ends early")).isTrue();
        assertThat(new LossFolder(folder).report("log-1", "it ends early")).isTrue();
        assertThat(new LossFolder(folder).count()).isOne();

        Files.delete(folder.resolve("losses/log-1.txt"));

        assertThat(new LossFolder(folder).report("log-1", "it ends early")).isFalse();
        assertThat(new LossFolder(folder).count()).isZero();
    }
}
