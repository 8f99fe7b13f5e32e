package io.cleave.server.kafka.order;

import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;

/** The topics that an admin's request asks to change, for {@link IdleAdmins}. */
final class ChangedTopics {
    private ChangedTopics() {}

    static boolean overtakesOlderConnections(Api api) {
        return api == Api.ALTER_CONFIGS || api == Api.INCREMENTAL_ALTER_CONFIGS || api == Api.DELETE_TOPICS;
    }

    /** As hashes of their names. */
    static LongList of(KafkaRequest request) {
        Stream<String> names = switch (request.api()) {
            case CREATE_TOPICS -> names(request, CreateTopicsRequestData.SCHEMAS, "topics", "name");
            case CREATE_PARTITIONS -> names(request, CreatePartitionsRequestData.SCHEMAS, "topics", "name");
            case ALTER_CONFIGS -> names(request, AlterConfigsRequestData.SCHEMAS, "resources", "resource_name");
            case INCREMENTAL_ALTER_CONFIGS ->
                names(request, IncrementalAlterConfigsRequestData.SCHEMAS, "resources", "resource_name");
            case DELETE_RECORDS ->
                request.parse(new DeleteRecordsRequestData()).topics().stream().map(topic -> topic.name());
            case DELETE_TOPICS -> {
                DeleteTopicsRequestData asked = request.parse(new DeleteTopicsRequestData());
                yield Stream.concat(
                        asked.topicNames().stream(), asked.topics().stream().map(topic -> topic.name()));
            }
            default -> Stream.empty();
        };
        return LongArrayList.toList(names.mapToLong(Sender::hash));
    }

    private static Stream<String> names(KafkaRequest request, Schema[] schemas, String list, String name) {
        Struct asked = SchemaReader.read(request, schemas);
        return (Boolean) asked.get("validate_only")
                ? Stream.empty()
                : SchemaReader.structs(asked, list).stream().map(each -> each.getString(name));
    }
}
