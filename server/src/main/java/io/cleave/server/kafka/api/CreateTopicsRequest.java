package io.cleave.server.kafka.api;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.wire.Request;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.protocol.types.Struct;

/** Read by its schema, since Kafka's own class for it has the fault that {@link Unkeyed} describes. */
record CreateTopicsRequest(List<NewTopic> topics, int timeoutMs, boolean validateOnly) {
    /** A schema makes objects of many times the size of what it reads. */
    private static final int MAX_BYTES = 1 << 20;

    record NewTopic(String name, int partitions, short copies, boolean hasAssignments, boolean hasSettings) {}

    static CreateTopicsRequest parse(Request request) {
        ByteBuffer body = request.body().buffer();
        if (body.remaining() > MAX_BYTES) {
            throw new MalformedException("a request to create topics may have " + MAX_BYTES + " bytes at most");
        }
        Struct asked = CreateTopicsRequestData.SCHEMAS[request.version()].read(body);
        List<NewTopic> topics = Arrays.stream((Object[]) asked.get("topics"))
                .map(Struct.class::cast)
                .map(topic -> new NewTopic(
                        (String) topic.get("name"),
                        (Integer) topic.get("num_partitions"),
                        (Short) topic.get("replication_factor"),
                        ((Object[]) topic.get("assignments")).length > 0,
                        ((Object[]) topic.get("configs")).length > 0))
                .toList();
        return new CreateTopicsRequest(topics, (Integer) asked.get("timeout_ms"), (Boolean) asked.get("validate_only"));
    }
}
