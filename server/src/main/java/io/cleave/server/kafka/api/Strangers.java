package io.cleave.server.kafka.api;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Words the refusal of a producer that a topic may have forgotten, so that every stock client recovers. librdkafka needs
 * UNKNOWN_PRODUCER_ID, and takes OUT_OF_ORDER_SEQUENCE_NUMBER as fatal. Kafka's Java producer answers the first, if it
 * names no log start, by sending the batch again, and recovers from the second. So a batch gets them in that order.
 *
 * <p>Naming a log start would make Java renumber at once, even if this batch had merely overtaken the producer's first,
 * and that one could then be stored twice.
 */
final class Strangers {
    private static final int BATCHES_KEPT = 65_536;

    private record Batch(long topic, long producer, int epoch, int sequence) {}

    private final Cache<Batch, Boolean> refused =
            CacheBuilder.newBuilder().maximumSize(BATCHES_KEPT).build();

    /** Called from any I/O thread. */
    @Nullable
    Refusal refuse(Append append) {
        Batch batch = new Batch(append.hash(), append.producer(), append.producerEpoch(), append.sequence());
        boolean again = refused.asMap().put(batch, true) != null;
        return Refusal.of(again ? Outcome.OUT_OF_SEQUENCE : Outcome.UNKNOWN_PRODUCER);
    }
}
