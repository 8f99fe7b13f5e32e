package io.cleave.gateway.fetch;

import io.cleave.client.internal.transport.Activity;
import io.cleave.client.internal.transport.Backoff;
import io.cleave.client.internal.transport.BackoffQueue;
import io.cleave.client.internal.transport.Transport;
import io.cleave.common.CheckTags;
import io.cleave.core.Clock;
import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.common.TopicIds;
import io.cleave.server.kafka.fetch.FetchMessages;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * The topics that one connection reads, each in a session at its owner. A result is ready only for the fetch that was open
 * when its owner was asked: before the next one, its records may be deleted or its missing topic created. Records that miss their
 * fetch are held until the owner confirms them. They are only a cache: what is dropped is fetched again.
 */
final class Subscription {
    private static final int FEW_TOPICS = 256;

    private final Transport transport;
    private final Clock clock;
    private final FetchMemory memory;
    private Map<PartitionRef, ReaderCursor> cursors = new LinkedHashMap<>();
    private final Map<Integer, OwnerSession> sessions = new HashMap<>();
    private BackoffQueue<ReaderCursor> resting = new BackoffQueue<>();

    /** Those with a result. */
    private Set<ReaderCursor> ready = new LinkedHashSet<>();

    /** Those with records that may not be served until their owner has confirmed them. */
    private Set<ReaderCursor> held = new LinkedHashSet<>();

    /** Those whose high watermark has changed without records. */
    private Set<ReaderCursor> moved = new LinkedHashSet<>();

    /** Since the collections were made. */
    private int mostTopics;

    private boolean readsCommitted;

    Subscription(Transport transport, Clock clock, FetchMemory memory) {
        this.transport = transport;
        this.clock = clock;
        this.memory = memory;
    }

    Collection<ReaderCursor> cursors() {
        return cursors.values();
    }

    Set<ReaderCursor> ready() {
        return ready;
    }

    Set<ReaderCursor> moved() {
        return moved;
    }

    Collection<OwnerSession> sessions() {
        sessions.values().removeIf(session -> session.isEmpty() && !session.isPolling && !session.isPassedOver());
        return sessions.values();
    }

    /** A response can't hold both names and ids, so a session keeps to one or the other. */
    boolean suits(boolean byId) {
        return cursors.isEmpty() || cursors.keySet().iterator().next().hasName() != byId;
    }

    boolean readsCommitted() {
        return readsCommitted;
    }

    /** Nothing that was fetched under one isolation level may serve the other. */
    void setReadsCommitted(boolean committed) {
        if (committed != readsCommitted) {
            keepOnly(Set.of());
            sessions.clear();
            readsCommitted = committed;
        }
    }

    boolean follows(PartitionRef name) {
        return cursors.containsKey(name);
    }

    int countNew(FetchRequestData asked) {
        AtomicInteger count = new AtomicInteger();
        FetchMessages.forEachAsked(asked, (name, place) -> count.addAndGet(follows(name) ? 0 : 1));
        return count.get();
    }

    void follow(PartitionRef name, long offset, int maxBytes) {
        ReaderCursor cursor = cursors.get(name);
        if (cursor == null) {
            cursor = new ReaderCursor(name, readsCommitted);
            cursors.put(name, cursor);
            memory.addTopic(name, 1);
            mostTopics = Math.max(mostTopics, cursors.size());
        } else if (cursor.offset == offset && cursor.maxBytes == maxBytes && !cursor.isServed) {
            return;
        }
        takeResult(cursor);
        cursor.offset = offset;
        cursor.maxBytes = maxBytes;
        cursor.isServed = false;
        cursor.endOwedFromNanos = Long.MIN_VALUE;
        route(cursor);
    }

    void forget(PartitionRef name) {
        ReaderCursor cursor = cursors.remove(name);
        if (cursor != null) {
            memory.addTopic(cursor.name, -1);
            takeResult(cursor);
            moved.remove(cursor);
            if (cursor.wasUnconfirmed && cursor.session != null) {
                // When the reader comes back for it, a slow owner would be too late again.
                cursor.session.passOver(clock.nanos());
            }
            leave(cursor);
        }
    }

    void keepOnly(Set<PartitionRef> names) {
        cursors.keySet().stream().filter(name -> !names.contains(name)).toList().forEach(this::forget);
        shrinkIfSparse();
    }

    /** Hash tables never shrink, and no limit counts the forgotten topics that the owners are yet to be told of. */
    void shrinkIfSparse() {
        if (mostTopics <= Math.max(FEW_TOPICS, 2 * cursors.size())) {
            return;
        }
        mostTopics = cursors.size();
        cursors = new LinkedHashMap<>(cursors);
        for (ReaderCursor cursor : cursors.values()) {
            takeResult(cursor);
            leave(cursor);
        }
        sessions.clear();
        resting = new BackoffQueue<>();
        ready = new LinkedHashSet<>();
        held = new LinkedHashSet<>();
        moved = new LinkedHashSet<>();
        cursors.values().forEach(this::route);
    }

    @Nullable
    PartitionData takeResult(ReaderCursor cursor) {
        PartitionData result = cursor.result;
        if (result != null) {
            memory.addBytes(-cursor.resultBytes());
            cursor.result = null;
            ready.remove(cursor);
            held.remove(cursor);
        }
        return result;
    }

    /** @param inNewSession its reader then knows no end, and must be told of it as of a change */
    void leaveUnconfirmed(ReaderCursor cursor, boolean inNewSession) {
        cursor.wasUnconfirmed = true;
        if (inNewSession) {
            moved.add(cursor);
        }
    }

    boolean hasHeld() {
        return !held.isEmpty();
    }

