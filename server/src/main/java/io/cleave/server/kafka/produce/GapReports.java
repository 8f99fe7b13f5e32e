package io.cleave.server.kafka.produce;

import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides when a stock producer may hear that a batch is out of order.
 *
 * <p>librdkafka answers that error by stopping for good, or by renumbering all its unacknowledged batches, of which one may be
 * stored already. Most gaps are passing: the batch before was refused here or at a former owner, and is about to come again. So a
 * gap is reported only once the producer has shown that it won't fill it, by sending the same batch three times with no other
 * answer in between. Until then the batch is sent back as if to the wrong node. Whatever this class forgets only delays the
 * report.
 */
final class GapReports {
    private static final int ATTEMPTS_BEFORE_REPORTING = 3;
    private static final int PRODUCERS_KEPT = 65_536;

    /** A producer has at most five batches in flight. */
    private static final int BATCHES_KEPT = 8;

    /**
     * By topic, producer and epoch, and then by sequence number, oldest first. A bucket of colliding strings becomes a tree
     * instead of a list.
     */
    private final Map<String, Map<Integer, Integer>> attempts = new LinkedHashMap<>();

    /** Returns the outcome to report. Called from any I/O thread. */
    Outcome reported(Append append, Outcome outcome) {
        if (append.producer() == Append.NO_PRODUCER) {
            return outcome;
        }
        if (outcome != Outcome.OUT_OF_SEQUENCE) {
            startAfresh(append);
        }
        return outcome == Outcome.OUT_OF_SEQUENCE && !insists(append) ? Outcome.NOT_OWNER : outcome;
    }

    private synchronized void startAfresh(Append append) {
        if (!attempts.isEmpty()) {
            attempts.remove(UnknownProducerErrors.keyOf(append));
        }
    }

    private synchronized boolean insists(Append append) {
        Map<Integer, Integer> ofProducer =
                attempts.computeIfAbsent(UnknownProducerErrors.keyOf(append), absent -> new LinkedHashMap<>(2));
        int count = ofProducer.merge(append.sequence(), 1, Integer::sum);
        keepNewest(ofProducer, BATCHES_KEPT);
        keepNewest(attempts, PRODUCERS_KEPT);
        return count >= ATTEMPTS_BEFORE_REPORTING;
    }

    private static void keepNewest(Map<?, ?> map, int count) {
        if (map.size() > count) {
            map.remove(map.keySet().iterator().next());
        }
    }
}
