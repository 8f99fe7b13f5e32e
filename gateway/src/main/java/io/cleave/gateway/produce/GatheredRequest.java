package io.cleave.gateway.produce;

import io.cleave.client.internal.transport.Transport;
import io.cleave.common.CustomRequest;
import io.cleave.common.Tags;
import io.cleave.core.ring.PartitionRef;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.server.kafka.common.TopicIds;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.produce.TransactionTags;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceDataCollection;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Many clients' batches for one owner. It has an entry for each queue, so a topic may appear more than once. */
final class GatheredRequest extends ProduceRequestData implements CustomRequest {
    private static final short VERSION = 12;
    private static final short ALL_ACKS = -1;
    private static final int MAX_QUEUES = 1024;
    private static final int FULL_BYTES = 1 << 20;

    /** What a batch adds beyond its bytes, roughly. It bounds the number of empty ones. */
    private static final int OVERHEAD_BYTES = 32;

    final Transport transport;
    final int node;
    final long ringVersion;
    final List<PartitionQueue> queues = new ArrayList<>();
    private int bytes;

    GatheredRequest(Transport transport, int node, int queuesWaiting, boolean isForCarriers) {
        this.transport = transport;
        this.node = node;
        ringVersion = transport.ring().version();
        setAcks(ALL_ACKS).setTopicData(new TopicProduceDataCollection(Math.min(queuesWaiting, MAX_QUEUES) + 1));
        unknownTaggedFields().add(new RawTaggedField(Tags.FOR_STOCK_PRODUCERS, new byte[isForCarriers ? 0 : 1]));
    }

    boolean hasRoomFor(PartitionQueue queue) {
        return queues.isEmpty()
                || (queues.size() < MAX_QUEUES && bytes < FULL_BYTES && !queue.goesAlone && !queues.get(0).goesAlone);
    }

    /** Begins an attempt at the queue's oldest batches, or lets the next ones join the attempt under way. */
    void add(PartitionQueue queue) {
        List<PartitionProduceData> carried = new ArrayList<>(Math.min(queue.batches.size(), MAX_QUEUES));
        while (queue.carried < queue.batches.size() && (queue.attempt == null || queue.mayJoinAttempt(queue.carried))) {
            Batch batch = queue.batches.get(queue.carried++);
            batch.request = this;
            var entry = new PartitionProduceData()
                    .setIndex(batch.partition.index())
                    .setRecords(MemoryRecords.readableRecords(batch.records));
            carried.add(TransactionTags.tag(batch.production.kind.tag(entry), batch.production.transaction));
            bytes += batch.records.remaining() + OVERHEAD_BYTES;
            if (bytes >= FULL_BYTES || queue.goesAlone || batch.production.isImpatient) {
                break;
            }
        }
        queue.attempt = this;
        PartitionRef partition = queue.key.partition();
        TopicProduceData topic =
                Unkeyed.toProduce(queues.size()).setName(partition.topic()).setPartitionData(carried);
        if (!partition.hasName()) {
            topic.unknownTaggedFields().add(TopicIds.tagOf(partition.topicId()));
        }
        topicData().add(topic);
        queues.add(queue);
    }

    /** Once it has been sent, it mustn't keep the clients' requests in memory after they have been given up. */
    void dropRecords() {
        setTopicData(new TopicProduceDataCollection(0));
    }

    @Override
    public short version() {
        return VERSION;
    }

    @Override
    public ApiMessage newResponse() {
        return new Response();
    }

    /** Keeps the topics in a list, in the order asked. Kafka's own hash table is very slow with repeated names. */
    static final class Response extends RawMessage implements CustomRequest.Throttled {
        final List<TopicProduceResponse> topics = new ArrayList<>();
        private final List<RawTaggedField> tagged = new ArrayList<>(1);
        private int throttleTimeMs;

        Response() {
            super(ApiKeys.PRODUCE.id, VERSION, ByteBuffer.allocate(0));
        }

        @Override
        public List<RawTaggedField> unknownTaggedFields() {
            return tagged;
        }

        @Override
        public int throttleTimeMs() {
            return throttleTimeMs;
        }

        @Override
        public void read(Readable in, short version) {
            for (int left = in.readUnsignedVarint() - 1; left > 0; left--) {
                topics.add(new TopicProduceResponse(in, version));
            }
            throttleTimeMs = in.readInt();
            for (int tags = in.readUnsignedVarint(); tags > 0; tags--) {
                in.readUnknownTaggedField(tagged, in.readUnsignedVarint(), in.readUnsignedVarint());
            }
        }
    }
}
