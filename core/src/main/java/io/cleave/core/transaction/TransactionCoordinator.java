package io.cleave.core.transaction;

import io.cleave.core.Clock;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.protocol.Transacted.Reply;
import io.cleave.core.protocol.Transacted.Verdict;
import io.cleave.core.ring.Participant;
import io.cleave.core.transaction.TransactionRequest.Answer;
import io.cleave.core.transaction.TransactorChange.Ending;
import io.cleave.core.transaction.TransactorChange.LastEnd;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides everything about one transactional id, for as long as one node serves it without a break. Its caller logs {@link
 * #takeChanges} after each call, and holds back every answer, and the decision for the participants, until those are durable.
 */
public final class TransactionCoordinator {
    public static final Duration LONGEST_TIMEOUT = Duration.ofHours(1);
    private static final Duration IDLE_EXPIRY = Duration.ofDays(7);
    private static final long HOLD_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long IDLE_AGE_STEP_MS = Duration.ofHours(1).toMillis();
    private static final long SHORTEST_AGE_STEP_MS = 1000;
    private static final long LONGEST_AGE_STEP_MS = 10_000;
    private static final int AGE_STEPS_PER_TIMEOUT = 16;

    /** The node that runs it. */
    public interface Site {
        Clock clock();

        RandomGenerator random();

        /** After this a producer gets a new id. */
        int lastEpoch();

        /** It rises with each restore and each accepted loss. */
        long lossVersion();

        boolean hasRoomOnDisk();

        boolean hasMemoryFor(String transactionalId, boolean isNew);
    }

    private record Call(TransactionRequest request, Attempt attempt, long askedAtNanos, Consumer<Answer> answer) {}

    private final Transactor transactor;
    private final Site site;
    private final TransactorEditor editor;

    /** They wait for the participants of the unfinished transaction. Oldest first. */
    private final List<Call> held = new ArrayList<>(0);

    // By when the present producer had asked for the id, and had made its last request of the old protocol.
    private long sessionAskedByNanos;
    private long heardByNanos;

    private Transactor.@Nullable Decision sent;
    private int unconfirmed;
    private boolean hasExpired;

    /** @param adoptedAtNanos when this node took the id's hash over, which is after all that an earlier owner did */
    public TransactionCoordinator(Transactor transactor, Site site, long adoptedAtNanos) {
        this.transactor = transactor;
        this.site = site;
        editor = new TransactorEditor(transactor, site);
        sessionAskedByNanos = adoptedAtNanos;
        heardByNanos = adoptedAtNanos;
    }

    public Transactor transactor() {
        return transactor;
    }

    public List<TransactorChange> takeChanges() {
        return editor.takeChanges();
    }

    /** Returns each unfinished decision once. The caller then calls {@link #confirmed} once for each of its participants. */
    public Transactor.@Nullable Decision takeDecision() {
        Transactor.Decision decision = transactor.unfinished;
        if (decision == null || decision.equals(sent)) {
            sent = decision;
            return null;
        }
        sent = decision;
        unconfirmed = decision.transaction().participants().size();
        return decision;
    }

    public void confirmed() {
        if (--unconfirmed == 0) {
            editor.isDelivered = true;
            held.removeIf(this::settles);
        }
    }

    /** The answer may come in a later call. */
    public void serve(TransactionRequest request, Attempt attempt, Consumer<Answer> answer) {
        Call call = new Call(request, attempt, site.clock().nanos(), answer);
        if (!settles(call)) {
            held.add(call);
        }
    }

    public Reply enlist(Transacted.Enlist enlist) {
        editor.startAfreshIfLost();
        TransactionError standing = standingOf(new ProducerEpoch(enlist.producer(), enlist.epoch()));
        if (standing != TransactionError.NONE) {
            return Reply.of(standing == TransactionError.PRODUCER_FENCED ? Verdict.FENCED : Verdict.UNKNOWN_PRODUCER);
        }
        List<Participant> missing = unlisted(List.of(enlist.participant()));
        if (!missing.isEmpty() && !enlist.adds()) {
            return Reply.of(Verdict.UNLISTED);
        }
        if (list(missing) != TransactionError.NONE) {
            return Reply.of(site.hasRoomOnDisk() ? Verdict.TOO_MANY_PARTICIPANTS : Verdict.DISK_FULL);
        }
        return new Reply(Verdict.OK, transactor.requireOpen().serial());
    }

    public Reply answer(Transacted.Inquiry inquiry) {
        editor.startAfreshIfLost();
        return Reply.of(
                transactor.lists(inquiry.producer(), inquiry.serial(), inquiry.participant())
                        ? Verdict.OK
                        : Verdict.UNLISTED);
    }

    public TransactorView describe() {
        editor.finishIfDelivered();
        return transactor.view(true);
    }

    public void tick() {
        long now = site.clock().nanos();
        refuseHeld(call -> now - call.askedAtNanos >= HOLD_NANOS, TransactionError.CONCURRENT_TRANSACTIONS);
        editor.finishIfDelivered();
        if (transactor.open != null) {
            editor.startAfreshIfLost();
        }
        boolean isOpen = transactor.open != null;
        long limitMs = isOpen ? transactor.session.timeoutMs() : IDLE_EXPIRY.toMillis();
        if (editor.ageMs() < limitMs || editor.awaitsParticipants()) {
            storeAge(isOpen);
        } else if (isOpen) {
            editor.end(new LastEnd(transactor.producer, Ending.TIMED_OUT));
            editor.raiseEpoch(true);
        } else {
            hasExpired = true;
        }
    }

    /** If so, the caller must delete it. */
    public boolean hasExpired() {
        return hasExpired;
    }

    public boolean isIdle() {
        return transactor.open == null && transactor.unfinished == null;
    }

    /** The id is no longer served here. */
    public void resign() {
        refuseHeld(call -> true, TransactionError.NOT_COORDINATOR);
    }

    private void storeAge(boolean isOpen) {
        long share = Math.max(SHORTEST_AGE_STEP_MS, transactor.session.timeoutMs() / AGE_STEPS_PER_TIMEOUT);
        if (site.hasRoomOnDisk()) {
            editor.storeAgeEvery(isOpen ? Math.min(share, LONGEST_AGE_STEP_MS) : IDLE_AGE_STEP_MS);
        }
    }

    private void refuseHeld(Predicate<Call> chosen, TransactionError error) {
        held.stream().filter(chosen).forEach(call -> call.answer.accept(Answer.failed(error)));
        held.removeIf(chosen);
    }

    /** Returns false if the call must wait for the participants of the unfinished transaction. */
    private boolean settles(Call call) {
        editor.startAfreshIfLost();
        TransactionError error;
        if (call.request instanceof TransactionRequest.Init init) {
            error = init(init, call);
        } else if (isLateInTheOldProtocol(call)) {
            error = TransactionError.LATE;
        } else if (call.request instanceof TransactionRequest.Add add) {
            error = add(add);
        } else {
            error = end((TransactionRequest.End) call.request);
        }
        if (error == TransactionError.CONCURRENT_TRANSACTIONS) {
            return false;
        }
        call.answer.accept(
                error == TransactionError.NONE ? new Answer(error, transactor.producer) : Answer.failed(error));
        return true;
    }

    /** With a transaction open it passes through here twice: to abort and fence, and then to begin the session. */
    private TransactionError init(TransactionRequest.Init init, Call call) {
        if (init.timeoutMs() <= 0 || init.timeoutMs() > LONGEST_TIMEOUT.toMillis()) {
            return TransactionError.INVALID_TRANSACTION_TIMEOUT;
        }
        boolean isNewId = transactor.producer.equals(ProducerEpoch.NONE);
        boolean isSameProducer = !isNewId && !init.producer().equals(ProducerEpoch.NONE);
        boolean isRepeat = isSameProducer && init.producer().equals(transactor.previous);
        if (isSameProducer && !isRepeat && !init.producer().equals(transactor.producer)) {
            return TransactionError.PRODUCER_FENCED;
        }
        if (!isNewId
                && !isSameProducer
                && mayPrecede(call.attempt, transactor.session.connection(), sessionAskedByNanos)) {
            return TransactionError.LATE;
        }
        if (!isRepeat && transactor.open != null && !editor.awaitsParticipants()) {
            editor.end(LastEnd.NONE);
            editor.raiseEpoch(isSameProducer);
        }
        if (editor.awaitsParticipants()) {
            return TransactionError.CONCURRENT_TRANSACTIONS;
        }
        if (isRepeat) {
            return TransactionError.NONE;
        }
        if (!site.hasRoomOnDisk() || (isNewId && !site.hasMemoryFor(transactor.name(), true))) {
            return TransactionError.COORDINATOR_NOT_AVAILABLE;
        }
        editor.beginSession(init.timeoutMs(), call.attempt.connection());
        editor.end(LastEnd.NONE);
        editor.raiseEpoch(isSameProducer);
        sessionAskedByNanos = call.askedAtNanos;
        heardByNanos = call.askedAtNanos;
        return TransactionError.NONE;
    }

    /** It waits for the last transaction's markers, since a batch that came before its marker would join that transaction. */
    private TransactionError add(TransactionRequest.Add add) {
        TransactionError standing = standingOf(add.producer());
        if (standing != TransactionError.NONE) {
            return standing;
        }
        return editor.awaitsParticipants()
                ? TransactionError.CONCURRENT_TRANSACTIONS
                : list(unlisted(add.participants()));
    }

    private TransactionError end(TransactionRequest.End end) {
        Transaction open = transactor.open;
        TransactionError standing = standingOf(end.producer());
        // The client can't know whether a batch that failed has opened a transaction, or still will.
        boolean abortsNothing = standing == TransactionError.NONE && end.raisesEpoch() && !end.commits();
        if (open == null && !abortsNothing) {
            boolean mayRepeat = end.producer().equals(transactor.lastEnd.asker())
                    || (standing == TransactionError.NONE && !end.raisesEpoch());
            if (mayRepeat && !transactor.lastEnd.equals(LastEnd.NONE)) {
                return repeat(end);
            }
            return standing == TransactionError.NONE ? TransactionError.INVALID_TXN_STATE : standing;
        }
        if (standing != TransactionError.NONE) {
            return standing;
        }

        if (open != null && editor.awaitsParticipants()) {
            return TransactionError.CONCURRENT_TRANSACTIONS;
        }
        editor.end(new LastEnd(end.producer(), end.commits() ? Ending.COMMITTED : Ending.ABORTED));
        if (end.raisesEpoch()) {
            editor.raiseEpoch(true);
        }
        return TransactionError.NONE;
    }

    /** After a timeout only an abort that learns the new epoch lets the producer go on. */
    private TransactionError repeat(TransactionRequest.End end) {
        Ending ending = transactor.lastEnd.ending();
        boolean hasTimedOut = ending == Ending.TIMED_OUT && !end.producer().equals(transactor.producer);
        if (hasTimedOut && (end.commits() || !end.raisesEpoch())) {
            return TransactionError.PRODUCER_FENCED;
        }
        return end.commits() == (ending == Ending.COMMITTED)
                ? TransactionError.NONE
                : TransactionError.INVALID_TXN_STATE;
    }

    /** Its requests have the same bytes in every transaction. One that isn't late makes all of the producer's earlier connections void. */
    private boolean isLateInTheOldProtocol(Call call) {
        if (!transactor.producer.equals(call.request.producer())
                || transactor.producer.equals(ProducerEpoch.NONE)
                || (call.request instanceof TransactionRequest.End end && end.raisesEpoch())) {
            return false;
        }
        if (mayPrecede(call.attempt, transactor.connection, heardByNanos)) {
            return true;
        }
        if (!call.attempt.connection().isSameAs(transactor.connection)) {
            editor.apply(new TransactorChange.Reconnect(call.attempt.connection()));
        }
        heardByNanos = call.askedAtNanos;
        return false;
    }

    /** Whether a request may have been sent before an earlier one, which came over that connection and by that time. */
    private static boolean mayPrecede(Attempt attempt, ClientConnection connection, long nanos) {
        return !attempt.connection().isSameAs(connection) && attempt.sentAfterNanos() <= nanos;
    }

    private TransactionError standingOf(ProducerEpoch named) {
        boolean isKnown =
                named.id() >= 0 && (named.id() == transactor.producer.id() || named.id() == transactor.previous.id());
        if (!isKnown) {
            return TransactionError.INVALID_PRODUCER_ID_MAPPING;
        }
        return named.equals(transactor.producer) ? TransactionError.NONE : TransactionError.PRODUCER_FENCED;
    }

    private List<Participant> unlisted(List<Participant> participants) {
        Transaction open = transactor.open;
        Set<Long> seen = new HashSet<>();
        return participants.stream()
                .filter(each -> (open == null || !open.lists(each.hash())) && seen.add(each.hash()))
                .toList();
    }

    private TransactionError list(List<Participant> missing) {
        if (missing.isEmpty()) {
            return TransactionError.NONE;
        }
        if (!Transaction.fits(transactor.open, missing)) {
            return TransactionError.POLICY_VIOLATION;
        }
        if (!site.hasRoomOnDisk() || !site.hasMemoryFor(transactor.name(), false)) {
            return TransactionError.COORDINATOR_NOT_AVAILABLE;
        }
        if (transactor.open == null) {
            editor.open();
        }
        missing.forEach(participant -> editor.apply(new TransactorChange.Add(participant)));
        return TransactionError.NONE;
    }
}
