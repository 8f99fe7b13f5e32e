package io.cleave.core.node;

import io.cleave.core.ordering.Attempt;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.KnownProducers;
import io.cleave.core.topic.Outcome;
import io.cleave.core.transaction.TransactionBroker;
import io.cleave.core.transaction.TransactionError;
import io.cleave.core.transaction.TransactionRequest;
import io.cleave.core.transaction.TransactorView;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Answers for a node that has no incarnation. */
final class NoTransactors implements TransactionBroker {
    @Override
    public void transact(
            long ringVersion,
            TransactionRequest request,
            Attempt attempt,
            IntConsumer written,
            Consumer<TransactionRequest.Answer> answer) {
        answer.accept(TransactionRequest.Answer.failed(TransactionError.NOT_COORDINATOR));
    }

    @Override
    public void describeTransactions(List<String> ids, Consumer<List<TransactorView>> answer) {
        answer.accept(ids.stream()
                .map(id -> TransactorView.failed(id, TransactionError.NOT_COORDINATOR))
                .toList());
    }

    @Override
    public void describeProducers(List<PartitionRef> partitions, Consumer<List<KnownProducers>> answer) {
        answer.accept(Collections.nCopies(partitions.size(), KnownProducers.without(Outcome.NOT_OWNER)));
    }

    @Override
    public void listTransactions(Consumer<Optional<TransactionBroker.Listing>> answer) {
        answer.accept(Optional.empty());
    }
}
