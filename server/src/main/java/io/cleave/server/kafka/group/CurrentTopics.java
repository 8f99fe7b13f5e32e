package io.cleave.server.kafka.group;

import io.cleave.core.group.OffsetKey;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * How some topics stood after a request about their offsets arrived. An offset counts only for the life of the topic
 * that it was committed in, and only the topic's owner knows the present one. Nothing is cached, since a commit that
 * was given an earlier life would be lost.
 *
 * @param existing by name
 * @param endedBy for those whose names have lately been deleted, when that was at the latest
 * @param isComplete whether every owner answered. If not, nothing is known.
 */
public record CurrentTopics(Map<String, TopicInfo> existing, Map<String, Long> endedBy, boolean isComplete) {
    /** Rides out a failover. It holds up the answers to heartbeats, so it is well under the shortest session. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    public static CompletableFuture<CurrentTopics> lookUp(
            TopicDirectory directory, Collection<OffsetKey> keys, KafkaRequest request) {
        List<TopicOrder> checks = keys.stream()
                .map(OffsetKey::topic)
                .distinct()
                .map(topic -> TopicOrder.of(TopicAction.CHECK, PartitionRef.named(topic)))
                .toList();
        return directory
                .submitThroughFailover(checks, request.arrivedAtNanos() + TIMEOUT.toNanos())
                .thenApply(results -> new CurrentTopics(
                        results.stream()
                                .filter(result -> result.outcome() == Outcome.OK)
                                .map(TopicResult::found)
                                .collect(Collectors.toMap(TopicInfo::name, topic -> topic)),
                        results.stream()
                                .filter(result -> result.outcome() == Outcome.OK
                                        && result.clock().endedByNanos() != Tenure.NEVER)
                                .collect(Collectors.toMap(
                                        result -> result.found().name(),
                                        result -> result.clock().endedByNanos())),
                        results.stream().allMatch(CurrentTopics::isKnown)));
    }

    /** A topic that is still being created or deleted has no offsets that count, and mustn't hold up those of others. */
    private static boolean isKnown(TopicResult result) {
        return result.isDecided() || result.outcome() == Outcome.PENDING;
    }

    /** {@link TopicId#NO_LIFE} if there is no such partition. */
    public long lifeOf(OffsetKey key) {
        TopicInfo topic = existing.get(key.topic());
        return topic != null && key.partition() < topic.partitions() ? topic.life() : TopicId.NO_LIFE;
    }
}
