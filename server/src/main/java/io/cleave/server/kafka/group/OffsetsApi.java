package io.cleave.server.kafka.group;

import static io.cleave.server.kafka.group.GroupCalls.codeOf;
import static io.cleave.server.kafka.group.GroupCalls.orEmpty;
import static io.cleave.server.kafka.group.GroupCalls.sender;

import io.cleave.core.access.Permission;
import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.server.kafka.common.Entries;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.RepeatedCommits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** OffsetCommit, OffsetFetch and OffsetDelete. */
record OffsetsApi(GroupCalls calls, TopicDirectory directory, RepeatedCommits repeats, HeartbeatRelay relay) {
    /** Kafka's default. */
    private static final int MAX_METADATA_LENGTH = 4096;

    private static final int MAX_AUDITED_OFFSETS = 10;
    private static final short FIRST_FETCH_WITH_A_GROUP_ERROR = 2;
    /** Clients repeat the request at the same coordinator. */
    private static final Errors TRY_AGAIN = Errors.COORDINATOR_LOAD_IN_PROGRESS;

    private static final CommittedOffset NONE = new CommittedOffset(-1, -1, "");

    /** Looks up the topics, and then gives the step that puts the commit to the group. */
    CompletableFuture<Runnable> prepareCommit(KafkaRequest request) {
        OffsetCommitRequestData asked = request.parse(new OffsetCommitRequestData());
        Entries.hold(request, asked.topics(), topic -> topic.partitions());
        Optional<Runnable> expectRepeat = repeats.admit(request, asked);
        if (expectRepeat.isEmpty()) {
            return CompletableFuture.completedFuture(() -> {});
        }
        OffsetCommitResponseData response = new OffsetCommitResponseData();
        Map<OffsetKey, CommittedOffset> offsets = new LinkedHashMap<>();
        List<Map.Entry<OffsetKey, OffsetCommitResponsePartition>> undecided = new ArrayList<>();
        for (var topic : asked.topics()) {
            var answers = new OffsetCommitResponseTopic().setName(topic.name());
            response.topics().add(answers);
            for (var partition : topic.partitions()) {
                Errors error = request.access().may(Permission.READ, topic.name())
                        ? check(topic.name(), partition)
                        : Errors.TOPIC_AUTHORIZATION_FAILED;
                var answer = new OffsetCommitResponsePartition()
                        .setPartitionIndex(partition.partitionIndex())
                        .setErrorCode(error.code());
                answers.partitions().add(answer);
                if (error == Errors.NONE) {
                    OffsetKey key = new OffsetKey(topic.name(), partition.partitionIndex());
                    undecided.add(Map.entry(key, answer));
                    offsets.put(
                            key,
                            new CommittedOffset(
                                    partition.committedOffset(),
                                    partition.committedLeaderEpoch(),
                                    orEmpty(partition.committedMetadata())));
                }
            }
        }
        var sender = sender(asked.memberId(), asked.groupInstanceId(), asked.generationIdOrMemberEpoch());
        return CurrentTopics.lookUp(directory, offsets.keySet(), request).thenApply(topics -> () -> {
            if (!topics.isComplete()) {
                expectRepeat.get().run();
                undecided.forEach(each -> each.getValue().setErrorCode(TRY_AGAIN.code()));
                request.answer(response);
                return;
            }
            offsets.replaceAll((key, offset) -> offset.inLife(topics.lifeOf(key)));
            List<OffsetKey> leftOut = offsets.keySet().stream()
                    .filter(key -> topics.lifeOf(key) == TopicId.NO_LIFE)
                    .toList();
            leftOut.forEach(offsets::remove);
            calls.commit(
                    request,
                    new ClientsChange<>(
                            new GroupRequest.CommitOffsets(asked.groupId(), sender, offsets),
                            request.lateness().attempt(),
                            topics.endedBy(),
                            leftOut),
                    error -> {
                        short missing =
                                error == GroupError.NONE ? Errors.UNKNOWN_TOPIC_OR_PARTITION.code() : codeOf(error);
                        undecided.forEach(each -> each.getValue()
                                .setErrorCode(offsets.containsKey(each.getKey()) ? codeOf(error) : missing));
                        return response;
                    });
        });
    }

    private static Errors check(String topic, OffsetCommitRequestPartition partition) {
        if (Refusal.ofName(topic, partition.partitionIndex()) != null) {
            return Errors.UNKNOWN_TOPIC_OR_PARTITION;
        }
        return orEmpty(partition.committedMetadata()).length() > MAX_METADATA_LENGTH
                ? Errors.OFFSET_METADATA_TOO_LARGE
                : Errors.NONE;
    }

    void fetch(KafkaRequest request) {
        OffsetFetchRequestData asked = request.parse(new OffsetFetchRequestData());
        if (asked.topics() != null) {
            Entries.hold(request, asked.topics(), topic -> topic.partitionIndexes());
            Entries.boundOverlongNames(asked.topics(), topic -> topic.name(), topic -> topic.partitionIndexes());
        }
        // Without repeats, each of which could cost 4 KB in the response.
        List<OffsetKey> keys = asked.topics() == null
                ? null
                : asked.topics().stream()
                        .flatMap(topic -> topic.partitionIndexes().stream()
                                .map(partition -> new OffsetKey(topic.name(), partition)))
                        .distinct()
                        .toList();
        calls.coordinate(
                request,
                new GroupRequest.FetchOffsets(asked.groupId(), keys),
                fetched -> request.on(calls.thread(), () -> {
                    if (needsRelay(request, fetched)) {
                        fetchFromOwner(request, asked.groupId(), keys);
                    } else {
                        answerFetch(request, keys, fetched);
                    }
                }));
    }

