package io.cleave.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.protocol.Transacted.Reply;
import io.cleave.core.protocol.Transacted.Verdict;
import io.cleave.core.ring.Participant;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.transaction.TransactionRequest.Answer;
import io.cleave.core.transaction.TransactorView.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The timers, the limits and the rarer repeats. The simulation and the comparison with Kafka have the ordinary requests. */
class TransactionCoordinatorTest implements TransactionCoordinator.Site, Clock {
    private static final String ID = "payments";
    private static final int TIMEOUT_MS = 60_000;
    private static final Participant TOPIC = Participant.of(PartitionRef.named("accounts"));

    private final SplittableRandom random = new SplittableRandom(1);
    private final Transactor replayed = Transactor.created(ID);
    private long nanos;
    private long wallMillis;
    private long lossVersion;
    private boolean hasRoomOnDisk = true;
    private boolean hasMemory = true;
    private TransactionCoordinator coordinator =
            new TransactionCoordinator(Transactor.created(ID), this, Long.MIN_VALUE);
    private ClientConnection connection = connect();

    @Test
    void aTimeoutIsCountedAcrossMovesAndOnlyWhileBothClocksAdvance() {
        ProducerEpoch producer = init();
        enlist(producer);
        wallMillis += 10 * TIMEOUT_MS;
        for (int move = 0; move < 5; move++) {
            pass(Duration.ofSeconds(11));
            move();
        }
        assertThat(state()).isEqualTo(State.ONGOING);

        pass(Duration.ofSeconds(25));
        assertThat(state()).isEqualTo(State.PREPARE_ABORT);
        assertThat(enlist(producer).verdict()).isEqualTo(Verdict.FENCED);
        assertThat(end(producer, true, true).error()).isEqualTo(TransactionError.PRODUCER_FENCED);
        assertThat(enlist(end(producer, false, true).producer())).isEqualTo(new Reply(Verdict.OK, 2));
    }

    @Test
    void anIdleIdExpiresAfterAWeekButNotWhileItsDecisionIsUndelivered() {
        ProducerEpoch producer = init();
        enlist(producer);
        end(producer, true, true);
        pass(Duration.ofDays(6));
        move();
        pass(Duration.ofDays(2));
        assertThat(coordinator.hasExpired()).isFalse();

        deliver();
        pass(Duration.ofSeconds(1));
        assertThat(coordinator.hasExpired()).isTrue();
    }

    @Test
    void aCommitAtTheLastEpochIsRepeatedInEitherProtocolButNotAfterAnotherProducerHasTheId() {
        ProducerEpoch last =
                end(end(init(), false, true).producer(), false, true).producer();
        enlist(last);
        ProducerEpoch next = end(last, true, true).producer();
        assertThat(next.id()).isNotEqualTo(last.id());
        assertThat(next.epoch()).isZero();

        move();
        assertThat(end(last, true, true).producer()).isEqualTo(next);
        assertThat(end(last, true, false).error()).isEqualTo(TransactionError.NONE);
        assertThat(end(last, false, true).error()).isEqualTo(TransactionError.INVALID_TXN_STATE);
        deliver();
        init();
        assertThat(end(last, true, true).producer()).isEqualTo(ProducerEpoch.NONE);
    }

    @Test
    void aDecisionWaitsForTheLastOnesParticipantsForASecondAtMost() {
        ProducerEpoch first = init();
        enlist(first);
        ProducerEpoch second = end(first, true, true).producer();
        enlist(second);
        List<Answer> impatient = ask(new TransactionRequest.End(ID, second, true, true));
        pass(Duration.ofSeconds(1));
        List<Answer> patient = ask(new TransactionRequest.End(ID, second, true, true));
        assertThat(impatient).containsExactly(Answer.failed(TransactionError.CONCURRENT_TRANSACTIONS));
        assertThat(patient).isEmpty();

        deliver();
        assertThat(patient).extracting(Answer::error).containsExactly(TransactionError.NONE);
    }

    @Test
    void anOldEndOrANewProducerOverAnOlderConnectionIsLateAlsoAfterAMove() {
        ClientConnection heldInit = connection;
        connection = connect();
        ProducerEpoch producer = init();
        ClientConnection heldEnd = connection;
        ClientConnection opener = connect();
        connection = opener;
        ask(new TransactionRequest.Add(ID, producer, List.of(TOPIC)));
        for (int owner = 0; owner < 2; owner++) {
            connection = heldEnd;
            assertThat(end(producer, true, false).error()).isEqualTo(TransactionError.LATE);
            connection = heldInit;
            assertThat(ask(new TransactionRequest.Init(ID, ProducerEpoch.NONE, TIMEOUT_MS)))
                    .containsExactly(Answer.failed(TransactionError.LATE));
            move();
        }
        connection = opener;
        assertThat(end(producer, false, false).error()).isEqualTo(TransactionError.NONE);
    }

