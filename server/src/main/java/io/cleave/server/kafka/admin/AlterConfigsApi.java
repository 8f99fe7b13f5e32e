package io.cleave.server.kafka.admin;

import io.cleave.core.access.Permission;
import io.cleave.core.topic.settings.SettingRules;
import io.cleave.core.topic.settings.SettingRules.InvalidSettingException;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.server.kafka.common.ConfigMessages;
import io.cleave.server.kafka.common.Entries;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.Requester;
import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.Struct;
import org.jspecify.annotations.Nullable;

/** AlterConfigs, which replaces all of a topic's settings, and IncrementalAlterConfigs, which edits some. Any node does. */
record AlterConfigsApi(SettingsEditor editor, Supplier<SettingRules> rules) {
    private static final Refusal NOT_A_TOPIC = new Refusal(
            Errors.INVALID_REQUEST,
            "only a topic's settings can be altered. A node's are in its configuration file, and `cleave retention` sets the cluster's retention");

    private record Resource(byte type, String name) implements Comparable<Resource> {
        /** Clients choose these keys. Being comparable, those with one hash code form a tree in a map. */
        @Override
        public int compareTo(Resource other) {
            return type == other.type ? name.compareTo(other.name) : type - other.type;
        }
    }

    void handle(KafkaRequest request, Executor thread) {
        Struct asked = SchemaReader.read(
                request,
                isIncremental(request) ? IncrementalAlterConfigsRequestData.SCHEMAS : AlterConfigsRequestData.SCHEMAS);
        Entries.hold(
                request, SchemaReader.structs(asked, "resources"), entry -> SchemaReader.structs(entry, "configs"));
        Map<Resource, @Nullable Refusal> outcomes = new LinkedHashMap<>();
        Map<Resource, SettingsEditor.Change> changes = new LinkedHashMap<>();
        for (Struct entry : SchemaReader.structs(asked, "resources")) {
            Resource resource = new Resource((Byte) entry.get("resource_type"), (String) entry.get("resource_name"));
            Refusal refusal = outcomes.containsKey(resource) ? Refusal.REPEATED : objectionTo(request, resource);
            outcomes.put(resource, refusal);
            changes.remove(resource);
            try {
                if (refusal == null) {
                    changes.put(resource, new SettingsEditor.Change(resource.name(), editOf(request, entry)));
                }
            } catch (InvalidSettingException e) {
                outcomes.put(resource, Refusal.of(e));
            }
        }
        var unusedChain = editor.apply(
                        List.copyOf(changes.values()), (Boolean) asked.get("validate_only"), Requester.of(request))
                .thenRun(() -> thread.execute(() -> {
                    changes.values().forEach(change -> audit(request, change));
                    changes.forEach((resource, change) -> outcomes.put(resource, change.refusal));
                    request.answer(isIncremental(request) ? incrementalResponse(outcomes) : response(outcomes));
                }))
                .exceptionally(request::fail);
    }

    private static boolean isIncremental(KafkaRequest request) {
        return request.api() == Api.INCREMENTAL_ALTER_CONFIGS;
    }

    private static @Nullable Refusal objectionTo(KafkaRequest request, Resource resource) {
        return resource.type() == ConfigResource.Type.TOPIC.id()
                ? Refusal.ofAccess(request, Permission.MANAGE, resource.name(), 0)
                : NOT_A_TOPIC;
    }

    private SettingsEdit editOf(KafkaRequest request, Struct entry) throws InvalidSettingException {
        SettingsEdit edit = ConfigMessages.editOf(ConfigMessages.entriesOf(entry), rules.get());
        for (TopicSetting fixed : TopicSetting.FIXED) {
            if (edit.given().containsKey(fixed) || edit.removed().contains(fixed)) {
                throw new InvalidSettingException(fixed.key()
                        + " can be given only when a topic is created; leave it out, and it stays as it is");
            }
        }
        return isIncremental(request)
                ? edit
                : SettingsEdit.replacingAll(edit.given(), rules.get().formatLevel());
    }

    private void audit(KafkaRequest request, SettingsEditor.Change change) {
        Errors error = errorOf(change.refusal);
        if (change.proposed != null && (error == Errors.NONE || error == Errors.REQUEST_TIMED_OUT)) {
            request.access().audit(ConfigMessages.describe(change.topic, change.proposed, rules.get()), error);
        }
    }

    private static AlterConfigsResponseData response(Map<Resource, @Nullable Refusal> outcomes) {
        AlterConfigsResponseData response = new AlterConfigsResponseData();
        outcomes.forEach((resource, refusal) -> response.responses()
                .add(new AlterConfigsResponseData.AlterConfigsResourceResponse()
                        .setResourceType(resource.type())
                        .setResourceName(resource.name())
                        .setErrorCode(errorOf(refusal).code())
                        .setErrorMessage(refusal == null ? null : refusal.message())));
        return response;
    }

    private static IncrementalAlterConfigsResponseData incrementalResponse(Map<Resource, @Nullable Refusal> outcomes) {
        IncrementalAlterConfigsResponseData response = new IncrementalAlterConfigsResponseData();
        for (var each : response(outcomes).responses()) {
            response.responses()
                    .add(new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                            .setResourceType(each.resourceType())
                            .setResourceName(each.resourceName())
                            .setErrorCode(each.errorCode())
                            .setErrorMessage(each.errorMessage()));
        }
        return response;
    }

    private static Errors errorOf(@Nullable Refusal refusal) {
        return refusal == null ? Errors.NONE : refusal.error();
    }
}
