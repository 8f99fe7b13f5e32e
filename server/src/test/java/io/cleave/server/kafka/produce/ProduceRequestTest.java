package io.cleave.server.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.Tags;
import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.common.TopicIds;
import io.cleave.server.kafka.wire.BoundedReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

/** Kafka's own parser is the reference. */
class ProduceRequestTest {
    private final Random random = new Random(1);

    @Test
    void everyVersionIsReadAsKafkaReadsItAndSoIsEveryDamagedRequest() {
        int refused = 0;
        for (short version : ApiKeys.PRODUCE.allVersions()) {
            for (int round = 0; round < 3000; round++) {
                byte[] bytes = MessageUtil.toByteBufferAccessor(someRequest(version), version)
                        .buffer()
                        .array();
                if (round % 3 > 0) {
                    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(-2, round % 3 == 1 ? 4 : 254);
                }

                Optional<List<Object>> expected = unlessRefused(() -> byKafka(bytes, version));

                assertThat(unlessRefused(() -> byCleave(bytes, version)))
                        .as("version %d, round %d", version, round)
                        .isEqualTo(expected);
                assertThat(expected.isPresent() || round % 3 > 0).isTrue();
                refused += expected.isEmpty() ? 1 : 0;
            }
        }
        assertThat(refused).isGreaterThan(1000);
    }

    private static List<Object> byCleave(byte[] bytes, short version) {
        ProduceRequest request = ProduceRequest.read(new BoundedReader(ByteBuffer.wrap(bytes)), version);
        return List.of(request.acks(), request.timeoutMs(), request.parts(), request.tags());
    }

    private static List<Object> byKafka(byte[] bytes, short version) {
        ProduceRequestData request = new ProduceRequestData(new BoundedReader(ByteBuffer.wrap(bytes)), version);
        List<ProduceRequest.Part> parts = new ArrayList<>();
        for (TopicProduceData topic : request.topicData()) {
            if (version >= ProduceRequest.FIRST_VERSION_WITH_IDS
                    && topic.topicId().equals(Uuid.ZERO_UUID)) {
                throw new IllegalArgumentException("no id");
            }
            PartitionRef tagged =
                    topic.name().isEmpty() ? TopicIds.firstPartitionIn(topic.unknownTaggedFields()) : null;
            PartitionRef first =
                    Objects.requireNonNullElse(tagged, TopicIds.partition(topic.name(), topic.topicId(), 0));
            int heads = topic.partitionData().size();
            for (PartitionProduceData partition : topic.partitionData()) {
                ByteBuffer batch = partition.records() instanceof MemoryRecords records
                        ? records.buffer()
                        : ByteBuffer.allocate(0);
                parts.add(new ProduceRequest.Part(
                        first.sibling(partition.index()),
                        topic.topicId(),
                        heads,
                        batch,
                        partition.unknownTaggedFields()));
                heads = 0;
            }
        }
        return List.of(request.acks(), request.timeoutMs(), parts, request.unknownTaggedFields());
    }

    private static <T> Optional<T> unlessRefused(Supplier<T> parse) {
        try {
            return Optional.of(parse.get());
        } catch (RuntimeException refused) {
            return Optional.empty();
        }
    }

    private ProduceRequestData someRequest(short version) {
        boolean hasTags = version >= ProduceRequest.FIRST_FLEXIBLE_VERSION;
        ProduceRequestData request = new ProduceRequestData()
                .setTransactionalId(random.nextBoolean() ? null : "id")
                .setAcks((short) random.nextInt(-1, 2))
                .setTimeoutMs(random.nextInt());
        for (int topics = random.nextInt(4); topics > 0; topics--) {
            TopicProduceData topic = new TopicProduceData()
                    .setName(random.nextInt(4) == 0 ? "" : "té" + topics)
                    .setTopicId(new Uuid(random.nextLong(), topics));
            for (int index = random.nextInt(4); index > 0; index--) {
                PartitionProduceData partition = new PartitionProduceData()
                        .setIndex(index)
                        .setRecords(
                                random.nextInt(8) == 0
                                        ? null
                                        : MemoryRecords.readableRecords(ByteBuffer.wrap(someBytes(random.nextInt(9)))));
                maybeTag(hasTags, partition.unknownTaggedFields(), Tags.PRODUCER_KIND, 1);
                topic.partitionData().add(partition);
            }
            maybeTag(hasTags, topic.unknownTaggedFields(), Tags.TOPIC_ID, 16);
            request.topicData().add(topic);
        }
        maybeTag(hasTags, request.unknownTaggedFields(), Tags.RING_VERSION, 8);
        return request;
    }

    private void maybeTag(boolean hasTags, List<RawTaggedField> tags, int tag, int bytes) {
        if (hasTags && random.nextInt(4) == 0) {
            tags.add(new RawTaggedField(5, someBytes(3)));
        }
        if (hasTags && random.nextBoolean()) {
            tags.add(new RawTaggedField(tag, someBytes(bytes)));
        }
    }

    private byte[] someBytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }
}
