package io.cleave.server.kafka.fetch;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.common.TopicIds;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Partitions as Fetch requests and responses name them: by their topic's name, or from version 13 on by its id. */
public final class FetchMessages {
    private static final int MAX_WAIT_MILLIS = 20_000;
    private static final PartitionData DEFAULTS = new PartitionData();

    private FetchMessages() {}

    /** Has it share the parts that Cleave never fills in, which are most of its memory. */
    public static PartitionData slim(PartitionData data) {
        return data.setDivergingEpoch(DEFAULTS.divergingEpoch())
                .setCurrentLeader(DEFAULTS.currentLeader())
                .setSnapshotId(DEFAULTS.snapshotId())
                .setAbortedTransactions(
                        data.abortedTransactions() == null ? null : List.copyOf(data.abortedTransactions()));
    }

    /** Java's consumer ends its session with a fetch for nothing, and its {@code close} waits for the answer. */
    public static int waitMillis(FetchRequestData request) {
        boolean isForNothing = request.sessionEpoch() < 0 && request.topics().isEmpty();
        return request.minBytes() <= 0 || isForNothing
                ? 0
                : Math.max(0, Math.min(request.maxWaitMs(), MAX_WAIT_MILLIS));
    }

    public static boolean readsCommitted(FetchRequestData request) {
        return request.isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    }

    public static boolean usesIds(KafkaRequest request) {
        return request.version() >= TopicIds.FIRST_FETCH_BY_ID;
    }

    public static void forEachAsked(FetchRequestData request, BiConsumer<PartitionRef, FetchPartition> action) {
        for (FetchTopic topic : request.topics()) {
            PartitionRef first = TopicIds.partition(topic.topic(), topic.topicId(), 0);
            topic.partitions().forEach(partition -> action.accept(first.sibling(partition.partition()), partition));
        }
    }

    public static void forEachForgotten(FetchRequestData request, Consumer<PartitionRef> action) {
        for (ForgottenTopic topic : request.forgottenTopicsData()) {
            PartitionRef first = TopicIds.partition(topic.topic(), topic.topicId(), 0);
            topic.partitions().forEach(index -> action.accept(first.sibling(index)));
        }
    }

    public static int partitionCount(FetchRequestData request) {
        return request.topics().stream()
                .mapToInt(topic -> topic.partitions().size())
                .sum();
    }

    /** Throws if there are more than {@code most}, since the answer alone would then take too much memory. */
    public static int partitionCount(FetchRequestData request, int most) {
        int count = partitionCount(request);
        if (count > most) {
            throw new MalformedException("a fetch may name " + most + " partitions at most");
        }
        return count;
    }

    public static void add(FetchResponseData response, PartitionRef partition, PartitionData data) {
        List<FetchableTopicResponse> topics = response.responses();
        FetchableTopicResponse last = topics.isEmpty() ? null : topics.get(topics.size() - 1);
        if (last != null
                && last.topic().equals(partition.topic())
                && last.topicId().equals(TopicIds.uuidOf(partition))) {
            if (last.partitions().size() == 1) {
                last.setPartitions(new ArrayList<>(last.partitions()));
            }
            last.partitions().add(data);
            return;
        }
        topics.add(new FetchableTopicResponse()
                .setTopic(partition.topic())
                .setTopicId(TopicIds.uuidOf(partition))
                .setPartitions(List.of(data)));
    }

    /**
     * Gives each topic one entry, since some clients keep only the last entry of a topic, and since a refused name may be
     * very long and come very often.
     */
    public static FetchResponseData groupedByTopic(FetchResponseData response) {
        if (response.responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .allMatch(only -> only.partitionIndex() == 0 && only.errorCode() == Errors.NONE.code())) {
            return response;
        }
        // Both kinds of key are comparable, so keys whose hash codes collide can't slow the map.
        Map<Object, FetchableTopicResponse> topics = new LinkedHashMap<>();
        for (FetchableTopicResponse entry : response.responses()) {
            topics.computeIfAbsent(
                            entry.topic().isEmpty() ? entry.topicId() : entry.topic(),
                            absent -> new FetchableTopicResponse()
                                    .setTopic(entry.topic())
                                    .setTopicId(entry.topicId()))
                    .partitions()
                    .addAll(entry.partitions());
        }
        return response.setResponses(List.copyOf(topics.values()));
    }

    /** Takes a lone batch without records out of an answer, if the client can't bear that. It gets the next record once there is one. */
    public static PartitionData bearableFor(KafkaRequest request, PartitionData answer) {
        return answer.records() != null
                        && answer.records().sizeInBytes() == Batches.RECORDS
                        && request.client().failsAtBatchWithoutRecords()
                ? answer.setRecords(MemoryRecords.EMPTY)
                : answer;
    }
}
