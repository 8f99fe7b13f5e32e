package io.cleave.core.group;

import io.cleave.core.group.GroupRequest.Join;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which joins a group admits, and which protocol its members then use. */
final class JoinRules {
    static final int MAX_MEMBERS = 2000;

    /** Kafka's defaults. */
    private static final int MIN_SESSION_TIMEOUT_MS = 6_000;

    private static final int MAX_SESSION_TIMEOUT_MS = 30 * 60_000;

    private static final int MAX_NAME_LENGTH = 255;
    private static final int MAX_PROTOCOLS = 32;

    /** The leader gets them all in one response. */
    private static final long MAX_SUBSCRIPTION_BYTES = 90 << 20;

    /** A larger subscription must leave the reserve free, so that a few huge groups can't lock all others out. */
    private static final long ORDINARY_SUBSCRIPTION_BYTES = 16 << 10;

    private static final long SUBSCRIPTION_RESERVE_BYTES = 4 << 20;

    private JoinRules() {}

    /** @param earlier the member whose place it would take, if any */
    static GroupError check(Join join, @Nullable GroupMember earlier, GroupEditor editor, Sessions sessions) {
        int timeout = join.client().sessionTimeoutMs();
        if (timeout < MIN_SESSION_TIMEOUT_MS || timeout > MAX_SESSION_TIMEOUT_MS) {
            return GroupError.INVALID_SESSION_TIMEOUT;
        }
        List<String> protocols = join.subscriptions().protocols();
        if (protocols.size() > MAX_PROTOCOLS
                || Stream.concat(
                                protocols.stream(),
                                Stream.of(join.protocolType(), join.sender().instanceId()))
                        .anyMatch(name -> name.length() > MAX_NAME_LENGTH)) {
            return GroupError.INVALID_REQUEST;
        }
        if (editor.group.hasRoster() || !agreesWithTheOthers(join, earlier, editor.group)) {
            return GroupError.INCONSISTENT_GROUP_PROTOCOL;
        }
        if (!editor.exists && !editor.room.onDisk()) {
            return GroupError.COORDINATOR_NOT_AVAILABLE;
        }
        return fits(join, earlier, editor, sessions) ? GroupError.NONE : GroupError.GROUP_MAX_SIZE_REACHED;
    }

    /** Each member votes for the protocol that it likes best among those that all support. */
    static String electProtocol(Group group) {
        List<String> common = group.members().iterator().next().protocols().stream()
                .filter(protocol ->
                        group.supportersOf(protocol) == group.members().size())
                .toList();
        if (common.size() == 1) {
            return common.get(0);
        }
        Set<String> candidates = new HashSet<>(common);
        Map<String, Long> votes = group.members().stream()
                .map(member -> member.protocols().stream()
                        .filter(candidates::contains)
                        .findFirst()
                        .orElseThrow())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        return Collections.max(common, Comparator.comparing(protocol -> votes.getOrDefault(protocol, 0L)));
    }

    static GroupMember memberOf(Join join, String id, @Nullable GroupMember earlier) {
        Subscriptions offered = join.subscriptions();
        return new GroupMember(
                id,
                earlier == null ? join.sender().instanceId() : earlier.instanceId(),
                join.client(),
                offered.protocols(),
                offered.digest(),
                earlier == null ? Bytes.EMPTY : earlier.assignment());
    }

    private static boolean agreesWithTheOthers(Join join, @Nullable GroupMember earlier, Group group) {
        int others = group.members().size() - (earlier == null ? 0 : 1);
        List<String> own = earlier == null ? List.of() : earlier.protocols();
        return !join.protocolType().isEmpty()
                && (group.members().isEmpty() || join.protocolType().equals(group.protocolType()))
                && join.subscriptions().protocols().stream()
                        .anyMatch(
                                protocol -> group.supportersOf(protocol) - (own.contains(protocol) ? 1 : 0) == others);
    }

    private static boolean fits(Join join, @Nullable GroupMember earlier, GroupEditor editor, Sessions sessions) {
        String id = earlier == null ? "" : earlier.id();
        long moreHeld = join.subscriptions().bytes() - sessions.bytesOf(id);
        boolean isOrdinary = join.subscriptions().bytes() <= ORDINARY_SUBSCRIPTION_BYTES;
        long roomInNode = editor.room.subscriptionBytes() - (isOrdinary ? 0 : SUBSCRIPTION_RESERVE_BYTES);
        int issued = join.sender().memberId().isEmpty() ? sessions.issuedIds() : 0;
        boolean offersMore = earlier != null
                && Group.heapBytesOf(join.subscriptions().protocols()) > Group.heapBytesOf(earlier.protocols());
        return (earlier != null || editor.group.members().size() + issued < MAX_MEMBERS)
                && (!offersMore || editor.room.inMemory())
                && editor.hasRoomFor(Group.bytesOf(memberOf(join, id, earlier)) - Group.bytesOf(earlier))
                && ((earlier != null && moreHeld <= 0)
                        || moreHeld <= Math.min(roomInNode, MAX_SUBSCRIPTION_BYTES - sessions.heldBytes()));
    }
}
