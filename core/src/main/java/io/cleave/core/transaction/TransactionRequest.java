package io.cleave.core.transaction;

import io.cleave.core.ring.Participant;
import java.util.List;

/** What a producer asks of its transactions' coordinator. */
public sealed interface TransactionRequest {
    String transactionalId();

    ProducerEpoch producer();

    /** @param producer what the producer has had, or none for a new one, which fences all earlier ones */
    record Init(String transactionalId, ProducerEpoch producer, int timeoutMs) implements TransactionRequest {}

    /** Only the old protocol has it. Under KIP-890 the participants add themselves. */
    record Add(String transactionalId, ProducerEpoch producer, List<Participant> participants)
            implements TransactionRequest {}

    /** @param raisesEpoch as under KIP-890 */
    record End(String transactionalId, ProducerEpoch producer, boolean commits, boolean raisesEpoch)
            implements TransactionRequest {}

    /** @param producer what the producer is to go on with, or none after an error */
    record Answer(TransactionError error, ProducerEpoch producer) {
        public static Answer failed(TransactionError error) {
            return new Answer(error, ProducerEpoch.NONE);
        }
    }
}
