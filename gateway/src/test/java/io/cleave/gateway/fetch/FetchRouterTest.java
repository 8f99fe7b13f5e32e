package io.cleave.gateway.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.CheckTags;
import io.cleave.common.Tags;
import io.cleave.core.Clock;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.server.kafka.fetch.FetchMessages;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ApiVersionsApi;
import io.cleave.server.kafka.wire.ClientEnd;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One reader without fetch sessions, and two owners that answer when the test says so. */
class FetchRouterTest implements Clock {
    private static final short VERSION = 12;
    private static final String QUICK = topicsOf(0, "t").findFirst().orElseThrow();
    private static final String SLOW = topicsOf(1, "t").findFirst().orElseThrow();

    private final HeldPolls polls = new HeldPolls();
    private final ClientEnd reader = new ClientEnd(this::handle);
    private final FetchMemory memory = new FetchMemory(Limits.SMALL);
    private final FetchRouter router = new FetchRouter(polls, this, memory, reader.budgets.responses(), Runnable::run);
    private long nanos;
    private short version = VERSION;
    private int maxWaitMillis = 500;
    private int sessionEpoch = -1;
    private int sessionId;
    private boolean keepsSession;
    private int maxBytes = Integer.MAX_VALUE;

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
        leaveBehind(inLife(1, withRecord(0)));

