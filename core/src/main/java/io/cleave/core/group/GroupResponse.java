package io.cleave.core.group;

import io.cleave.core.group.roster.Subscription;
import io.cleave.core.topic.TopicInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The answers to {@link GroupRequest}s that say more than a {@link GroupError}. */
public interface GroupResponse {
    /** @param members empty except for the leader */
    record Joined(
            GroupError error,
            String memberId,
            int generation,
            String protocolType,
            String protocol,
            String leader,
            boolean skipAssignment,
            List<Subscriber> members) {
        static Joined failed(GroupError error, String memberId) {
            return new Joined(error, memberId, -1, "", "", "", false, List.of());
        }
    }

    /** @param subscription empty if the member hasn't joined since the group came to this node */
    record Subscriber(GroupMember member, Bytes subscription) {}

    record Synced(GroupError error, String protocolType, String protocol, Bytes assignment) {
        static Synced failed(GroupError error) {
            return new Synced(error, "", "", Bytes.EMPTY);
        }
    }

    /** @param members an error for each member that was named */
    record Left(GroupError error, List<GroupError> members) {}

    /**
     * @param offsets without those that were never committed
     * @param unstable for a fetch that requires stable offsets, those that an open transaction may yet change
     */
    record Fetched(GroupError error, Map<OffsetKey, CommittedOffset> offsets, Set<OffsetKey> unstable) {
        public Fetched(GroupError error, Map<OffsetKey, CommittedOffset> offsets) {
            this(error, offsets, Set.of());
        }
    }

    /** @param inUse those that stay, because a member reads their topic */
    record OffsetsDeleted(GroupError error, Set<OffsetKey> inUse) {}

    record Description(
            GroupError error, GroupState state, String protocolType, String protocol, List<Subscriber> members) {
        static Description failed(GroupError error) {
            return new Description(error, GroupState.EMPTY, "", "", List.of());
        }
    }

    record ConsumerDescription(GroupError error, GroupState state, int epoch, String assignor, List<Member> members) {
        /** @param subscription without its names, if they are too many to show */
        public record Member(
                GroupMember member,
                int epoch,
                Subscription subscription,
                Map<TopicInfo, List<Integer>> assigned,
                Map<TopicInfo, List<Integer>> target) {}
    }

    /** @param hasRoster whether its members speak the consumer protocol */
    record Summary(String id, GroupState state, String protocolType, int members, boolean hasRoster) {}
}
