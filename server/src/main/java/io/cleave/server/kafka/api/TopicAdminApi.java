package io.cleave.server.kafka.api;

import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicAction;
import io.cleave.server.kafka.api.CreateTopicsRequest.NewTopic;
import io.cleave.server.kafka.wire.Request;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Creates and deletes topics by asking their owners. Any node creates, but only the {@link Controller} deletes. */
public final class TopicAdminApi {
    private static final short COPIES = 3;
    private static final int LEAST_PATIENCE_MS = 2_000;
    private static final int MOST_PATIENCE_MS = 10_000;
    private static final Refusal NO_OWNER =
            new Refusal(Errors.LEADER_NOT_AVAILABLE, "no node serves the topic just now; nothing was changed");

    private static final Refusal IN_DOUBT = new Refusal(
            Errors.NOT_CONTROLLER,
            "this could be an old request, since the controller has changed or the name was deleted over another connection; ask again");

    private final TopicDirectory directory;
    private final Controller controller;

    public TopicAdminApi(TopicDirectory directory, Controller controller) {
        this.controller = controller;
        this.directory = directory;
    }

    public void create(Request request, Executor thread) {
        CreateTopicsRequest asked = CreateTopicsRequest.parse(request);
        List<String> acceptable = asked.topics().stream()
                .filter(topic -> objectionTo(topic) == null)
                .map(NewTopic::name)
                .distinct()
                .toList();
        TopicAction action = asked.validateOnly() ? TopicAction.CHECK : TopicAction.CREATE;
        directory
                .manage(action, Topic.NO_MARK, acceptable, patience(asked.timeoutMs()))
                .thenAccept(outcomes -> request.on(thread, () -> request.answer(created(asked, outcomes))));
    }

    public void delete(Request request, Caller caller, Executor thread) {
        DeleteTopicsRequestData asked = request.parse(new DeleteTopicsRequestData());
        Set<String> topics = new LinkedHashSet<>(asked.topicNames());
        List<String> legal = topics.stream().filter(TopicNames::isLegal).toList();
        controller
                .delete(caller, legal, patience(asked.timeoutMs()))
                .thenAccept(result -> request.on(thread, () -> {
                    if (result.doubted().isEmpty()) {
                        request.answer(deleted(topics, result));
                    } else {
                        // Only a new connection shows that the next request was sent after this answer.
                        request.answerAndClose(deleted(topics, result));
                    }
                }));
    }

    private static CreateTopicsResponseData created(CreateTopicsRequest asked, Map<String, Outcome> outcomes) {
        CreateTopicsResponseData response = new CreateTopicsResponseData();
        for (NewTopic topic : asked.topics()) {
            Refusal refusal = objectionTo(topic);
            if (refusal == null) {
                Outcome outcome = Objects.requireNonNull(outcomes.get(topic.name()));
                refusal = refusalOf(asked.validateOnly() ? ifCreated(outcome) : outcome);
            }
            CreatableTopicResult result =
                    Unkeyed.created(response.topics().size()).setName(topic.name());
            if (refusal == null) {
                result.setErrorMessage(null).setNumPartitions(1).setReplicationFactor(COPIES);
            } else {
                result.setErrorCode(refusal.error().code()).setErrorMessage(refusal.message());
            }
            response.topics().add(result);
        }
        return response;
    }

    private static DeleteTopicsResponseData deleted(Set<String> topics, Controller.Result deletion) {
        DeleteTopicsResponseData response = new DeleteTopicsResponseData();
        for (String topic : topics) {
            Outcome outcome = deletion.outcomes().get(topic);
            Refusal refusal = outcome == null ? Refusal.ofName(topic, 0) : refusalOf(outcome);
            if (deletion.doubted().contains(topic)) {
                refusal = IN_DOUBT;
            }
            DeletableTopicResult result =
                    Unkeyed.deleted(response.responses().size()).setName(topic);
            if (refusal != null) {
                result.setErrorCode(refusal.error().code()).setErrorMessage(refusal.message());
            }
            response.responses().add(result);
        }
        return response;
    }

    private static @Nullable Refusal objectionTo(NewTopic topic) {
        if (topic.partitions() != 1 && topic.partitions() != -1) {
            return new Refusal(Errors.INVALID_PARTITIONS, "every topic has one Kafka partition; use more topics");
        }
        if (topic.copies() != -1 && (topic.copies() < 1 || topic.copies() > COPIES)) {
            return new Refusal(Errors.INVALID_REPLICATION_FACTOR, "every record has " + COPIES + " copies");
        }
        if (topic.hasAssignments()) {
            return new Refusal(Errors.INVALID_REPLICA_ASSIGNMENT, "the ring places topics, by their names");
        }
        if (topic.hasSettings()) {
            return new Refusal(Errors.INVALID_CONFIG, "topics have no settings of their own");
        }
        return Refusal.ofName(topic.name(), 0);
    }

    /** What creating a topic would give, from what checking it gave. */
    private static Outcome ifCreated(Outcome checked) {
        return switch (checked) {
            case OK -> Outcome.ALREADY_EXISTS;
            case NO_SUCH_TOPIC -> Outcome.OK;
            default -> checked;
        };
    }

    private static @Nullable Refusal refusalOf(Outcome outcome) {
        return outcome == Outcome.NOT_OWNER ? NO_OWNER : Refusal.of(outcome);
    }

    private static Duration patience(int timeoutMs) {
        return Duration.ofMillis(Math.max(LEAST_PATIENCE_MS, Math.min(timeoutMs, MOST_PATIENCE_MS)));
    }
}
