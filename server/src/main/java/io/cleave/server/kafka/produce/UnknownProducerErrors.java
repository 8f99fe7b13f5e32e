package io.cleave.server.kafka.produce;

import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.server.kafka.common.Refusal;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Words the refusal of a producer that a topic has forgotten or was deleted under, so that every stock client recovers. librdkafka needs
 * UNKNOWN_PRODUCER_ID, and takes OUT_OF_ORDER_SEQUENCE_NUMBER as fatal. Kafka's Java producer answers the first, if it
 * names no log start, by sending the batch again, and recovers from the second. So a batch gets them in that order.
 *
 * <p>Naming a log start would make Java renumber at once, even if this batch had merely overtaken the producer's first,
 * and that one could then be stored twice.
 *
 * <p>librdkafka takes UNKNOWN_PRODUCER_ID as fatal for a batch that it has retried. So a batch that merely follows a first
 * batch which this node refused is answered as any other gap is, and is sent again behind that one.
 */
final class UnknownProducerErrors {
    /** No client repeats a batch after this error, and it doesn't claim that the batch is unstored. */
    static final Refusal UNPROVABLE_RETRY = new Refusal(
            Errors.UNKNOWN_SERVER_ERROR,
            "these records may be stored already: their producer has renumbered them, or a crowded topic has forgotten it."
                    + " They weren't stored now. If they are new, send them with a new producer");

    private static final int BATCHES_KEPT = 65_536;

    /** Batches that are pipelined behind a refused one come within moments. */
    private static final long FOLLOWER_NANOS = Duration.ofMinutes(1).toNanos();

    // Oldest first. Clients choose the keys, and a bucket of colliding strings becomes a tree instead of a list.
    private final Map<String, Long> refusedAsStrangers = new LinkedHashMap<>();
    private final Map<String, Long> refusedFirstBatches = new LinkedHashMap<>();

    private final GapReports gaps = new GapReports();

    /** Words the answer to any batch of a stock client, or returns null for success. Called from any I/O thread. */
    @Nullable
    Refusal answer(Append append, Appended result, long nowNanos) {
        Outcome outcome = result.outcome();
        if (outcome == Outcome.UNKNOWN_PRODUCER || outcome == Outcome.FIRST_BATCH_MISSING) {
            return Refusal.of(refuse(append, nowNanos));
        }
        if (append.sequence() == 0 && append.producer() != Append.NO_PRODUCER) {
            noteFirstBatch(append, outcome == Outcome.OK, nowNanos);
        }
        Outcome reported = gaps.reported(append, outcome);
        return reported == outcome ? Refusal.of(result) : Refusal.of(reported);
    }

    private synchronized Outcome refuse(Append append, long nowNanos) {
        Long firstRefusedAt = refusedFirstBatches.get(keyOf(append));
        boolean overtook =
                append.sequence() != 0 && firstRefusedAt != null && nowNanos - firstRefusedAt < FOLLOWER_NANOS;
        if (overtook) {
            return gaps.reported(append, Outcome.OUT_OF_SEQUENCE);
        }
        boolean again = remember(refusedAsStrangers, keyOf(append) + "/" + append.sequence(), nowNanos);
        return again ? Outcome.OUT_OF_SEQUENCE : Outcome.UNKNOWN_PRODUCER;
    }

    private synchronized void noteFirstBatch(Append append, boolean stored, long nowNanos) {
        if (!stored) {
            remember(refusedFirstBatches, keyOf(append), nowNanos);
        } else if (!refusedFirstBatches.isEmpty()) {
            refusedFirstBatches.remove(keyOf(append));
        }
    }

    /** Returns whether the key was known. */
    static boolean remember(Map<String, Long> times, String key, long nowNanos) {
        boolean known = times.put(key, nowNanos) != null;
        if (times.size() > BATCHES_KEPT) {
            times.remove(times.keySet().iterator().next());
        }
        return known;
    }

    static String keyOf(Append append) {
        return append.hash() + "/" + append.producer() + "/" + append.producerEpoch();
    }
}
