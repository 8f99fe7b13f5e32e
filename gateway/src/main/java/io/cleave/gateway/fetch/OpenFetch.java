package io.cleave.gateway.fetch;

import io.cleave.client.internal.transport.Activity;
import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.fetch.FetchMessages;
import io.cleave.server.kafka.fetch.FetchWindow;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** A reader's fetch, from when its topics have been noted until it is answered. */
final class OpenFetch {
    private static final short FIRST_WITH_STORAGE_ERROR = 6;

    final KafkaRequest request;
    final long startedAtNanos;
    final int maxBytes;
    final int minBytes;
    long deadlineNanos;

    /** It has been given its turn at the memory for responses, or is waiting for it. */
    boolean isAnswering;

    /** Once it is due: until when it waits for the ends that its reader needs. */
    long endsAwaitedUntilNanos = Activity.NEVER;

    /** The only owner that is asked, until it has answered or has had its time. */
    @Nullable
    OwnerSession turn;

    private final boolean incremental;
    private final QuietEnds quietEnds;
    private final Optional<Errors> unconfirmed;
    private final FetchResponseData response;
    private boolean hasRefusals;
    private boolean isPartial;

    OpenFetch(KafkaRequest request, FetchRequestData asked, int sessionId, int maxResponseBytes, long nowNanos) {
        this.request = request;
        startedAtNanos = nowNanos;
        incremental = asked.sessionEpoch() > 0;
        quietEnds = QuietEnds.of(request, asked);
        unconfirmed = Unconfirmed.errorFor(request, asked);
        int bearableBytes = Math.min(maxResponseBytes, request.memory().responseBytesPerSecond());
        maxBytes = Math.max(0, Math.min(asked.maxBytes(), bearableBytes));
        minBytes = Math.max(1, Math.min(asked.minBytes(), maxBytes));
        int waitMillis = FetchMessages.waitMillis(asked);
        deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(waitMillis);
        response = new FetchResponseData().setSessionId(sessionId);
    }

    void subscribe(FetchRequestData asked, Subscription subscription, FetchWindow window) {
        FetchMessages.forEachForgotten(asked, subscription::forget);
        subscription.shrinkIfSparse();
        if (!incremental && !subscription.cursors().isEmpty()) {
            Set<PartitionRef> kept = new HashSet<>();
            window.forEach(asked, (name, place) -> {
                // Others may have very long names, which are slow to compare.
                if (subscription.follows(name)) {
                    kept.add(name);
                }
            });
            subscription.keepOnly(kept);
        }
        window.forEach(asked, (name, place) -> {
            if (Refusal.of(name) == null) {
                subscription.follow(name, place.fetchOffset(), place.partitionMaxBytes());
            } else {
                hasRefusals = true;
            }
        });
        isPartial = window.isPartial();
        deadlineNanos = Math.min(deadlineNanos, startedAtNanos + TimeUnit.MILLISECONDS.toNanos(window.maxWaitMillis()));
    }

    boolean hasRefusals() {
        return hasRefusals;
    }

    /** They are read from the request again, so that they take no memory while the fetch waits. */
    private void addUnfollowed(Subscription subscription) {
        FetchMessages.forEachAsked(request.parse(new FetchRequestData()), (name, place) -> {
            if (!subscription.follows(name)) {
                Refusal refusal = Refusal.of(name);
                if (refusal == null) {
                    unconfirmed.ifPresent(error -> refuse(name, error));
                } else {
                    refuse(name, refusal.error());
                }
            }
        });
    }

    /** Whether the results are enough to end the wait. */
    boolean isSatisfiedBy(Set<ReaderCursor> ready) {
        long bytes = 0;
        for (ReaderCursor cursor : ready) {
            bytes += cursor.resultBytes();
            if (bytes >= minBytes || cursor.hasFinalResult()) {
                return true;
            }
        }
        return false;
    }

    /** The owners that have yet to confirm an end which the reader needs, but for those that have stalled. */
    Set<OwnerSession> ownersOwingEnds(Subscription subscription) {
        Set<OwnerSession> owing = new HashSet<>();
        for (ReaderCursor cursor : quietEnds.candidates(subscription)) {
            OwnerSession session = cursor.session;
            if (session != null && session.isResponsive && lacksEnd(cursor)) {
                owing.add(session);
            }
        }
        return owing;
    }

