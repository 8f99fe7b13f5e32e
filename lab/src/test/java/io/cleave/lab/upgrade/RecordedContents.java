package io.cleave.lab.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveClient;
import io.cleave.lab.kafka.RawClient;
import io.cleave.server.admin.api.PolicyOrder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;

/**
 * What a {@link RecordedCluster} holds: how clients write it, and how they check all of it. Frozen archives were written by
 * this class, so what it writes must not change. Later features need a class of their own.
 */
final class RecordedContents implements AutoCloseable {
    /** It has enough batches for two levels of index, which point into several logs. */
    static final String LONG_TOPIC = "long";

    private static final int LONG_BATCHES_PER_ROUND = 80;
    private static final List<String> SHORT_TOPICS =
            IntStream.range(0, 100).mapToObj(i -> "tenant-" + i + "/events").toList();

    /** Written by Kafka's producer. It is grown, has settings, and has lost the first record of partition 1. */
    private static final String STOCK_TOPIC = "stock";

    private static final int STOCK_PARTITIONS = 5;
    private static final int STOCK_RECORDS_PER_ROUND = 3;
    private static final TopicPartition TRIMMED = new TopicPartition(STOCK_TOPIC, 1);
    private static final Map<String, String> SETTINGS =
            Map.of("max.message.bytes", "54321", "retention.ms", "3000000000000");

    /** One stock producer sends it a batch in each round, whose repeat must be recognised. */
    private static final String RETRIED_TOPIC = "retried";

    private static final long PRODUCER_ID = 4711;
    private static final String IDLE_GROUP = "idle";

    /** It has a static member, whose session outlasts any test. */
    private static final String STABLE_GROUP = "stable";

    private static final String INSTANCE = "instance-1";
    private static final List<String> CODECS = List.of("none", "gzip", "zstd", "lz4");
    private static final long TIMESTAMP = 1_700_000_000_000L;
    private static final int SPLIT_ABOVE = 12_345;

    private final FolderCluster cluster;
    private final Properties facts;
    private final CleaveClient client;
    private final Admin admin;

    RecordedContents(FolderCluster cluster, Properties facts) {
        this.cluster = cluster;
        this.facts = facts;
        client = CleaveClient.connect(cluster.bootstrapServers());
        admin = Admin.create(settings(Map.of()));
    }

    void create() throws Exception {
        cluster.admin().setPolicy(new PolicyOrder(SPLIT_ABOVE, 0, null, null, null, null));
        NewTopic stock = new NewTopic(STOCK_TOPIC, 2, (short) 3).configs(Map.of("max.message.bytes", "12345"));
        admin.createTopics(List.of(stock, new NewTopic(RETRIED_TOPIC, 1, (short) 3)))
                .all()
                .get();
        admin.createPartitions(Map.of(STOCK_TOPIC, NewPartitions.increaseTo(STOCK_PARTITIONS)))
                .all()
                .get();
        List<AlterConfigOp> edits = SETTINGS.entrySet().stream()
                .map(each ->
                        new AlterConfigOp(new ConfigEntry(each.getKey(), each.getValue()), AlterConfigOp.OpType.SET))
                .toList();
        admin.incrementalAlterConfigs(Map.of(stockResource(), edits)).all().get();
        facts.setProperty("topic", describeStock().topicId().toString());
        facts.setProperty("cluster", cluster.admin().status().clusterId());

        // A static member doesn't leave when it is closed.
        try (KafkaConsumer<String, String> member = consumer(
                Map.of("group.id", STABLE_GROUP, "group.instance.id", INSTANCE, "session.timeout.ms", 1_800_000))) {
            member.subscribe(List.of(STOCK_TOPIC));
            pollUntil(member, new ArrayList<>(), () -> !member.assignment().isEmpty());
            facts.setProperty("member", member.groupMetadata().memberId());
        }
    }

