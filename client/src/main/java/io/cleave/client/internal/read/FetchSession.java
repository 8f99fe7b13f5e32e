package io.cleave.client.internal.read;

import io.cleave.common.Tags;
import io.cleave.core.ring.PartitionRef;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.jspecify.annotations.Nullable;

/**
 * The topics that a tail follows on one node, and what the node has been told of them. After the first request only
 * differences are sent, so a poll costs the same for ten quiet topics as for ten thousand.
 */
final class FetchSession {
    static final int MAX_WAIT_MILLIS = 400;

    final int node;
    private final Map<PartitionRef, TailCursor> members = new LinkedHashMap<>();
    private final Map<PartitionRef, TailCursor> untold = new LinkedHashMap<>();
    private final Set<PartitionRef> forgotten = new LinkedHashSet<>();
    private int id;
    private int epoch;
    private boolean startsOver;
    private boolean leftSomeOut;

    boolean polling;
    boolean hurried;
    int retries;
    long notBeforeNanos = Long.MIN_VALUE;

    FetchSession(int node) {
        this.node = node;
    }

    void join(TailCursor follower) {
        follower.session = this;
        members.put(follower.partition, follower);
        untold.put(follower.partition, follower);
    }

    void leave(TailCursor follower) {
        follower.session = null;
        members.remove(follower.partition);
        untold.remove(follower.partition);
        forgotten.add(follower.partition);
    }

    void advanced(TailCursor follower) {
        // Without a session each is named in its turn anyway.
        if (id != 0) {
            untold.put(follower.partition, follower);
        }
    }

    boolean isEmpty() {
        return members.isEmpty();
    }

    /** A poll that has left some out doesn't wait. */
    boolean keepsNewcomersWaiting() {
        return !untold.isEmpty() && !leftSomeOut;
    }

    /** The member that an answer about the partition is for. One that joined since the request wasn't asked about. */
    @Nullable
    TailCursor awaiting(PartitionRef partition) {
        return untold.containsKey(partition) ? null : members.get(partition);
    }

    FetchRequestData nextRequest() {
        boolean full = epoch == 0;
        if (full) {
            forgotten.clear();
        }
        if (startsOver) {
            // Those that were still waiting go first, so that all get their turn even if no session lasts.
            untold.putAll(members);
            startsOver = false;
        }
        // A node tells a topic's life only to a newcomer, so it must first forget a follower's predecessor.
        List<TailCursor> successors =
                forgotten.stream().map(untold::get).filter(Objects::nonNull).toList();
        successors.forEach(follower -> untold.remove(follower.partition));
        List<TailCursor> named = FetchShares.take(untold.values(), follower -> follower.partition);
        successors.forEach(follower -> untold.put(follower.partition, follower));
        leftSomeOut = !untold.isEmpty();
        FetchRequestData request = ReadCursor.newFetch()
                .setMaxWaitMs(leftSomeOut ? 0 : MAX_WAIT_MILLIS)
                .setMinBytes(1)
                .setSessionId(id)
                .setSessionEpoch(epoch)
                .setTopics(named.stream().map(ReadCursor::asked).toList());
        if (full) {
            request.unknownTaggedFields().add(new RawTaggedField(Tags.LIVE, new byte[] {1}));
        } else {
            request.setForgottenTopicsData(FetchShares.take(forgotten, gone -> gone).stream()
                    .map(gone -> new ForgottenTopic().setTopic(gone.topic()).setPartitions(List.of(gone.index())))
                    .toList());
        }
        return request;
    }

    /** @param grantedId 0 if the node keeps no session for us */
    void accepted(int grantedId) {
        id = grantedId;
        epoch = id == 0 ? 0 : epoch % Integer.MAX_VALUE + 1;
        startsOver = id == 0 && !leftSomeOut;
    }

    /** The next requests name every topic again, and let the node drop the old session if it still has it. */
    void reset() {
        epoch = 0;
        startsOver = true;
    }
}