        assertThat(servedInRaces(4)).containsExactly(SLOW, QUICK, SLOW, QUICK);
    }

    @Test
    void anOwnerThatStallsInItsTurnHoldsUpOnlyOneFetch() {
        memory.addBytes(Limits.SMALL.responseBytes() / 2);
        leaveBehind(inLife(1, withRecord(0)));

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
        pass(Duration.ofMillis(310));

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
        leaveBehind(atEnd(0));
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

    /** Owners answer, stall and take appends at random, and the reader often asks for the same offset again. */
    @ParameterizedTest
    @CsvSource({"4, -1", "11, -1", "12, -1", "12, 0"})
    void anAnswerWithoutAnErrorHasAnEndThatCoversAllEarlierAppends(short fetchVersion, int epoch) {
        version = fetchVersion;
        sessionEpoch = epoch;
        Random random = new Random(1);
        List<String> topics = List.of(QUICK, SLOW);
        long[] ends = {1, 1};
        Set<String> told = new HashSet<>();
        for (int i = 0; i < 300; i++) {
            ends[random.nextInt(2)]++;
            long[] confirmed = ends.clone();
            fetch(Map.of(QUICK, 0L, SLOW, 0L));
            Optional<FetchResponseData> response = response();
            for (; response.isEmpty(); response = response()) {
                int node = random.nextInt(3);
                if (polls.isOpen(node)) {
                    PartitionData data = inLife(1, polls.isCheck(node) ? atEnd(0) : withRecord(0));
                    answer(node, Map.of(topics.get(node), data.setHighWatermark(ends[node])));
                } else {
                    pass(Duration.ofMillis(random.nextInt(400)));
                }
            }
            for (var topic : response.get().responses()) {
                PartitionData data = topic.partitions().get(0);
                if (data.errorCode() == Errors.NONE.code()) {
                    told.add(topic.topic());
                    assertThat(data.highWatermark()).isGreaterThanOrEqualTo(confirmed[topics.indexOf(topic.topic())]);
                }
            }
        }
        assertThat(told).hasSameElementsAs(topics);
    }

    /** Any partition's error would make it drop the whole response and rejoin its group. */
    @Test
    void kafkajsIsToldNothingOfAStalledOwnersPartition() {
        version = 11;
        fetch(Map.of(QUICK, 0L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(0)));
        pass(Duration.ofMillis(310));

        assertThat(response().orElseThrow().responses())
                .extracting(topic -> topic.topic())
                .containsExactly(QUICK);
    }

    @Test
    void aHealthyOwnersPartitionIsNeverRefusedBecauseAnotherWasQuicker() {
        for (long offset = 0; offset < 3; offset++) {
            fetch(Map.of(QUICK, offset, SLOW, offset));
            answer(0, Map.of(QUICK, inLife(1, withRecord(offset))));
            pass(Duration.ofMillis(100));
            answer(1, Map.of(SLOW, inLife(1, withRecord(offset))));

            assertThat(answerAbout(SLOW).records().sizeInBytes()).isPositive();
        }
    }

    /** Sarama does so for 2 s. */
    @Test
    void aSlowOwnerIsReadByAReaderThatStopsAskingForARefusedPartition() {
        version = 4;
        fetch(Map.of(QUICK, 0L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(0)));
        pass(Duration.ofMillis(400));
        assertThat(answerAbout(SLOW).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        fetch(Map.of(QUICK, 1L));
        answer(1, Map.of(SLOW, inLife(1, withRecord(0))));
        answer(0, Map.of(QUICK, withRecord(1)));
        assertThat(response()).isPresent();

        fetch(Map.of(QUICK, 2L, SLOW, 0L));
        if (polls.isOpen(0)) {
            answer(0, Map.of(QUICK, withRecord(2)));
        }
        pass(Duration.ofMillis(400));
        answer(1, Map.of(SLOW, inLife(1, withRecord(0))));
        pass(Duration.ofMillis(400));

        assertThat(answerAbout(SLOW).records().sizeInBytes()).isPositive();
    }

    @Test
    void aPartitionThatIsChangingHandsIsWaitedFor() {
        fetch(Map.of(QUICK, 0L, SLOW, 0L));
        answer(1, Map.of(SLOW, withError(Errors.NOT_LEADER_OR_FOLLOWER)));
        answer(0, Map.of(QUICK, withRecord(0)));
        pass(Duration.ofMillis(100));
        while (polls.isOpen(1)) {
            answer(1, Map.of(SLOW, atEnd(0)));
        }

        assertThat(answerAbout(SLOW).highWatermark()).isZero();
    }

    /** The quiet owner holds its polls unless it is hurried, and answers checks at once. Returns whether it was asked. */
    private boolean raceWithQuietOwner(long busyOffset) {
        fetch(Map.of(QUICK, busyOffset, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(busyOffset)));
        boolean isAsked = false;
        while (polls.isOpen(1) && (polls.isHurried(1) || polls.isCheck(1))) {
            isAsked = true;
            answer(1, Map.of());
        }
        return isAsked;
    }

    private void handle(KafkaRequest request) {
        if (request.api() == Api.API_VERSIONS) {
            new ApiVersionsApi().answer(request, "cluster", 0);
        } else {
            router.handle(request);
        }
    }

    private static PartitionData atEnd(long end) {
        return withError(Errors.NONE).setHighWatermark(end);
    }

    /** The slow owner answers after the quick one has ended the fetch. */
    private void leaveBehind(PartitionData late) {
        fetch(Map.of(QUICK, 0L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(0)));
        if (response().isEmpty()) {
            pass(Duration.ofMillis(310));
            assertThat(response()).isPresent();
        }
        answer(1, Map.of(SLOW, late));
    }

    /** Both owners always have records, and the quick one answers first if it is asked. Returns whose records were served. */
    private List<String> servedInRaces(int fetches) {
        Map<String, Long> offsets = new HashMap<>(Map.of(QUICK, 1L, SLOW, 0L));
        List<String> served = new ArrayList<>();
        for (int i = 0; i < fetches; i++) {
            fetch(offsets);
            if (polls.isOpen(0)) {
                answer(0, Map.of(QUICK, withRecord(offsets.getOrDefault(QUICK, 0L))));
            }
            if (polls.isOpen(1)) {
                PartitionData answer =
                        polls.isCheck(1) ? withError(Errors.NONE) : withRecord(offsets.getOrDefault(SLOW, 0L));
                answer(1, Map.of(SLOW, inLife(1, answer)));
            }
            for (var topic : response().orElseThrow().responses()) {
                if (topic.partitions().get(0).records().sizeInBytes() > 0) {
                    served.add(topic.topic());
                    offsets.merge(topic.topic(), 1L, Long::sum);
                }
            }
        }
        return served;
    }

    private void fetch(Map<String, Long> offsets) {
        FetchRequestData request = new FetchRequestData()
                .setMinBytes(1)
                .setMaxBytes(maxBytes)
                .setMaxWaitMs(maxWaitMillis)
                .setSessionId(sessionId)
                .setSessionEpoch(sessionEpoch);
        offsets.forEach((topic, offset) -> request.topics()
                .add(new FetchTopic()
                        .setTopic(topic)
                        .setPartitions(List.of(
                                new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1000)))));
        nanos++;
        reader.send(request, version);
        pass(Duration.ZERO);
    }

    private void answer(int node, Map<String, PartitionData> answers, RawTaggedField... tags) {
        FetchResponseData response = new FetchResponseData().setSessionId(1);
        answers.forEach((topic, data) -> FetchMessages.add(response, PartitionRef.named(topic), data));
        response.unknownTaggedFields().addAll(List.of(tags));
        polls.take(node).reply().answered(response);
        pass(Duration.ZERO);
    }

    private void pass(Duration time) {
        nanos += time.toNanos() + 1;
        router.poll();
    }

    private Optional<FetchResponseData> response() {
        Optional<FetchResponseData> response = reader.receive(new FetchResponseData(), version);
        if (keepsSession && response.isPresent()) {
            sessionId = response.get().sessionId();
            sessionEpoch++;
        }
        return response;
    }

    private PartitionData answerAbout(String name) {
        return response().orElseThrow().responses().stream()
                .filter(topic -> topic.topic().equals(name))
                .findAny()
                .orElseThrow()
                .partitions()
                .get(0);
    }

    private static PartitionData withRecord(long offset) {
        return new PartitionData()
                .setHighWatermark(offset + 1)
                .setRecords(MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(new byte[1])));
    }

    private static PartitionData inLife(long life, PartitionData backlog) {
        backlog.unknownTaggedFields().add(CheckTags.ofLife(life));
        return backlog.setHighWatermark(100);
    }

    private static PartitionData withError(Errors error) {
        return new PartitionData()
                .setErrorCode(error.code())
                .setHighWatermark(-1)
                .setRecords(MemoryRecords.EMPTY);
    }

    private static Stream<String> topicsOf(int node, String prefix) {
        return Stream.iterate(0, i -> i + 1)
                .map(i -> prefix + i)
                .filter(topic -> (TopicNames.hash(topic) >= 0) == (node == 1));
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
