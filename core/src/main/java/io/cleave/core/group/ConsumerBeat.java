package io.cleave.core.group;

import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.roster.Subscription;
import io.cleave.core.ring.TopicId;
import io.cleave.core.table.FormatLevel;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A heartbeat of the consumer protocol, with which a member also joins and leaves. What is null hasn't changed.
 *
 * @param sender with its epoch as the generation
 * @param client with a negative timeout for a rebalance if that hasn't changed
 * @param names sorted, and without repeats
 * @param readable the prefixes under which the member's token may read
 * @param owned the partitions that the member reads
 */
public record ConsumerBeat(
        String groupId,
        Sender sender,
        GroupMember.Client client,
        @Nullable List<String> names,
        @Nullable String pattern,
        List<String> readable,
        @Nullable String assignor,
        @Nullable Map<TopicId, Set<Integer>> owned)
        implements GroupRequest<ConsumerBeat.Answer> {
    public static final int JOIN = 0;
    public static final int LEAVE = -1;
    public static final int LEAVE_FOR_A_WHILE = -2;

    /**
     * @param assignment all that the member may read, or null if it knows
     * @param survey what the caller must find out, and then tell the group
     */
    public record Answer(
            GroupError error,
            int epoch,
            int intervalMs,
            @Nullable Map<TopicId, List<Integer>> assignment,
            @Nullable Survey survey) {}

    @Override
    public Answer failure(GroupError error) {
        return new Answer(error, 0, 0, null, null);
    }

    @Override
    public void serve(GroupCoordinator coordinator, Consumer<Answer> answer) {
        answer.accept(coordinator.consumers().heartbeat(this));
    }

    /** A build of the level before could read the group, but would refuse its members. */
    @Override
    public int formatLevel() {
        return FormatLevel.EIGHTH;
    }

    /** A leave says nothing else that counts. */
    public static ConsumerBeat leaveOf(String groupId, Sender sender) {
        return new ConsumerBeat(
                groupId, sender, new GroupMember.Client("", "", 0, 0), null, null, List.of(), null, null);
    }

    public boolean isLeave() {
        return sender.generation() < JOIN;
    }

    /** Whether it could undo a later one, if it were late. Any other is ordered by its epoch. */
    public boolean needsOrdering() {
        return sender.generation() <= JOIN || names != null || pattern != null;
    }

    Subscription appliedTo(Subscription earlier) {
        String wanted = pattern == null ? earlier.pattern() : pattern;
        return new Subscription(
                names == null ? earlier.names() : names, wanted, wanted.isEmpty() ? List.of() : readable);
    }
}