    void writeRound(int round) throws Exception {
        for (int i = round * LONG_BATCHES_PER_ROUND; i < (round + 1) * LONG_BATCHES_PER_ROUND; i++) {
            assertThat(client.append(LONG_TOPIC, bytes(LONG_TOPIC + i)).get()).isEqualTo(i);
        }
        SHORT_TOPICS.stream()
                .map(topic -> client.append(topic, bytes(topic + round)))
                .toList()
                .forEach(CompletableFuture::join);
        writeStock(round);
        assertThat(sendRetriedBatch(round)).isEqualTo(round);
        admin.deleteRecords(Map.of(TRIMMED, RecordsToDelete.beforeOffset(1)))
                .all()
                .get();
        admin.alterConsumerGroupOffsets(IDLE_GROUP, offsetsAfter(round + 1))
                .all()
                .get();

        String doomed = "deleted-" + round;
        client.append(doomed, bytes(doomed)).get();
        client.commit(doomed, Map.of(LONG_TOPIC, 1L)).get();
        assertThat(client.delete(doomed).get()).isTrue();
        admin.deleteConsumerGroups(List.of(doomed)).all().get();
    }

    private void writeStock(int round) throws Exception {
        try (var producer = new KafkaProducer<>(
                settings(Map.of("compression.type", CODECS.get(round % CODECS.size()))),
                new StringSerializer(),
                new StringSerializer())) {
            List<Future<?>> sent = new ArrayList<>();
            for (int partition = 0; partition < STOCK_PARTITIONS; partition++) {
                for (int i = round * STOCK_RECORDS_PER_ROUND; i < (round + 1) * STOCK_RECORDS_PER_ROUND; i++) {
                    sent.add(producer.send(new ProducerRecord<>(
                            STOCK_TOPIC,
                            partition,
                            TIMESTAMP + i,
                            "key" + i,
                            "value" + partition,
                            List.of(new RecordHeader("header", bytes("h" + i))))));
                }
            }
            for (Future<?> each : sent) {
                each.get();
            }
        }
    }