    boolean hasHeld(OwnerSession session) {
        return held.stream().anyMatch(cursor -> session.equals(cursor.session));
    }

    /** The fetch is over, and these results didn't fit. */
    void holdResults() {
        List.copyOf(ready).forEach(this::hold);
    }

    /** An error is cheap to ask for again, and so isn't kept. */
    private void hold(ReaderCursor cursor) {
        if (cursor.resultBytes() > 0 && cursor.resultLife.isPresent() && cursor.session != null) {
            ready.remove(cursor);
            held.add(cursor);
        } else {
            takeResult(cursor);
        }
        route(cursor).hasNews = true;
    }

    /** Frees the results that the reader hasn't been given. */
    void dropResults() {
        for (ReaderCursor cursor : Stream.concat(ready.stream(), held.stream()).toList()) {
            takeResult(cursor);
            route(cursor);
        }
    }

    boolean hasResting() {
        return !resting.isEmpty();
    }

    /** Returns when the next refused topic is to be tried again. */
    long wakeRested(long nowNanos) {
        if (!resting.isEmpty()) {
            transport.doubtRing();
            resting.wake(nowNanos, this::wake);
        }
        return resting.nextNanos();
    }

    void ringChanged() {
        resting.wake(Activity.NEVER, this::wake);
        for (ReaderCursor cursor : cursors.values()) {
            if (cursor.session != null && cursor.session.node != ownerOf(cursor)) {
                route(cursor);
            }
        }
    }

    /**
     * Takes in an owner's response.
     *
     * @param isAwaited whether a fetch is waiting for it, and was already when the poll was sent
     */
    void take(OwnerSession session, FetchResponseData response, long ringVersionAsked, boolean isAwaited) {
        boolean mayKeep = isAwaited && ready.isEmpty() ? memory.hasRoomForAwaitedResults() : memory.hasRoomForResults();
        for (FetchableTopicResponse topic : response.responses()) {
            for (PartitionData answer : topic.partitions()) {
                ReaderCursor cursor =
                        session.member(TopicIds.partition(topic.topic(), topic.topicId(), answer.partitionIndex()));
                if (cursor == null || !session.isCurrent(cursor)) {
                    // This isn't what the reader now asks. The owner answers afresh when it is told.
                    continue;
                }
                if (answer.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code()) {
                    leave(cursor);
                    long wait = transport.ring().version() > ringVersionAsked ? 0 : Backoff.nanos(cursor.retries++);
                    resting.add(cursor, clock.nanos() + wait);
                } else if (mayKeep || !hasRecords(answer)) {
                    cursor.confirmedAtNanos = session.sentAtNanos;
                    keep(cursor, answer);
                    if (!isAwaited && ready.contains(cursor)) {
                        hold(cursor);
                    }
                } else {
                    session.put(cursor);
                    session.passOver(clock.nanos());
                }
            }
        }
    }

    private static boolean hasRecords(PartitionData answer) {
        return answer.records() != null && answer.records().sizeInBytes() > 0;
    }

    private static boolean hasError(PartitionData answer) {
        return answer.errorCode() != Errors.NONE.code();
    }

    private void keep(ReaderCursor cursor, PartitionData answer) {
        cursor.retries = 0;
        cursor.highWatermark = answer.highWatermark();
        cursor.stable = answer.lastStableOffset();
        cursor.lowWatermark = answer.logStartOffset();
        OptionalLong life = CheckTags.lifeIn(answer.unknownTaggedFields());
        answer.unknownTaggedFields().clear();
        if (held.contains(cursor)) {
            // The owner gives an error if they have been deleted, and another life if their topic has.
            if (!hasError(answer) && !hasRecords(answer) && life.equals(cursor.resultLife)) {
                Objects.requireNonNull(cursor.result)
                        .setHighWatermark(answer.highWatermark())
                        .setLastStableOffset(answer.lastStableOffset())
                        .setLogStartOffset(answer.logStartOffset());
                held.remove(cursor);
                ready.add(cursor);
                return;
            }
            takeResult(cursor);
        }
        // The records point into a buffer that the connection is about to use again.
        ByteBuffer records = answer.records() instanceof MemoryRecords read ? read.buffer() : ByteBuffer.allocate(0);
        if (records.hasRemaining() || hasError(answer)) {
            takeResult(cursor);
            cursor.result = FetchMessages.slim(answer)
                    .setRecords(records.hasRemaining() ? copyOf(records) : MemoryRecords.EMPTY);
            cursor.resultLife = life;
            memory.addBytes(cursor.resultBytes());
            ready.add(cursor);
        } else if (cursor.hasUnreportedEnd()) {
            moved.add(cursor);
        }
    }

    private static MemoryRecords copyOf(ByteBuffer records) {
        return MemoryRecords.readableRecords(
                ByteBuffer.allocate(records.remaining()).put(records).flip());
    }

    private void wake(ReaderCursor cursor) {
        if (cursor.session == null && cursor.equals(cursors.get(cursor.name))) {
            route(cursor);
        }
    }

    private OwnerSession route(ReaderCursor cursor) {
        int owner = ownerOf(cursor);
        if (cursor.session != null && cursor.session.node != owner) {
            leave(cursor);
        }
        OwnerSession session = sessions.computeIfAbsent(owner, OwnerSession::new);
        session.put(cursor);
        return session;
    }

    private void leave(ReaderCursor cursor) {
        cursor.highWatermark = -1;
        if (held.contains(cursor)) {
            takeResult(cursor);
        }
        if (cursor.session != null) {
            cursor.session.remove(cursor);
        }
    }

    private int ownerOf(ReaderCursor cursor) {
        return transport.ring().routeOf(cursor.hash).node();
    }
}
