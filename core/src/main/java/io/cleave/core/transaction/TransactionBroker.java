package io.cleave.core.transaction;

import io.cleave.core.ordering.Attempt;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.KnownProducers;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * What a node does as the coordinator of transactions. Answers always come, on the node's thread, so a callback must only hand
 * them on. Each is given once all that it reports is durable, and the node has shown that it was the owner when it was asked.
 */
public interface TransactionBroker {
    /** @param served the ranges for which the list is whole */
    record Listing(List<TransactorView> transactors, List<HashRange> served) {}

    /**
     * @param ringVersion the sender's, or 0
     * @param written is told how many bytes the request has put into the log
     */
    void transact(
            long ringVersion,
            TransactionRequest request,
            Attempt attempt,
            IntConsumer written,
            Consumer<TransactionRequest.Answer> answer);

    void describeTransactions(List<String> ids, Consumer<List<TransactorView>> answer);

    /** Tools find the transactions that are open in a topic by this. */
    void describeProducers(List<PartitionRef> partitions, Consumer<List<KnownProducers>> answer);

    /** The ids that this node serves, or empty while some are on their way to it. */
    void listTransactions(Consumer<Optional<Listing>> answer);
}
