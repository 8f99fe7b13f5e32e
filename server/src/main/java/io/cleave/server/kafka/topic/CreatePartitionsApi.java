package io.cleave.server.kafka.topic;

import io.cleave.core.access.Permission;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.Requester;
import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.topic.TopicCreator.Change;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.Struct;

/** Adds partitions to topics. Any node does. */
public record CreatePartitionsApi(TopicCreator creator) {
    public void handle(KafkaRequest request, Executor thread) {
        Struct asked = SchemaReader.read(request, CreatePartitionsRequestData.SCHEMAS);
        Map<String, Change> changes = new LinkedHashMap<>();
        for (Struct topic : SchemaReader.structs(asked, "topics")) {
            String name = (String) topic.get("name");
            Refusal objection = SchemaReader.structs(topic, "assignments").isEmpty() ? null : Refusal.ASSIGNED;
            objection = request.access().may(Permission.MANAGE, name) ? objection : Refusal.NOT_AUTHORIZED;
            changes.put(
                    name,
                    new Change(
                            name,
                            (Integer) topic.get("count"),
                            changes.containsKey(name) ? Refusal.REPEATED : objection));
        }
        boolean validateOnly = (Boolean) asked.get("validate_only");
        request.memory().holdEntries(TopicCreator.entriesOf(changes.values()));
        creator.grow(
                        List.copyOf(changes.values()),
                        validateOnly,
                        TopicCreator.timeout((Integer) asked.get("timeout_ms")),
                        Requester.of(request))
                .thenRun(() -> request.on(thread, () -> {
                    if (!validateOnly) {
                        changes.values().forEach(change -> audit(request, change));
                    }
                    request.answer(response(changes.values()));
                }))
                .exceptionally(request::fail);
    }

    private static Errors errorOf(Change change) {
        return change.refusal() == null ? Errors.NONE : change.refusal().error();
    }

    private static void audit(KafkaRequest request, Change change) {
        Errors error = errorOf(change);
        if (error == Errors.NONE || error == Errors.REQUEST_TIMED_OUT) {
            request.access().audit(change.topic() + " partitions=" + change.count(), error);
        }
    }

    private static CreatePartitionsResponseData response(Collection<Change> changes) {
        CreatePartitionsResponseData response = new CreatePartitionsResponseData();
        for (Change change : changes) {
            var result = new CreatePartitionsTopicResult().setName(change.topic());
            Refusal refusal = change.refusal();
            if (refusal != null) {
                result.setErrorCode(refusal.error().code()).setErrorMessage(refusal.message());
            }
            response.results().add(result);
        }
        return response;
    }
}
