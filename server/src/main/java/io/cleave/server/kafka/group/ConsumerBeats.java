package io.cleave.server.kafka.group;

import static io.cleave.server.kafka.group.GroupCalls.codeOf;

import com.google.re2j.PatternSyntaxException;
import io.cleave.core.Bugs;
import io.cleave.core.access.Permission;
import io.cleave.core.group.ConsumerBeat;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.Survey;
import io.cleave.core.group.roster.Assignor;
import io.cleave.core.ring.TopicId;
import io.cleave.core.ring.TopicNames;
import io.cleave.server.kafka.common.Entries;
import io.cleave.server.kafka.common.TopicIds;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData.Assignment;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData.TopicPartitions;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** ConsumerGroupHeartbeat, the one request of a member in the consumer protocol. */
public final class ConsumerBeats {
    /** Kafka's default. Clients have no say in it. */
    private static final int SESSION_TIMEOUT_MS = 45_000;

    private static final int MAX_ID_LENGTH = 255;
    private static final short FIRST_WITH_THE_CLIENTS_OWN_ID = 1;

    /** A client chooses these, so they aren't hashed. */
    private static final Comparator<TopicId> BY_ID =
            Comparator.comparingLong(TopicId::nameHash).thenComparingLong(TopicId::life);

    private final GroupCalls calls;
    private final Surveyor surveyor;

    ConsumerBeats(GroupCalls calls, Surveyor surveyor) {
        this.calls = calls;
        this.surveyor = surveyor;
    }

    public static ConsumerGroupHeartbeatResponseData refusalDuringUpgrade() {
        return refusal(Errors.UNSUPPORTED_VERSION, explain(GroupError.UNSUPPORTED_VERSION));
    }

    /** Answers a request that is wrong in itself, and returns any other. */
    Optional<ConsumerBeat> read(KafkaRequest request) {
        ConsumerGroupHeartbeatRequestData asked = request.parse(new ConsumerGroupHeartbeatRequestData());
        List<String> names = asked.subscribedTopicNames();
        request.memory().holdEntries(names == null ? 0 : names.size());
        if (asked.topicPartitions() != null) {
            Entries.hold(request, asked.topicPartitions(), topic -> topic.partitions());
        }
        if (asked.memberId().isEmpty() && request.version() < FIRST_WITH_THE_CLIENTS_OWN_ID) {
            asked.setMemberId(Uuid.randomUuid().toString());
        }
        ConsumerGroupHeartbeatResponseData refusal = refusalOf(request, asked);
        if (refusal != null) {
            request.answer(refusal);
            return Optional.empty();
        }
        return Optional.of(new ConsumerBeat(
                asked.groupId(),
                GroupCalls.sender(asked.memberId(), asked.instanceId(), asked.memberEpoch()),
                MembershipApi.clientOf(request, SESSION_TIMEOUT_MS, asked.rebalanceTimeoutMs()),
                names == null
                        ? null
                        : names.stream()
                                .filter(TopicNames::isLegal)
                                .sorted()
                                .distinct()
                                .toList(),
                asked.subscribedTopicRegex(),
                request.access().scope().read(),
                asked.serverAssignor(),
                ownedIn(asked)));
    }

    void serve(KafkaRequest request, ConsumerBeat beat) {
        IntConsumer charge = GroupCalls.chargeFor(request);
        calls.ask(request, beat, answer -> {
            if (answer.survey() != null) {
                carryOut(beat.groupId(), answer.survey(), charge);
            }
            return responseTo(beat, answer);
        });
    }

    private void carryOut(String group, Survey survey, IntConsumer charge) {
        var unused = surveyor.carryOut(group, survey, calls.thread())
                .thenAccept(findings -> calls.broker().coordinate(0, findings, charge, taken -> {}))
                .exceptionally(Bugs::report);
    }

