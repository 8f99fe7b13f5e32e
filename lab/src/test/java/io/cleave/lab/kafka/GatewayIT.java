package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.lab.Needs;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.os.Programs;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Stock clients through a gateway. The cluster evicts nobody, so a paused owner stays stalled. */
@Timeout(180)
class GatewayIT {
    private static final String CONFLUENT = """
            import sys
            from confluent_kafka import Consumer, Producer, TopicPartition
            from confluent_kafka.admin import AdminClient, NewTopic
            servers = {'bootstrap.servers': sys.argv[1]}
            admin = AdminClient(servers)
            admin.create_topics([NewTopic('python', 1)])['python'].result()
            producer = Producer({**servers, 'enable.idempotence': True, 'compression.type': 'zstd'})
            for n in range(100):
                producer.produce('python', str(n))
            assert producer.flush(60) == 0
            consumer = Consumer({**servers, 'group.id': 'unused', 'enable.auto.commit': False})
            consumer.assign([TopicPartition('python', 0, 0)])
            values = []
            while len(values) < 100:
                read = consumer.poll(60)
                if not read.error():
                    values.append(int(read.value()))
            assert values == list(range(100))
            assert consumer.get_watermark_offsets(TopicPartition('python', 0)) == (0, 100)
            assert 'python' in admin.list_topics(timeout=60).topics
            """;