    /** Returns the batch's offset. */
    private long sendRetriedBatch(int round) {
        MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                PRODUCER_ID,
                (short) 0,
                round,
                new SimpleRecord(TIMESTAMP, bytes(RETRIED_TOPIC + round)));
        return Awaitility.await()
                .atMost(FolderCluster.TIMEOUT)
                .until(() -> sendToOwner(batch), answer -> answer.errorCode() == Errors.NONE.code())
                .baseOffset();
    }

    private PartitionProduceResponse sendToOwner(MemoryRecords batch) throws IOException {
        int owner = cluster.admin().locate(RETRIED_TOPIC).partition().owner();
        try (RawClient raw = new RawClient(cluster.kafkaAddress(owner))) {
            return RawClient.onlyAnswer(
                    raw.call(RawClient.produceRequest(RETRIED_TOPIC, batch), new ProduceResponseData()));
        }
    }

    /** Fails unless the cluster has exactly what that many rounds wrote. */
    void check(int rounds) throws Exception {
        assertThat(cluster.admin().status().clusterId()).isEqualTo(facts.getProperty("cluster"));
        assertThat(cluster.admin().policy().splitAbove()).isEqualTo(SPLIT_ABOVE);
        assertThat(sendRetriedBatch(rounds - 1)).as("the offset of a repeat").isEqualTo(rounds - 1);
        checkValues(rounds);
        checkStock(rounds);
        checkGroups(rounds);
    }

    private void checkValues(int rounds) throws Exception {
        Map<String, List<String>> expected = new HashMap<>();
        SHORT_TOPICS.forEach(topic -> expected.put(topic, numbered(topic, rounds)));
        expected.put(RETRIED_TOPIC, numbered(RETRIED_TOPIC, rounds));
        expected.put(LONG_TOPIC, numbered(LONG_TOPIC, rounds * LONG_BATCHES_PER_ROUND));
        assertThat(valuesOf(client, List.copyOf(expected.keySet()))).isEqualTo(expected);
        assertThat(client.listTopics("").get().names())
                .containsExactlyInAnyOrderElementsOf(Stream.concat(expected.keySet().stream(), Stream.of(STOCK_TOPIC))
                        .toList());
    }

    private void checkStock(int rounds) throws Exception {
        TopicDescription topic = describeStock();
        assertThat(topic.topicId().toString()).isEqualTo(facts.getProperty("topic"));
        assertThat(topic.partitions()).hasSize(STOCK_PARTITIONS);
        Config config = Objects.requireNonNull(
                admin.describeConfigs(List.of(stockResource())).all().get().get(stockResource()));
        SETTINGS.forEach((key, value) -> assertThat(config.get(key).value()).isEqualTo(value));

        List<String> expected = new ArrayList<>();
        for (TopicPartition partition : stockPartitions()) {
            for (int i = partition.equals(TRIMMED) ? 1 : 0; i < rounds * STOCK_RECORDS_PER_ROUND; i++) {
                expected.add("%s@%d %d key%d value%d h%d"
                        .formatted(partition, i, TIMESTAMP + i, i, partition.partition(), i));
            }
        }
        List<ConsumerRecord<String, String>> read = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = consumer(Map.of("auto.offset.reset", "earliest"))) {
            consumer.assign(stockPartitions());
            assertThat(consumer.endOffsets(stockPartitions()).values())
                    .containsOnly((long) rounds * STOCK_RECORDS_PER_ROUND);
            pollUntil(consumer, read, () -> read.size() >= expected.size());
        }
        assertThat(read)
                .map(each -> "%s-%d@%d %d %s %s %s"
                        .formatted(
                                each.topic(),
                                each.partition(),
                                each.offset(),
                                each.timestamp(),
                                each.key(),
                                each.value(),
                                new String(each.headers().lastHeader("header").value(), UTF_8)))
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    private void checkGroups(int rounds) throws Exception {
        assertThat(admin.listConsumerGroupOffsets(IDLE_GROUP)
                        .partitionsToOffsetAndMetadata()
                        .get())
                .isEqualTo(offsetsAfter(rounds));
        ConsumerGroupDescription stable = Objects.requireNonNull(
                admin.describeConsumerGroups(List.of(STABLE_GROUP)).all().get().get(STABLE_GROUP));
        assertThat(stable.groupState()).isEqualTo(GroupState.STABLE);
        assertThat(stable.members()).singleElement().satisfies(member -> {
            assertThat(member.consumerId()).isEqualTo(facts.getProperty("member"));
            assertThat(member.groupInstanceId()).contains(INSTANCE);
            assertThat(member.assignment().topicPartitions()).containsExactlyInAnyOrderElementsOf(stockPartitions());
        });
        assertThat(admin.listGroups().all().get())
                .map(GroupListing::groupId)
                .containsExactlyInAnyOrder(IDLE_GROUP, STABLE_GROUP);
    }

    /** By topic, in the order of their offsets. */
    static Map<String, List<String>> valuesOf(CleaveClient client, List<String> topics) throws Exception {
        Map<String, List<String>> values = new ConcurrentHashMap<>();
        client.readAll(
                        topics,
                        record -> values.computeIfAbsent(record.topic(), topic -> new ArrayList<>())
                                .add(new String(record.value(), UTF_8)))
                .get();
        return values;
    }

    static List<String> numbered(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    }

    private static Map<TopicPartition, OffsetAndMetadata> offsetsAfter(int rounds) {
        return stockPartitions().stream()
                .collect(Collectors.toMap(
                        partition -> partition, partition -> new OffsetAndMetadata(rounds, "note on " + partition)));
    }

    private static List<TopicPartition> stockPartitions() {
        return IntStream.range(0, STOCK_PARTITIONS)
                .mapToObj(partition -> new TopicPartition(STOCK_TOPIC, partition))
                .toList();
    }

    private static ConfigResource stockResource() {
        return new ConfigResource(ConfigResource.Type.TOPIC, STOCK_TOPIC);
    }

    private TopicDescription describeStock() throws Exception {
        return Objects.requireNonNull(
                admin.describeTopics(List.of(STOCK_TOPIC)).allTopicNames().get().get(STOCK_TOPIC));
    }

    private static void pollUntil(
            KafkaConsumer<String, String> consumer, List<ConsumerRecord<String, String>> read, BooleanSupplier done) {
        Awaitility.await().pollInSameThread().atMost(FolderCluster.TIMEOUT).until(() -> {
            consumer.poll(Duration.ofMillis(100)).forEach(read::add);
            return done.getAsBoolean();
        });
    }

    private KafkaConsumer<String, String> consumer(Map<String, Object> own) {
        return new KafkaConsumer<>(settings(own), new StringDeserializer(), new StringDeserializer());
    }

    private Map<String, Object> settings(Map<String, Object> own) {
        Map<String, Object> all = new HashMap<>(own);
        all.put("bootstrap.servers", cluster.bootstrapServers());
        return all;
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    @Override
    public void close() {
        admin.close();
        client.close();
    }
}
