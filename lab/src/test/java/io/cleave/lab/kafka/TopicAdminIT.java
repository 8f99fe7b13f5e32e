package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DeletedRecords;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Settings, deleted records and the cluster's description, as Kafka's admin client sees them. The drill goes last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(180)
class TopicAdminIT {
    private enum Via {
        NODES,
        GATEWAY
    }

    private static final int NODES = 4;
    private static final int PARTITIONS = 4;
    private static final String RETENTION = "retention.ms";
    private static final String MAX_BYTES = "max.message.bytes";

    private static Stock stock;
    private static GatewayProcess gateway;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = new Stock(LocalCluster.start(
                folder, ClusterSpec.ofNodes(NODES).withStoreMembers(1).withPartitions(NODES)));
        gateway = stock.cluster().startGateway();
    }

    @AfterAll
    static void stop() {
        if (stock != null) {
            stock.close();
        }
    }

    @ParameterizedTest
    @EnumSource
    void settingsAreGivenAtCreation_editedAndReplaced(Via via) throws Exception {
        String topic = "edited-" + via;
        try (Admin admin = admin(via)) {
            Config created = admin.createTopics(
                            List.of(newTopic(topic, Map.of(RETENTION, "3600000", "cleanup.policy", "delete"))))
                    .config(topic)
                    .get();
            assertThat(created.get(RETENTION).value()).isEqualTo("3600000");
            assertThat(created.get(MAX_BYTES).isDefault()).isTrue();

            edit(admin, topic, MAX_BYTES, "5000", OpType.SET).get();
            edit(admin, topic, "cleanup.policy", "", OpType.DELETE).get();
            edit(admin, topic, "local.retention.ms", "", OpType.DELETE).get();
            admin.incrementalAlterConfigs(
                            edits(topic, RETENTION, "1", OpType.SET), new AlterConfigsOptions().validateOnly(true))
                    .all()
                    .get();
            assertThat(given(admin, topic)).isEqualTo(Map.of(RETENTION, "3600000", MAX_BYTES, "5000"));

            assertThat(replaceSettings(via, topic, "min.insync.replicas", "2")).isEqualTo(Errors.NONE);
            assertThat(given(admin, topic)).isEqualTo(Map.of("min.insync.replicas", "2"));
            assertThat(describe(admin, resource(topic)).get(RETENTION).value()).isEqualTo("604800000");

            admin.deleteTopics(List.of(topic)).all().get();
            fails(edit(admin, topic, RETENTION, "1000", OpType.SET), UnknownTopicOrPartitionException.class);
            fails(admin.describeConfigs(List.of(resource(topic))).all(), UnknownTopicOrPartitionException.class);
            create(admin, topic, Map.of());
            assertThat(given(admin, topic)).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aSettingThatIsNotHonouredIsRefusedByName(Via via) throws Exception {
        String topic = "refused-" + via;
        try (Admin admin = admin(via)) {
            create(admin, topic, Map.of());
            for (String setting : List.of(
                    "cleanup.policy=compact,shred",
                    "retention.ms=-2",
                    "retention.ms=soon",
                    "max.message.bytes=2000000",
                    "min.insync.replicas=3",
                    "unclean.leader.election.enable=true",
                    "remote.storage.enable=true",
                    "message.timestamp.before.max.ms=1000",
                    "min.cleanable.dirty.ratio=NaN",
                    "segment.bytes=1")) {
                String[] parts = setting.split("=", -1);
                for (Future<?> change : List.of(
                        edit(admin, topic, parts[0], parts[1], OpType.SET),
                        admin.createTopics(List.of(newTopic(topic + "-new", Map.of(parts[0], parts[1]))))
                                .all())) {
                    assertThatThrownBy(change::get)
                            .cause()
                            .isInstanceOf(InvalidConfigurationException.class)
                            .hasMessageContaining(parts[0]);
                }
                assertThat(replaceSettings(via, topic, parts[0], parts[1])).isEqualTo(Errors.INVALID_CONFIG);
            }
            fails(edit(admin, topic, "cleanup.policy", "shred", OpType.APPEND), InvalidConfigurationException.class);
            fails(edit(admin, topic, RETENTION, "1000", OpType.SUBTRACT), InvalidConfigurationException.class);

            assertThat(given(admin, topic)).isEmpty();
            assertThat(admin.listTopics().names().get()).doesNotContain(topic + "-new");
        }
    }

    @Test
    void editsOfDifferentSettingsAtOnceAllTakeEffect() throws Exception {
        try (Admin direct = admin(Via.NODES);
                Admin throughGateway = admin(Via.GATEWAY)) {
            create(direct, "raced", Map.of());
            for (int round = 100_000; round < 100_010; round++) {
                String value = Integer.toString(round);
                Future<?> other = edit(throughGateway, "raced", MAX_BYTES, value, OpType.SET);
                edit(direct, "raced", RETENTION, value, OpType.SET).get();
                other.get();
                assertThat(given(direct, "raced")).isEqualTo(Map.of(RETENTION, value, MAX_BYTES, value));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyPartitionKeepsToItsTopicsLimits_alsoOneThatIsAddedLater(Via via) throws Exception {
        String topic = "limited-" + via;
        try (Admin admin = admin(via)) {
            create(admin, topic, Map.of());
            edit(admin, topic, MAX_BYTES, "1000", OpType.SET).get();
            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS + 2)))
                    .all()
                    .get();
            assertRefusesLargeRecords(via, topic, PARTITIONS + 2);

            write(via, topic, 3);
            assertThat(starts(admin, topic)).containsOnly(0L);
            edit(admin, topic, RETENTION, "1000", OpType.SET).get();
            await().atMost(Stock.TIMEOUT)
                    .untilAsserted(() -> assertThat(starts(admin, topic)).containsOnly(3L));
        }
    }

    @ParameterizedTest
    @EnumSource
    void deletedRecordsAreGoneForEveryKindOfRead(Via via) throws Exception {
        String topic = "trimmed-" + via;
        try (Admin admin = admin(via)) {
            create(admin, topic, Map.of());
            write(via, topic, 10);
            assertThat(deleteBefore(admin, topic, 0, 4).get().lowWatermark()).isEqualTo(4);
            assertThat(deleteBefore(admin, topic, 0, 2).get().lowWatermark()).isEqualTo(4);
            assertThat(deleteBefore(admin, topic, 2, -1).get().lowWatermark()).isEqualTo(10);
            fails(deleteBefore(admin, topic, 1, 11), OffsetOutOfRangeException.class);

            assertThat(starts(admin, topic)).containsExactly(4L, 0L, 10L, 0L);
            assertThat(offsets(admin, topic, OffsetSpec.forTimestamp(0))).containsExactly(4L, 0L, -1L, 0L);
            assertThat(firstOffsetRead(via, topic)).isEqualTo(4);
            assertThat(fetch(via, topic, 3).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
            for (long offset : List.of(3L, 4L, 10L)) {
                await().atMost(Stock.TIMEOUT)
                        .until(() -> fetch(via, topic, offset).logStartOffset() == 4);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aFetchWaitsForItsMinBytes_butNoLongerThanItsMaxWait(Via via) throws Exception {
        String topic = "gathered-" + via;
        try (Admin admin = admin(via);
                var producer = stock.producer(Map.of())) {
            admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3))).all().get();
            producer.send(new ProducerRecord<>(topic, "small")).get();
            FetchRequestData request = RawClient.fetchRequest(List.of(topic), 0).setMinBytes(5000);
            try (RawClient reader = rawClient(via, topic)) {
                long startedAt = System.nanoTime();
                assertThat(recordsIn(reader.call(request.setMaxWaitMs(600), new FetchResponseData())))
                        .isEqualTo(1);
                assertThat(Duration.ofNanos(System.nanoTime() - startedAt))
                        .isGreaterThanOrEqualTo(Duration.ofMillis(600));

                reader.send(RawClient.frame(request.setMaxWaitMs(20_000)));
                for (String value : List.of("small", "small", "x".repeat(5000))) {
                    producer.send(new ProducerRecord<>(topic, value)).get();
                }
                assertThat(recordsIn(reader.receive(new FetchResponseData()))).isEqualTo(4);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void theClusterItsDefaultsAndItsDisksAreDescribed(Via via) throws Exception {
        String topic = "measured-" + via;
        try (Admin admin = admin(via)) {
            create(admin, topic, Map.of());
            write(via, topic, 10);
            deleteBefore(admin, topic, 1, 10).get();
            DescribeClusterResult cluster = admin.describeCluster();
            assertThat(cluster.clusterId().get()).isNotEmpty();
            assertThat(cluster.nodes().get())
                    .hasSize(via == Via.NODES ? NODES : 1)
                    .contains(cluster.controller().get());
            List<Integer> ids = cluster.nodes().get().stream().map(Node::id).toList();

            ConfigResource broker =
                    new ConfigResource(ConfigResource.Type.BROKER, ids.get(0).toString());
            assertThat(describe(admin, broker).get("log.retention.ms").value()).isEqualTo("604800000");
            fails(
                    admin.incrementalAlterConfigs(Map.of(
                                    broker,
                                    List.of(new AlterConfigOp(new ConfigEntry("log.retention.ms", "1"), OpType.SET))))
                            .all(),
                    InvalidRequestException.class);

            List<LogDirDescription> disks = admin.describeLogDirs(ids).allDescriptions().get().values().stream()
                    .flatMap(each -> each.values().stream())
                    .toList();
            assertThat(disks).hasSize(NODES).allMatch(disk -> disk.totalBytes().orElse(0) > 0);
            assertThat(disks.stream()
                            .flatMap(disk -> disk.replicaInfos().entrySet().stream())
                            .filter(each -> each.getKey().topic().equals(topic)))
                    .hasSize(PARTITIONS)
                    .allMatch(each ->
                            (each.getValue().size() == 0) == (each.getKey().partition() == 1));
        }
    }

    @Test
    void tooLongATransactionFailsThroughAGatewayToo() {
        String servers = servers(Via.GATEWAY);
        try (var producer = stock.producer(
                Map.of("bootstrap.servers", servers, "transactional.id", "t", "transaction.timeout.ms", 3_600_001))) {
            assertThatThrownBy(producer::initTransactions).hasStackTraceContaining("transaction timeout is larger");
        }
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void settingsAndMovedStartsSurviveASplitAMoveAFailoverAndAFullRestart() throws Exception {
        try (Admin admin = admin(Via.NODES)) {
            create(admin, "drill", Map.of(RETENTION, "3600000"));
        }
        write(Via.NODES, "drill", 10);

        long split = stock.splitUpToCutover("drill");
        change(Via.NODES, 1);
        stock.cutOver(split);
        check(Via.GATEWAY, 1);
        stock.move("drill");
        check(Via.NODES, 1);

        change(Via.GATEWAY, 2);
        stock.cluster().node(stock.ownerOf("drill")).kill();
        check(Via.NODES, 2);

        change(Via.GATEWAY, 3);
        stock.cluster().processes().forEach(ServerProcess::kill);
        stock.cluster().processes().forEach(ServerProcess::start);
        stock.cluster().awaitServing();
        check(Via.NODES, 3);
        check(Via.GATEWAY, 3);
    }

    private static void change(Via via, int step) throws Exception {
        try (Admin admin = admin(via)) {
            edit(admin, "drill", MAX_BYTES, Integer.toString(1000 + step), OpType.SET)
                    .get();
            for (int partition = 0; partition < PARTITIONS; partition++) {
                deleteBefore(admin, "drill", partition, step).get();
            }
        }
    }

    private static void check(Via via, long step) throws Exception {
        try (Admin admin = admin(via)) {
            assertThat(starts(admin, "drill")).containsOnly(step);
            assertThat(given(admin, "drill"))
                    .isEqualTo(Map.of(RETENTION, "3600000", MAX_BYTES, Long.toString(1000 + step)));
        }
        assertThat(firstOffsetRead(via, "drill")).isEqualTo(step);
        assertRefusesLargeRecords(via, "drill", PARTITIONS);
    }

    private static void assertRefusesLargeRecords(Via via, String topic, int partitions) {
        try (var producer = stock.producer(Map.of("bootstrap.servers", servers(via)))) {
            for (int partition = 0; partition < partitions; partition++) {
                fails(
                        producer.send(new ProducerRecord<>(topic, partition, null, "x".repeat(2000))),
                        RecordTooLargeException.class);
            }
        }
    }

    /** One batch for each partition, so that deletions fall inside it. */
    private static void write(Via via, String topic, int recordsEach) throws Exception {
        List<Future<?>> sent = new ArrayList<>();
        try (var producer = stock.producer(Map.of("bootstrap.servers", servers(via), "linger.ms", 10_000))) {
            for (int i = 0; i < recordsEach * PARTITIONS; i++) {
                sent.add(producer.send(new ProducerRecord<>(topic, i % PARTITIONS, null, "value")));
            }
        }
        for (Future<?> each : sent) {
            each.get();
        }
    }

    private static long firstOffsetRead(Via via, String topic) {
        try (var consumer = stock.consumer(
                Map.of("bootstrap.servers", servers(via), "auto.offset.reset", "earliest", "fetch.max.wait.ms", 50))) {
            consumer.assign(List.of(Stock.partition(topic)));
            return consumer.poll(Stock.TIMEOUT).iterator().next().offset();
        }
    }

    private static PartitionData fetch(Via via, String topic, long offset) throws IOException {
        try (RawClient client = rawClient(via, topic)) {
            return onlyPartition(client.call(RawClient.fetchRequest(List.of(topic), offset), new FetchResponseData()));
        }
    }

    private static PartitionData onlyPartition(FetchResponseData response) {
        return response.responses().get(0).partitions().get(0);
    }

    private static long recordsIn(FetchResponseData response) {
        return StreamSupport.stream(
                        ((MemoryRecords) onlyPartition(response).records())
                                .records()
                                .spliterator(),
                        false)
                .count();
    }

    /** AlterConfigs, which the admin client no longer sends. */
    private static Errors replaceSettings(Via via, String topic, String key, String value) throws IOException {
        var resource = new AlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(topic);
        resource.configs()
                .add(new AlterConfigsRequestData.AlterableConfig().setName(key).setValue(value));
        AlterConfigsRequestData request = new AlterConfigsRequestData();
        request.resources().add(resource);
        try (RawClient client = rawClient(via, "any")) {
            return Errors.forCode(client.call(request, new AlterConfigsResponseData())
                    .responses()
                    .get(0)
                    .errorCode());
        }
    }

    private static Future<DeletedRecords> deleteBefore(Admin admin, String topic, int index, long offset) {
        TopicPartition partition = new TopicPartition(topic, index);
        return admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)))
                .lowWatermarks()
                .values()
                .iterator()
                .next();
    }

    private static List<Long> starts(Admin admin, String topic) throws Exception {
        return offsets(admin, topic, OffsetSpec.earliest());
    }

    private static List<Long> offsets(Admin admin, String topic, OffsetSpec spec) throws Exception {
        List<Long> offsets = new ArrayList<>();
        for (int index = 0; index < PARTITIONS; index++) {
            TopicPartition partition = new TopicPartition(topic, index);
            offsets.add(admin.listOffsets(Map.of(partition, spec))
                    .partitionResult(partition)
                    .get()
                    .offset());
        }
        return offsets;
    }

    private static Future<?> edit(Admin admin, String topic, String key, String value, OpType operation) {
        return admin.incrementalAlterConfigs(edits(topic, key, value, operation))
                .all();
    }

    private static Map<ConfigResource, Collection<AlterConfigOp>> edits(
            String topic, String key, String value, OpType operation) {
        return Map.of(resource(topic), List.of(new AlterConfigOp(new ConfigEntry(key, value), operation)));
    }

    /** The settings that aren't defaults. */
    private static Map<String, String> given(Admin admin, String topic) throws Exception {
        return describe(admin, resource(topic)).entries().stream()
                .filter(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
                .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value));
    }

    private static Config describe(Admin admin, ConfigResource resource) throws Exception {
        return Objects.requireNonNull(
                admin.describeConfigs(List.of(resource)).all().get().get(resource));
    }

    private static ConfigResource resource(String topic) {
        return new ConfigResource(ConfigResource.Type.TOPIC, topic);
    }

    private static void create(Admin admin, String topic, Map<String, String> settings) throws Exception {
        admin.createTopics(List.of(newTopic(topic, settings))).all().get();
    }

    private static NewTopic newTopic(String topic, Map<String, String> settings) {
        return new NewTopic(topic, PARTITIONS, (short) 3).configs(settings);
    }

    private static void fails(Future<?> result, Class<? extends Exception> cause) {
        assertThatThrownBy(result::get).hasCauseInstanceOf(cause);
    }

    private static RawClient rawClient(Via via, String topic) throws IOException {
        return via == Via.NODES ? RawClient.toOwner(stock, topic) : new RawClient(gateway.address());
    }

    private static Admin admin(Via via) {
        return Admin.create(Map.of("bootstrap.servers", servers(via)));
    }

    private static String servers(Via via) {
        return via == Via.NODES
                ? stock.cluster().bootstrapServers()
                : gateway.address().toString();
    }
}
