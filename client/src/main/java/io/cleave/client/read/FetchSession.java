package io.cleave.client.read;

import io.cleave.client.wire.Tags;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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
    private final Map<String, Follower> members = new LinkedHashMap<>();
    private final Map<String, Follower> untold = new LinkedHashMap<>();
    private final Set<String> forgotten = new LinkedHashSet<>();
    private int id;
    private int epoch;

    boolean polling;
    boolean hurried;
    int setbacks;
    long notBeforeNanos = Long.MIN_VALUE;

    FetchSession(int node) {
        this.node = node;
    }

    void join(Follower follower) {
        follower.session = this;
        members.put(follower.topic, follower);
        untold.put(follower.topic, follower);
        forgotten.remove(follower.topic);
    }

    void leave(Follower follower) {
        follower.session = null;
        members.remove(follower.topic);
        untold.remove(follower.topic);
        forgotten.add(follower.topic);
    }

    void advanced(Follower follower) {
        untold.put(follower.topic, follower);
    }

    boolean isEmpty() {
        return members.isEmpty();
    }

    boolean hasUntold() {
        return !untold.isEmpty();
    }

    /** The member that an answer about {@code topic} is for. One that joined since the request wasn't asked about. */
    @Nullable
    Follower awaiting(String topic) {
        return untold.containsKey(topic) ? null : members.get(topic);
    }

    FetchRequestData nextRequest() {
        boolean full = epoch == 0;
        FetchRequestData request = new FetchRequestData()
                .setMaxWaitMs(MAX_WAIT_MILLIS)
                .setMinBytes(1)
                .setMaxBytes(Cursor.MAX_RESPONSE_BYTES)
                .setSessionId(id)
                .setSessionEpoch(epoch)
                .setTopics((full ? members : untold)
                        .values().stream().map(Cursor::asked).toList());
        if (full) {
            request.unknownTaggedFields().add(new RawTaggedField(Tags.LIVE, new byte[0]));
        } else {
            request.setForgottenTopicsData(forgotten.stream()
                    .map(topic -> new ForgottenTopic().setTopic(topic).setPartitions(List.of(0)))
                    .toList());
        }
        untold.clear();
        forgotten.clear();
        return request;
    }

    /** @param grantedId 0 if the node keeps no session for us */
    void accepted(int grantedId) {
        id = grantedId;
        epoch = id == 0 ? 0 : epoch % Integer.MAX_VALUE + 1;
    }

    /** The next request names every topic again, and lets the node drop the old session if it still has it. */
    void reset() {
        epoch = 0;
    }
}
