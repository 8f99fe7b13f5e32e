package io.cleave.server.kafka.produce;

import io.cleave.common.RelayTags;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.server.kafka.common.TopicIds;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A Produce request of any version, as a flat list of batches that stay in its frame. Nodes and gateways parse it only here. Kafka's own
 * class makes a dozen objects for each batch, and keeps the topics in a hash table, which has the fault that {@code Unkeyed} describes.
 */
public record ProduceRequest(
        short acks,
        int timeoutMs,
        List<Part> parts,
        List<RawTaggedField> tags,
        Relayed.@Nullable Ticket relayTicket,
        @Nullable ProducerTransaction transaction) {
    static final short FIRST_FLEXIBLE_VERSION = 9;
    static final short FIRST_VERSION_WITH_IDS = 13;

    /** KIP-890. */
    private static final short FIRST_VERSION_THAT_ADDS_PARTITIONS = 12;

    /** No sound batch is smaller, so the memory for requests bounds the entries of an honest producer, and none is refused. */
    private static final int SMALLEST_ENTRY_BYTES = 64;

    private static final ByteBuffer NO_RECORDS = ByteBuffer.allocate(0);

    /**
     * One partition's batch. A topic that names no partition is left out, as Kafka leaves it out of its answer.
     *
     * @param topicId as the request has it, which is zero before version 13
     * @param partsOfTopic for the first part under a topic's heading, how many that has. For the others it is 0.
     */
    public record Part(
            PartitionRef partition, Uuid topicId, int partsOfTopic, ByteBuffer batch, List<RawTaggedField> tags) {}

    public static ProduceRequest parse(KafkaRequest request) {
        int paidEntries = Math.min(request.size(), Limits.MAX_REQUEST_BYTES) / SMALLEST_ENTRY_BYTES;
        ProduceRequest asked = read(request.body(), request.version());
        if (asked.parts.size() > paidEntries) {
            request.memory().holdEntries(asked.parts.size() - paidEntries);
        }
        request.tags().note(asked.tags);
        return asked;
    }

    public static ProduceRequest read(Readable in, short version) {
        int idBytes = readStringLength(in, version);
        ProducerTransaction transaction = idBytes <= 0
                ? null
                : transactionOf(Utils.utf8(in.readByteBuffer(idBytes)), version >= FIRST_VERSION_THAT_ADDS_PARTITIONS);
        short acks = in.readShort();
        int timeoutMs = in.readInt();
        int topics = readCount(in, version, "topics");
        List<Part> parts = new ArrayList<>(Math.min(topics, in.remaining() / SMALLEST_ENTRY_BYTES));
        for (int i = 0; i < topics; i++) {
            readTopic(in, version, parts);
        }
        List<RawTaggedField> tags = readTags(in, version);
        return new ProduceRequest(acks, timeoutMs, parts, tags, RelayTags.ticketIn(tags), transaction);
    }

    private static void readTopic(Readable in, short version, List<Part> parts) {
        String name = version >= FIRST_VERSION_WITH_IDS ? "" : readName(in, version);
        Uuid id = version >= FIRST_VERSION_WITH_IDS ? readId(in) : Uuid.ZERO_UUID;
        int count = readCount(in, version, "partitions");
        if (count == 0) {
            readTags(in, version);
            return;
        }
        PartitionRef first = TopicIds.partition(name, id, 0);
        for (int i = 0; i < count; i++) {
            PartitionRef partition = first.sibling(in.readInt());
            int bytes = version >= FIRST_FLEXIBLE_VERSION ? in.readUnsignedVarint() - 1 : in.readInt();
            ByteBuffer batch = bytes < 0 ? NO_RECORDS : in.readByteBuffer(bytes);
            parts.add(new Part(partition, id, i == 0 ? count : 0, batch, readTags(in, version)));
        }
        List<RawTaggedField> tags = readTags(in, version);
        PartitionRef tagged = name.isEmpty() ? TopicIds.firstPartitionIn(tags) : null;
        for (int at = parts.size() - count; tagged != null && at < parts.size(); at++) {
            Part part = parts.get(at);
            parts.set(
                    at, new Part(tagged.sibling(part.partition.index()), id, part.partsOfTopic, part.batch, part.tags));
        }
    }

    private static String readName(Readable in, short version) {
        int bytes = readStringLength(in, version);
        if (bytes < 0 || bytes > Short.MAX_VALUE) {
            throw new MalformedException("a topic's name can't have " + bytes + " bytes");
        }
        return in.readString(bytes);
    }

    private static Uuid readId(Readable in) {
        Uuid id = in.readUuid();
        if (id.equals(Uuid.ZERO_UUID)) {
            // Java's producer sends this once it has a partition's leader but not its topic's id. It can match no
            // answer to the request, and would leave its batches open. A lost connection makes it ask for the id.
            throw new MalformedException("it has a batch for a topic whose id its client doesn't know");
        }
        return id;
    }

    private static int readStringLength(Readable in, short version) {
        return version >= FIRST_FLEXIBLE_VERSION ? in.readUnsignedVarint() - 1 : in.readShort();
    }

    private static int readCount(Readable in, short version, String things) {
        int count = version >= FIRST_FLEXIBLE_VERSION ? in.readUnsignedVarint() - 1 : in.readInt();
        if (count < 0 || count > in.remaining()) {
            throw new MalformedException("a request can't hold " + count + " " + things);
        }
        return count;
    }

    private static List<RawTaggedField> readTags(Readable in, short version) {
        List<RawTaggedField> kept = null;
        for (int left = version >= FIRST_FLEXIBLE_VERSION ? in.readUnsignedVarint() : 0; left > 0; left--) {
            kept = in.readUnknownTaggedField(kept, in.readUnsignedVarint(), in.readUnsignedVarint());
        }
        return kept == null ? List.of() : kept;
    }

    static @Nullable ProducerTransaction transactionOf(String id, boolean adds) {
        return TransactionalIds.isLegal(id) ? new ProducerTransaction(id, adds) : null;
    }
}
