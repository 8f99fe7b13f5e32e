package io.cleave.core.protocol;

import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupLag;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.GroupState;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.ordering.Asker;
import io.cleave.core.ordering.OwnerClock;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.rollback.Acknowledged;
import io.cleave.core.topic.TopicInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets any node answer a stock client's questions about topics that other nodes own. */
public sealed interface Directory extends Message {
    /** @param senderLog if the orders change something for a client, the log id of the incarnation that acts for it; else 0 */
    record Manage(long id, List<TopicOrder> orders, long senderLog) implements Directory {
        public Manage(long id, List<TopicOrder> orders) {
            this(id, orders, 0);
        }
    }

    record Managed(long id, List<TopicResult> results) implements Directory {}

    /** From a log's writer to the nodes that keep its note too. */
    record LogNote(Acknowledged note) implements Directory {}

    /** Asks an older incarnation for how long some node has always been up. */
    record AskUptime(long askerLog) implements Directory {}

    record Uptime(long askerLog, long nanos) implements Directory {}

    /** A member's heartbeat, from the node that its group has left. */
    record PassedHeartbeat(long id, String group, String member, int generation) implements Directory {}

    /** A member's leave, from the node that its group has left. */
    record PassedLeave(long id, String group, String member) implements Directory {}

    /** It answers a {@link PassedLeave} too. */
    record HeartbeatAnswer(long id, int kafkaError) implements Directory {}

    /**
     * Asks a node to pass on the requests of a client that is to be shown one broker.
     *
     * @param client a hash of its token's name and its id
     * @param mustReach unless it is {@link #ANY_NODES}, the question is only whether the receiver could route to this node
     */
    record WillYouRoute(long id, long client, int mustReach) implements Directory {
        public static final int ANY_NODES = -1;
    }

    record RoutingAnswer(long id, boolean routes) implements Directory {}

    /** Asks a node for the port on which it listens to Kafka's clients, which may not be the one that it advertises. */
    record AskKafkaPort(long id) implements Directory {}

    record KafkaPort(long id, int port) implements Directory {}

    /**
     * Asks the former owner of some ranges whether batches without sequence numbers are still on their way back to a client.
     *
     * @param client a hash of its host and its id
     */
    record AskRefusals(long id, long client, List<HashRange> ranges) implements Directory {}

    /**
     * @param recent the ranges in which it has only just refused one
     * @param isBehind it has yet to answer some of the client's appends, which may be for any of the ranges
     */
    record Refusals(long id, List<HashRange> recent, boolean isBehind) implements Directory {}

    /** A client's question for a group's offsets, from the node that the group has left. */
    record PassedFetch(long id, String group, boolean all, List<OffsetKey> keys, boolean requiresStable)
            implements Directory {}

    /** @param served false if the node doesn't serve the group, or the offsets are too many */
    record FetchAnswer(long id, boolean served, List<Offset> offsets, List<OffsetKey> unstable) implements Directory {
        public record Offset(OffsetKey key, CommittedOffset committed) {}
    }

    /**
     * An admin's change to a group, or a member's leave, from the node that the group has left. Until the asker knows the owner's clock, it is only
     * answered with that.
     *
     * @param asker its purpose is the group's deletion, or else the offsets' commit or deletion
     * @param ring the one that the node had when the client's connection began
     * @param senderLog the log id of that node's incarnation
     * @param leaver a member of the consumer protocol, from format level 8 on, or else empty
     */
    record PassedChange(
            long id,
            String group,
            Asker asker,
            long ring,
            long senderLog,
            List<FetchAnswer.Offset> committed,
            List<OffsetKey> deleted,
            List<EndedTopic> ended,
            String leaver,
            String leaversInstance,
            boolean leavesForAWhile)
            implements Directory {
        /** @param agoNanos how long ago a topic of that name was deleted, at least */
        public record EndedTopic(String topic, long agoNanos) {}
    }

    /** @param inUse the offsets that a deletion has left, because a member reads their topic */
    record ChangeAnswer(
            long id, OwnerClock clock, boolean late, int kafkaError, List<OffsetKey> inUse, int writtenBytes)
            implements Directory {}

    /**
     * Asks the owner of the range's first hash for up to {@code limit} names, from the start of the range.
     *
     * @param excluded prefixes that only carriers and feeds may have; none below format level 2
     * @param reader if there is one, the question is for the excluded names to which it subscribes in the range's groups. They come
     *     without lives or partitions. Builds up to af9bb1b go by the prefixes alone, so there should be none.
     */
    record ListTopics(
            long id,
            HashRange range,
            List<String> prefixes,
            List<String> excluded,
            int limit,
            @Nullable Reader reader) implements Directory {
        public NotListed refusal() {
            return new NotListed(id, range.first());
        }
    }

    /** Every matching topic in {@code covered}, which is as much of the range's start as the owner got through. */
    record Listed(long id, HashRange covered, List<TopicInfo> topics) implements Directory {
        /** The most for all the names together, unless one group of a reader's has more. */
        public static final int MAX_BYTES = 128 << 10;
    }

    /** The node doesn't serve that hash, or is too busy. */
    record NotListed(long id, long first) implements Directory {}

    /** Asks an owner for the groups in some ranges, which ascend. */
    record ListGroups(long id, List<HashRange> ranges) implements Directory {}

    /** Every group in what was asked for, but for the ranges that are {@code left}. A node that can't answer leaves them all. */
    record GroupsListed(long id, List<GroupResponse.Summary> groups, List<HashRange> left) implements Directory {}

    /** An encoded question that changes nothing, or its answer, on its way through a third node. */
    record Detour(int origin, int destination, byte[] message) implements Directory {}

    /** Asks the lister whether it will give a client all groups. */
    record WillYouList(long id, long client, long listerJoinedAt) implements Directory {}

    record ListPromised(long id, Promise promise) implements Directory {
        /** What the lister says of a client. */
        public enum Promise {
            /** It isn't the lister, or has just given that client nothing. */
            NONE,
            IF_ASKED,
            WAS_ASKED
        }
    }

    /** A client's request for a group's description, from a node that doesn't serve the group. */
    record PassedDescribe(long id, String group, int maxBytes) implements Directory {}

    /** @param served false if the node doesn't serve the group, or the description is {@code tooLarge} */
    record Described(
            long id,
            boolean served,
            boolean exists,
            boolean tooLarge,
            GroupState state,
            String protocolType,
            String protocol,
            List<Member> members)
            implements Directory {
        public record Member(
                String id,
                String instanceId,
                String clientId,
                String clientHost,
                byte[] subscription,
                byte[] assignment) {}
    }

    /** Asks a node for its latest measurement of its own groups. If it has none, it starts one and doesn't answer. */
    record ListLags(long id, int limit) implements Directory {}

    /**
     * @param total all the node's groups, also those beyond the limit
     * @param ageMs how long ago the measurement began
     */
    record Lags(long id, List<GroupLag> furthestBehind, int total, long ageMs) implements Directory {}

    /** Asks an owner where topics end, to measure consumer groups' lag. The asker does without an answer that doesn't come. */
    record ReadEnds(long id, List<PartitionRef> partitions) implements Directory {}

    /** @param offsets in the order asked. Builds up to af9bb1b give 0 in place of {@link #NO_SUCH_TOPIC}. */
    record Ends(long id, List<Long> offsets) implements Directory {
        public static final long NOT_OWNER = -1;
        public static final long NO_SUCH_TOPIC = -2;
    }
}
