package io.cleave.lab.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.kafka.Stock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Searches every file of every server for bytes that should have been reclaimed. */
class ErasureIT {
    private static final String DELETED = "Jane Doe, 12 High Street";
    private static final String SUPERSEDED = "John Roe, 3 Mill Lane";

    @Test
    void deletedAndSupersededRecordsLeaveEveryDiskLongBeforeTheRetention(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        try (Stock stock = new Stock(
                        LocalCluster.start(folder, ClusterSpec.ofAllRoles().withPartitions(3)));
                Admin admin = stock.admin();
                var producer = stock.producer(Map.of());
                CleaveClient client = CleaveClient.connect(stock.cluster().bootstrapServers())) {
            LocalCluster cluster = stock.cluster();
            admin.createTopics(List.of(
                            new NewTopic("addresses", 1, (short) 3).configs(Map.of("cleanup.policy", "compact"))))
                    .all()
                    .get();
            producer.send(new ProducerRecord<>("addresses", "john", SUPERSEDED)).get();
            client.append("customer.7", DELETED.getBytes(ISO_8859_1)).join();
            client.append("customer.8", "stays".getBytes(ISO_8859_1)).join();
            List<Path> originals = awaitFiles(cluster, DELETED, files -> files.size() >= 3);
            assertThat(Invocation.of(
                                    "retention",
                                    "set",
                                    "--reclaim-after=2s",
                                    "--admin=" + cluster.adminAddresses().get(0))
                            .succeeded()
                            .output())
                    .contains("kept for 7d", "reclaimed after 2s");
            awaitFiles(cluster, DELETED, files -> files.size() >= 3 && Collections.disjoint(files, originals));

            admin.deleteTopics(List.of("customer.7")).all().get();
            producer.send(new ProducerRecord<>("addresses", "john", "moved")).get();

            awaitFiles(cluster, DELETED, List::isEmpty);
            awaitFiles(cluster, SUPERSEDED, List::isEmpty);
            Map.of("customer.8", "stays", "addresses", "moved")
                    .forEach((topic, value) -> assertThat(client.read(topic, 0).join())
                            .extracting(record -> new String(record.value(), ISO_8859_1))
                            .containsExactly(value));
        }
    }

    /** A search fails if a file goes meanwhile. */
    private static List<Path> awaitFiles(LocalCluster cluster, String text, Predicate<List<Path>> wanted) {
        return await().atMost(Stock.TIMEOUT).ignoreExceptions().until(() -> filesWith(cluster, text), wanted);
    }

    private static List<Path> filesWith(LocalCluster cluster, String text) throws IOException {
        List<Path> found = new ArrayList<>();
        for (ServerProcess process : cluster.processes()) {
            try (Stream<Path> files = Files.walk(process.folder().data())) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    if (Files.readString(file, ISO_8859_1).contains(text)) {
                        found.add(file);
                    }
                }
            }
        }
        return found;
    }
}
