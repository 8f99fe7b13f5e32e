package io.cleave.server.kafka.api;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Readable;

/** Kafka's own class for this keeps the topics in a hash table, which has the fault that {@link Unkeyed} describes. */
record ProduceRequest(short acks, List<TopicProduceData> topics) {
    private static final short FIRST_FLEXIBLE_VERSION = 9;

    static ProduceRequest parse(Request request) {
        Readable in = request.body();
        boolean flexible = request.version() >= FIRST_FLEXIBLE_VERSION;
        int transactionalIdBytes = flexible ? in.readUnsignedVarint() - 1 : in.readShort();
        in.readByteBuffer(Math.max(0, transactionalIdBytes));
        short acks = in.readShort();
        // The timeout: the node bounds its own waits.
        in.readInt();
        int count = flexible ? in.readUnsignedVarint() - 1 : in.readInt();
        if (count < 0 || count > in.remaining()) {
            throw new MalformedException("a request can't hold " + count + " topics");
        }
        List<TopicProduceData> topics = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            topics.add(new TopicProduceData(in, request.version()));
        }
        for (int tags = flexible ? in.readUnsignedVarint() : 0; tags > 0; tags--) {
            request.noteTags(in.readUnknownTaggedField(null, in.readUnsignedVarint(), in.readUnsignedVarint()));
        }
        return new ProduceRequest(acks, topics);
    }
}
