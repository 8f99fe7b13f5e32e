package io.cleave.server.kafka.topic;

import io.cleave.core.access.Permission;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.settings.SettingRules;
import io.cleave.core.topic.settings.TopicSettings;
import io.cleave.server.kafka.common.ConfigMessages;
import io.cleave.server.kafka.common.InternalTopics;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.ReplicaSet;
import io.cleave.server.kafka.common.Requester;
import io.cleave.server.kafka.common.TopicIds;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.topic.CreateTopicsRequest.NewTopic;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Creates and deletes topics by asking their owners. Any node creates, but only the {@link Controller} deletes. */
public final class TopicAdminApi {
    private static final short COPIES = ReplicaSet.COPIES;

    private static final Refusal IN_DOUBT = new Refusal(
            Errors.NOT_CONTROLLER,
            "this could be an old request, since the controller has changed or the name was deleted over another connection; ask again");

    private final TopicCreator creator;
    private final Controller controller;
    private final TopicAuthorizer authorizer;
    private final Supplier<Table> tables;

    public TopicAdminApi(
            TopicCreator creator, Controller controller, TopicAuthorizer authorizer, Supplier<Table> tables) {
        this.tables = tables;
        this.authorizer = authorizer;
        this.controller = controller;
        this.creator = creator;
    }

    public void create(KafkaRequest request, Executor thread) {
        CreateTopicsRequest asked = CreateTopicsRequest.parse(request);
        SettingRules rules = SettingRules.of(tables.get());
        Map<String, TopicCreator.Change> changes = new LinkedHashMap<>();
        for (NewTopic topic : asked.topics()) {
            Refusal objection = changes.containsKey(topic.name()) ? Refusal.REPEATED : objectionTo(topic);
            objection = objection == null && hasMovedSince(request.tags().ring(), topic)
                    ? Refusal.ofOrder(Outcome.NOT_OWNER)
                    : objection;
            objection = request.access().may(Permission.WRITE, topic.name()) ? objection : Refusal.NOT_AUTHORIZED;
            changes.put(topic.name(), changeFor(topic, objection, rules));
        }
        request.memory().holdEntries(TopicCreator.entriesOf(changes.values()));
        // What waits for the answer mustn't keep the parsed request, whose settings and repeated topics aren't counted.
        boolean validateOnly = asked.validateOnly();
        creator.create(
                        List.copyOf(changes.values()),
                        validateOnly,
                        TopicCreator.timeout(asked.timeoutMs()),
                        Requester.of(request))
                .thenRun(() -> request.on(thread, () -> {
                    if (!validateOnly) {
                        changes.values().forEach(change -> auditSettings(request, change, rules));
                    }
                    request.answer(created(request, changes.values(), tables.get()));
                }))
                .exceptionally(request::fail);
    }

    /** Cleave's client repeats a creation at the new owner as soon as it hears of a move, so this may be the first copy. */
    private boolean hasMovedSince(long ring, NewTopic topic) {
        Table table = tables.get();
        return ring > 0
                && !table.partitions().isEmpty()
                && table.routeOf(TopicNames.hash(topic.name())).epoch() > ring;
    }

    private static TopicCreator.Change changeFor(NewTopic topic, @Nullable Refusal objection, SettingRules rules) {
        int count = topic.partitions() == -1 ? 1 : topic.partitions();
        if (objection != null || topic.settings().isEmpty()) {
            return new TopicCreator.Change(topic.name(), count, objection);
        }
        try {
            TopicSettings settings =
                    ConfigMessages.editOf(topic.settings(), rules).applyTo(TopicSettings.NONE);
            return new TopicCreator.Change(topic.name(), count, settings, null);
        } catch (SettingRules.InvalidSettingException e) {
            return new TopicCreator.Change(topic.name(), count, Refusal.of(e));
        }
    }

    private static void auditSettings(KafkaRequest request, TopicCreator.Change change, SettingRules rules) {
        Errors error = change.refusal() == null ? Errors.NONE : change.refusal().error();
        if (change.settings().version() > 0 && (error == Errors.NONE || error == Errors.REQUEST_TIMED_OUT)) {
            request.access().audit(ConfigMessages.describe(change.topic(), change.settings(), rules), error);
        }
    }

    private static List<CreatableTopicConfigs> configsOf(TopicSettings settings, SettingRules rules) {
        return ConfigMessages.shownFor(settings, rules).stream()
                .map(setting -> new CreatableTopicConfigs()
                        .setName(setting.key())
                        .setValue(rules.valueOf(setting, settings))
                        .setConfigSource(ConfigMessages.sourceOf(setting, settings)))
                .toList();
    }