    /** Whether the response would have to do without a partition that the last one had, and whose owner hasn't stalled. */
    boolean lacksAPartitionThatMayCome(Subscription subscription) {
        return quietEnds == QuietEnds.ALWAYS
                && subscription.cursors().stream()
                        .anyMatch(cursor -> !cursor.wasUnconfirmed
                                && (cursor.session == null || cursor.session.isResponsive)
                                && lacksEnd(cursor));
    }

    private boolean lacksEnd(ReaderCursor cursor) {
        return cursor.result == null && !isConfirmed(cursor) && quietEnds.isOwed(cursor, startedAtNanos);
    }

    /** Takes the results that fit, first those of the topics that have waited longest. A response that isn't incremental must name all the other topics too. */
    FetchResponseData respond(Subscription subscription) {
        if (hasRefusals || isPartial) {
            addUnfollowed(subscription);
        }
        Set<ReaderCursor> others = new LinkedHashSet<>(incremental ? subscription.moved() : subscription.cursors());
        int bytes = 0;
        List<ReaderCursor> inTurn = subscription.ready().stream()
                .sorted(Comparator.comparingLong(cursor -> cursor.servedAtNanos))
                .toList();
        for (ReaderCursor cursor : inTurn) {
            if (bytes > 0 && bytes + cursor.resultBytes() > maxBytes) {
                break;
            }
            bytes += cursor.resultBytes();
            PartitionData result = Objects.requireNonNull(subscription.takeResult(cursor));
            if (result.errorCode() == Errors.KAFKA_STORAGE_ERROR.code()
                    && request.version() < FIRST_WITH_STORAGE_ERROR) {
                result.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
            }
            LeadingBatches.keepWithin(result, maxBytes);
            cursor.isServed = true;
            cursor.servedAtNanos = startedAtNanos;
            others.remove(cursor);
            report(cursor, FetchMessages.bearableFor(request, result), subscription);
        }
        for (ReaderCursor cursor : others) {
            if (isConfirmed(cursor)) {
                cursor.endOwedFromNanos = startedAtNanos + QuietEnds.REPEAT_NANOS;
                report(
                        cursor,
                        withoutRecords(cursor.name, cursor.highWatermark, cursor.stable)
                                .setLogStartOffset(cursor.lowWatermark),
                        subscription);
            } else if (quietEnds == QuietEnds.ALWAYS) {
                subscription.leaveUnconfirmed(cursor, response.sessionId() != 0);
                unconfirmed.ifPresent(error -> refuse(cursor.name, error));
            }
        }
        return FetchMessages.groupedByTopic(response);
    }

    /** A high watermark must cover every append that was acknowledged before the fetch. */
    private boolean isConfirmed(ReaderCursor cursor) {
        OwnerSession session = cursor.session;
        return session != null
                && session.isCurrent(cursor)
                && cursor.highWatermark >= 0
                && Math.max(session.confirmedAtNanos, cursor.confirmedAtNanos) >= startedAtNanos;
    }

    private void refuse(PartitionRef name, Errors error) {
        add(name, withoutRecords(name, -1, -1).setErrorCode(error.code()));
    }

    private void report(ReaderCursor cursor, PartitionData data, Subscription subscription) {
        cursor.wasUnconfirmed = false;
        cursor.reportedHighWatermark = data.highWatermark();
        cursor.reportedStable = data.lastStableOffset();
        subscription.moved().remove(cursor);
        add(cursor.name, data);
    }

    private void add(PartitionRef name, PartitionData data) {
        FetchMessages.add(response, name, data);
    }

    private static PartitionData withoutRecords(PartitionRef name, long highWatermark, long stable) {
        return FetchMessages.slim(new PartitionData())
                .setPartitionIndex(name.index())
                .setHighWatermark(highWatermark)
                .setLastStableOffset(stable)
                .setRecords(MemoryRecords.EMPTY);
    }
}
