package io.cleave.core.node.serve;

import io.cleave.core.Clock;
import io.cleave.core.node.courier.Courier;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.protocol.Transacted.Enlist;
import io.cleave.core.protocol.Transacted.Verdict;
import io.cleave.core.ring.Participant;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.core.ring.RingItem;
import io.cleave.core.ring.TransactionRef;
import io.cleave.core.table.FormatLevel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/**
 * Holds a producer's first writes to a participant, in order, until the coordinator has listed the participant and the
 * producer's earlier transaction has ended there.
 *
 * <p>A grant is used once, in the tenure that asked for it. It is void once its transaction's end has come, since no second one
 * would.
 */
public final class Grants {
    /** The question outlasts the writes that are held for it, so a slow coordinator's answer serves their retries. */
    private static final long KEPT_NANOS = Duration.ofSeconds(5).toNanos();

    /** They pile up only while coordinators don't answer. */
    private static final int MAX_QUESTIONS = 50_000;

    interface Write {
        /** The participant is served here, and the producer has no other transaction open in it. */
        void proceed(TransactionRef transaction);

        /** Nothing was stored. */
        void refuse(Verdict verdict);
    }

    private record Key(long participant, long producer) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            return participant != other.participant
                    ? Long.compare(participant, other.participant)
                    : Long.compare(producer, other.producer);
        }
    }

    private final OwnerState state;
    private final Clock clock;
    private final Courier<Enlist, Transacted.Reply> courier;

    /** Oldest first. */
    private final Map<Key, Question> questions = new LinkedHashMap<>();

    /** Those that hold writes, with the longest wait first. */
    private final Set<Question> holding = new LinkedHashSet<>();

    /** Those whose writes may be able to go on in the next step. */
    private final Queue<Question> granted = new ArrayDeque<>();

    public Grants(OwnerState state, Clock clock, Courier<Enlist, Transacted.Reply> courier) {
        this.state = state;
        this.clock = clock;
        this.courier = courier;
    }

    boolean holdsWritesOf(long participant, long producer) {
        Question question = questions.get(new Key(participant, producer));
        return question != null && !question.writes.isEmpty();
    }

    /** For a participant that is served here. The write hears nothing during the call. */
    void hold(Participant participant, ProducerTransaction transaction, long producer, int epoch, Write write) {
        Enlist enlist = new Enlist(
                transaction.id(), transaction.coordinator(), producer, epoch, participant, transaction.adds());
        Key key = new Key(participant.hash(), producer);
        Question question = questions.get(key);
        if (question != null && !(question.enlist.equals(enlist) && question.isInItsTenure())) {
            question.drop(Verdict.ASK_AGAIN);
            question = null;
        }
        if (question == null) {
            if (questions.size() == MAX_QUESTIONS) {
                first(questions.values()).drop(Verdict.ASK_AGAIN);
            }
            question = new Question(key, enlist);
            questions.put(key, question);
            courier.add(question);
        }
        if (holding.add(question)) {
            question.heldSinceNanos = clock.nanos();
        }
        question.writes.add(write);
        if (question.serial > 0) {
            granted.add(question);
        }
    }

    /** Call it for every end that a participant confirms, after storing it. */
    void ended(Transacted.End end) {
        Question question = questions.get(new Key(end.hash(), end.producer()));
        if (question == null) {
            return;
        }
        question.endedSerial = Math.max(question.endedSerial, end.serial());
        if (question.enlist.adds()) {
            granted.add(question);
        } else {
            // Under the old protocol the epoch stays, so a repeat of the question could be granted the next
            // transaction.
            question.drop(Verdict.ASK_AGAIN);
        }
    }

    /** Returns when to be called again. */
    public long step(long nowNanos) {
        while (!granted.isEmpty()) {
            granted.remove().proceedIfAble();
        }
        while (!questions.isEmpty() && nowNanos - first(questions.values()).askedAtNanos >= KEPT_NANOS) {
            first(questions.values()).drop(Verdict.ASK_AGAIN);
        }
        while (!holding.isEmpty()) {
            long untilNanos = first(holding).heldSinceNanos + HeldRequests.HOLD_NANOS;
            if (untilNanos > nowNanos) {
                return untilNanos;
            }
            first(holding).refuseWrites(Verdict.ASK_AGAIN);
        }
        return Long.MAX_VALUE;
    }

    public void abandon() {
        List.copyOf(questions.values()).forEach(question -> question.drop(Verdict.ASK_AGAIN));
    }

    private static Question first(Collection<Question> some) {
        return some.iterator().next();
    }

    private final class Question implements Courier.Trip<Enlist, Transacted.Reply> {
        final Key key;
        final Enlist enlist;
        final long tenure;
        final long askedAtNanos = clock.nanos();
        final Queue<Write> writes = new ArrayDeque<>(2);

        /** Whether it still holds the write that it was asked for. */
        boolean holdsFirst = true;

        long heldSinceNanos;
        long serial;
        long endedSerial;

        Question(Key key, Enlist enlist) {
            this.key = key;
            this.enlist = enlist;
            tenure = presentTenure();
        }

        @Override
        public Enlist errand() {
            return enlist;
        }

        @Override
        public boolean isWanted() {
            return equals(questions.get(key));
        }

        @Override
        public boolean accepts(Transacted.Reply reply) {
            if (reply.verdict() == Verdict.OK) {
                serial = reply.serial();
                proceedIfAble();
            } else {
                // The client may have added the participant between the question and a later write.
                drop(reply.verdict() == Verdict.UNLISTED && !holdsFirst ? Verdict.ASK_AGAIN : reply.verdict());
            }
            return true;
        }

        void proceedIfAble() {
            if (serial == 0 || !isWanted()) {
                return;
            }
            RingItem item = state.topics.item(key.participant);
            TransactionRef open = item == null ? null : item.openTransactionOf(key.producer);
            if (serial <= endedSerial || !isInItsTenure()) {
                drop(Verdict.ASK_AGAIN);
            } else if (open == null && !writes.isEmpty()) {
                questions.remove(key);
                holding.remove(this);
                TransactionRef transaction = new TransactionRef(enlist.hash(), key.producer, enlist.epoch(), serial);
                // No coordinator exists below this level, though this node's table may lag.
                state.log.raiseFormatLevel(FormatLevel.FOURTH);
                while (!writes.isEmpty()) {
                    writes.remove().proceed(transaction);
                }
                state.log.hurry();
            }
        }

        boolean isInItsTenure() {
            return state.serves(key.participant) && presentTenure() == tenure;
        }

        void drop(Verdict verdict) {
            questions.remove(key, this);
            refuseWrites(verdict);
        }

        void refuseWrites(Verdict verdict) {
            holdsFirst = false;
            holding.remove(this);
            while (!writes.isEmpty()) {
                writes.remove().refuse(verdict);
            }
        }

        private long presentTenure() {
            return Objects.requireNonNull(state.partitionOf(key.participant)).servingEpoch();
        }
    }
}