    private static Stock stock;
    private static GatewayProcess gateway;
    private static GatewayProcess other;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = Stock.start(folder);
        gateway = stock.cluster().startGateway();
        other = stock.cluster().startGateway();
    }

    @AfterAll
    static void stop() {
        stock.close();
    }

    @Test
    void aSplitIsNoNewsToJavaClientsEvenWithoutRetries() throws Exception {
        List<String> topics = stock.topicsBeside("split", "split-", 20);
        Map<String, Object> settings = new HashMap<>(at(gateway));
        settings.putAll(Map.of("retries", 0, "enable.idempotence", false));
        List<Future<RecordMetadata>> answers = new ArrayList<>();
        try (KafkaProducer<String, String> producer = stock.producer(settings);
                KafkaConsumer<String, String> consumer = stock.consumer(at(gateway))) {
            topics.forEach(topic -> answers.add(producer.send(new ProducerRecord<>(topic, "0"))));
            producer.flush();
            consumer.assign(topics.stream().map(Stock::partition).toList());
            consumer.seekToBeginning(consumer.assignment());
            long split = stock.splitUpToCutover(topics.get(0));
            Future<?> cutover = CompletableFuture.runAsync(() -> stock.cutOver(split));
            var reading = CompletableFuture.supplyAsync(() -> Stock.read(consumer, count -> count >= 20 * 500));
            for (int round = 1; round < 500; round++) {
                for (String topic : topics) {
                    answers.add(producer.send(new ProducerRecord<>(topic, Integer.toString(round))));
                }
                if (round == 490) {
                    cutover.get();
                }
                Thread.sleep(1);
            }
            for (Future<RecordMetadata> answer : answers) {
                answer.get();
            }
            List<String> all =
                    IntStream.range(0, 500).mapToObj(Integer::toString).toList();
            assertThat(reading.get().values()).hasSize(20).containsOnly(all);
            assertThat(consumer.endOffsets(consumer.assignment()).values()).containsOnly(500L);
        }
    }

    @Test
    void topicsAreCreatedListedAndDeleted() throws Exception {
        for (GatewayProcess through : List.of(gateway, other, gateway)) {
            try (Admin admin = Admin.create(at(through))) {
                admin.createTopics(List.of(new NewTopic("managed", 1, (short) 3)))
                        .all()
                        .get();
                assertThat(admin.listTopics().names().get()).contains("managed");
                admin.deleteTopics(List.of("managed")).all().get();
                assertThat(admin.listTopics().names().get()).doesNotContain("managed");
            }
        }
    }

    @Test
    void kcatWritesAndReadsToTheEnd() throws Exception {
        String kcat = Needs.program("kcat", "kcat") + " -b " + gateway.address() + " -t kcat";
        assertThat(run("sh", "-c", "seq 3 | %s -P -z gzip && %s -C -e -q".formatted(kcat, kcat)))
                .isEqualTo("1\n2\n3\n");
    }

    @Test
    void confluentKafkaWritesReadsAndAdministers() throws Exception {
        run(
                Needs.pythonWith("confluent_kafka", "python3-confluent-kafka"),
                "-c",
                CONFLUENT,
                gateway.address().toString());
    }

    @Test
    void aStalledOwnerDelaysOnlyItsOwnTopics() throws Exception {
        String healthy = IntStream.range(0, 100)
                .mapToObj(i -> "healthy-" + i)
                .filter(name -> stock.ownerOf(name) != stock.ownerOf("stalled"))
                .findFirst()
                .orElseThrow();
        create("stalled", healthy);
        ServerProcess owner = stock.cluster().node(stock.ownerOf("stalled"));
        try (RawClient waiting = new RawClient(gateway.address());
                RawClient client = new RawClient(gateway.address())) {
            assertThat(client.produce(batch("stalled", 0))).isEqualTo(Errors.NONE);
            owner.freeze();
            try {
                waiting.send(RawClient.frame(batch("stalled", 1)));
                assertThat(client.produce(batch(healthy, 0))).isEqualTo(Errors.NONE);
                FetchRequestData both = RawClient.fetchRequest(List.of("stalled", healthy), 0)
                        .setMinBytes(1)
                        .setMaxWaitMs(20_000);
                assertThat(client.call(both, new FetchResponseData()).responses())
                        .filteredOn(topic -> topic.partitions().get(0).records().sizeInBytes() > 0)
                        .extracting(FetchableTopicResponse::topic)
                        .containsExactly(healthy);
                for (int i = 0; i < 10; i++) {
                    try (RawClient newcomer = new RawClient(gateway.address())) {
                        assertThat(newcomer.call(new MetadataRequestData(), new MetadataResponseData())
                                        .brokers())
                                .hasSize(1);
                    }
                }
            } finally {
                owner.resume();
            }
            assertThat(RawClient.onlyAnswer(waiting.receive(new ProduceResponseData()))
                            .baseOffset())
                    .isOne();
        }
    }

    @Test
    void aBatchThatWaitedInAPausedGatewayIsNotStoredAgain() throws Exception {
        create("retried");
        try (RawClient first = new RawClient(gateway.address());
                RawClient retry = new RawClient(other.address())) {
            whilePaused(() -> {
                first.send(RawClient.frame(batch("retried", 0)));
                assertThat(retry.produce(batch("retried", 0))).isEqualTo(Errors.NONE);
                assertThat(retry.produce(batch("retried", 1))).isEqualTo(Errors.NONE);
            });
            assertThat(RawClient.onlyAnswer(first.receive(new ProduceResponseData()))
                            .baseOffset())
                    .isZero();
            assertThat(retry.fetch("retried").batches()).hasSize(2);
        }
    }

    @Test
    void aDeletionThatWaitedInAPausedGatewaySparesTheNewTopic() throws Exception {
        create("reborn");
        try (RawClient slow = new RawClient(gateway.address());
                RawClient writer = new RawClient(other.address());
                Admin admin = Admin.create(at(other))) {
            assertThat(slow.produce(batch("reborn", 0))).isEqualTo(Errors.NONE);
            whilePaused(() -> {
                slow.send(RawClient.frame(new DeleteTopicsRequestData().setTopicNames(List.of("reborn"))));
                admin.deleteTopics(List.of("reborn")).all().get();
                create("reborn");
                assertThat(writer.produce(RawClient.produceRequest(
                                "reborn", MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])))))
                        .isEqualTo(Errors.NONE);
            });
            assertThat(slow.receive(new DeleteTopicsResponseData())
                            .responses()
                            .find("reborn")
                            .errorCode())
                    .isEqualTo(Errors.NOT_CONTROLLER.code());
            assertThat(writer.fetch("reborn").batches()).hasSize(1);
        }
    }

    @Test
    void aFetchThatDoesNotWaitSeesWhatWasAcknowledgedBeforeIt() throws Exception {
        create("fresh");
        try (RawClient reader = new RawClient(gateway.address());
                RawClient writer = new RawClient(other.address())) {
            for (int end = 1; end <= 20; end++) {
                assertThat(writer.produce(batch("fresh", end - 1))).isEqualTo(Errors.NONE);
                for (int offset : List.of(end - 1, end)) {
                    PartitionData read = reader.call(
                                    RawClient.fetchRequest(List.of("fresh"), offset), new FetchResponseData())
                            .responses()
                            .get(0)
                            .partitions()
                            .get(0);
                    // Without an answer from the owner in time, the gateway has the reader ask again.
                    boolean isRefused = read.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code();
                    assertThat(read.highWatermark()).isEqualTo(isRefused ? -1 : end);
                }
            }
        }
    }

    @Test
    void aProducerWithoutAcknowledgementsMayLeaveAtOnce() throws Exception {
        create("hasty");
        try (RawClient hasty = new RawClient(gateway.address())) {
            hasty.send(RawClient.frame(batch("hasty", 0).setAcks((short) 0)));
        }
        try (RawClient reader = new RawClient(gateway.address())) {
            await().atMost(Stock.TIMEOUT).until(() -> reader.fetch("hasty").sizeInBytes() > 0);
        }
    }

    /** As a producer does before it writes, since an append through a gateway creates no topic. */
    private static void create(String... topics) throws Exception {
        try (RawClient client = new RawClient(other.address())) {
            var named = Stream.of(topics)
                    .map(topic -> new MetadataRequestData.MetadataRequestTopic().setName(topic))
                    .toList();
            client.call(new MetadataRequestData().setTopics(named), new MetadataResponseData());
        }
    }

    private interface Steps {
        void run() throws Exception;
    }

    private static void whilePaused(Steps steps) throws Exception {
        gateway.pause();
        try {
            steps.run();
        } finally {
            gateway.resume();
        }
    }

    private static ProduceRequestData batch(String topic, int sequence) {
        return RawClient.produceRequest(
                        topic,
                        MemoryRecords.withIdempotentRecords(
                                Compression.NONE, 7, (short) 0, sequence, new SimpleRecord(new byte[1])))
                .setTimeoutMs(30_000);
    }

    private static Map<String, Object> at(GatewayProcess through) {
        return Map.of("bootstrap.servers", through.address().toString());
    }

    private static String run(String... command) throws Exception {
        Process process = Programs.startTied(new ProcessBuilder(command).redirectErrorStream(true));
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
