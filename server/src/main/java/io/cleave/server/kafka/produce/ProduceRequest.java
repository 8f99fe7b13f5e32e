package io.cleave.server.kafka.produce;

import io.cleave.common.RelayTags;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Kafka's own class for this keeps the topics in a hash table, which has the fault that {@link Unkeyed} describes. */
public record ProduceRequest(
        short acks,
        int timeoutMs,
        List<TopicProduceData> topics,
        Relayed.@Nullable Ticket relayTicket,
        @Nullable ProducerTransaction transaction) {
    static final short FIRST_FLEXIBLE_VERSION = 9;

    static final short FIRST_VERSION_WITH_IDS = 13;

    /** KIP-890. */
    private static final short FIRST_VERSION_THAT_ADDS_PARTITIONS = 12;

    /** No sound batch is smaller, so the memory for requests bounds the entries of an honest producer, and none is refused. */
    private static final int SMALLEST_ENTRY_BYTES = 64;

    public static ProduceRequest parse(KafkaRequest request) {
        Readable in = request.body();
        boolean flexible = request.version() >= FIRST_FLEXIBLE_VERSION;
        int transactionalIdBytes = flexible ? in.readUnsignedVarint() - 1 : in.readShort();
        ProducerTransaction transaction = transactionalIdBytes <= 0
                ? null
                : transactionOf(
                        Utils.utf8(in.readByteBuffer(transactionalIdBytes)),
                        request.version() >= FIRST_VERSION_THAT_ADDS_PARTITIONS);
        short acks = in.readShort();
        int timeoutMs = in.readInt();
        int count = flexible ? in.readUnsignedVarint() - 1 : in.readInt();
        if (count < 0 || count > in.remaining()) {
            throw new MalformedException("a request can't hold " + count + " topics");
        }
        List<TopicProduceData> topics = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            topics.add(new TopicProduceData(in, request.version()));
        }
        long entries = 0;
        for (TopicProduceData topic : topics) {
            if (request.version() >= FIRST_VERSION_WITH_IDS && topic.topicId().equals(Uuid.ZERO_UUID)) {
                // Java's producer sends this once it has a partition's leader but not its topic's id. It can match no
                // answer to the request, and would leave its batches open. A lost connection makes it ask for the id.
                throw new MalformedException("it has a batch for a topic whose id its client doesn't know");
            }
            entries += Math.max(1, topic.partitionData().size());
        }
        request.memory()
                .holdEntries(entries - Math.min(request.size(), Limits.MAX_REQUEST_BYTES) / SMALLEST_ENTRY_BYTES);
        List<RawTaggedField> fields = new ArrayList<>(2);
        for (int tags = flexible ? in.readUnsignedVarint() : 0; tags > 0; tags--) {
            in.readUnknownTaggedField(fields, in.readUnsignedVarint(), in.readUnsignedVarint());
        }
        request.tags().note(fields);
        return new ProduceRequest(acks, timeoutMs, topics, RelayTags.ticketIn(fields), transaction);
    }

    static @Nullable ProducerTransaction transactionOf(String id, boolean adds) {
        return TransactionalIds.isLegal(id) ? new ProducerTransaction(id, adds) : null;
    }
}
