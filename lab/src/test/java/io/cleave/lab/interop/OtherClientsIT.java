package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.kafka.Stock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Every {@link Library} copies one topic with its default settings, both directly and through a gateway. */
class OtherClientsIT {
    private static final String SOURCE = "source";
    private static final int PARTITIONS = 3;
    private static final Duration TIMEOUT = Stock.TIMEOUT.multipliedBy(2);

    /** A value is its partition and its offset there. */
    private final List<String> written = new ArrayList<>();

    private final List<Copier> copiers = new ArrayList<>();
    private Stock stock;
    private Admin admin;
    private KafkaProducer<String, String> producer;

    @BeforeEach
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        Needs.interop();
        Needs.pythonModule("confluent_kafka", "python3-confluent-kafka");
        Needs.pythonModule("kafka", "python3-kafka");
        stock = new Stock(LocalCluster.start(
                folder.resolve("cluster"),
                ClusterSpec.ofNodes(4).withStoreMembers(1).withPartitions(4)));
        stock.cluster().startGateway();
        admin = stock.admin();
        producer = stock.producer(Map.of());
        admin.createTopics(List.of(new NewTopic(SOURCE, PARTITIONS, (short) 3)))
                .all()
                .get();
        startCopiers(folder);
    }

    @AfterEach
    void stop() {
        copiers.forEach(Copier::close);
        if (stock != null) {
            producer.close(Duration.ZERO);
            admin.close(Duration.ZERO);
            stock.close();
        }
    }

    @Test
    @Timeout(600)
    void theyReadWriteAndCommitThroughASplitMovesAndKills() throws Exception {
        writeToEveryPartition();
        awaitReads(copier -> true);
        Map<Copier, Integer> generations = new HashMap<>();
        for (Copier copier : copiers) {
            generations.put(copier, copier.generation(stock, admin));
        }

        writeDuring(() -> stock.cutOver(stock.splitUpToCutover(SOURCE)));
        for (String topic : oneTopicInEachChild()) {
            awaitReads(copier -> true);
            writeDuring(() -> stock.move(topic));
        }
        awaitReads(copier -> true);
        for (Copier copier : copiers) {
            assertThat(copier.generation(stock, admin))
                    .as("after planned moves, the generation of %s", copier)
                    .isEqualTo(generations.get(copier));
        }
        for (String topic : oneTopicInEachChild()) {
            awaitReads(copier -> true);
            var owner = stock.cluster().node(stock.ownerOf(topic));
            writeDuring(owner::kill);
            // The others keep asking a dead coordinator, some until it is back.
            awaitReads(copier -> !copier.mayRebalance());
            owner.start();
            stock.cluster().awaitServing();
        }

        SoftAssertions softly = new SoftAssertions();
        for (Copier copier : copiers) {
            awaitCommits(copier);
            // Only Kafka's Java producer is idempotent by default, so the others may store a retry twice.
            softly.assertThat(byPartition(copiedBy(copier).stream().distinct().toList()))
                    .as("written by %s", copier)
                    .isEqualTo(byPartition(written));
            if (!copier.mayRebalance()) {
                softly.assertThat(byPartition(copier.read()))
                        .as("read by %s", copier)
                        .isEqualTo(byPartition(written));
                softly.assertThat(copier.generation(stock, admin))
                        .as("the generation of %s", copier)
                        .isEqualTo(generations.get(copier));
            }
        }
        softly.assertAll();
    }

    /** All the groups and targets lie in the routing partition that is split. */
    private void startCopiers(Path folder) throws Exception {
        var home = stock.cluster().admin().locate(SOURCE).partition();
        HashRange range = new HashRange(HashRange.parse(home.first()), HashRange.parse(home.last()));
        Iterator<String> groups = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "group-" + i)
                .filter(id -> range.contains(GroupIds.hash(id)))
                .iterator();
        Iterator<String> targets = stock.topicsBeside(SOURCE, "target-", 100).iterator();
        for (Library library : Library.values()) {
            for (Via via : Via.values()) {
                String group = groups.next();
                // By default a group without offsets skips whatever was written before it joined.
                admin.alterConsumerGroupOffsets(group, everyPartitionAt(0))
                        .all()
                        .get();
                String servers = via.servers(stock.cluster());
                copiers.add(Copier.start(library, via, servers, group, SOURCE, targets.next(), folder));
            }
        }
    }

    private Collection<String> oneTopicInEachChild() {
        return copiers.stream()
                .map(Copier::target)
                .collect(Collectors.toMap(
                        topic -> stock.cluster()
                                .admin()
                                .locate(topic)
                                .partition()
                                .id(),
                        topic -> topic,
                        (first, other) -> first))
                .values();
    }

    /** Writes before, during and after the event. */
    private void writeDuring(Runnable event) throws Exception {
        writeToEveryPartition();
        var done = CompletableFuture.runAsync(event);
        while (!done.isDone()) {
            writeToEveryPartition();
            Thread.sleep(50);
        }
        done.get();
        writeToEveryPartition();
    }

    private void awaitReads(Predicate<Copier> which) {
        for (Copier copier : copiers.stream().filter(which).toList()) {
            await(copier.toString())
                    .pollDelay(Duration.ZERO)
                    .atMost(TIMEOUT)
                    .until(() -> copier.read().containsAll(written));
        }
    }

    private void writeToEveryPartition() throws Exception {
        for (int partition = 0; partition < PARTITIONS; partition++) {
            String value = partition + "@" + written.size() / PARTITIONS;
            producer.send(new ProducerRecord<>(SOURCE, partition, "key", value)).get();
            written.add(value);
        }
    }

    private void awaitCommits(Copier copier) {
        await(copier.toString())
                .pollDelay(Duration.ZERO)
                .atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(admin.listConsumerGroupOffsets(copier.group())
                                .partitionsToOffsetAndMetadata()
                                .get()
                                .values())
                        .hasSize(PARTITIONS)
                        .allMatch(committed -> committed.offset() == written.size() / PARTITIONS));
    }

    private List<String> copiedBy(Copier copier) {
        List<String> values = new ArrayList<>();
        try (var consumer = stock.consumerOf(List.of(copier.target()))) {
            await(copier.toString())
                    .pollInSameThread()
                    .pollDelay(Duration.ZERO)
                    .atMost(TIMEOUT)
                    .until(() -> {
                        consumer.poll(Duration.ofMillis(100)).forEach(read -> values.add(read.value()));
                        return values.containsAll(written);
                    });
        }
        return values;
    }

    private static Map<TopicPartition, OffsetAndMetadata> everyPartitionAt(long offset) {
        return IntStream.range(0, PARTITIONS)
                .boxed()
                .collect(Collectors.toMap(i -> new TopicPartition(SOURCE, i), i -> new OffsetAndMetadata(offset)));
    }

    private static Map<String, List<String>> byPartition(List<String> values) {
        return values.stream().collect(Collectors.groupingBy(value -> value.substring(0, value.indexOf('@'))));
    }
}
