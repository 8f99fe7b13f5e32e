package io.cleave.core.group;

import io.cleave.core.group.GroupResponse.Joined;
import io.cleave.core.group.GroupResponse.Subscriber;
import io.cleave.core.group.GroupResponse.Synced;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What a coordinator knows of a group's members and doesn't store: their timers, subscriptions and waiting requests. */
final class Sessions {
    private static final int BYTES_PER_ISSUED_ID = 512;

    private static final class Session {
        long expiresAtNanos;

        @Nullable
        Subscriptions subscriptions;

        @Nullable
        Consumer<Joined> join;

        @Nullable
        Consumer<Synced> sync;
    }

    private final GroupEditor editor;
    private final RandomGenerator random;
    private final Map<String, Session> sessions = new LinkedHashMap<>();

    /** Ids that were given to clients which have yet to join with them, and when each lapses. */
    private final Map<String, Long> issuedIds = new HashMap<>();

    private long subscriptionBytes;

    Sessions(GroupEditor editor, RandomGenerator random) {
        this.editor = editor;
        this.random = random;
    }

    String newId(String prefix) {
        return prefix + "-" + new UUID(random.nextLong(), random.nextLong());
    }

    void issue(String id, int sessionTimeoutMs) {
        issuedIds.put(id, editor.nanosIn(sessionTimeoutMs));
    }

    /** Says whether the id had been issued and was still unused. */
    boolean redeem(String id) {
        return issuedIds.remove(id) != null;
    }

    int issuedIds() {
        return issuedIds.size();
    }

    long heldBytes() {
        return subscriptionBytes + (long) issuedIds.size() * BYTES_PER_ISSUED_ID;
    }

    long bytesOf(String id) {
        Session session = sessions.get(id);
        return session == null || session.subscriptions == null ? 0 : session.subscriptions.bytes();
    }

    void heardFrom(GroupMember member) {
        of(member.id()).expiresAtNanos = editor.rollCall.heardFrom(member);
    }

    void restartTimerOf(GroupMember member) {
        Session session = of(member.id());
        boolean isWaiting = session.join != null || session.sync != null;
        session.expiresAtNanos = isWaiting ? editor.rollCall.heardFrom(member) : editor.rollCall.expiryOf(member);
    }

    void subscribe(String id, Subscriptions subscriptions) {
        subscriptionBytes += subscriptions.bytes() - bytesOf(id);
        of(id).subscriptions = subscriptions;
    }

    boolean knowsSubscription(GroupMember member) {
        return of(member.id()).subscriptions != null;
    }

    boolean namesUnlistedTopic(GroupMember member) {
        Subscriptions offered = of(member.id()).subscriptions;
        return offered != null && offered.namesUnlistedTopic();
    }

    /** Every member, with what it offered for the group's protocol. */
    List<Subscriber> subscribers() {
        String protocol = editor.group.phase().protocol();
        List<Subscriber> all = new ArrayList<>();
        for (GroupMember member : editor.group.members()) {
            Subscriptions offered = of(member.id()).subscriptions;
            all.add(new Subscriber(
                    member,
                    offered == null
                            ? editor.group.shown().of(member.id())
                            : offered.byProtocol().getOrDefault(protocol, Bytes.EMPTY)));
        }
        return all;
    }

    /** An earlier request that still waits has been given up by its client, and is only answered to free it. */
    void awaitJoin(GroupMember member, Consumer<Joined> answer) {
        answerJoin(member, Joined.failed(GroupError.REBALANCE_IN_PROGRESS, member.id()));
        of(member.id()).join = answer;
    }

    void awaitSync(GroupMember member, Consumer<Synced> answer) {
        answerSync(member, Synced.failed(GroupError.REBALANCE_IN_PROGRESS));
        of(member.id()).sync = answer;
    }

    boolean hasJoined(GroupMember member) {
        return of(member.id()).join != null;
    }

    void answerJoin(GroupMember member, Joined joined) {
        Session session = of(member.id());
        if (session.join != null) {
            session.join.accept(joined);
            session.join = null;
            heardFrom(member);
        }
    }

    void answerSync(GroupMember member, Synced synced) {
        Session session = of(member.id());
        if (session.sync != null) {
            session.sync.accept(synced);
            session.sync = null;
            heardFrom(member);
        }
    }

    void end(GroupMember member, GroupError error) {
        fail(member, error);
        subscriptionBytes -= bytesOf(member.id());
        sessions.remove(member.id());
    }

    void failAll(GroupError error) {
        editor.group.members().forEach(member -> fail(member, error));
    }

    /** A member whose request waits sends no heartbeats, and doesn't time out. */
    List<GroupMember> timedOut() {
        issuedIds.values().removeIf(lapsesAt -> lapsesAt - editor.nowNanos <= 0);
        return editor.group.members().stream()
                .filter(member -> {
                    Session session = of(member.id());
                    return session.join == null
                            && session.sync == null
                            && session.expiresAtNanos - editor.nowNanos <= 0;
                })
                .toList();
    }

    private void fail(GroupMember member, GroupError error) {
        answerJoin(member, Joined.failed(error, member.id()));
        answerSync(member, Synced.failed(error));
    }

    private Session of(String id) {
        return sessions.computeIfAbsent(id, unknown -> new Session());
    }
}
