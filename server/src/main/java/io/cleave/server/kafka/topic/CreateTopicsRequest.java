package io.cleave.server.kafka.topic;

import io.cleave.server.kafka.common.ConfigMessages;
import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.protocol.types.Struct;

/** Read by its schema, since Kafka's own class for it has the fault that {@link Unkeyed} describes. */
record CreateTopicsRequest(List<NewTopic> topics, int timeoutMs, boolean validateOnly) {

    record NewTopic(
            String name, int partitions, short copies, boolean hasAssignments, List<ConfigMessages.Entry> settings) {}

    static CreateTopicsRequest parse(KafkaRequest request) {
        Struct asked = SchemaReader.read(request, CreateTopicsRequestData.SCHEMAS);
        if (asked.hasField("_tagged_fields") && asked.get("_tagged_fields") instanceof Map<?, ?> tags) {
            request.tags()
                    .note(tags.values().stream().map(RawTaggedField.class::cast).toList());
        }
        List<NewTopic> topics = SchemaReader.structs(asked, "topics").stream()
                .map(topic -> new NewTopic(
                        (String) topic.get("name"),
                        (Integer) topic.get("num_partitions"),
                        (Short) topic.get("replication_factor"),
                        ((Object[]) topic.get("assignments")).length > 0,
                        ConfigMessages.entriesOf(topic)))
                .toList();
        return new CreateTopicsRequest(topics, (Integer) asked.get("timeout_ms"), (Boolean) asked.get("validate_only"));
    }
}
