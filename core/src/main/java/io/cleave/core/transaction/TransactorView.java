package io.cleave.core.transaction;

import io.cleave.core.ring.Participant;
import java.util.List;

/**
 * How a transactional id stands.
 *
 * @param beganAtMillis of its open or unfinished transaction, or -1
 */
public record TransactorView(
        TransactionError error,
        String id,
        State state,
        ProducerEpoch producer,
        int timeoutMs,
        long beganAtMillis,
        List<Participant> partitions) {
    /** Named as in Kafka. */
    public enum State {
        EMPTY,
        ONGOING,
        PREPARE_COMMIT,
        PREPARE_ABORT,
        COMPLETE_COMMIT,
        COMPLETE_ABORT
    }

    public static TransactorView failed(String id, TransactionError error) {
        return new TransactorView(error, id, State.EMPTY, ProducerEpoch.NONE, 0, -1, List.of());
    }
}
