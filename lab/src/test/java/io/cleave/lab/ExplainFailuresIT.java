package io.cleave.lab;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.testlogs.Failures;
import io.cleave.core.testlogs.LogFolders;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExplainFailuresIT {
    @Test
    void aFailedTestShowsWhyARealNodeHungUp() {
        assertThat(Failures.of(SendsANegativeLength.class))
                .singleElement()
                .asString()
                .containsSubsequence("an answer", "node-0/server.log", "Closing the connection from /127.0.0.1");
    }

    @Test
    void theMessageAloneHasTheFindingsTheSeedsTheLastErrorsAndTheMachine() {
        assertThat(Failures.messagesOf(FailsAfterAFlood.class))
                .singleElement()
                .asString()
                .containsSubsequence(
                        "the first words",
                        "the last words",
                        "lost: offset 7",
                        "node-0 10:01 ERROR Log - the disk is full",
                        "node-0 10:01 ERROR java.lang.OutOfMemoryError",
                        "node-0 10:02 WARN Log - warning 99",
                        "seeds: node-0 12 -34")
                .containsPattern("load up to \\d+ on \\d+ cores.*slowest sync \\d+ ms")
                .hasSizeLessThan(5000);
    }

    /** Fails on purpose. The build runs it only through the test above. */
    static class FailsAfterAFlood {
        @Test
        void fails(@TempDir Path folder) throws IOException {
            StringBuilder log = new StringBuilder("""
                    10:00 INFO Main - started with the seed 12
                    10:01 ERROR Log - the disk is full
                    java.lang.OutOfMemoryError
                    10:02 INFO Main - started with the seed -34
                    """);
            for (int i = 0; i < 100; i++) {
                log.append("10:02 WARN Log - warning " + i + "\n");
            }
            Files.writeString(Files.createDirectory(folder.resolve("node-0")).resolve("server.log"), log);
            Files.writeString(folder.resolve(LogFolders.FINDINGS), "lost: offset 7\n");
            throw new IOException("the first words " + "and more ".repeat(10_000) + "the last words");
        }
    }

    /** Fails on purpose. The build runs it only through the first test. */
    static class SendsANegativeLength {
        @Test
        void andExpectsAnAnswer(@TempDir Path folder) throws IOException {
            try (LocalCluster cluster = LocalCluster.start(folder, ClusterSpec.ofNodes(1))) {
                Address node = cluster.kafkaAddresses().get(0);
                try (Socket socket = new Socket(node.host(), node.port())) {
                    socket.setSoTimeout(60_000);
                    socket.getOutputStream().write(new byte[] {-1, -1, -1, -1});
                    assertThat(socket.getInputStream().read()).as("an answer").isNotNegative();
                }
            }
        }
    }
}
