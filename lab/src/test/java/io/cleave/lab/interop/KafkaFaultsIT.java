package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.LoopbackHosts;
import io.cleave.lab.interop.GroupWire.Member;
import io.cleave.lab.kafka.RawClient;
import io.cleave.lab.kafka.Stock;
import io.cleave.lab.os.Signal;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Shows that a real Kafka's clients fare no better where docs/reference/client-faults.md says so, in the cases that need something
 * done to its brokers. Each test names the one that plays its steps against Cleave. Those that disturb the cluster most come last.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(300)
class KafkaFaultsIT {
    private static final int SESSION_TIMEOUT_MS = 8000;
    private static final String SETTINGS = """
            producer.id.expiration.ms=1000
            producer.id.expiration.check.interval.ms=200
            broker.heartbeat.interval.ms=500
            broker.session.timeout.ms=%d
            """.formatted(SESSION_TIMEOUT_MS);

    private Path folder;
    private RealKafka kafka;
    private Session session;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        Needs.interop();
        Needs.pythonModule("confluent_kafka", "python3-confluent-kafka");
        this.folder = folder;
        kafka = new RealKafka(folder, SETTINGS);
        kafka.addBroker(host -> "");
        session = new Session(kafka.servers(), topic -> 1, Oracle.PREFIX);
        await().atMost(Stock.TIMEOUT)
                .until(() -> session.admin.describeCluster().nodes().get().size() == 2);
    }

    @AfterAll
    void stop() {
        if (session != null) {
            session.close();
        }
        if (kafka != null) {
            kafka.close();
        }
    }

    /** As in {@code TopicTest}. */
    @Test
    @Order(1)
    void aRetryIsStoredAgainOnceItsProducerIsForgotten() throws Exception {
        try (TopicWire wire = create("forgetful", 1)) {
            var record = new SimpleRecord(System.currentTimeMillis(), new byte[1]);
            var batch =
                    MemoryRecords.withIdempotentRecords(Compression.NONE, wire.newProducerId(), (short) 0, 0, record);
            assertThat(wire.produce(batch).baseOffset()).isZero();

            await().atMost(Stock.TIMEOUT).until(() -> wire.produce(batch).baseOffset() == 1);
        }
    }

    /** As in {@link OtherClientsIT}. Java's consumer shows that the move itself is no reason to rejoin. */
    @Test
    @Order(1)
    void kafkajsAndSaramaRejoinWhenTheirCoordinatorMoves() throws Exception {
        create("source", 1).close();
        List<Copier> copiers = new ArrayList<>();
        try {
            for (Library library : List.of(Library.KAFKAJS, Library.SARAMA, Library.JAVA)) {
                copiers.add(
                        Copier.start(library, Via.NODES, session.servers, library.name(), "source", "target", folder));
            }
            Map<Library, Member> members = new EnumMap<>(Library.class);
            copiers.forEach(copier -> members.put(copier.library(), awaitMember(copier.group())));

            int other = 3 - leaderOf(Topic.GROUP_METADATA_TOPIC_NAME);
            var partition = new TopicPartition(Topic.GROUP_METADATA_TOPIC_NAME, 0);
            session.admin
                    .alterPartitionReassignments(
                            Map.of(partition, Optional.of(new NewPartitionReassignment(List.of(other)))))
                    .all()
                    .get();
            await().atMost(Stock.TIMEOUT).until(() -> leaderOf(partition.topic()) == other);

            for (Library library : List.of(Library.KAFKAJS, Library.SARAMA)) {
                await(library + "'s next generation")
                        .atMost(Stock.TIMEOUT.multipliedBy(2))
                        .until(() -> !awaitMember(library.name()).equals(members.get(library)));
            }
            assertThat(awaitMember(Library.JAVA.name())).isEqualTo(members.get(Library.JAVA));
        } finally {
            copiers.forEach(Copier::close);
        }
    }

    /** As in {@code UnreachableOwnerIT} and {@code TokenSharesTest}. By default Kafka doesn't limit the memory for requests at all. */
    @Test
    @Order(2)
    void aBrokerThatClientsCannotReachKeepsItsPartitionsAndStalledRequestsKeepOthersWaiting() throws Exception {
        int limit = 1 << 20;
        Address third = kafka.addBroker(host -> """
                advertised.listeners=PLAINTEXT://127.0.0.1:%d
                socket.request.max.bytes=%d
                queued.max.request.bytes=%d
                """.formatted(host.metricsPort(), limit, limit));
        await().atMost(Stock.TIMEOUT)
                .until(() -> session.admin.describeCluster().nodes().get().size() == 3);
        session.create(new NewTopic("unreachable", Map.of(0, List.of(3, 1))));
        await().atMost(Stock.TIMEOUT).ignoreExceptions().until(() -> leaderOf("unreachable") == 3);

        await().atMost(Stock.TIMEOUT).until(() -> !LoopbackHosts.isFree(third.port()));
        try (Socket stalled = new Socket(third.host(), third.port());
                Socket honest = new Socket(third.host(), third.port())) {
            RawClient client = new RawClient(honest);
            client.call(TopicWire.metadataRequest("unreachable"), new MetadataResponseData());
            stalled.getOutputStream()
                    .write(ByteBuffer.allocate(100).putInt(limit).array());
            honest.setSoTimeout(SESSION_TIMEOUT_MS + 1000);

            // The first few may overtake the stalled one.
            assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(() -> {
                for (int i = 0; i < 100; i++) {
                    client.call(TopicWire.metadataRequest("unreachable"), new MetadataResponseData());
                    Thread.sleep(100);
                }
            });
        }
        assertThat(leaderOf("unreachable")).isEqualTo(3);
    }

    /** As in {@code UnreachableOwnerIT}. */
    @Test
    @Order(3)
    void aProducerGoesOnWaitingForAFrozenLeaderThatHasBeenReplaced() throws Exception {
        create("frozen", 2, 1).close();
        Map<String, Object> settings = Map.of("bootstrap.servers", session.servers, "request.timeout.ms", 100_000);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        try {
            producer.send(new ProducerRecord<>("frozen", "first")).get();

            Signal.STOP.send(kafka.pidOf(2));
            Future<RecordMetadata> append = producer.send(new ProducerRecord<>("frozen", "second"));
            await().atMost(Stock.TIMEOUT).until(() -> leaderOf("frozen") == 1);
            try (TopicWire heir = TopicWire.connect(session.servers, "frozen")) {
                heir.append("another's");
            }

            await().during(Duration.ofSeconds(3)).atMost(Stock.TIMEOUT).until(() -> !append.isDone());
        } finally {
            Signal.CONTINUE.send(kafka.pidOf(2));
            producer.close(Duration.ZERO);
        }
    }

    /** As in {@code ReusedAddressTest}. */
    @Test
    @Order(4)
    void olderClientsWriteToTheNextClusterAtTheirAddress() throws Exception {
        create("reused", 1).close();
        try (Program librdkafka = Program.librdkafka(session.servers, "acks=all");
                Program java =
                        Program.start("./run-java", "spring", "io.cleave.interop.OlderSender", session.servers)) {
            librdkafka.order("send reused before");
            assertThat(librdkafka.order("flush")).isEqualTo("before");
            assertThat(java.order("reused before")).isEqualTo("sent");

            // librdkafka fails a record if it finds the topic missing, so both sleep until the new cluster has it.
            List<Program> clients = List.of(librdkafka, java);
            clients.forEach(client -> Signal.STOP.send(client.process().pid()));
            kafka.foundAnew();
            session.close();
            session = new Session(kafka.servers(), topic -> 1, Oracle.PREFIX);
            create("reused", 1).close();
            clients.forEach(client -> Signal.CONTINUE.send(client.process().pid()));

            librdkafka.order("send reused librdkafka");
            assertThat(librdkafka.order("flush"))
                    .as(Files.readString(librdkafka.errors()))
                    .isEqualTo("librdkafka");
            assertThat(java.order("reused java")).isEqualTo("sent");
        }
        try (TopicWire wire = TopicWire.connect(session.servers, "reused")) {
            assertThat(wire.values()).containsExactly("librdkafka", "java");
        }
    }

    private TopicWire create(String topic, Integer... replicas) throws Exception {
        session.create(new NewTopic(topic, Map.of(0, List.of(replicas))));
        return TopicWire.connect(session.servers, topic);
    }

    /** It asks the first broker, since an admin client might pick the frozen one. */
    private int leaderOf(String topic) throws IOException {
        try (RawClient first = TopicWire.toAny(session.servers)) {
            var metadata = first.call(TopicWire.metadataRequest(topic), new MetadataResponseData());
            return metadata.topics().iterator().next().partitions().get(0).leaderId();
        }
    }

    /** No request tells a group's generation, but a heartbeat in its member's name passes only with the right one. */
    private Member awaitMember(String group) {
        return await(group)
                .pollDelay(Duration.ZERO)
                .atMost(Stock.TIMEOUT.multipliedBy(2))
                .ignoreExceptions()
                .until(
                        () -> {
                            var described = Objects.requireNonNull(session.admin
                                    .describeConsumerGroups(List.of(group))
                                    .all()
                                    .get()
                                    .get(group));
                            // Kafka stores a generation once it is stable, and would lose an earlier one in the move.
                            if (described.groupState() == GroupState.STABLE) {
                                try (GroupWire wire = GroupWire.connect(session.servers, group)) {
                                    for (int generation = 1; generation < 20; generation++) {
                                        Member member = new Member(
                                                described
                                                        .members()
                                                        .iterator()
                                                        .next()
                                                        .consumerId(),
                                                null,
                                                generation);
                                        if (wire.heartbeat(member) == Errors.NONE) {
                                            return member;
                                        }
                                    }
                                }
                            }
                            return Member.NONE;
                        },
                        member -> !member.equals(Member.NONE));
    }
}
