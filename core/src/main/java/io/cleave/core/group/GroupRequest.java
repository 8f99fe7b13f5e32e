package io.cleave.core.group;

import io.cleave.core.group.GroupResponse.ConsumerDescription;
import io.cleave.core.group.GroupResponse.Description;
import io.cleave.core.group.GroupResponse.Fetched;
import io.cleave.core.group.GroupResponse.Joined;
import io.cleave.core.group.GroupResponse.Left;
import io.cleave.core.group.GroupResponse.OffsetsDeleted;
import io.cleave.core.group.GroupResponse.Synced;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.core.table.FormatLevel;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request about one group. Strings are empty where Kafka's are null. */
public interface GroupRequest<R> {
    String groupId();

    R failure(GroupError error);

    /** A join or a sync may be answered by a later call to the coordinator. */
    void serve(GroupCoordinator coordinator, Consumer<R> answer);

    /** Only clients' work counts as load. */
    default boolean isLoad() {
        return true;
    }

    /** Below this it is refused. */
    default int formatLevel() {
        return FormatLevel.FIRST;
    }

    /** The node's own look at all of a group's offsets. */
    record WatchOffsets(String groupId) implements GroupRequest<Fetched> {
        @Override
        public Fetched failure(GroupError error) {
            return new Fetched(error, Map.of());
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<Fetched> answer) {
            new FetchOffsets(groupId, null).serve(coordinator, answer);
        }

        @Override
        public boolean isLoad() {
            return false;
        }
    }

    /** Who a request claims to come from. */
    record Sender(String memberId, String instanceId, int generation) {
        /** A tool, or a consumer that assigns its own partitions. */
        public static final Sender NO_MEMBER = new Sender("", "", -1);

        boolean claimsMembership() {
            return generation >= 0 || !memberId.isEmpty() || !instanceId.isEmpty();
        }
    }

    /**
     * @param subscriptions by protocol, with the preferred one first
     * @param takesIdFirst whether the client can be given its id and join again, so that a lost answer adds no member
     * @param canSkipAssignment whether the client can lead without assigning
     * @param findsPartitionsUnread whether a static member that restarts subscribes to partitions that nobody is assigned
     */
    record Join(
            String groupId,
            Sender sender,
            GroupMember.Client client,
            String protocolType,
            Subscriptions subscriptions,
            boolean takesIdFirst,
            boolean canSkipAssignment,
            boolean findsPartitionsUnread)
            implements GroupRequest<Joined> {
        public Join(
                String groupId,
                Sender sender,
                GroupMember.Client client,
                String protocolType,
                Subscriptions subscriptions,
                boolean takesIdFirst,
                boolean canSkipAssignment) {
            this(groupId, sender, client, protocolType, subscriptions, takesIdFirst, canSkipAssignment, false);
        }

        public Join findingPartitionsUnread() {
            return new Join(
                    groupId, sender, client, protocolType, subscriptions, takesIdFirst, canSkipAssignment, true);
        }

        @Override
        public Joined failure(GroupError error) {
            return Joined.failed(error, sender.memberId());
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<Joined> answer) {
            coordinator.classic.join(this, answer);
        }
    }

    /** @param assignments by member id; only the leader's count */
    record Sync(String groupId, Sender sender, String protocolType, String protocol, Map<String, Bytes> assignments)
            implements GroupRequest<Synced> {
        @Override
        public Synced failure(GroupError error) {
            return Synced.failed(error);
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<Synced> answer) {
            coordinator.classic.sync(this, answer);
        }
    }

    record Heartbeat(String groupId, Sender sender) implements GroupRequest<GroupError> {
        @Override
        public GroupError failure(GroupError error) {
            return error;
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<GroupError> answer) {
            answer.accept(coordinator.classic.heartbeat(sender));
        }
    }

    /** @param isAfterAFault the member may well be leaving only in order to start again */
    record Leave(String groupId, List<Sender> members, boolean isAfterAFault) implements GroupRequest<Left> {
        /** How a gateway says so, as the member's reason. */
        public static final String AFTER_A_FAULT = "cleave:after-a-fault";

        public Leave(String groupId, List<Sender> members) {
            this(groupId, members, false);
        }

        @Override
        public Left failure(GroupError error) {
            return new Left(error, List.of());
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<Left> answer) {
            List<GroupError> errors = coordinator.membership().leave(members);
            if (errors.contains(GroupError.NONE) && !isAfterAFault) {
                coordinator.offsets.dropStartingPointsIfUnused();
            }
            answer.accept(new Left(GroupError.NONE, errors));
        }
    }

    /** All the offsets are stored, or none. */
    record CommitOffsets(String groupId, Sender sender, Map<OffsetKey, CommittedOffset> offsets)
            implements GroupRequest<GroupError> {
        @Override
        public GroupError failure(GroupError error) {
            return error;
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<GroupError> answer) {
            answer.accept(coordinator.offsets.commit(sender, offsets));
        }
    }

    /**
     * All the offsets become pending, or none. It is served only in a transaction that is open in the group, or that the coordinator has been given a grant for.
     */
    record CommitInTransaction(
            String groupId,
            Sender sender,
            Map<OffsetKey, CommittedOffset> offsets,
            ProducerTransaction transaction,
            long producer,
            int epoch)
            implements GroupRequest<GroupError> {
        @Override
        public GroupError failure(GroupError error) {
            return error;
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<GroupError> answer) {
            answer.accept(coordinator.transactions.commit(this));
        }
    }

    /**
     * @param keys null for all
     * @param requiresStable whether it waits for the transactions that are about to change them
     */
    record FetchOffsets(String groupId, @Nullable List<OffsetKey> keys, boolean requiresStable)
            implements GroupRequest<Fetched> {
        public FetchOffsets(String groupId, @Nullable List<OffsetKey> keys) {
            this(groupId, keys, false);
        }

        @Override
        public Fetched failure(GroupError error) {
            return new Fetched(error, Map.of());
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<Fetched> answer) {
            coordinator.transactions.fetch(this, answer);
        }
    }

    record DeleteOffsets(String groupId, List<OffsetKey> keys) implements GroupRequest<OffsetsDeleted> {
        @Override
        public OffsetsDeleted failure(GroupError error) {
            return new OffsetsDeleted(error, Set.of());
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<OffsetsDeleted> answer) {
            answer.accept(coordinator.offsets.delete(keys));
        }
    }

    record Describe(String groupId) implements GroupRequest<Description> {
        @Override
        public Description failure(GroupError error) {
            return Description.failed(error);
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<Description> answer) {
            answer.accept(coordinator.describe());
        }
    }

    /** It finds only a group whose members speak the consumer protocol. */
    record DescribeConsumers(String groupId) implements GroupRequest<ConsumerDescription> {
        @Override
        public ConsumerDescription failure(GroupError error) {
            return new ConsumerDescription(error, GroupState.EMPTY, 0, "", List.of());
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<ConsumerDescription> answer) {
            answer.accept(
                    coordinator.group().hasRoster()
                            ? coordinator.consumers().views().describe()
                            : failure(GroupError.GROUP_ID_NOT_FOUND));
        }
    }

    record Delete(String groupId) implements GroupRequest<GroupError> {
        @Override
        public GroupError failure(GroupError error) {
            return error;
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<GroupError> answer) {
            answer.accept(coordinator.delete());
        }
    }
}
