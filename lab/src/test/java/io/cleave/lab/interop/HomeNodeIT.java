package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.kafka.Stock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Every supported client, connected directly and with its default settings, while partitions and groups move and nodes are killed. */
class HomeNodeIT {
    private static final int NODES = 4;
    private static final String QUIET = "quiet";
    private static final String WIDE = "wide";
    private static final int PARTITIONS = 24;
    private static final int RECORDS_AT_ONCE = 100;
    private static final Duration TIMEOUT = Stock.TIMEOUT.multipliedBy(3);

    /** Each is the first record that consumers get from its partition, so nothing has been committed there before it. */
    private final List<String> firstRecords = new ArrayList<>();

    private final Map<TopicPartition, Long> ends = new HashMap<>();
    private final List<String> confirmed = new ArrayList<>();
    private final List<Copier> copiers = new ArrayList<>();
    private Map<Library, Program> senders = Map.of();
    private int sends;

    @AfterEach
    void stopClients() throws IOException {
        copiers.forEach(Copier::close);
        for (Program sender : senders.values()) {
            sender.close();
        }
    }

    @Test
    @Timeout(600)
    void noConfirmedRecordIsMissingOrSkipped(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        Needs.interop();
        var spec = ClusterSpec.ofNodes(NODES).withStoreMembers(1).withPartitions(NODES);
        try (Stock stock = new Stock(LocalCluster.start(folder.resolve("cluster"), spec));
                Admin admin = stock.admin();
                var producer = stock.producer(Map.of())) {
            admin.createTopics(List.of(
                            new NewTopic(QUIET, PARTITIONS, (short) 3), new NewTopic(WIDE, PARTITIONS, (short) 3)))
                    .all()
                    .get();
            // An empty partition's starting point is found in another way.
            for (int partition = 0; partition < PARTITIONS; partition += 2) {
                producer.send(new ProducerRecord<>(QUIET, partition, "key", "old"))
                        .get();
            }
            startClients(stock.cluster().bootstrapServers(), admin, folder);
            assertThat(sendWidely()).isEmpty();

            for (String name : stock.oneNameInEachRoutingPartition()) {
                stock.move(name);
                writeFirstRecord(producer);
                assertThat(sendWidely()).isEmpty();
            }
            stock.cutOver(stock.splitUpToCutover(WIDE));
            writeFirstRecord(producer);
            assertThat(sendWidely()).isEmpty();

            List<ConsumerRecord<String, String>> stored = stored(stock);
            assertEachSendIsInOrder(stored);
            assertThat(stored.stream().map(ConsumerRecord::value).sorted())
                    .containsExactlyElementsOf(confirmed.stream().sorted().toList());
            for (Copier copier : copiers) {
                awaitCommits(admin, copier);
                assertThat(copier.read()).as("%s", copier).containsExactlyInAnyOrderElementsOf(firstRecords);
            }

            // Among them is each client's home or coordinator.
            for (var node : List.copyOf(stock.cluster().nodes())) {
                node.kill();
                writeFirstRecord(producer);
                sendWidely();
                node.start();
                stock.cluster().awaitServing();
                writeFirstRecord(producer);
            }

            await().atMost(TIMEOUT).until(() -> sendWidely().isEmpty());
            assertThat(stored(stock)).map(ConsumerRecord::value).containsAll(confirmed);
            for (Copier copier : copiers) {
                awaitCommits(admin, copier);
                assertThat(copier.read()).as("%s", copier).hasSameElementsAs(firstRecords);
            }
        }
    }

    private void startClients(String servers, Admin admin, Path folder) throws IOException {
        senders = Program.wideSenders(servers);
        for (Library library : Library.values()) {
            copiers.add(Copier.start(library, Via.NODES, servers, library.name(), QUIET, library + "-copy", folder));
        }
        for (Copier copier : copiers) {
            await(copier + " has begun")
                    .atMost(TIMEOUT)
                    .until(() ->
                            copier.saysItHasBegun() || offsetsOf(admin, copier).size() == PARTITIONS);
        }
    }

    /** Returns those that didn't have every record confirmed. */
    private List<Library> sendWidely() throws IOException {
        for (Program sender : senders.values()) {
            int send = sends++;
            sender.tell(IntStream.range(0, RECORDS_AT_ONCE)
                    .mapToObj(i -> send + "-" + i)
                    .collect(Collectors.joining(" ", WIDE + " ", "")));
        }
        List<Library> failed = new ArrayList<>();
        for (var sender : senders.entrySet()) {
            List<String> values = Splitter.on(' ')
                    .omitEmptyStrings()
                    .splitToList(sender.getValue().answer());
            confirmed.addAll(values);
            if (values.size() < RECORDS_AT_ONCE) {
                failed.add(sender.getKey());
            }
        }
        return failed;
    }

    private void writeFirstRecord(KafkaProducer<String, String> producer) throws Exception {
        String value = "first-" + firstRecords.size();
        var stored = producer.send(new ProducerRecord<>(QUIET, firstRecords.size(), "key", value))
                .get();
        ends.put(new TopicPartition(QUIET, stored.partition()), stored.offset() + 1);
        firstRecords.add(value);
    }

    private void awaitCommits(Admin admin, Copier copier) {
        await(copier.toString())
                .atMost(TIMEOUT)
                .until(() -> offsetsOf(admin, copier).entrySet().containsAll(ends.entrySet())
                        && copier.read().containsAll(firstRecords));
    }

    private static Map<TopicPartition, Long> offsetsOf(Admin admin, Copier copier) throws Exception {
        return Maps.transformValues(
                admin.listConsumerGroupOffsets(copier.group())
                        .partitionsToOffsetAndMetadata()
                        .get(),
                OffsetAndMetadata::offset);
    }

    private static void assertEachSendIsInOrder(List<ConsumerRecord<String, String>> stored) {
        Map<String, List<Integer>> places = new HashMap<>();
        for (var record : stored) {
            List<String> sendAndPlace = Splitter.on('-').splitToList(record.value());
            places.computeIfAbsent(
                            "send " + sendAndPlace.get(0) + " in partition " + record.partition(),
                            absent -> new ArrayList<>())
                    .add(Integer.parseInt(sendAndPlace.get(1)));
        }
        places.forEach((part, order) -> assertThat(order).as(part).isSorted());
    }

    private static List<ConsumerRecord<String, String>> stored(Stock stock) {
        var partitions = IntStream.range(0, PARTITIONS)
                .mapToObj(i -> new TopicPartition(WIDE, i))
                .toList();
        try (var consumer = stock.consumer(Map.of())) {
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            long total = consumer.endOffsets(partitions).values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            List<ConsumerRecord<String, String>> records = new ArrayList<>();
            while (records.size() < total) {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
            return records;
        }
    }
}
