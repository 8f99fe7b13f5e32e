package io.cleave.server.log.builtin.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.common.Batches;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class UnpackedLibraryTest {
    @Test
    void aProcessThatDiesLeavesNoLibraryInTheTemporaryFolder(@TempDir Path folder) throws Exception {
        Path temporary = Files.createDirectory(folder.resolve("temporary"));
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + temporary,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Dying.class.getName(),
                        folder.resolve("index").toString())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("server.log").toFile())
                .start();

        assertThat(process.waitFor()).isZero();
        assertThat(temporary).isEmptyDirectory();
    }

    /** Uses each native library, and ends as a killed process does, without running its hooks. */
    static final class Dying {
        private Dying() {}

        public static void main(String[] arguments) throws IOException {
            new Rocks(Path.of(arguments[0])).close();
            for (CompressionType codec : CompressionType.values()) {
                var batch = MemoryRecords.withRecords(Compression.of(codec).build(), new SimpleRecord(new byte[100]));
                Batches.records(batch.buffer(), Batches.MAX_INFLATED_BYTES);
            }
            Runtime.getRuntime().halt(0);
        }
    }
}
