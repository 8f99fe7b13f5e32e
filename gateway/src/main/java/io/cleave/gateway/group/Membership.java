package io.cleave.gateway.group;

import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.ring.GroupIds;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.VerbatimCall;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A client's place in a group, as its latest request has named it.
 *
 * @param line keeps what is stored in its name in order with its own commits and joins
 */
record Membership(String group, String member, @Nullable String instance, int generation, RequestLine line) {
    private static final short COMMIT_VERSION = 7;

    /** @param outcome is told whether they were stored */
    void storeStartingPoints(Forwarder forwarder, Map<OffsetKey, CommittedOffset> points, Consumer<Boolean> outcome) {
        RawMessage commit = RawMessage.of(commitOf(points), COMMIT_VERSION);
        line.add(done -> {
            Consumer<Boolean> end = outcome.andThen(told -> done.run());
            forwarder.forward(
                    Runnable::run,
                    VerbatimCall.ofGateway(GroupIds.hash(group), commit, GroupRouter.PROMPT, () -> end.accept(false))
                            .onAnswer(raw -> end.accept(GroupRouter.commitHas(raw, Errors.NONE.code())))
                            .refusedIf(raw -> GroupRouter.commitHas(raw, Errors.NOT_COORDINATOR.code())
                                    || GroupRouter.commitHas(raw, Errors.COORDINATOR_LOAD_IN_PROGRESS.code())));
        });
    }

    /** For a commit that won't be repeated. If its topic has been made anew, the group would otherwise be left without an offset. */
    void fallBackOnStarts(Forwarder forwarder, OffsetCommitRequestData refused, Runnable then) {
        Map<OffsetKey, CommittedOffset> starts = new TreeMap<>();
        for (var topic : refused.topics()) {
            topic.partitions()
                    .forEach(each -> starts.put(
                            new OffsetKey(topic.name(), each.partitionIndex()), CommittedOffset.startingPoint(0)));
        }
        storeStartingPoints(forwarder, starts, isStored -> then.run());
    }

    private OffsetCommitRequestData commitOf(Map<OffsetKey, CommittedOffset> points) {
        Map<String, OffsetCommitRequestTopic> topics = new TreeMap<>();
        points.forEach((key, offset) -> topics.computeIfAbsent(
                        key.topic(), name -> new OffsetCommitRequestTopic().setName(name))
                .partitions()
                .add(new OffsetCommitRequestPartition()
                        .setPartitionIndex(key.partition())
                        .setCommittedOffset(offset.offset())
                        .setCommittedMetadata(offset.metadata())));
        return new OffsetCommitRequestData()
                .setGroupId(group)
                .setMemberId(member)
                .setGroupInstanceId(instance)
                .setGenerationIdOrMemberEpoch(generation)
                .setTopics(List.copyOf(topics.values()));
    }
}
