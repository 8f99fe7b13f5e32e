package io.cleave.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.TopicNames;
import io.cleave.gateway.produce.Rig.Write;
import io.cleave.server.kafka.produce.ProduceApi;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class AppendRouterTest {
    static final int REQUEST_BYTES = 1000;
    static final long NOT_IDEMPOTENT = -1;
    static final String LOWER = topicWhere(hash -> hash < 0);
    private static final String UPPER = topicWhere(hash -> hash >= 0);
    private static final List<Errors> REFUSALS =
            List.of(Errors.MESSAGE_TOO_LARGE, Errors.KAFKA_STORAGE_ERROR, Errors.NOT_ENOUGH_REPLICAS);

    @Test
    void manyProducersBatchesShareOneRequest() {
        Rig rig = new Rig();
        List<Write> writes = IntStream.range(0, 50)
                .mapToObj(id -> rig.new Producer(id).write(LOWER))
                .toList();
        rig.settle();

        assertThat(rig.owners.queuesPerRequest).containsExactly(50);
        assertThat(writes).allMatch(write -> write.error == Errors.NONE);
    }

    @Test
    void anIdempotentProducersBatchesDoNotWaitForEachOthersAnswers() {
        Rig rig = new Rig();
        List<Write> writes = rig.writeOneByOne(rig.new Producer(1), 3);
        assertThat(rig.owners.queuesPerRequest).hasSize(4);

        rig.owners.arrive(0);
        rig.owners.answer(0);
        assertThat(writes).extracting(write -> write.error).containsExactly(Errors.NONE, null, null);
        rig.settle();
        assertThat(writes).extracting(write -> write.offset).containsExactly(1L, 2L, 3L);
    }

    @Test
    void anotherProducersBatchesDo() {
        Rig rig = new Rig();
        rig.writeOneByOne(rig.new Producer(NOT_IDEMPOTENT), 3);

        assertThat(rig.owners.queuesPerRequest).hasSize(2);
    }

    @Test
    void aBatchThatJoinedOneWhichIsSentAgainIsSentAgainToo() {
        for (Errors error : List.of(Errors.NONE, Errors.UNKNOWN_PRODUCER_ID, Errors.FENCED_LEADER_EPOCH)) {
            Rig rig = new Rig();
            List<Write> writes = rig.writeOneByOne(rig.new Producer(1), 2);
            for (Errors objection : List.of(Errors.NOT_LEADER_OR_FOLLOWER, error)) {
                rig.owners.objection = (value, queues) -> objection;
                rig.owners.arrive(0);
            }
            rig.owners.objection = (value, queues) -> Errors.NONE;
            rig.settle();

            assertThat(writes).extracting(write -> write.offset).containsExactly(1L, 2L);
        }
    }

    @Test
    void batchesThatJoinedARefusedOneGoBackAsSurelyNotStored() {
        for (Errors refusal : REFUSALS) {
            Rig rig = new Rig();
            List<Write> writes = rig.writeOneByOne(rig.new Producer(1), 3);
            rig.owners.objection = (value, queues) -> value.equals(writes.get(1).value) ? refusal : Errors.NONE;
            rig.settle();

            assertThat(writes)
                    .extracting(write -> write.error)
                    .containsExactly(Errors.NONE, refusal, Errors.NOT_LEADER_OR_FOLLOWER);
            assertThat(rig.held).hasValue(0);
        }
    }

    @Test
    void onlyAnIdempotentBatchIsRepeatedAfterItsAnswerIsLost() {
        Rig rig = new Rig();
        Write safe = rig.new Producer(1).write(LOWER);
        Write unsafe = rig.new Producer(NOT_IDEMPOTENT).write(LOWER);
        rig.storeAndLoseTheAnswer();
        rig.settle();

        assertThat(safe.error).isEqualTo(Errors.NONE);
        assertThat(unsafe.error).isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(rig.owners.stored.get(LOWER)).containsExactly(safe.value, unsafe.value);
    }

    @Test
    void aRefusalAfterAnUnansweredAttemptIsNoProofThatNothingWasStored() {
        Rig rig = new Rig();
        Write write = rig.new Producer(1).write(LOWER);
        rig.storeAndLoseTheAnswer();
        rig.owners.objection = (value, queues) -> Errors.UNKNOWN_PRODUCER_ID;
        rig.settle();

        assertThat(write.error).isEqualTo(Errors.REQUEST_TIMED_OUT);
    }

    @Test
    void aBatchThatIsOverdueWhenItIsReadIsNeverSent() {
        Rig rig = new Rig();
        Write write = rig.new Producer(1).write(LOWER, TimeUnit.MINUTES.toNanos(1));
        rig.settle();

        assertThat(write.error).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(rig.owners.queuesPerRequest).isEmpty();
    }

    @Test
    void atItsTimeoutABatchSaysWhetherItMayBeStored() {
        Rig rig = new Rig();
        Rig.Producer producer = rig.new Producer(1);
        Write sent = producer.write(LOWER);
        rig.pass(1);
        Write queued = producer.write(LOWER);
        rig.pass(30_000);

        assertThat(sent.error).isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(queued.error).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(rig.held).hasValue(0);
    }

    @Test
    void aBatchBehindOneThatWasGivenUpIsRefusedAndNeverCalledOutOfOrder() {
        Rig rig = new Rig();
        Rig.Producer producer = rig.new Producer(1);
        producer.write(LOWER);
        rig.pass(30_000);
        Write follower = producer.write(LOWER);
        rig.settle();
        assertThat(follower.error).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);

        // It sends both again.
        producer.writes.clear();
        List<Write> retries = List.of(producer.write(LOWER), producer.write(LOWER));
        rig.settle();
        assertThat(retries).allMatch(write -> write.error == Errors.NONE);
    }

    @Test
    void batchesBehindOneThatIsRefusedAfterAnUnansweredAttemptAreNeverCalledOutOfOrder() {
        for (Errors refusal : REFUSALS) {
            Rig rig = new Rig();
            Rig.Producer producer = rig.new Producer(1);
            Write refused = producer.write(LOWER);
            Write doubted = producer.write(LOWER);
            rig.owners.objection = (value, queues) -> value.equals(refused.value) ? refusal : Errors.NONE;
            rig.storeAndLoseTheAnswer();
            Write queued = producer.write(LOWER);
            rig.settle();
            Write late = producer.write(LOWER);
            rig.settle();

            assertThat(List.of(refused, doubted)).allMatch(write -> write.error == Errors.REQUEST_TIMED_OUT);
            assertThat(queued.error).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
            assertThat(late.error).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
            assertThat(rig.held).hasValue(0);
        }
    }

    @Test
    void batchesBehindARefusedOneGoBackToTheirProducerUntilItFillsTheGap() {
        for (Errors refusal : REFUSALS) {
            Rig rig = new Rig();
            Rig.Producer producer = rig.new Producer(1);
            Write refused = producer.write(LOWER);
            Write carried = producer.write(LOWER);
            rig.owners.objection = (value, queues) -> value.equals(refused.value) ? refusal : Errors.NONE;
            rig.pass(1);
            Write queued = producer.write(LOWER);
            rig.settle();
            assertThat(refused.error).isEqualTo(refusal);
            assertThat(carried.error).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
            assertThat(queued.error).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);

            rig.owners.objection = (value, queues) -> Errors.NONE;
            producer.writes.clear();
            List<Write> retries = List.of(producer.write(LOWER), producer.write(LOWER), producer.write(LOWER));
            rig.settle();
            assertThat(retries).allMatch(write -> write.error == Errors.NONE);
        }
    }

    @Test
    void aRefusalDoesNotTouchTheNextBatchOfAProducerThatIsNotIdempotent() {
        Rig rig = new Rig();
        Rig.Producer producer = rig.new Producer(NOT_IDEMPOTENT);
        Write refused = producer.write(LOWER);
        rig.owners.objection = (value, queues) -> value.equals(refused.value) ? Errors.MESSAGE_TOO_LARGE : Errors.NONE;
        rig.pass(1);
        Write next = producer.write(LOWER);
        rig.settle();

        assertThat(next.error).isEqualTo(Errors.NONE);
    }

    @Test
    void aBatchThatCannotBeRepeatedWaitsForItsFormerOwnerUntilThatIsSilent() {
        Rig rig = new Rig();
        Rig.Producer producer = rig.new Producer(NOT_IDEMPOTENT);
        Write first = producer.write(LOWER);
        rig.pass(1);
        Write second = producer.write(LOWER);
        rig.owners.move(false, 2);
        rig.spreadRing();
        rig.pass(1);
        assertThat(rig.owners.queuesPerRequest).hasSize(1);

        rig.owners.silent.add(0);
        rig.pass(1);
        rig.settle();
        assertThat(first.error).isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(rig.owners.stored.get(LOWER)).containsExactly(second.value);
    }

    @Test
    void butNotForASlowOneThatHasGivenItsPartitionAway() {
        for (boolean ownsAnother : List.of(true, false)) {
            Rig rig = new Rig();
            Write write = rig.new Producer(NOT_IDEMPOTENT).write(LOWER);
            rig.pass(1);
            rig.owners.arrive(0);
            rig.owners.move(true, ownsAnother ? 0 : 1);
            rig.owners.move(false, 2, ownsAnother ? List.of() : List.of(0));
            rig.spreadRing();
            rig.owners.silent.add(0);
            rig.pass(1000);
            rig.settle();

            assertThat(write.error).isEqualTo(Errors.NONE);
            assertThat(rig.owners.stored.get(LOWER)).containsExactly(write.value);
        }
    }

    @Test
    void aStalledOwnersBatchesCannotFillTheMemory() {
        Rig rig = new Rig();
        rig.owners.silent.add(0);
        List<Write> stalled = IntStream.range(0, 2000)
                .mapToObj(id -> rig.new Producer(id).write(LOWER))
                .toList();
        Write healthy = rig.new Producer(5000).write(UPPER);
        rig.pass(10);

        assertThat(stalled).allMatch(write -> write.error == Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(rig.held).hasValue(REQUEST_BYTES);
        rig.settle();
        assertThat(healthy.error).isEqualTo(Errors.NONE);
    }

    @Test
    void aBatchIsNotBlamedForWhatAnotherDecompressesTo() {
        Rig rig = new Rig();
        Write bomb = rig.new Producer(1).write(LOWER);
        Write neighbour = rig.new Producer(2).write(LOWER);
        rig.owners.objection =
                (value, queues) -> queues > 1 || value.equals(bomb.value) ? Errors.MESSAGE_TOO_LARGE : Errors.NONE;
        rig.settle();

        assertThat(bomb.error).isEqualTo(Errors.MESSAGE_TOO_LARGE);
        assertThat(neighbour.error).isEqualTo(Errors.NONE);
    }

    @Test
    void nothingMoreIsSentForAProducerThatHasGone() {
        Rig rig = new Rig();
        Rig.Producer producer = rig.new Producer(NOT_IDEMPOTENT);
        producer.write(LOWER);
        rig.router.disconnected(producer);
        rig.settle();

        assertThat(rig.owners.stored).isEmpty();
        assertThat(rig.held).hasValue(0);
    }

    @Test
    void everyAnswerIsTrueWhateverTheNetworkAndTheRingDo() {
        for (int seed = 0; seed < 2000; seed++) {
            RandomGenerator random = new SplittableRandom(seed);
            Rig rig = new Rig();
            List<Rig.Producer> producers =
                    List.of(rig.new Producer(1), rig.new Producer(2), rig.new Producer(NOT_IDEMPOTENT));
            for (int step = 0; step < 300; step++) {
                misbehave(rig, producers.get(random.nextInt(producers.size())), random);
            }
            rig.owners.silent.clear();
            rig.settle();
            while (rig.owners.deliverStraggler(random)) {
                rig.pass(1);
            }
            for (Rig.Producer producer : producers) {
                check(producer, rig.owners.stored, "seed " + seed);
            }
            assertThat(rig.held).hasValue(0);
        }
    }

    private static void misbehave(Rig rig, Rig.Producer producer, RandomGenerator random) {
        int link = random.nextInt(ModelOwners.LINKS);
        switch (random.nextInt(24)) {
            case 0, 1, 2, 3 -> producer.write(random.nextBoolean() ? LOWER : UPPER);
            case 4 -> rig.owners.move(random.nextBoolean(), random.nextInt(ModelOwners.NODES));
            case 5, 6 -> rig.spreadRing();
            case 7 -> rig.owners.disconnect(link);
            case 8 -> rig.owners.deliverStraggler(random);
            case 9 -> rig.owners.silent.add(link);
            case 10 -> rig.owners.silent.clear();
            case 11, 12, 13, 14, 15, 16, 17 -> rig.owners.arrive(link);
            default -> rig.owners.answer(link);
        }
        rig.pass(random.nextInt(3));
    }

    private static void check(Rig.Producer producer, Map<String, List<String>> stored, String seed) {
        Map<String, Long> lastOffsets = new HashMap<>();
        for (Write write : producer.writes) {
            List<String> log = stored.getOrDefault(write.topic, List.of());
            assertThat(log.indexOf(write.value)).as(seed).isEqualTo(log.lastIndexOf(write.value));
            if (producer.id != NOT_IDEMPOTENT || write.error != Errors.REQUEST_TIMED_OUT) {
                assertThat(write.error).as(seed).isEqualTo(Errors.NONE);
                assertThat(write.offset)
                        .as(seed)
                        .isEqualTo(log.indexOf(write.value))
                        .isGreaterThan(lastOffsets.getOrDefault(write.topic, -1L));
                lastOffsets.put(write.topic, write.offset);
            }
        }
    }

    private static String topicWhere(LongPredicate chosen) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "topic-" + i)
                .filter(name -> chosen.test(TopicNames.hash(name)))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aCarrierThatWaitsHoldsUpNobodyElse() {
        Rig rig = new Rig();
        Write carried = rig.new Producer(1).write(LOWER);
        rig.owners.objection = (value, queues) -> ProduceApi.NEEDS_OWN_CONNECTION.error();
        rig.pass(1);
        rig.owners.arrive(0);
        rig.owners.answer(0);
        rig.owners.objection = (value, queues) -> Errors.NONE;
        rig.owners.move(true, 0);
        rig.spreadRing();

        Write plain = rig.new Producer(2).write(UPPER);
        rig.pass(100);
        rig.owners.arrive(0);
        rig.owners.answer(0);
        assertThat(plain.error).isEqualTo(Errors.NONE);
        assertThat(carried.error).isNull();

        rig.settle();
        assertThat(carried.error).isEqualTo(Errors.NONE);
    }

    @Test
    void norDoesItHoldUpAnotherCarrier() {
        Rig rig = new Rig();
        rig.owners.move(true, 0);
        rig.spreadRing();
        Write stuck = rig.new Producer(1).write(LOWER);
        Write other = rig.new Producer(2).write(UPPER);
        rig.owners.objection = (value, queues) -> ProduceApi.NEEDS_OWN_CONNECTION.error();
        rig.pass(1);
        rig.owners.arrive(0);
        rig.owners.answer(0);
        rig.owners.objection = (value, queues) -> Errors.NONE;

        rig.pass(100);
        rig.owners.arrive(3 * ModelOwners.NODES);
        rig.owners.answer(3 * ModelOwners.NODES);

        assertThat(other.error).isEqualTo(Errors.NONE);
        assertThat(stuck.error).isNull();
    }
}