    @Test
    void aLossUnlistsWhatIsOpenAndChangesTheProducersId() {
        ProducerEpoch producer = init();
        var inquiry = new Transacted.Inquiry(0, producer.id(), enlist(producer).serial(), TOPIC.hash());
        assertThat(coordinator.answer(inquiry).verdict()).isEqualTo(Verdict.OK);

        lossVersion++;
        assertThat(end(producer, true, true).error()).isEqualTo(TransactionError.INVALID_PRODUCER_ID_MAPPING);
        assertThat(coordinator.answer(inquiry).verdict()).isEqualTo(Verdict.UNLISTED);
        assertThat(init().id()).isNotEqualTo(producer.id());
    }

    @Test
    void withoutRoomNothingBeginsButWhatIsOpenEnds() {
        hasMemory = false;
        assertThat(init()).isEqualTo(ProducerEpoch.NONE);
        hasMemory = true;
        ProducerEpoch producer = init();
        List<Participant> all = IntStream.rangeClosed(1, Transaction.MAX_PARTICIPANTS)
                .mapToObj(i -> Participant.of(PartitionRef.named("t" + i)))
                .toList();
        assertThat(ask(new TransactionRequest.Add(ID, producer, all)))
                .extracting(Answer::error)
                .containsExactly(TransactionError.NONE);
        assertThat(enlist(producer).verdict()).isEqualTo(Verdict.TOO_MANY_PARTICIPANTS);

        hasRoomOnDisk = false;
        assertThat(enlist(end(producer, true, true).producer()).verdict()).isEqualTo(Verdict.DISK_FULL);
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return wallMillis;
    }

    @Override
    public Clock clock() {
        return this;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public int lastEpoch() {
        return 2;
    }

    @Override
    public long lossVersion() {
        return lossVersion;
    }

    @Override
    public boolean hasRoomOnDisk() {
        return hasRoomOnDisk;
    }

    @Override
    public boolean hasMemoryFor(String transactionalId, boolean isNew) {
        return hasMemory;
    }

    private ClientConnection connect() {
        return new ClientConnection(0, 1, ++nanos, ClientConnection.Route.GATEWAY);
    }

    private ProducerEpoch init() {
        return ask(new TransactionRequest.Init(ID, ProducerEpoch.NONE, TIMEOUT_MS))
                .get(0)
                .producer();
    }

    private Reply enlist(ProducerEpoch producer) {
        return coordinator.enlist(new Transacted.Enlist(ID, 0, producer.id(), producer.epoch(), TOPIC, true));
    }

    private Answer end(ProducerEpoch producer, boolean commits, boolean raisesEpoch) {
        return ask(new TransactionRequest.End(ID, producer, commits, raisesEpoch))
                .get(0);
    }

    private List<Answer> ask(TransactionRequest request) {
        List<Answer> answers = new ArrayList<>();
        coordinator.serve(request, Attempt.arrivingAt(nanos, connection), answers::add);
        return answers;
    }

    private void deliver() {
        Objects.requireNonNull(coordinator.takeDecision())
                .transaction()
                .participants()
                .forEach(each -> coordinator.confirmed());
    }

    private State state() {
        return coordinator.describe().state();
    }

    private void pass(Duration time) {
        for (int tick = 0; tick < 100; tick++) {
            nanos += time.toNanos() / 100;
            wallMillis += time.toMillis() / 100;
            coordinator.tick();
        }
    }

    /** What a replay of the changes gives must be the same as a copy of the whole. */
    private void move() {
        ByteWriter logged = new ByteWriter(0);
        coordinator.takeChanges().forEach(change -> change.writeTo(logged));
        for (ByteReader in = new ByteReader(logged.toBytes()); in.remaining() > 0; ) {
            TransactorChange.read(in).applyTo(replayed);
        }
        assertThat(bytesOf(replayed)).isEqualTo(bytesOf(coordinator.transactor()));
        coordinator = new TransactionCoordinator(
                Transactor.read(replayed.hash(), ID, 0, new ByteReader(bytesOf(replayed))), this, nanos);
    }

    private static byte[] bytesOf(Transactor transactor) {
        ByteWriter out = new ByteWriter(0);
        transactor.writeBody(out, 0, FormatLevel.FOURTH);
        return out.toBytes();
    }
}
