package io.cleave.lab.interop;

import static io.cleave.lab.interop.MirrorPage.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operating/migrating.md, with the settings on that page. */
class MigrationIT {
    /** MirrorMaker leaves Connect's groups out by default. */
    private static final String GROUP = "connect-billing";

    private static final List<String> TOPICS = List.of("orders", "prices", "expired", "quiet");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void bothEndsAgree_andAMovedGroupSkipsNothingInAnyPartition() throws Exception {
        Needs.interop();
        try (RealKafka kafka = new RealKafka(folder.resolve("kafka"), "");
                LocalCluster cluster = LocalCluster.start(
                        folder.resolve("cleave"),
                        ClusterSpec.ofAllRoles().withPartitions(3).with(Setting.NODE_TIMEOUT, "10m"));
                Site old = new Site(kafka.servers());
                Site cleave = new Site(cluster.bootstrapServers())) {
            Map<TopicPartition, OffsetAndMetadata> committed = fill(old);
            MirrorPage page = MirrorPage.read(
                    "migrating.md",
                    folder,
                    "kafka.bootstrap.servers = " + old.servers,
                    "cleave.bootstrap.servers = " + cleave.servers,
                    // These suit a Kafka of one broker, and shorten the wait for offsets.
                    "offset-syncs.topic.replication.factor = 1",
                    "emit.checkpoints.interval.seconds = 1",
                    "sync.group.offsets.interval.seconds = 1");
            Service mirror = page.start();
            try {
                run(cleave, "mirror check " + page.settings()).succeeded();
                Service.await("the group is copied")
                        .until(() -> !cleave.offsetsOf(GROUP).isEmpty());
            } finally {
                mirror.kill();
            }
            run(cleave, "mirror offsets " + page.settings()).succeeded();

            Map<TopicPartition, OffsetAndMetadata> moved = cleave.offsetsOf(GROUP);
            assertThat(moved).containsOnlyKeys(committed.keySet());
            for (String topic : TOPICS) {
                assertThat(cleave.values(topic)).containsExactlyInAnyOrderElementsOf(old.values(topic));
                for (int key = 0; key < 30; key++) {
                    cleave.send(topic, "key-" + key, "unread");
                }
                cleave.awaitAnswers();
                assertThat(cleave.records(topic))
                        .filteredOn(record -> record.value().equals("unread"))
                        .hasSizeGreaterThanOrEqualTo(30)
                        .allSatisfy(record -> assertThat(moved)
                                .hasEntrySatisfying(
                                        new TopicPartition(topic, record.partition()),
                                        start -> assertThat(start.offset()).isLessThanOrEqualTo(record.offset())));
            }
        }
    }

    private static Map<TopicPartition, OffsetAndMetadata> fill(Site old) throws Exception {
        Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();
        for (String topic : TOPICS) {
            old.create(topic, topic.equals("prices") ? Map.of("cleanup.policy", "compact") : Map.of());
            if (!topic.equals("quiet")) {
                old.send(topic, "key", "read");
                old.awaitAnswers();
            }
            Service.await(topic + " is known").untilAsserted(() -> {
                try (var reader = old.readerOf(topic)) {
                    assertThat(reader.assignment()).hasSize(Site.PARTITIONS);
                    reader.endOffsets(reader.assignment())
                            .forEach((partition, end) -> committed.put(partition, new OffsetAndMetadata(end)));
                }
            });
        }
        old.commit(GROUP, committed);
        for (int index = 0; index < Site.PARTITIONS; index++) {
            old.admin
                    .deleteRecords(Map.of(new TopicPartition("expired", index), RecordsToDelete.beforeOffset(-1)))
                    .all()
                    .get();
        }
        abortARecord(old);
        old.send("orders", "key", "unread");
        old.awaitAnswers();
        return committed;
    }

    private static void abortARecord(Site old) throws Exception {
        try (var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", old.servers, "transactional.id", "till"),
                new StringSerializer(),
                new StringSerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("orders", "key", "aborted")).get();
            producer.abortTransaction();
        }
    }
}