    private static @Nullable ConsumerGroupHeartbeatResponseData refusalOf(
            KafkaRequest request, ConsumerGroupHeartbeatRequestData asked) {
        if (!request.access().may(Permission.USE_GROUP, asked.groupId())) {
            return refusal(Errors.GROUP_AUTHORIZATION_FAILED, null);
        }
        if (!isId(asked.memberId()) || (asked.instanceId() != null && !isId(asked.instanceId()))) {
            return refusal(
                    Errors.INVALID_REQUEST,
                    "a member's and an instance's id must have 1 to " + MAX_ID_LENGTH + " characters");
        }
        if (asked.memberEpoch() < ConsumerBeat.LEAVE_FOR_A_WHILE
                || (asked.memberEpoch() == ConsumerBeat.JOIN && asked.rebalanceTimeoutMs() < 0)) {
            return refusal(
                    Errors.INVALID_REQUEST, "a member needs an epoch from -2 up, and a rebalance timeout to join");
        }
        if (asked.memberEpoch() < ConsumerBeat.JOIN) {
            return null;
        }
        if (asked.serverAssignor() != null
                && Assignor.named(asked.serverAssignor()).isEmpty()) {
            return refusal(Errors.UNSUPPORTED_ASSIGNOR, "group.remote.assignor must be uniform or range");
        }
        if (asked.subscribedTopicNames() != null
                && !asked.subscribedTopicNames().stream()
                        .allMatch(topic -> request.access().may(Permission.READ, topic))) {
            return refusal(Errors.TOPIC_AUTHORIZATION_FAILED, "the token may not read all of the subscribed topics");
        }
        try {
            TopicPattern.of(GroupCalls.orEmpty(asked.subscribedTopicRegex()));
            return null;
        } catch (PatternSyntaxException e) {
            return refusal(Errors.INVALID_REGULAR_EXPRESSION, e.getDescription());
        }
    }

    private static boolean isId(String id) {
        return !id.isEmpty() && id.length() <= MAX_ID_LENGTH;
    }

    private static @Nullable Map<TopicId, Set<Integer>> ownedIn(ConsumerGroupHeartbeatRequestData asked) {
        if (asked.topicPartitions() == null) {
            return null;
        }
        Map<TopicId, Set<Integer>> owned = new TreeMap<>(BY_ID);
        for (var topic : asked.topicPartitions()) {
            owned.computeIfAbsent(TopicIds.identified(topic.topicId(), 0).topicId(), id -> new TreeSet<>())
                    .addAll(topic.partitions());
        }
        return owned;
    }

    private static ConsumerGroupHeartbeatResponseData responseTo(ConsumerBeat beat, ConsumerBeat.Answer answer) {
        var response = new ConsumerGroupHeartbeatResponseData()
                .setErrorCode(codeOf(answer.error()))
                .setErrorMessage(explain(answer.error()))
                .setMemberId(beat.sender().memberId())
                .setMemberEpoch(beat.isLeave() ? beat.sender().generation() : answer.epoch())
                .setHeartbeatIntervalMs(answer.intervalMs());
        if (answer.assignment() != null) {
            response.setAssignment(new Assignment()
                    .setTopicPartitions(answer.assignment().entrySet().stream()
                            .map(each -> new TopicPartitions()
                                    .setTopicId(TopicIds.toUuid(each.getKey()))
                                    .setPartitions(each.getValue()))
                            .toList()));
        }
        return response;
    }

    private static @Nullable String explain(GroupError error) {
        return switch (error) {
            case GROUP_ID_NOT_FOUND -> "the group has members of the classic protocol: stop those first";
            case GROUP_MAX_SIZE_REACHED -> "the group has no room for this member, or for all of its topics";
            case UNRELEASED_INSTANCE_ID -> "another process has this group.instance.id, or had it less than 45 s ago";
            case UNSUPPORTED_VERSION -> "the consumer protocol needs format level 8: finish the cluster's upgrade";
            default -> null;
        };
    }

    private static ConsumerGroupHeartbeatResponseData refusal(Errors error, @Nullable String message) {
        return new ConsumerGroupHeartbeatResponseData()
                .setErrorCode(error.code())
                .setErrorMessage(message);
    }
}
