package io.cleave.gateway.fetch;

import io.cleave.client.internal.read.FetchShares;
import io.cleave.client.internal.transport.Activity;
import io.cleave.common.CustomRequest;
import io.cleave.common.Tags;
import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.common.TopicIds;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** One reader's fetch session at one owner. After the first request only the differences are sent. */
final class OwnerSession {
    final int node;
    private final Map<PartitionRef, ReaderCursor> members = new HashMap<>();
    private final Set<ReaderCursor> changed = new LinkedHashSet<>();
    private final Set<PartitionRef> removed = new LinkedHashSet<>();
    private int id;
    private int epoch;
    private boolean leftSomeOut;
    private boolean namedAll;
    private boolean startsOver;

    boolean isPolling;
    boolean isLongPoll;
    boolean isHurried;
    long sentAtNanos;
    int retries;
    long notBeforeNanos = Long.MIN_VALUE;

    /** When the latest poll that was answered had been sent. What it said was true after that. */
    long answeredAtNanos = Long.MIN_VALUE;

    /** The same for the latest poll that covered every topic, so that what it left unsaid was true too. */
    long confirmedAtNanos = Long.MIN_VALUE;

    /** The owner's last answer had something for the reader, but came too late to be served. */
    boolean hasNews;

    /** False from when a fetch begins to wait for it until it answers. */
    boolean isResponsive = true;

    /** Its latest poll for records took longer than a fetch waits for an end. */
    boolean readsSlowly;

    /** Until then the open fetch waits for the owner to confirm that news, unless it does so sooner. */
    long awaitedUntilNanos = Long.MIN_VALUE;

    /** The next poll asks for no records, only whether the news still holds. */
    boolean checksNext;

    /** The latest answer was to such a check, so the owner may have records that it didn't send. */
    boolean wasOnlyChecked;

    /** How long the latest such check took. */
    long slownessNanos;

    /** How long the latest poll for records took. */
    long readNanos;

    /** Since when the owner has had records that the reader didn't get, because memory was full or it had stopped asking. */
    long passedOverAtNanos = Activity.NEVER;

    OwnerSession(int node) {
        this.node = node;
    }

    void passOver(long nowNanos) {
        passedOverAtNanos = Math.min(passedOverAtNanos, nowNanos);
    }

    boolean isPassedOver() {
        return passedOverAtNanos != Activity.NEVER;
    }

    /** Adds the cursor, or notes that the owner must be told its offset again. */
    void put(ReaderCursor cursor) {
        cursor.session = this;
        members.put(cursor.name, cursor);
        changed.add(cursor);
        removed.remove(cursor.name);
    }

    void remove(ReaderCursor cursor) {
        cursor.session = null;
        members.remove(cursor.name);
        changed.remove(cursor);
        if (epoch != 0 || isPolling) {
            removed.add(cursor.name);
        }
    }

    boolean isEmpty() {
        return members.isEmpty();
    }

    boolean hasChanges() {
        return !changed.isEmpty();
    }

    boolean isCurrent(ReaderCursor cursor) {
        return !changed.contains(cursor);
    }

    @Nullable
    ReaderCursor member(PartitionRef name) {
        return members.get(name);
    }

    FetchRequestData nextRequest(int maxWaitMillis, int minBytes, int maxBytes) {
        if (startsOver) {
            changed.addAll(members.values());
            startsOver = false;
        }
        List<ReaderCursor> named = FetchShares.take(changed, cursor -> cursor.name);
        leftSomeOut = !changed.isEmpty();
        namedAll = named.size() == members.size();
        boolean byId = members.keySet().stream().limit(1).anyMatch(name -> !name.hasName());
        FetchRequestData request = (byId ? new FetchById() : new FetchRequestData())
                .setMaxWaitMs(leftSomeOut ? 0 : maxWaitMillis)
                .setMinBytes(minBytes)
                .setMaxBytes(maxBytes)
                .setSessionId(id)
                .setSessionEpoch(epoch);
        for (ReaderCursor cursor : named) {
            cursor.highWatermark = -1;
            FetchPartition partition = new FetchPartition()
                    .setPartition(cursor.name.index())
                    .setFetchOffset(cursor.offset)
                    .setPartitionMaxBytes(cursor.maxBytes);
            request.topics()
                    .add(new FetchTopic()
                            .setTopic(cursor.name.topic())
                            .setTopicId(TopicIds.uuidOf(cursor.name))
                            .setPartitions(List.of(partition)));
        }
        if (epoch == 0) {
            removed.clear();
        } else {
            FetchShares.take(removed, name -> name)
                    .forEach(name -> request.forgottenTopicsData()
                            .add(new ForgottenTopic()
                                    .setTopic(name.topic())
                                    .setTopicId(TopicIds.uuidOf(name))
                                    .setPartitions(List.of(name.index()))));
        }
        return request;
    }

    void accepted(FetchResponseData response) {
        // It is 0 if the owner keeps no session.
        id = response.sessionId();
        startsOver = id == 0 && !leftSomeOut;
        answeredAtNanos = sentAtNanos;
        boolean isPartial =
                response.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.PARTIAL_FETCH);
        if (id == 0 ? namedAll : !isPartial) {
            confirmedAtNanos = sentAtNanos;
        }
        epoch = id == 0 ? 0 : epoch % Integer.MAX_VALUE + 1;
    }

    /** The next requests name every topic again. */
    void reset() {
        epoch = 0;
        changed.addAll(members.values());
    }

    private static final class FetchById extends FetchRequestData implements CustomRequest {
        @Override
        public short version() {
            return TopicIds.FIRST_FETCH_BY_ID;
        }

        @Override
        public ApiMessage newResponse() {
            return new FetchResponseData();
        }
    }
}
