package io.cleave.lab.kafka;

import static io.cleave.lab.kafka.RawClient.onRing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import io.cleave.client.CleaveClient;
import io.cleave.common.Tags;
import io.cleave.core.format.Formats;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What well-behaved clients hide: bad input, retries, and the details of refusals and sessions. */
@Timeout(120)
class WireIT {
    private static Stock stock;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        // With the usual timeout, so that input which keeps a node from its heartbeats costs it its partitions.
        stock = new Stock(LocalCluster.start(
                folder, ClusterSpec.ofNodes(3).withStoreMembers(1).withPartitions(3)));
    }

    @AfterAll
    static void stop() {
        stock.close();
    }

    @Test
    void aMalformedFrameClosesOnlyItsOwnConnection() throws IOException {
        byte[] cutShort = RawClient.frame(append("framed"));
        ByteBuffer.wrap(cutShort).putInt(cutShort.length - 30);
        List<byte[]> frames = List.of(
                "GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII),
                new byte[] {-1, -1, -1, -1},
                new byte[] {0, 0, 0, 8, 99, 99, 0, 0, 0, 0, 0, 0},
                new byte[] {0, 0, 0, 10, 0, 1, 0, 99, 0, 0, 0, 0, 0, 0},
                new byte[] {0, 0, 0, 14, 0, 3, 0, 1, 0, 0, 0, 0, 0, 0, 127, -1, -1, -1},
                cutShort,
                RawClient.frame(onRing(-5, append("framed"))));
        try (RawClient bystander = RawClient.toOwner(stock, "framed")) {
            for (byte[] frame : frames) {
                try (RawClient vandal = RawClient.toOwner(stock, "framed")) {
                    vandal.send(frame);
                    assertThat(vandal.isClosedByNode()).isTrue();
                }
                assertThat(bystander.produce(append("framed"))).isEqualTo(Errors.NONE);
            }
            assertThat(bystander.fetch("framed").records()).hasSize(frames.size());
        }
    }

    @Test
    void aClientThatMeansAnotherNodeOrClusterIsSentAwayAndStoresNothing() throws IOException {
        List<ApiVersionsRequestData> greetings = List.of(
                new ApiVersionsRequestData().setClusterId("another"), new ApiVersionsRequestData().setNodeId(99));
        for (ApiVersionsRequestData greeting : greetings) {
            try (RawClient lost = RawClient.toOwner(stock, "misdirected")) {
                lost.send(Bytes.concat(RawClient.frame(greeting), RawClient.frame(append("misdirected"))));
                assertThat(lost.receive(new ApiVersionsResponseData()).errorCode())
                        .isEqualTo(Errors.REBOOTSTRAP_REQUIRED.code());
                assertThat(lost.isClosedByNode()).isTrue();
            }
        }
        try (RawClient client = RawClient.toOwner(stock, "misdirected")) {
            assertThat(client.produce(append("misdirected"))).isEqualTo(Errors.NONE);
            assertThat(client.fetch("misdirected").records()).hasSize(1);
        }
    }

    @Test
    void aBadAppendGetsItsErrorAndStoresNothing() throws IOException {
        MemoryRecords damaged = records(Compression.NONE, 100);
        damaged.buffer().put(100, (byte) 1);
        try (RawClient client = RawClient.toOwner(stock, "picky")) {
            assertThat(client.produce(RawClient.produceRequest("picky", damaged)))
                    .isEqualTo(Errors.CORRUPT_MESSAGE);
            assertThat(client.produce(RawClient.produceRequest("picky", records(Compression.NONE, 2 << 20))))
                    .isEqualTo(Errors.MESSAGE_TOO_LARGE);
            assertThat(client.produce(RawClient.produceRequest(
                            "picky", records(Compression.zstd().build(), 64 << 20))))
                    .isEqualTo(Errors.MESSAGE_TOO_LARGE);
            assertThat(client.produce(append("with space"))).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
            assertThat(client.produce(append("x".repeat(250)))).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
            assertThat(client.produce(append("picky").setAcks((short) 2))).isEqualTo(Errors.INVALID_REQUIRED_ACKS);
            assertThat(client.produce(onRing(Long.MAX_VALUE, append("picky"))))
                    .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);

            assertThat(client.produce(append("picky"))).isEqualTo(Errors.NONE);
            assertThat(client.fetch("picky").records()).hasSize(1);
        }
    }

    /** Kafka's own classes would take hours over these. */
    @Test
    void namesWithTheSameJavaHashCodeAreAnswered() throws IOException {
        List<String> names = IntStream.range(1 << 14, 1 << 15)
                .mapToObj(i -> Integer.toBinaryString(i).replace("0", "Aa").replace("1", "BB"))
                .toList();
        MetadataRequestData metadata = new MetadataRequestData().setAllowAutoTopicCreation(false);
        ProduceRequestData produce = new ProduceRequestData().setAcks((short) -1);
        for (String name : names) {
            metadata.topics().add(new MetadataRequestData.MetadataRequestTopic().setName(name));
            var topic = new ProduceRequestData.TopicProduceData()
                    .setName(UUID.randomUUID().toString());
            topic.partitionData().add(new ProduceRequestData.PartitionProduceData());
            produce.topicData().add(topic);
        }
        // Renamed once they are in, or this test would be the one to take hours.
        produce.topicData().forEach(topic -> topic.setName(names.get(0)));
        try (RawClient client = RawClient.toOwner(stock, "any")) {
            for (ApiMessage request : List.of(metadata, produce)) {
                client.send(RawClient.frame(request));
                assertThat(client.receiveFrame().remaining())
                        .isGreaterThan(names.size() * names.get(0).length());
            }
        }
    }

    @Test
    void connectionsThatStallAreDroppedWhenOthersNeedTheirMemory() throws Exception {
        byte[] neverFinished = ByteBuffer.allocate(64 << 10).putInt(8 << 20).array();
        List<RawClient> stalled = new ArrayList<>();
        try (RawClient honest = RawClient.toOwner(stock, "crowded")) {
            for (int i = 0; i < 10; i++) {
                stalled.add(RawClient.toOwner(stock, "crowded"));
                stalled.get(i).send(neverFinished);
            }
            for (int i = 0; i < 20; i++) {
                assertThat(honest.produce(append("crowded"))).isEqualTo(Errors.NONE);
            }
            assertThat(honest.produce(RawClient.produceRequest("crowded", records(Compression.NONE, 1_000_000))))
                    .isEqualTo(Errors.NONE);
            // Some went to make room for that append, and the rest go when their time is up.
            for (RawClient client : stalled) {
                assertThat(client.isClosedByNode()).isTrue();
            }
        } finally {
            for (RawClient client : stalled) {
                client.close();
            }
        }
    }

    @Test
    void aRequestForAllTopicsGetsThemAllWhileOthersCarryOn() throws IOException {
        try (CleaveClient client = CleaveClient.connect(stock.cluster().bootstrapServers());
                RawClient asker = RawClient.toOwner(stock, "busy");
                RawClient bystander = RawClient.toOwner(stock, "busy")) {
            IntStream.range(0, 30_000)
                    .mapToObj(i -> client.append("many/" + i, new byte[1]))
                    .toList()
                    .forEach(CompletableFuture::join);

            asker.send(RawClient.frame(new MetadataRequestData().setTopics(null)));
            assertThat(bystander.produce(append("busy"))).isEqualTo(Errors.NONE);

            assertThat(asker.receive(new MetadataResponseData()).topics())
                    .allMatch(topic -> topic.partitions().size() == 1)
                    .filteredOn(topic -> topic.name().startsWith("many/"))
                    .hasSize(30_000);
        }
    }

    @Test
    void aRequestThatNamesTwoMillionTopicsClosesOnlyItsOwnConnection() throws IOException {
        int topics = 2_000_000;
        ByteBuffer frame = ByteBuffer.allocate(18 + 3 * topics);
        frame.putInt(frame.capacity() - Integer.BYTES)
                .putShort(ApiKeys.METADATA.id)
                .putShort((short) 1)
                .putInt(0)
                .putShort((short) 0)
                .putInt(topics);
        while (frame.hasRemaining()) {
            frame.putShort((short) 1).put((byte) 't');
        }
        try (RawClient vandal = RawClient.toOwner(stock, "busy");
                RawClient bystander = RawClient.toOwner(stock, "busy")) {
            vandal.send(frame.array());

            assertThat(vandal.isClosedByNode()).isTrue();
            assertThat(bystander.produce(append("busy"))).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void aRetryIsStoredOnceEvenByANewOwnerAndTheOldOneSaysWhereToGo() throws IOException {
        try (RawClient before = RawClient.toOwner(stock, "retried")) {
            before.call(
                    new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java"),
                    new ApiVersionsResponseData());
            assertThat(before.produce(numbered(1))).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
            assertThat(before.produce(numbered(1))).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
            assertThat(before.produce(numbered(0))).isEqualTo(Errors.NONE);
            Ring old = Ring.UNKNOWN.apply(
                    ringUpdate(before.call(onRing(0, new MetadataRequestData()), new MetadataResponseData())));
            stock.move("retried");
            int owner = stock.ownerOf("retried");

            // For up to 5 s it passes the retries on.
            ProduceResponseData toStock = await().atMost(Stock.TIMEOUT)
                    .until(
                            () -> before.call(numbered(0), new ProduceResponseData()),
                            answer -> RawClient.onlyAnswer(answer).errorCode() != Errors.NONE.code());
            assertThat(RawClient.onlyAnswer(toStock).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
            assertThat(RawClient.onlyAnswer(toStock).currentLeader().leaderId()).isEqualTo(owner);
            Ring fresh =
                    old.apply(ringUpdate(before.call(onRing(old.version(), numbered(0)), new ProduceResponseData())));
            assertThat(fresh.routeOf(TopicNames.hash("retried")).node()).isEqualTo(owner);
        }
        try (RawClient after = RawClient.toOwner(stock, "retried")) {
            assertThat(after.produce(numbered(0))).isEqualTo(Errors.NONE);
            assertThat(after.fetch("retried").records()).hasSize(1);
        }
    }

    @Test
    void aRefusedFetchNamesTheNewOwner() throws IOException {
        try (RawClient client = RawClient.toOwner(stock, "followed")) {
            client.call(
                    new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java"),
                    new ApiVersionsResponseData());
            assertThat(client.produce(append("followed"))).isEqualTo(Errors.NONE);
            var question = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName("followed")));
            var topic = client.call(question, new MetadataResponseData(), 12)
                    .topics()
                    .iterator()
                    .next();
            stock.move("followed");
            int owner = stock.ownerOf("followed");

            var fetch = RawClient.fetchRequest(List.of(""), 0);
            fetch.topics().get(0).setTopicId(topic.topicId());
            FetchResponseData refusal = client.call(fetch, new FetchResponseData(), 16);
            var leader = refusal.responses().get(0).partitions().get(0).currentLeader();
            assertThat(leader.leaderId()).isEqualTo(owner);
            assertThat(leader.leaderEpoch())
                    .isGreaterThan(topic.partitions().get(0).leaderEpoch());
            assertThat(refusal.nodeEndpoints().find(owner).port())
                    .isEqualTo(client.call(question, new MetadataResponseData(), 12)
                            .brokers()
                            .find(owner)
                            .port());
        }
    }

    /** Its consumer sends that node no other fetch meanwhile. */
    @Test
    void aJavaFetchThatWaitsEndsWhenAnotherRangeComesToItsNode() throws IOException {
        try (RawClient writer = RawClient.toOwner(stock, "awaited")) {
            writer.call(
                    new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java"),
                    new ApiVersionsResponseData());
            assertThat(writer.produce(append("awaited"))).isEqualTo(Errors.NONE);
            int node = stock.ownerOf("awaited");
            String coming = stock.oneNameInEachRoutingPartition().stream()
                    .filter(name -> stock.ownerOf(name) != node)
                    .findFirst()
                    .orElseThrow();
            int former = stock.ownerOf(coming);
            Duration asked = Duration.ofSeconds(20);
            long sentAt = System.nanoTime();
            writer.send(RawClient.frame(
                    RawClient.fetchRequest(List.of("awaited"), 1).setMinBytes(1).setMaxWaitMs((int) asked.toMillis())));

            stock.moveTo(coming, node);
            var answer = writer.receive(new FetchResponseData())
                    .responses()
                    .get(0)
                    .partitions()
                    .get(0);
            assertThat(Duration.ofNanos(System.nanoTime() - sentAt)).isLessThan(asked);
            assertThat(answer.errorCode()).isZero();
            assertThat(answer.highWatermark()).isOne();
            stock.moveTo(coming, former);
        }
    }

    @Test
    void onlyAQuestionForTheRingAloneGoesWithoutBrokers() throws IOException {
        try (RawClient client = RawClient.toOwner(stock, "asked")) {
            MetadataResponseData toStock = client.call(new MetadataRequestData(), new MetadataResponseData());
            MetadataResponseData toOurs = client.call(onRing(0, new MetadataRequestData()), new MetadataResponseData());

            assertThat(toStock.brokers()).isNotEmpty();
            assertThat(toOurs.brokers()).isEmpty();
            assertThat(ringUpdate(toOurs).endpoints()).isNotEmpty();
        }
    }

    @Test
    void aSessionReportsOnlyWhatChangedAndWhatLeft() throws IOException {
        List<String> topics = stock.topicsBeside("tailed", "tailed-", 3000);
        try (RawClient reader = RawClient.toOwner(stock, "tailed");
                RawClient writer = RawClient.toOwner(stock, "tailed")) {
            FetchResponseData full =
                    reader.call(RawClient.fetchRequest(topics, 0).setSessionEpoch(0), new FetchResponseData());
            assertThat(full.responses()).hasSize(topics.size());
            int session = full.sessionId();

            reader.send(RawClient.frame(longPoll(session, 1, List.of())));
            writer.produce(append(topics.get(7)));
            assertThat(reader.receive(new FetchResponseData()).responses())
                    .extracting(FetchableTopicResponse::topic)
                    .containsExactly(topics.get(7));

            reader.send(RawClient.frame(longPoll(session, 2, List.of(topics.get(7)))));
            stock.move("tailed");
            assertThat(reader.receive(new FetchResponseData()).responses())
                    .isNotEmpty()
                    .extracting(
                            topic -> Errors.forCode(topic.partitions().get(0).errorCode()))
                    .containsOnly(Errors.NOT_LEADER_OR_FOLLOWER);

            assertThat(reader.call(longPoll(session, 9, List.of()), new FetchResponseData())
                            .errorCode())
                    .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
            assertThat(reader.call(longPoll(session, 3, List.of()), new FetchResponseData())
                            .errorCode())
                    .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
        }
    }

    private static FetchRequestData longPoll(int session, int epoch, List<String> advanced) {
        return RawClient.fetchRequest(advanced, 1)
                .setSessionId(session)
                .setSessionEpoch(epoch)
                .setMinBytes(1)
                .setMaxWaitMs(Integer.MAX_VALUE);
    }

    private static ProduceRequestData append(String topic) {
        return RawClient.produceRequest(topic, records(Compression.NONE, 100));
    }

    private static ProduceRequestData numbered(int sequence) {
        return RawClient.produceRequest(
                "retried",
                MemoryRecords.withIdempotentRecords(
                        Compression.NONE, 7, (short) 0, sequence, new SimpleRecord(new byte[1])));
    }

    private static MemoryRecords records(Compression codec, int bytes) {
        return MemoryRecords.withRecords(codec, new SimpleRecord(new byte[bytes]));
    }

    private static RingUpdate ringUpdate(ApiMessage response) {
        assertThat(response.unknownTaggedFields())
                .extracting(RawTaggedField::tag)
                .containsExactly(Tags.RING_UPDATE);
        return Formats.RING_UPDATE.decode(response.unknownTaggedFields().get(0).data());
    }
}
