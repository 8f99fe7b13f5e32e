package io.cleave.gateway.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.Tags;
import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.memory.Limits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

/** Which records and errors a reader is served, and whom its fetches wait for. */
class FetchRouterTest extends TwoOwners {
    @Test
    void recordsThatCameBeforeAFetchAreNotServedOnceTheyAreDeleted() {
        leaveBehind(withRecord(0));

        fetch(Map.of(QUICK, 1L, SLOW, 0L));
        assertThat(response()).isEmpty();
        answer(1, Map.of(SLOW, withError(Errors.OFFSET_OUT_OF_RANGE)));
        answer(0, Map.of(QUICK, atEnd(1)));

        assertThat(answerAbout(SLOW).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    }

    @Test
    void anErrorThatCameBeforeAFetchIsNotServedOnceItIsOver() {
        leaveBehind(withError(Errors.UNKNOWN_TOPIC_OR_PARTITION));

        fetch(Map.of(QUICK, 1L, SLOW, 0L));
        assertThat(response()).isEmpty();
        answer(1, Map.of(SLOW, withRecord(0)));
        answer(0, Map.of(QUICK, atEnd(1)));

        assertThat(answerAbout(SLOW).records().sizeInBytes()).isPositive();
    }

    @Test
    void anOwnerThatIsAlwaysTheSlowerIsReadToo() {
        leaveBehind(withRecord(0));

        fetch(Map.of(QUICK, 1L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(1)));
        if (polls.isOpen(1)) {
            answer(1, Map.of(SLOW, withRecord(0)));
        }

        assertThat(answerAbout(SLOW).records().sizeInBytes()).isPositive();
    }

    @Test
    void aSlowOwnersBacklogIsServedAfterACheckAndTheOtherOwnerDoesNotWaitForMore() {
        leaveBehind(inLife(1, withRecord(0)));

        fetch(Map.of(QUICK, 1L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(1)));
        answer(1, Map.of(SLOW, inLife(1, withError(Errors.NONE))));
        assertThat(answerAbout(SLOW).records().sizeInBytes()).isPositive();

        fetch(Map.of(QUICK, 2L, SLOW, 1L));
        answer(0, Map.of(QUICK, withRecord(2)));
        assertThat(response()).isPresent();
    }

    @Test
    void heldRecordsAreServedBesideABusyTopicWhenMemoryIsFull() {
        leaveBehind(inLife(1, withRecord(0)));
        memory.addBytes(Limits.SMALL.responseBytes() / 2);

        assertThat(servedInRaces(6)).contains(SLOW, QUICK);
    }

    @Test
    void anOwnerWhoseLateRecordsFindNoMemoryIsReadBesideABusyTopic() {
        memory.addBytes(Limits.SMALL.responseBytes() / 2);
        leaveBehindAtOnce(inLife(1, withRecord(0)));

        assertThat(servedInRaces(4)).containsExactly(SLOW, QUICK, SLOW, QUICK);
    }

    @Test
    void anOwnerThatStallsInItsTurnHoldsUpOnlyOneFetch() {
        memory.addBytes(Limits.SMALL.responseBytes() / 2);
        leaveBehindAtOnce(inLife(1, withRecord(0)));

        fetch(Map.of(QUICK, 1L, SLOW, 0L));
        pass(Duration.ofMillis(310));
        answer(0, Map.of(QUICK, withRecord(1)));
        assertThat(response()).isPresent();

        fetch(Map.of(QUICK, 2L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(2)));
        assertThat(response()).isPresent();
    }

    @Test
    void recordsAreNotReadAgainWhileTheirFetchWaitsForACheck() {
        leaveBehind(inLife(1, withRecord(0)));

        fetch(Map.of(QUICK, 1L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(1)));
        pass(Duration.ofMillis(100));

        assertThat(polls.isOpen(0)).isFalse();
    }

    @Test
    void heldRecordsAreCutToALimitThatHasBeenLowered() {
        int size = withRecord(0).records().sizeInBytes();
        ByteBuffer batches = ByteBuffer.allocate(5 * size);
        for (int offset = 0; offset < 5; offset++) {
            batches.put(((MemoryRecords) withRecord(offset).records()).buffer());
        }
        leaveBehind(inLife(1, withRecord(0).setRecords(MemoryRecords.readableRecords(batches.flip()))));

        maxBytes = 2 * size + 1;
        fetch(Map.of(SLOW, 0L));
        answer(1, Map.of(SLOW, inLife(1, withError(Errors.NONE))));

        assertThat(answerAbout(SLOW).records().sizeInBytes()).isEqualTo(2 * size);
    }

    @Test
    void heldRecordsAreNotServedForANewTopicOfThatName() {
        leaveBehind(inLife(1, withRecord(0)));

        fetch(Map.of(QUICK, 1L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(1)));
        answer(1, Map.of(SLOW, inLife(2, withError(Errors.NONE))));

        assertThat(answerAbout(SLOW).records().sizeInBytes()).isZero();
    }

    @Test
    void heldRecordsAreNotServedOnceTheyAreDeleted() {
        leaveBehind(inLife(1, withRecord(0)));

        fetch(Map.of(QUICK, 1L, SLOW, 0L));
        answer(1, Map.of(SLOW, inLife(1, withError(Errors.OFFSET_OUT_OF_RANGE))));
        answer(0, Map.of(QUICK, atEnd(1)));

        assertThat(answerAbout(SLOW).records().sizeInBytes()).isZero();
    }

    @Test
    void anOwnerThatStallsWithNewsHoldsUpOnlyOneFetch() {
        leaveBehind(withRecord(0));

        fetch(Map.of(QUICK, 1L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(1)));
        pass(Duration.ofMillis(310));
        assertThat(answerAbout(SLOW).records().sizeInBytes()).isZero();

        fetch(Map.of(QUICK, 2L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(2)));
        assertThat(response()).isPresent();
    }

    @Test
    void aTopicThatTheOwnerDidNotLookAtHasNoHighWatermark() {
        List<String> two = topicsOf(0, "t").limit(2).toList();
        Map<String, Long> offsets = Map.of(two.get(0), 0L, two.get(1), 0L);
        fetch(offsets);
        answer(
                0,
                Map.of(
                        two.get(0),
                        withError(Errors.NONE).setHighWatermark(0),
                        two.get(1),
                        withError(Errors.NONE).setHighWatermark(0)));
        pass(Duration.ofSeconds(1));
        assertThat(answerAbout(two.get(1)).highWatermark()).isZero();
        answer(0, Map.of());

        fetch(offsets);
        answer(0, Map.of(two.get(0), withRecord(0)), new RawTaggedField(Tags.PARTIAL_FETCH, new byte[0]));
        assertThat(polls.isCheck(0)).isTrue();
        answer(0, Map.of(), new RawTaggedField(Tags.PARTIAL_FETCH, new byte[0]));
        waitOutTheSilence();

        assertThat(answerAbout(two.get(1)).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }

    @Test
    void aSessionThatStartsAgainNamesItsTopicsInRequestsThatANodeAccepts() {
        Subscription subscription = new Subscription(polls, this, new FetchMemory(Limits.SMALL));
        topicsOf(0, "t".repeat(200))
                .limit(50_000)
                .forEach(topic -> subscription.follow(PartitionRef.named(topic), 0, 1));
        OwnerSession session = subscription.sessions().iterator().next();

        int named = 0;
        while (session.hasChanges()) {
            FetchRequestData request = session.nextRequest(0, 1, 1);
            assertThat(request.size(new ObjectSerializationCache(), VERSION)).isLessThan(Limits.MAX_REQUEST_BYTES);
            named += request.topics().size();
        }

        assertThat(named).isEqualTo(50_000);
    }

    @Test
    void aQuietPartitionsEndIsGivenInEveryResponseBesideABusyOne() {
        leaveBehind(atEnd(0));

        for (long offset = 1; offset < 4; offset++) {
            raceWithQuietOwner(offset);
            assertThat(answerAbout(SLOW).highWatermark()).isZero();
        }
    }

    @Test
    void librdkafkaIsGivenAQuietPartitionsEndEverySecondAndNothingInBetween() {
        reader.send(new ApiVersionsRequestData().setClientSoftwareName("librdkafka"), (short) 3);
        reader.receive(new ApiVersionsResponseData(), (short) 3);
        leaveBehindAtOnce(atEnd(0));
        raceWithQuietOwner(1);
        assertThat(answerAbout(SLOW).highWatermark()).isZero();

        assertThat(raceWithQuietOwner(2)).as("asked").isFalse();
        assertThat(response().orElseThrow().responses())
                .noneMatch(topic -> topic.topic().equals(SLOW));

        pass(Duration.ofSeconds(1));
        raceWithQuietOwner(3);
        assertThat(answerAbout(SLOW).highWatermark()).isZero();
    }

    @Test
    void aReaderWithASessionIsGivenAQuietPartitionsEndOnce() {
        sessionEpoch = 0;
        keepsSession = true;
        leaveBehind(atEnd(0));

        raceWithQuietOwner(1);

        assertThat(answerAbout(SLOW).highWatermark()).isZero();
        assertThat(raceWithQuietOwner(2)).as("asked").isFalse();
    }

    @Test
    void aReaderWithASessionWaitsForNoOwnerThatHasNoNews() {
        sessionEpoch = 0;
        keepsSession = true;
        fetch(Map.of(QUICK, 0L, SLOW, 0L));
        answer(1, Map.of(SLOW, atEnd(0)));
        answer(0, Map.of(QUICK, withRecord(0)));
        assertThat(response()).isPresent();

        fetch(Map.of(QUICK, 1L));
        answer(0, Map.of(QUICK, withRecord(1)));

        assertThat(answerAbout(QUICK).records().sizeInBytes()).isPositive();
    }

    @Test
    void aQuietOwnerThatStallsHoldsUpOnlyOneFetchAndItsEndIsNotRepeated() {
        leaveBehind(atEnd(0));
        raceWithQuietOwner(1);
        assertThat(response()).isPresent();

        fetch(Map.of(QUICK, 2L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(2)));
        pass(Duration.ofMillis(310));
        assertThat(answerAbout(SLOW).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());

        fetch(Map.of(QUICK, 3L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(3)));
        assertThat(response()).isPresent();
    }

    @Test
    void aFetchThatDoesNotWaitGetsTheRecordsThatACheckHasFound() {
        leaveBehind(withRecord(0));
        maxWaitMillis = 0;

        fetch(Map.of(QUICK, 1L, SLOW, 0L));
        answer(0, Map.of(QUICK, atEnd(1)));
        answer(1, Map.of(SLOW, atEnd(1)));
        assertThat(response()).isEmpty();
        answer(1, Map.of(SLOW, withRecord(0)));

        assertThat(answerAbout(SLOW).records().sizeInBytes()).isPositive();
    }
}
