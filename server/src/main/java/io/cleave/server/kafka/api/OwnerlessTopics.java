package io.cleave.server.kafka.api;

import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Withholds one connection's Metadata answers while nothing is known of one of their topics. Such an answer would list no partitions,
 * which a consumer takes for a topic that has gone: its group rebalances, and loses the positions that it hasn't committed. Without an
 * answer every client keeps what it knew. For one thread.
 */
public final class OwnerlessTopics {
    /** Longer than a failover, and shorter than the 5 s that kcat waits. */
    static final Duration PATIENCE = Duration.ofSeconds(4);

    /** Half of the queries that a connection may have open, so that its fetches go on. */
    private static final int MAX_HELD = 4;

    private final Set<KafkaRequest> held = new HashSet<>();

    /** Whether a request for all topics is to wait for another try, when one has failed for want of an owner. */
    public static boolean awaitsNextList(KafkaRequest request) {
        return request.client().givesUpOnMetadataAfterHangUps() && !request.hasLostItsClient();
    }

    /**
     * Returns false if the caller is to send the answer. Otherwise the request has been ended, or is being tried again.
     *
     * @param lacksPartitions whether the answer has such a topic
     * @param askAgain makes a new answer, which it takes a moment to do, and brings it here
     */
    public boolean withhold(KafkaRequest request, boolean lacksPartitions, Runnable askAgain) {
        held.remove(request);
        if (!lacksPartitions
                || request.tags().ringVersion().isPresent()
                || request.client().isNoConsumer()) {
            return false;
        }
        boolean mustHold = request.client().givesUpOnMetadataAfterHangUps();
        if (request.hasLostItsClient()) {
            request.answerNothing();
        } else if (!mustHold && System.nanoTime() - request.arrivedAtNanos() >= PATIENCE.toNanos()) {
            request.hangUp("a topic that it asked about has no owner just now");
        } else if (mustHold && held.size() >= MAX_HELD) {
            // Its answers needn't come in order, and it repeats a request that has timed out.
            request.answerNothing();
        } else {
            held.add(request);
            askAgain.run();
        }
        return true;
    }
}
