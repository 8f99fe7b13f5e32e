package io.cleave.gateway.group;

import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupIds;
import io.cleave.core.group.OffsetKey;
import io.cleave.gateway.api.ListOffsetsCall;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.VerbatimCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Has a group remember where one connection's member began at a partition's end. kafkajs and Sarama commit only after a record, so
 * after a rejoin they would begin at the new end, and skip what lies between.
 *
 * <p>No request says where a member wants to begin. But it has begun at the end if it was told that the group has no offset, asked
 * for the end, and then fetched from there. That offset is stored in its name as a {@link CommittedOffset#STARTING_POINT}. For the query thread.
 */
public final class StartingPoints {
    private static final short COMMIT_VERSION = 7;
    private static final short KAFKAJS_OFFSET_FETCH = 4;
    private static final int BYTES_PER_PARTITION = 160;

    /** A member that hasn't fetched from the end by then has gone elsewhere. */
    private static final Duration KEPT = Duration.ofMinutes(5);

    private static final class Unstarted {
        long end = -1;

        /** Then it may have chosen either, and only a fetch on its own connection shows which. */
        boolean knowsOtherOffsets;
    }

    private record Membership(
            String group, String member, @Nullable String instance, int generation, RequestLine line) {}

    private final StartingMembers all;
    private final long client;
    private final Forwarder forwarder;
    private final Map<OffsetKey, Unstarted> unstarted = new TreeMap<>();
    private @Nullable Membership membership;

    /** Then a fetch could be either's. */
    private boolean servesSeveralGroups;

    /** Only kafkajs does. For any other member, another connection's fetch is another program's. */
    private boolean fetchesOverASecondConnection;

    private long notedAtNanos;

    /** @param client the same for all of a client's connections */
    public StartingPoints(StartingMembers all, long client, Forwarder forwarder) {
        this.all = all;
        this.client = client;
        this.forwarder = forwarder;
    }

    /** @param line keeps the starting points ahead of the member's own commits */
    void synced(SyncGroupRequestData sync, RequestLine line) {
        forget();
        servesSeveralGroups |= membership != null && !membership.group().equals(sync.groupId());
        membership = servesSeveralGroups
                ? null
                : new Membership(sync.groupId(), sync.memberId(), sync.groupInstanceId(), sync.generationId(), line);
    }

    void fetchedOffsets(String group, RawMessage response) {
        if (membership == null || !membership.group().equals(group)) {
            return;
        }
        fetchesOverASecondConnection = response.version() == KAFKAJS_OFFSET_FETCH;
        for (var topic : response.parse(new OffsetFetchResponseData()).topics()) {
            for (var partition : topic.partitions()) {
                if (partition.errorCode() == Errors.NONE.code() && partition.committedOffset() < 0) {
                    expect(new OffsetKey(topic.name(), partition.partitionIndex()));
                }
            }
        }
    }

    public void told(ListOffsetsCall.Question question) {
        Unstarted partition =
                unstarted.get(new OffsetKey(question.topic(), question.asked().partitionIndex()));
        if (partition != null && question.asked().timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP) {
            partition.end = question.answer().errorCode() == Errors.NONE.code()
                    ? question.answer().offset()
                    : -1;
            notedAtNanos = all.clock.nanos();
        } else if (partition != null) {
            partition.knowsOtherOffsets = true;
        }
    }

    void fetched(FetchRequestData fetch, boolean isOwnConnection) {
        List<OffsetCommitRequestTopic> begun = new ArrayList<>();
        for (var topic : fetch.topics()) {
            var points = new OffsetCommitRequestTopic().setName(topic.topic());
            for (var asked : topic.partitions()) {
                if (beginsAtEnd(
                        new OffsetKey(topic.topic(), asked.partition()), asked.fetchOffset(), isOwnConnection)) {
                    points.partitions()
                            .add(new OffsetCommitRequestPartition()
                                    .setPartitionIndex(asked.partition())
                                    .setCommittedOffset(asked.fetchOffset())
                                    .setCommittedMetadata(CommittedOffset.STARTING_POINT));
                }
            }
            if (!points.partitions().isEmpty()) {
                begun.add(points);
            }
        }
        if (membership != null && !begun.isEmpty()) {
            store(membership, begun);
        }
        if (unstarted.isEmpty() || all.clock.nanos() - notedAtNanos > KEPT.toNanos()) {
            forget();
        }
    }

    public void forget() {
        unstarted.keySet().forEach(key -> all.memory.giveBack(bytesOf(key)));
        unstarted.clear();
        all.byClient.remove(client, this);
    }

    /** Joins share the memory, and mustn't be refused for this. */
    private void expect(OffsetKey key) {
        if (!unstarted.containsKey(key) && all.memory.isMostlyFree() && all.memory.tryTake(bytesOf(key))) {
            unstarted.put(key, new Unstarted());
            all.byClient.put(client, this);
            notedAtNanos = all.clock.nanos();
        }
    }

    private boolean beginsAtEnd(OffsetKey key, long offset, boolean isOwnConnection) {
        Unstarted partition = unstarted.get(key);
        if (partition == null || partition.end < 0) {
            return false;
        }
        boolean isMembers = isOwnConnection || (fetchesOverASecondConnection && !partition.knowsOtherOffsets);
        boolean begins = offset == partition.end && isMembers;
        if (begins || isOwnConnection) {
            unstarted.remove(key);
            all.memory.giveBack(bytesOf(key));
        }
        return begins;
    }

    private void store(Membership of, List<OffsetCommitRequestTopic> points) {
        var commit = new OffsetCommitRequestData()
                .setGroupId(of.group())
                .setMemberId(of.member())
                .setGroupInstanceId(of.instance())
                .setGenerationIdOrMemberEpoch(of.generation())
                .setTopics(points);
        of.line()
                .add(done -> forwarder.forward(
                        Runnable::run,
                        VerbatimCall.ofGateway(
                                        GroupIds.hash(of.group()),
                                        RawMessage.of(commit, COMMIT_VERSION),
                                        GroupRouter.PROMPT,
                                        done)
                                .refusedIf(raw -> GroupRouter.commitHas(raw, Errors.NOT_COORDINATOR.code())
                                        || GroupRouter.commitHas(raw, Errors.COORDINATOR_LOAD_IN_PROGRESS.code()))));
    }

    private static int bytesOf(OffsetKey key) {
        return BYTES_PER_PARTITION + key.topic().length();
    }
}
