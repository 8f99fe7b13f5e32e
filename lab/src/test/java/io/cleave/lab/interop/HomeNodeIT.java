package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.kafka.Stock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** kafkajs and Sarama, connected directly and with their default settings, while partitions and groups move and nodes are killed. */
class HomeNodeIT {
    private static final int NODES = 4;
    private static final String QUIET = "quiet";
    private static final String WIDE = "wide";
    private static final int PARTITIONS = 24;
    private static final Duration TIMEOUT = Stock.TIMEOUT.multipliedBy(3);

    /** Each is the only record of its partition, so nothing has been committed there before it. */
    private final List<String> firstRecords = new ArrayList<>();

    private final List<String> confirmed = new ArrayList<>();
    private int sends;

    @Test
    @Timeout(600)
    void noConfirmedRecordIsMissingOrSkipped(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        Needs.interop();
        var spec = ClusterSpec.ofNodes(NODES).withStoreMembers(1).withPartitions(NODES);
        try (Stock stock = new Stock(LocalCluster.start(folder.resolve("cluster"), spec));
                Admin admin = stock.admin()) {
            admin.createTopics(List.of(
                            new NewTopic(QUIET, PARTITIONS, (short) 3), new NewTopic(WIDE, PARTITIONS, (short) 3)))
                    .all()
                    .get();
            String servers = stock.cluster().bootstrapServers();
            try (var producer = stock.producer(Map.of());
                    Program sender = Program.start("node", "kafkajs/wide-sender.js", servers);
                    Copier kafkajs = Copier.start(Library.KAFKAJS, Via.NODES, servers, "js", QUIET, "js-copy", folder);
                    Copier sarama = Copier.start(Library.SARAMA, Via.NODES, servers, "go", QUIET, "go-copy", folder)) {
                List<Copier> copiers = List.of(kafkajs, sarama);
                for (Copier copier : copiers) {
                    await(copier + " has begun")
                            .atMost(TIMEOUT)
                            .until(() -> offsetsOf(admin, copier).size() == PARTITIONS);
                }
                assertThat(sendWidely(sender)).isTrue();

                for (String name : oneNameInEachRoutingPartition(stock)) {
                    stock.move(name);
                    writeFirstRecord(producer);
                    assertThat(sendWidely(sender)).isTrue();
                }
                stock.cutOver(stock.splitUpToCutover(WIDE));
                writeFirstRecord(producer);
                assertThat(sendWidely(sender)).isTrue();

                assertThat(stored(stock)).containsExactlyInAnyOrderElementsOf(confirmed);
                for (Copier copier : copiers) {
                    awaitCommits(admin, copier);
                    assertThat(copier.read()).as("%s", copier).containsExactlyInAnyOrderElementsOf(firstRecords);
                }

                // One of them is each client's home.
                for (var node : List.copyOf(stock.cluster().nodes())) {
                    node.kill();
                    writeFirstRecord(producer);
                    sendWidely(sender);
                    node.start();
                    stock.cluster().awaitServing();
                    writeFirstRecord(producer);
                }

                await().atMost(TIMEOUT).until(() -> sendWidely(sender));
                assertThat(stored(stock)).containsAll(confirmed);
                for (Copier copier : copiers) {
                    awaitCommits(admin, copier);
                    assertThat(copier.read()).as("%s", copier).containsAll(firstRecords);
                }
            }
        }
    }

    private static Collection<String> oneNameInEachRoutingPartition(Stock stock) {
        Map<Long, String> names = new HashMap<>();
        for (int i = 0; names.size() < NODES; i++) {
            names.put(stock.cluster().admin().locate("name-" + i).partition().id(), "name-" + i);
        }
        return names.values();
    }

    private boolean sendWidely(Program sender) throws IOException {
        int send = sends++;
        List<String> values =
                IntStream.range(0, 100).mapToObj(i -> send + "-" + i).toList();
        return sender.order(WIDE + " " + String.join(" ", values)).equals("sent") && confirmed.addAll(values);
    }

    private void writeFirstRecord(KafkaProducer<String, String> producer) throws Exception {
        String value = "first-" + firstRecords.size();
        producer.send(new ProducerRecord<>(QUIET, firstRecords.size(), "key", value))
                .get();
        firstRecords.add(value);
    }

    private void awaitCommits(Admin admin, Copier copier) {
        await(copier.toString())
                .atMost(TIMEOUT)
                .until(() -> offsetsOf(admin, copier).stream()
                                .mapToLong(OffsetAndMetadata::offset)
                                .sum()
                        == firstRecords.size());
    }

    private static Collection<OffsetAndMetadata> offsetsOf(Admin admin, Copier copier) throws Exception {
        return admin.listConsumerGroupOffsets(copier.group())
                .partitionsToOffsetAndMetadata()
                .get()
                .values();
    }

    private static List<String> stored(Stock stock) {
        var partitions = IntStream.range(0, PARTITIONS)
                .mapToObj(i -> new TopicPartition(WIDE, i))
                .toList();
        try (var consumer = stock.consumer(Map.of())) {
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            long total = consumer.endOffsets(partitions).values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            List<String> values = new ArrayList<>();
            while (values.size() < total) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            }
            return values;
        }
    }
}