    public void delete(KafkaRequest request, Caller caller, Executor thread) {
        DeleteTopicsRequest asked = DeleteTopicsRequest.parse(request);
        caller.token = request.access().principalName();
        if (asked.topics().isEmpty() && !caller.metTheController) {
            // That is how a gateway learns that its spare connection is of no use.
            request.hangUp("this node wasn't the controller yet when the connection was opened");
            return;
        }
        if (asked.topics().isEmpty()) {
            DeleteTopicsRequestData empty = request.parse(new DeleteTopicsRequestData());
            if (DeletionStamps.isAboutOne(empty)) {
                request.answer(DeletionStamps.answer(empty, controller, caller));
                return;
            }
        }
        var unused = authorizer
                .decide(request, Permission.MANAGE, asked.topics())
                .thenAccept(decisions -> request.on(thread, () -> delete(request, asked, decisions, caller, thread)))
                .exceptionally(request::fail);
    }

    private void delete(
            KafkaRequest request,
            DeleteTopicsRequest asked,
            TopicAuthorizer.Decisions decisions,
            Caller caller,
            Executor thread) {
        Map<PartitionRef, Refusal> refused = new HashMap<>();
        List<PartitionRef> legal = new ArrayList<>();
        for (PartitionRef topic : asked.topics()) {
            Refusal refusal = decisions.refusalOf(topic);
            if (refusal == null) {
                legal.add(topic);
            } else {
                refused.put(topic, refusal);
            }
        }
        controller
                .delete(caller, legal, TopicCreator.timeout(asked.timeoutMs()), Requester.of(request))
                .thenAccept(result -> request.on(thread, () -> {
                    result.results().forEach((topic, outcome) -> audit(request, topic, outcome));
                    DeleteTopicsResponseData response = asked.response(
                            topic -> refused.containsKey(topic) ? refused.get(topic) : refusalOf(topic, result));
                    // kafka-python looks for the controller over this same connection.
                    if (result.doubted().isEmpty()
                            || (controller.isElsewhere() && !request.client().keepsItsControllerUntilHangUp())) {
                        request.answer(response);
                    } else {
                        // Only a new connection shows that the next request was sent after this answer.
                        request.answerAndClose(response);
                    }
                }))
                .exceptionally(request::fail);
    }

    private static CreateTopicsResponseData created(
            KafkaRequest request, Collection<TopicCreator.Change> changes, Table table) {
        SettingRules rules = SettingRules.of(table);
        CreateTopicsResponseData response = new CreateTopicsResponseData();
        List<CreatableTopicConfigs> defaults = configsOf(TopicSettings.NONE, rules);
        for (TopicCreator.Change change : changes) {
            CreatableTopicResult result =
                    Unkeyed.created(response.topics().size()).setName(change.topic());
            Refusal refusal = change.refusal();
            if (Refusal.TOPIC_QUOTA_EXCEEDED.equals(refusal)) {
                request.access().auditRefusal(change.topic(), Errors.POLICY_VIOLATION);
            }
            if (refusal == null) {
                TopicSettings shown = change.settings().asShownFor(change.topic(), table);
                result.setErrorMessage(null)
                        .setTopicId(change.id())
                        .setNumPartitions(change.count())
                        .setConfigs(shown.version() == 0 ? defaults : configsOf(shown, rules))
                        .setReplicationFactor(COPIES);
            } else {
                result.setErrorCode(refusal.error().code()).setErrorMessage(refusal.message());
            }
            response.topics().add(result);
        }
        return response;
    }

    private static void audit(KafkaRequest request, PartitionRef topic, TopicResult deletion) {
        if (deletion.outcome() == Outcome.OK || (!deletion.isDecided() && deletion.outcome() != Outcome.NOT_OWNER)) {
            String given = topic.hasName() ? topic.topic() : "the topic with the id " + TopicIds.uuidOf(topic);
            request.access()
                    .audit(
                            deletion.topic() == null ? given : deletion.found().name(),
                            deletion.outcome() == Outcome.OK ? Errors.NONE : Errors.REQUEST_TIMED_OUT);
        }
    }

    private static @Nullable Refusal refusalOf(PartitionRef topic, Controller.Result deletion) {
        if (deletion.doubted().contains(topic)) {
            return IN_DOUBT;
        }
        TopicResult result = deletion.results().get(topic);
        return result == null ? Refusal.of(topic) : Refusal.ofOrder(result.outcome());
    }

    private static @Nullable Refusal objectionTo(NewTopic topic) {
        if (InternalTopics.include(topic.name())) {
            return InternalTopics.NOT_CREATED;
        }
        if (topic.copies() != -1 && (topic.copies() < 1 || topic.copies() > COPIES)) {
            return new Refusal(Errors.INVALID_REPLICATION_FACTOR, "every record has " + COPIES + " copies");
        }
        if (topic.hasAssignments()) {
            return Refusal.ASSIGNED;
        }
        return null;
    }
}
