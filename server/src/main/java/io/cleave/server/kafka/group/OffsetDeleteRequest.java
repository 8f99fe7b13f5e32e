package io.cleave.server.kafka.group;

import io.cleave.core.group.OffsetKey;
import io.cleave.server.kafka.common.Entries;
import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.Struct;

/** @param keys without repeats */
public record OffsetDeleteRequest(String groupId, List<OffsetKey> keys) {
    public static OffsetDeleteRequest parse(KafkaRequest request) {
        Struct asked = SchemaReader.read(request, OffsetDeleteRequestData.SCHEMAS);
        Entries.boundOverlongNames(
                SchemaReader.structs(asked, "topics"),
                topic -> topic.getString("name"),
                topic -> SchemaReader.structs(topic, "partitions"));
        return new OffsetDeleteRequest(
                asked.getString("group_id"),
                SchemaReader.structs(asked, "topics").stream()
                        .flatMap(topic -> SchemaReader.structs(topic, "partitions").stream()
                                .map(each -> new OffsetKey(topic.getString("name"), each.getInt("partition_index"))))
                        .distinct()
                        .toList());
    }

    OffsetDeleteResponseData response(Function<OffsetKey, Errors> outcomes) {
        Map<String, OffsetDeleteResponseTopic> topics = new HashMap<>();
        OffsetDeleteResponseData response = new OffsetDeleteResponseData();
        for (OffsetKey key : keys) {
            OffsetDeleteResponseTopic topic = topics.get(key.topic());
            if (topic == null) {
                topic = Unkeyed.deletedOffsets(topics.size()).setName(key.topic());
                topics.put(key.topic(), topic);
                response.topics().add(topic);
            }
            topic.partitions()
                    .add(Unkeyed.deletedOffset(topic.partitions().size())
                            .setPartitionIndex(key.partition())
                            .setErrorCode(outcomes.apply(key).code()));
        }
        return response;
    }
}
