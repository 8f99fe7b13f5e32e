package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ReplicasInSyncIT {
    private static final String TOPIC = "orders";

    /** Three nodes stay live, so the table alone doesn't show the shortage. */
    @Test
    void kafkasToolsSeeThatARecordIsShortOfCopies(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        var spec = ClusterSpec.ofNodes(4).with(Setting.REPAIR_DELAY, "1h");
        try (Stock stock = new Stock(LocalCluster.start(folder, spec));
                var producer = stock.producer(Map.of());
                Admin direct = stock.admin();
                Admin throughGateway = Admin.create(Map.<String, Object>of(
                        "bootstrap.servers",
                        stock.cluster().startGateway().address().toString()))) {
            producer.send(new ProducerRecord<>(TOPIC, "first")).get();
            awaitInSync(3, direct, throughGateway);

            var owner = stock.cluster().node(stock.ownerOf(TOPIC));
            owner.kill();
            awaitInSync(2, direct, throughGateway);

            owner.start();
            awaitInSync(3, direct, throughGateway);
        }
    }

    private static void awaitInSync(int count, Admin... admins) {
        for (Admin admin : admins) {
            await().atMost(Stock.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
                TopicPartitionInfo partition = admin.describeTopics(List.of(TOPIC))
                        .allTopicNames()
                        .get()
                        .values()
                        .iterator()
                        .next()
                        .partitions()
                        .get(0);
                assertThat(partition.replicas()).hasSize(3).containsAll(partition.isr());
                assertThat(partition.isr()).hasSize(count).startsWith(partition.leader());
            });
        }
    }
}
