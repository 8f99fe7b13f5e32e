package io.cleave.server.log.builtin.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cleave.server.kafka.common.Batches;
import io.cleave.server.util.UnpackedLibraries;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
    @TempDir
    Path folder;

    @Test
    void aProcessThatDiesLeavesNoLibraryInTheTemporaryFolder() throws Exception {
        Path temporary = Files.createDirectory(folder.resolve("temporary"));

        assertThat(runDying(List.of(), temporary)).isZero();
        assertThat(temporary).isEmptyDirectory();
        assertThat(folder.resolve("native")).doesNotExist();
    }

    @Test
    void theLibrariesAreLoadedFromTheDataFolderIfTheTemporaryOneIsMountedNoexec() throws Exception {
        Path temporary = Files.createDirectory(folder.resolve("temporary"));
        List<String> ownMounts = List.of("unshare", "--map-root-user", "--mount", "sh", "-c");
        String mount = "mount -t tmpfs -o noexec none " + temporary;
        assumeTrue(run(ownMounts, mount) == 0, "needs a mount namespace");

        List<String> wrapper = new ArrayList<>(ownMounts);
        wrapper.addAll(List.of(mount + " && exec \"$@\"", "sh"));

        assertThat(runDying(wrapper, temporary)).isZero();
        assertThat(folder.resolve("native")).isEmptyDirectory();
    }

    private int runDying(List<String> wrapper, Path temporary) throws Exception {
        return run(
                wrapper,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + temporary,
                "-cp",
                System.getProperty("java.class.path"),
                Dying.class.getName(),
                folder.toString());
    }

    private int run(List<String> wrapper, String... command) throws Exception {
        return new ProcessBuilder(
                        Stream.concat(wrapper.stream(), Stream.of(command)).toList())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("server.log").toFile())
                .start()
                .waitFor();
    }

    /** Uses each native library, and ends as a killed process does, without running its hooks. */
    static final class Dying {
        private Dying() {}

        public static void main(String[] arguments) throws IOException {
            UnpackedLibraries.avoidNoexec(Path.of(arguments[0], "native"));
            Epoll.ensureAvailability();
            new Rocks(Path.of(arguments[0], "index")).close();
            for (CompressionType codec : CompressionType.values()) {
                var batch = MemoryRecords.withRecords(Compression.of(codec).build(), new SimpleRecord(new byte[100]));
                Batches.records(batch.buffer(), Batches.MAX_INFLATED_BYTES);
            }
            Runtime.getRuntime().halt(0);
        }
    }
}
