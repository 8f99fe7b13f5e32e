package io.cleave.server.kafka.group;

import static io.cleave.server.kafka.group.GroupCalls.codeOf;
import static io.cleave.server.kafka.group.GroupCalls.orEmpty;
import static io.cleave.server.kafka.group.GroupCalls.sender;

import io.cleave.core.access.Permission;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.server.kafka.common.Entries;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.RepeatedCommits;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** OffsetCommit, TxnOffsetCommit, OffsetFetch and OffsetDelete. */
record OffsetsApi(GroupCalls calls, TopicDirectory directory, RepeatedCommits repeats) {
    /** KIP-890. */
    private static final short FIRST_COMMIT_THAT_ADDS_ITS_GROUP = 5;

    private static final int MAX_AUDITED_OFFSETS = 10;
    private static final short FIRST_FETCH_WITH_A_GROUP_ERROR = 2;
    /** Clients repeat the request at the same coordinator. */
    static final Errors TRY_AGAIN = Errors.COORDINATOR_LOAD_IN_PROGRESS;

    private static final CommittedOffset NONE = new CommittedOffset(-1, -1, "");

    /** Looks up the topics, and then gives the step that puts the commit to the group. */
    CompletableFuture<Runnable> prepareCommit(KafkaRequest request) {
        OffsetCommitRequestData asked = request.parse(new OffsetCommitRequestData());
        Entries.hold(request, asked.topics(), topic -> topic.partitions());
        Optional<RepeatedCommits.Admission> admission = repeats.admit(request, asked);
        if (admission.isEmpty()) {
            return CompletableFuture.completedFuture(() -> {});
        }
        OffsetCommitResponseData response = new OffsetCommitResponseData();
        OffsetsToCommit offsets = new OffsetsToCommit(request, response);
        for (var topic : asked.topics()) {
            var answers = new OffsetCommitResponseTopic().setName(topic.name());
            response.topics().add(answers);
            for (var partition : topic.partitions()) {
                var answer = new OffsetCommitResponsePartition().setPartitionIndex(partition.partitionIndex());
                answers.partitions().add(answer);
                offsets.add(
                        topic.name(),
                        partition.partitionIndex(),
                        new CommittedOffset(
                                partition.committedOffset(),
                                partition.committedLeaderEpoch(),
                                orEmpty(partition.committedMetadata())),
                        answer::setErrorCode);
            }
        }
        var sender = sender(asked.memberId(), asked.groupInstanceId(), asked.generationIdOrMemberEpoch());
        return offsets.prepare(
                        calls,
                        directory,
                        admission.get().expectRepeat(),
                        found -> new GroupRequest.CommitOffsets(asked.groupId(), sender, found))
                .thenCombine(
                        admission.get().stands(),
                        (step, stands) -> stands ? step : () -> RepeatedCommits.refuse(request, asked));
    }

