package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What {@code cleave mirror} makes of copies that MirrorMaker can leave behind. The test writes those, and MirrorMaker's notes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MirrorCommandsIT {
    private final long anHourAgo =
            System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    private LocalCluster first;
    private LocalCluster second;
    private Site main;
    private Site standby;
    private Path settings;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        ClusterSpec spec = ClusterSpec.ofAllRoles().withPartitions(3).with(Setting.NODE_TIMEOUT, "10m");
        first = LocalCluster.start(folder.resolve("main"), spec);
        second = LocalCluster.start(folder.resolve("standby"), spec);
        main = new Site(first.bootstrapServers());
        standby = new Site(second.bootstrapServers());
        settings = MirrorPage.read("second-site.md", folder, "main.bootstrap.servers = " + main.servers)
                .settings();
    }

    @AfterAll
    void stop() {
        Stream.of(main, standby).forEach(Site::close);
        Stream.of(first, second).forEach(LocalCluster::close);
    }

    @Test
    void aLaterRecordWithEqualContentsIsNoCopyOfTheFirst() throws Exception {
        write(main, "pings", 0, 1, 2);
        copy("pings", 2, 2);
        write(main, "pongs", 0, 1, 2);
        copy("pongs", 2, 0, 1, 2);

        assertThat(check()).contains("pings has records that haven't").doesNotContain("pongs");
    }

    @Test
    void aFirstRecordMayBeMissingOnlyIfItsTimeIsUp() throws Exception {
        for (Site site : List.of(main, standby)) {
            site.create("brief", Map.of("retention.ms", "1800000"));
            site.create("lasting", Map.of("retention.ms", "7200000"));
        }
        for (String topic : List.of("brief", "lasting")) {
            write(main, topic, 0, 3599);
            copy(topic, 1, 0, 3599);
            standby.admin
                    .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
        }

        assertThat(check()).contains("lasting has records that haven't").doesNotContain("brief");
    }

    @Test
    void anApplicationsHeartbeatsAreNotTakenForMirrorMakers() throws Exception {
        write(main, "heartbeats", 0);

        assertThat(check()).contains("heartbeats is missing");
    }

    @Test
    void aGroupSkipsNothingOfATopicThatWasMadeAnew() throws Exception {
        write(main, "orders", 10, 11, 12);
        copy("orders", 2, 10, 11, 12);
        var orders = new TopicPartition("orders", 0);
        main.commit("billing", Map.of(orders, new OffsetAndMetadata(1)));
        standby.commit("billing", Map.of(orders, new OffsetAndMetadata(290)));

        MirrorPage.run(standby, "mirror offsets " + settings).succeeded();

        assertThat(standby.offsetsOf("billing")).containsEntry(orders, new OffsetAndMetadata(1));
    }

    @Test
    void aGroupGetsOffsetsInATopicThatItReadsWithoutACommit() throws Exception {
        write(main, "quiet", 0);
        copy("quiet", 0, 0);
        try (var member = new KafkaConsumer<>(
                Map.<String, Object>of(
                        "bootstrap.servers", main.servers, "group.id", "audit", "enable.auto.commit", false),
                new StringDeserializer(),
                new StringDeserializer())) {
            member.subscribe(List.of("quiet"));
            Service.await("it has joined").pollInSameThread().until(() -> {
                member.poll(Duration.ofMillis(100));
                return !member.assignment().isEmpty();
            });

            MirrorPage.run(standby, "mirror offsets " + settings).succeeded();
        }

        assertThat(standby.offsetsOf("audit")).containsEntry(new TopicPartition("quiet", 0), new OffsetAndMetadata(0));
    }

    private String check() throws Exception {
        return MirrorPage.run(standby, "mirror check --within 1s " + settings).output();
    }

    /** @param lastOffset the source's, of the last record that MirrorMaker is to have noted as copied */
    private void copy(String topic, int lastOffset, int... seconds) throws Exception {
        write(standby, topic, seconds);
        standby.send(
                "mm2-offsets.main.internal",
                "[\"MirrorSourceConnector\",{\"cluster\":\"main\",\"partition\":0,\"topic\":\"%s\"}]".formatted(topic),
                "{\"offset\":%d}".formatted(lastOffset));
        standby.awaitAnswers();
    }

    /** The records differ only in their timestamps. */
    private void write(Site site, String topic, int... seconds) throws Exception {
        for (int each : seconds) {
            site.send(new ProducerRecord<>(topic, 0, anHourAgo + 1000L * each, "key", "value"));
        }
        site.awaitAnswers();
    }
}
