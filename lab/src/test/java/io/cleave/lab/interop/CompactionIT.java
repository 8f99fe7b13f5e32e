package io.cleave.lab.interop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.client.NewRecord;
import io.cleave.client.TopicRecord;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.kafka.Stock;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Kept topics in a cluster whose logs last for two seconds. */
class CompactionIT {
    private static final String STATE = "state";
    private static final String FOR_EVER = "for-ever";
    private static final String BOUNDED = "bounded";
    private static final int KEYS = 300;
    private static final int BOUND_IN_RECORDS = 20;

    private final Random random = new Random(1);

    /** By offset, which is also the value. */
    private final List<String> keys = new ArrayList<>();

    @Test
    void everyClientReadsWhatIsLeftAfterItsLogsHaveGone(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        Needs.interop();
        Needs.pythonModule("confluent_kafka", "python3-confluent-kafka");
        Needs.pythonModule("kafka", "python3-kafka");
        ClusterSpec spec = ClusterSpec.ofNodes(3)
                .withStoreMembers(1)
                .withPartitions(3)
                .withSettings(Map.of("cluster.retention", "2s"));
        try (Stock stock = new Stock(LocalCluster.start(folder.resolve("cluster"), spec));
                Admin admin = stock.admin();
                CleaveClient client = stock.cluster().endpoints().connect(ClientOptions.DEFAULTS)) {
            stock.cluster().startGateway();
            admin.createTopics(List.of(
                            new NewTopic(STATE, 1, (short) 3)
                                    .configs(Map.of("cleanup.policy", "compact", "delete.retention.ms", "1000")),
                            new NewTopic(FOR_EVER, 1, (short) 3).configs(Map.of("retention.ms", "-1")),
                            new NewTopic(BOUNDED, 1, (short) 3)
                                    .configs(Map.of(
                                            "retention.ms",
                                            "-1",
                                            "retention.bytes",
                                            Integer.toString(BOUND_IN_RECORDS * 10_000)))))
                    .all()
                    .get();
            client.append(FOR_EVER, NewRecord.tombstone(new byte[] {1})).get();
            for (int i = 0; i < 100; i++) {
                client.append(BOUNDED, new byte[10_000]).get();
            }

            writeWithEachCodec(stock);
            stock.cutOver(stock.splitUpToCutover(STATE));
            client.append(STATE, NewRecord.of(new byte[1]).withKey("deleted".getBytes(UTF_8)))
                    .get();
            client.append(STATE, NewRecord.tombstone("deleted".getBytes(UTF_8))).get();
            keys.addAll(List.of("deleted", "deleted"));
            writeWithEachCodec(stock);
            var owner = stock.cluster().node(stock.ownerOf(STATE));
            owner.kill();
            owner.start();
            stock.cluster().awaitServing();

            client.append("plain", new byte[1]).get();
            await().atMost(Stock.TIMEOUT).until(() -> startOf(admin, "plain") == 1);
            List<String> left = IntStream.range(0, keys.size())
                    .filter(offset -> keys.lastIndexOf(keys.get(offset)) == offset
                            && !keys.get(offset).equals("deleted"))
                    .mapToObj(Integer::toString)
                    .toList();
            await().atMost(Stock.TIMEOUT)
                    .untilAsserted(() -> assertThat(read(client)).isEqualTo(left));

            assertThat(client.read(FOR_EVER, 0).get()).singleElement().matches(record -> record.value() == null);
            assertThat(100 - startOf(admin, BOUNDED)).isBetween((long) BOUND_IN_RECORDS, 2L * BOUND_IN_RECORDS);
            readWithOtherClients(stock, admin, left, folder);
        }
    }

    /** Those that all the clients can read without further libraries. */
    private void writeWithEachCodec(Stock stock) {
        for (String codec : List.of("gzip", "none")) {
            try (var producer = stock.producer(Map.of("compression.type", codec, "batch.size", 400))) {
                for (int i = 0; i < 250; i++) {
                    keys.add("key-" + random.nextInt(KEYS));
                    var unused = producer.send(
                            new ProducerRecord<>(STATE, keys.get(keys.size() - 1), Integer.toString(keys.size() - 1)));
                }
            }
        }
    }

    private List<String> read(CleaveClient client) throws Exception {
        List<String> values = new ArrayList<>();
        for (long next = 0; next < keys.size(); ) {
            for (TopicRecord record : client.read(STATE, next).get()) {
                assertThat(record.key())
                        .isEqualTo(keys.get((int) record.offset()).getBytes(UTF_8));
                values.add(record.value() == null ? "null" : new String(record.value(), UTF_8));
                next = record.offset() + 1;
            }
        }
        return values;
    }

    /** Each begins at an offset that has been compacted away, just after one that hasn't. */
    private static void readWithOtherClients(Stock stock, Admin admin, List<String> left, Path folder)
            throws Exception {
        long from = Long.parseLong(left.get(0)) + 1;
        assertThat(left).doesNotContain(Long.toString(from));
        List<Copier> copiers = new ArrayList<>();
        try {
            for (Library library :
                    List.of(Library.CONFLUENT_KAFKA, Library.KAFKA_PYTHON, Library.KAFKAJS, Library.SARAMA)) {
                for (Via via : Via.values()) {
                    String group = library + "-" + via;
                    admin.alterConsumerGroupOffsets(group, Map.of(Stock.partition(STATE), new OffsetAndMetadata(from)))
                            .all()
                            .get();
                    copiers.add(Copier.start(library, via, via.servers(stock.cluster()), group, STATE, "copy", folder));
                }
            }
            for (Copier copier : copiers) {
                await(copier.toString())
                        .atMost(Stock.TIMEOUT)
                        .untilAsserted(() -> assertThat(copier.read()).isEqualTo(left.subList(1, left.size())));
            }
        } finally {
            copiers.forEach(Copier::close);
        }
    }

    private static long startOf(Admin admin, String topic) throws Exception {
        var partition = Stock.partition(topic);
        return admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                .partitionResult(partition)
                .get()
                .offset();
    }
}