    /** The same for TxnOffsetCommit. */
    CompletableFuture<Runnable> prepareCommitInTransaction(KafkaRequest request) {
        TxnOffsetCommitRequestData asked = request.parse(new TxnOffsetCommitRequestData());
        Entries.hold(request, asked.topics(), topic -> topic.partitions());
        TxnOffsetCommitResponseData response = new TxnOffsetCommitResponseData();
        OffsetsToCommit offsets = new OffsetsToCommit(request, response);
        for (var topic : asked.topics()) {
            var answers = new TxnOffsetCommitResponseTopic().setName(topic.name());
            response.topics().add(answers);
            for (var partition : topic.partitions()) {
                var answer = new TxnOffsetCommitResponsePartition().setPartitionIndex(partition.partitionIndex());
                answers.partitions().add(answer);
                offsets.add(
                        topic.name(),
                        partition.partitionIndex(),
                        new CommittedOffset(
                                partition.committedOffset(),
                                partition.committedLeaderEpoch(),
                                orEmpty(partition.committedMetadata())),
                        answer::setErrorCode);
            }
        }
        if (!request.access().may(Permission.USE_TRANSACTIONAL_ID, asked.transactionalId())) {
            return CompletableFuture.completedFuture(
                    () -> offsets.refuse(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED));
        }
        if (!TransactionalIds.isLegal(asked.transactionalId())) {
            return CompletableFuture.completedFuture(() -> offsets.refuse(Errors.INVALID_REQUEST));
        }
        var sender = sender(asked.memberId(), asked.groupInstanceId(), asked.generationIdOrMemberEpoch());
        var transaction =
                new ProducerTransaction(asked.transactionalId(), request.version() >= FIRST_COMMIT_THAT_ADDS_ITS_GROUP);
        return offsets.prepare(
                calls,
                directory,
                () -> {},
                found -> new GroupRequest.CommitInTransaction(
                        asked.groupId(), sender, found, transaction, asked.producerId(), asked.producerEpoch()));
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
        var question = new GroupRequest.FetchOffsets(asked.groupId(), keys, asked.requireStable());
        calls.coordinate(
                request,
                question,
                fetched -> request.on(calls.thread(), () -> {
                    if (needsRelay(request, fetched)) {
                        fetchFromOwner(request, question);
                    } else {
                        answerFetch(request, keys, fetched);
                    }
                }));
    }

    /** See {@link GroupRelay}. */
    private static boolean needsRelay(KafkaRequest request, GroupResponse.Fetched fetched) {
        return request.client().mishandlesRefusedOffsetFetch()
                && (fetched.error() == GroupError.NOT_COORDINATOR
                        || fetched.error() == GroupError.COORDINATOR_NOT_AVAILABLE);
    }

    /** After a lost connection librdkafka's consumer looks for its coordinator and asks again, and its admin client reports an error. */
    private void fetchFromOwner(KafkaRequest request, GroupRequest.FetchOffsets question) {
        var unused = calls.relay()
                .pass(question, bytes -> {})
                .thenAccept(fetched -> request.on(calls.thread(), () -> {
                    if (fetched.error() == GroupError.NONE || !request.client().refetchesOffsetsOnlyAfterHangUp()) {
                        answerFetch(request, question.keys(), fetched);
                    } else {
                        request.hangUp("it asked for the offsets of a group that this node doesn't serve");
                    }
                }))
                .exceptionally(request::fail);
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
                    fetched.unstable().stream()
                            .filter(key -> request.access().scope().permits(Permission.DESCRIBE, key.topic()))
                            .forEach(key -> valid.put(key, NONE));
                    request.answer(fetchResponse(
                            keys == null ? valid.keySet() : keys, valid, fetched.unstable(), error, request));
                }))
                .exceptionally(request::fail);
    }

    private static OffsetFetchResponseData fetchResponse(
            Collection<OffsetKey> keys,
            Map<OffsetKey, CommittedOffset> offsets,
            Set<OffsetKey> unstable,
            short error,
            KafkaRequest request) {
        OffsetFetchResponseData response = new OffsetFetchResponseData().setErrorCode(error);
        if (error != Errors.NONE.code() && request.version() >= FIRST_FETCH_WITH_A_GROUP_ERROR) {
            return response;
        }
        Map<String, OffsetFetchResponseTopic> topics = new LinkedHashMap<>();
        for (OffsetKey key : keys) {
            CommittedOffset found = offsets.getOrDefault(key, NONE);
            short ownError = unstable.contains(key) ? Errors.UNSTABLE_OFFSET_COMMIT.code() : error;
            topics.computeIfAbsent(key.topic(), name -> new OffsetFetchResponseTopic().setName(name))
                    .partitions()
                    .add(new OffsetFetchResponsePartition()
                            .setPartitionIndex(key.partition())
                            .setCommittedOffset(found.offset())
                            .setCommittedLeaderEpoch(found.leaderEpoch())
                            .setMetadata(found.metadata())
                            .setErrorCode(
                                    request.access().may(Permission.DESCRIBE, key.topic())
                                            ? ownError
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
