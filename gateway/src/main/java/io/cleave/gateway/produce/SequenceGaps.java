package io.cleave.gateway.produce;

import io.cleave.server.kafka.common.Batches;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The idempotent batches that the gateway has given up or an owner has refused, until their producers send them again.
 *
 * <p>The batches that a producer had already sent behind such a one must not reach the owner, which would call them out
 * of order. librdkafka answers that by renumbering everything unacknowledged, including a batch that may be stored.
 */
final class SequenceGaps {
    private static final int MAX_GAPS = 65_536;

    /** No idempotent producer has more in flight. After so many, it isn't going to fill the gap on this connection. */
    private static final int MAX_FOLLOWERS = 5;

    private static final class Gap {
        final ByteBuffer header;
        int followers;

        Gap(ByteBuffer header) {
            this.header = header;
        }
    }

    /** Oldest first. */
    private final Map<PartitionQueue.Key, Gap> gaps = new LinkedHashMap<>();

    void givenUp(PartitionQueue.Key key, Batch oldest) {
        if (Batches.isIdempotent(oldest.records)) {
            gaps.put(key, new Gap(Batches.headerOf(oldest.records)));
        }
        if (gaps.size() > MAX_GAPS) {
            gaps.remove(gaps.keySet().iterator().next());
        }
    }

    /** Call it once for each batch that arrives. */
    boolean isBehindGap(PartitionQueue.Key key, Batch batch) {
        Gap gap = gaps.isEmpty() ? null : gaps.get(key);
        if (gap == null) {
            return false;
        }
        boolean behind = Batches.follows(batch.records, gap.header) && gap.followers++ < MAX_FOLLOWERS;
        if (!behind) {
            gaps.remove(key);
        }
        return behind;
    }

    void forget(Set<Object> sources) {
        gaps.keySet().removeIf(key -> sources.contains(key.source()));
    }
}
