package io.cleave.server.kafka.group;

import io.cleave.core.access.Permission;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.group.Bytes;
import io.cleave.core.group.ConsumerTopics;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse.Description;
import io.cleave.core.group.GroupResponse.Subscriber;
import io.cleave.core.group.GroupState;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.ring.TopicNames;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out whether a static consumer that restarts, or its group, reads a topic with a partition that nobody is assigned. A group's leader asks for a
 * rebalance when it sees a topic appear or grow, but a new process takes the topics as it finds them.
 */
record UnreadPartitions(GroupCalls calls, TopicDirectory directory) {
    /** Only so many topics are looked up. */
    private static final int MAX_TOPICS = 4096;

    private static final CompletableFuture<Boolean> NONE = CompletableFuture.completedFuture(false);

    /** False also if it can't be told. */
    CompletableFuture<Boolean> existFor(KafkaRequest request, GroupRequest.Join join) {
        if (join.sender().instanceId().isEmpty()
                || !join.sender().memberId().isEmpty()
                || !join.protocolType().equals(ConsumerTopics.PROTOCOL_TYPE)
                || !request.access().scope().permits(Permission.USE_GROUP, join.groupId())) {
            return NONE;
        }
        CompletableFuture<Description> described = new CompletableFuture<>();
        calls.broker().coordinate(new GroupRequest.Describe(join.groupId()), described::complete);
        return described
                .thenComposeAsync(group -> compare(request, join, group), calls.thread())
                .exceptionally(cause -> {
                    request.fail(cause);
                    return false;
                });
    }

    private CompletableFuture<Boolean> compare(KafkaRequest request, GroupRequest.Join join, Description group) {
        Bytes subscription = join.subscriptions().byProtocol().get(group.protocol());
        if (group.state() != GroupState.STABLE || subscription == null || request.hasLostItsClient()) {
            return NONE;
        }
        Map<String, Integer> assigned;
        try {
            assigned = subscribedTopics(request, subscription);
            for (Subscriber each : group.members()) {
                count(request, each.member().assignment(), assigned);
            }
            request.memory().holdEntries(assigned.size());
        } catch (MalformedException unreadableOrNoMemory) {
            return NONE;
        }
        List<OffsetKey> topics =
                assigned.keySet().stream().map(name -> new OffsetKey(name, 0)).toList();
        return CurrentTopics.lookUp(directory, topics, request)
                .thenApply(found -> found.existing().values().stream()
                        .anyMatch(topic -> assigned.getOrDefault(topic.name(), 0) < topic.partitions()));
    }

    /** Each with a count of 0. */
    private static Map<String, Integer> subscribedTopics(KafkaRequest request, Bytes subscription) {
        Map<String, Integer> topics = new HashMap<>();
        int[] seen = {0};
        ConsumerTopics.inSubscription(subscription, name -> {
            if (mayLookUp(request, name)) {
                topics.put(name, 0);
            }
            return ++seen[0] < MAX_TOPICS;
        });
        return topics;
    }

    private static void count(KafkaRequest request, Bytes assignment, Map<String, Integer> assigned) {
        ConsumerTopics.inAssignment(assignment, (name, partitions) -> {
            if (assigned.containsKey(name) || (assigned.size() < MAX_TOPICS && mayLookUp(request, name))) {
                assigned.merge(name, partitions, Integer::sum);
            }
            return true;
        });
    }

    private static boolean mayLookUp(KafkaRequest request, String topic) {
        return TopicNames.isLegal(topic) && request.access().scope().permits(Permission.DESCRIBE, topic);
    }
}