    /** See {@link OffsetsRelay}. */
    private static boolean needsRelay(KafkaRequest request, GroupResponse.Fetched fetched) {
        return request.client().mishandlesRefusedOffsetFetch()
                && (fetched.error() == GroupError.NOT_COORDINATOR
                        || fetched.error() == GroupError.COORDINATOR_NOT_AVAILABLE);
    }

    /** After a lost connection librdkafka's consumer looks for its coordinator and asks again, and its admin client reports an error. */
    private void fetchFromOwner(KafkaRequest request, String group, @Nullable List<OffsetKey> keys) {
        var unused = relay.offsets
                .pass(group, keys)
                .thenAccept(fetched -> request.on(calls.thread(), () -> {
                    if (fetched.error() == GroupError.NONE || !request.client().refetchesOffsetsOnlyAfterHangUp()) {
                        answerFetch(request, keys, fetched);
                    } else {
                        request.hangUp("it asked for the offsets of a group that this node doesn't serve");
                    }
                }));
    }

    /** Leaves out the offsets of topics that have been deleted since. They expire like any other that isn't used. */
    private void answerFetch(KafkaRequest request, @Nullable List<OffsetKey> keys, GroupResponse.Fetched fetched) {
        CurrentTopics.lookUp(directory, fetched.offsets().keySet(), request)
                .thenAccept(topics -> request.on(calls.thread(), () -> {
                    Map<OffsetKey, CommittedOffset> valid = new TreeMap<>(fetched.offsets());
                    valid.entrySet()
                            .removeIf(each -> !topics.isComplete()
                                    || !request.access()
                                            .scope()
                                            .permits(
                                                    Permission.DESCRIBE,
                                                    each.getKey().topic())
                                    || each.getValue().topicLife() != topics.lifeOf(each.getKey()));
                    short error = topics.isComplete() ? codeOf(fetched.error()) : TRY_AGAIN.code();
                    request.answer(fetchResponse(keys == null ? valid.keySet() : keys, valid, error, request));
                }))
                .exceptionally(request::fail);
    }

    private static OffsetFetchResponseData fetchResponse(
            Collection<OffsetKey> keys, Map<OffsetKey, CommittedOffset> offsets, short error, KafkaRequest request) {
        OffsetFetchResponseData response = new OffsetFetchResponseData().setErrorCode(error);
        if (error != Errors.NONE.code() && request.version() >= FIRST_FETCH_WITH_A_GROUP_ERROR) {
            return response;
        }
        Map<String, OffsetFetchResponseTopic> topics = new LinkedHashMap<>();
        for (OffsetKey key : keys) {
            CommittedOffset found = offsets.getOrDefault(key, NONE);
            topics.computeIfAbsent(key.topic(), name -> new OffsetFetchResponseTopic().setName(name))
                    .partitions()
                    .add(new OffsetFetchResponsePartition()
                            .setPartitionIndex(key.partition())
                            .setCommittedOffset(found.offset())
                            .setCommittedLeaderEpoch(found.leaderEpoch())
                            .setMetadata(found.metadata())
                            .setErrorCode(
                                    request.access().may(Permission.DESCRIBE, key.topic())
                                            ? error
                                            : Errors.TOPIC_AUTHORIZATION_FAILED.code()));
        }
        return response.setTopics(List.copyOf(topics.values()));
    }

    void delete(KafkaRequest request) {
        OffsetDeleteRequest asked = OffsetDeleteRequest.parse(request);
        request.memory().holdEntries(asked.keys().size());
        List<OffsetKey> permitted = asked.keys().stream()
                .filter(key -> request.access().may(Permission.READ, key.topic()))
                .toList();
        calls.ask(request, new GroupRequest.DeleteOffsets(asked.groupId(), permitted), deleted -> {
            if (deleted.error() != GroupError.NONE) {
                return new OffsetDeleteResponseData().setErrorCode(codeOf(deleted.error()));
            }
            // One line for the request, or a few large ones could push everything else out of the audit log.
            if (deleted.inUse().size() < permitted.size()) {
                request.access().audit(asked.groupId() + ": " + labelsOf(permitted, deleted.inUse()), Errors.NONE);
            }
            return asked.response(key -> {
                if (!request.access().scope().permits(Permission.READ, key.topic())) {
                    return Errors.TOPIC_AUTHORIZATION_FAILED;
                }
                return deleted.inUse().contains(key) ? Errors.GROUP_SUBSCRIBED_TO_TOPIC : Errors.NONE;
            });
        });
    }

    private static String labelsOf(List<OffsetKey> keys, Collection<OffsetKey> except) {
        String labels = keys.stream()
                .filter(key -> !except.contains(key))
                .limit(MAX_AUDITED_OFFSETS)
                .map(key -> PartitionRef.label(key.topic(), key.partition()))
                .collect(Collectors.joining(", "));
        int more = keys.size() - except.size() - MAX_AUDITED_OFFSETS;
        return more > 0 ? labels + " and " + more + " more" : labels;
    }
}
