package io.cleave.gateway.fetch;

import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;

/**
 * How a reader learns where its quiet partitions end, while a busy one ends each fetch before their owners have answered. An end may
 * be given only if its owner has confirmed it since the fetch arrived. That costs a round trip, so it is done no more often than
 * the reader needs. See journal/ends-through-a-gateway.md.
 */
enum QuietEnds {
    /** A reader in a session keeps the last end that it was given, so it needs only the changes. */
    WHEN_CHANGED {
        @Override
        Collection<ReaderCursor> candidates(Subscription subscription) {
            return subscription.moved();
        }

        @Override
        boolean isOwed(ReaderCursor cursor, long nowNanos) {
            return true;
        }
    },

    /**
     * librdkafka has no sessions, but lets a response leave partitions out. It reports an end only when that is given for its present
     * offset, and expects it again after a seek to the same offset, which no request shows.
     */
    EVERY_SECOND {
        @Override
        boolean isOwed(ReaderCursor cursor, long nowNanos) {
            boolean isAtEnd = cursor.isAtEnd() && cursor.isKnownToOwner();
            return isAtEnd && nowNanos >= cursor.endOwedFromNanos;
        }
    },

    /**
     * Other fetches want every partition in their response, and one that can't be given costs the reader a retry. That is still
     * better than reading every backlog at the pace of a slow owner.
     */
    ALWAYS {
        @Override
        boolean isOwed(ReaderCursor cursor, long nowNanos) {
            return !cursor.isToldOfBacklog() || cursor.session == null || !cursor.session.readsSlowly;
        }
    };

    static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

    static QuietEnds of(KafkaRequest request, FetchRequestData asked) {
        if (asked.sessionEpoch() > 0) {
            return WHEN_CHANGED;
        }
        return asked.sessionEpoch() < 0 && request.client().toleratesOmittedPartitions() ? EVERY_SECOND : ALWAYS;
    }

    Collection<ReaderCursor> candidates(Subscription subscription) {
        return subscription.cursors();
    }

    abstract boolean isOwed(ReaderCursor cursor, long nowNanos);
}
