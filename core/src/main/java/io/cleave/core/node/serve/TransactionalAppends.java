package io.cleave.core.node.serve;

import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.ring.Participant;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.core.ring.TransactionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores a transactional batch in its producer's open transaction, or holds it until one is granted. */
record TransactionalAppends(
        OwnerState state, RequestHandler handler, TopicStore store, Grants grants, ReusedSequences reused) {
    TransactionalAppends(OwnerState state, RequestHandler handler, TopicStore store, Grants grants) {
        this(state, handler, store, grants, new ReusedSequences());
    }

    Appended serve(Append append, @Nullable Topic found, ClientRequest<Append, Appended> request) {
        ProducerTransaction named = Objects.requireNonNull(append.transaction());
        TransactionRef open = found == null ? null : found.openTransactionOf(append.producer());
        if (open != null && open.takes(named, append.producerEpoch())) {
            Appended stored = storeIn(open, append);
            state.log.hurry();
            return stored;
        }
        // A batch behind a held one can't be judged yet.
        boolean queues =
                (found != null || append.createsTopic()) && grants.holdsWritesOf(append.hash(), append.producer());
        Appended instead = queues ? Appended.without(Outcome.PENDING) : storeIn(null, append);
        if (instead.outcome() != Outcome.PENDING) {
            return instead;
        }
        Consumer<Appended> answer = request.answerLater();
        grants.hold(
                Participant.of(found == null ? append.partition() : found.ref()),
                named,
                append.producer(),
                append.producerEpoch(),
                new Grants.Write() {
                    @Override
                    public void proceed(TransactionRef transaction) {
                        Appended result = storeIn(transaction, append);
                        handler.afterConfirmation(
                                request.askedAtNanos,
                                () -> answer.accept(result),
                                () -> answer.accept(request.deposed()));
                    }

                    @Override
                    public void refuse(Transacted.Verdict verdict) {
                        answer.accept(Appended.without(outcomeOf(verdict)));
                    }
                });
        return request.deposed();
    }

    private Appended storeIn(@Nullable TransactionRef transaction, Append append) {
        Topic found = store.find(append.partition());
        if (found == null) {
            return handler.storeIn(transaction, append, null);
        }
        if (!found.settings().mayBeMember()) {
            return Appended.without(found.settings().isFeed() ? Outcome.IS_FEED : Outcome.TAKES_NO_TRANSACTIONS);
        }
        if (!reused.refuses(append, found)) {
            return handler.storeIn(transaction, append, found);
        }
        // Under KIP-890 an epoch ends with its transaction. Java's producer would repeat the batch after the other
        // error.
        boolean hasEnded = Objects.requireNonNull(append.transaction()).adds()
                && found.openTransactionOf(append.producer()) == null;
        return Appended.without(hasEnded ? Outcome.STALE_PRODUCER : Outcome.SEQUENCE_REUSED);
    }

    private static Outcome outcomeOf(Transacted.Verdict refusal) {
        return switch (refusal) {
            case OK, ASK_AGAIN -> Outcome.NOT_OWNER;
            case FENCED -> Outcome.STALE_PRODUCER;
            case UNKNOWN_PRODUCER -> Outcome.WRONG_TRANSACTIONAL_ID;
            case UNLISTED -> Outcome.NOT_IN_TRANSACTION;
            case TOO_MANY_PARTICIPANTS -> Outcome.TOO_MANY_PARTICIPANTS;
            case DISK_FULL -> Outcome.DISK_FULL;
        };
    }
}
