package io.cleave.gateway.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.CheckTags;
import io.cleave.core.Clock;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.server.kafka.fetch.FetchMessages;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ApiVersionsApi;
import io.cleave.server.kafka.wire.ClientEnd;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** One reader, and two owners that answer when the test says so. */
abstract class TwoOwners implements Clock {
    static final short VERSION = 12;
    static final String QUICK = topicsOf(0, "t").findFirst().orElseThrow();
    static final String SLOW = topicsOf(1, "t").findFirst().orElseThrow();

    final HeldPolls polls = new HeldPolls();
    final ClientEnd reader = new ClientEnd(this::handle);
    final FetchMemory memory = new FetchMemory(Limits.SMALL);
    final FetchRouter router = new FetchRouter(polls, this, memory, reader.budgets.responses(), Runnable::run);
    long nanos;
    short version = VERSION;
    int maxWaitMillis = 500;
    int sessionEpoch = -1;
    int sessionId;
    boolean keepsSession;
    int maxBytes = Integer.MAX_VALUE;

    /** The quiet owner holds its polls unless it is hurried, and answers checks at once. Returns whether it was asked. */
    boolean raceWithQuietOwner(long busyOffset) {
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

    static PartitionData atEnd(long end) {
        return withError(Errors.NONE).setHighWatermark(end);
    }

    /** The slow owner answers after the fetch has waited for it in vain. */
    void leaveBehind(PartitionData late) {
        leaveBehind(late, this::waitOutTheSilence);
    }

    /** The slow owner answers after the quick one has ended the fetch. */
    void leaveBehindAtOnce(PartitionData late) {
        leaveBehind(late, () -> {});
    }

    private void leaveBehind(PartitionData late, Runnable meanwhile) {
        fetch(Map.of(QUICK, 0L, SLOW, 0L));
        answer(0, Map.of(QUICK, withRecord(0)));
        meanwhile.run();
        assertThat(response()).isPresent();
        answer(1, Map.of(SLOW, late));
    }

    /** A reader that needs every partition in its response waits 300 ms for a silent owner. */
    void waitOutTheSilence() {
        pass(Duration.ofMillis(299));
        assertThat(response()).isEmpty();
        pass(Duration.ofMillis(1));
    }

    /** Both owners always have records, and the quick one answers first if it is asked. Returns whose records were served. */
    List<String> servedInRaces(int fetches) {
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

    void fetch(Map<String, Long> offsets) {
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

    void answer(int node, Map<String, PartitionData> answers, RawTaggedField... tags) {
        FetchResponseData response = new FetchResponseData().setSessionId(1);
        answers.forEach((topic, data) -> FetchMessages.add(response, PartitionRef.named(topic), data));
        response.unknownTaggedFields().addAll(List.of(tags));
        polls.take(node).reply().answered(response);
        pass(Duration.ZERO);
    }

    void pass(Duration time) {
        nanos += time.toNanos() + 1;
        router.poll();
    }

    Optional<FetchResponseData> response() {
        Optional<FetchResponseData> response = reader.receive(new FetchResponseData(), version);
        if (keepsSession && response.isPresent()) {
            sessionId = response.get().sessionId();
            sessionEpoch++;
        }
        return response;
    }

    PartitionData answerAbout(String name) {
        return response().orElseThrow().responses().stream()
                .filter(topic -> topic.topic().equals(name))
                .findAny()
                .orElseThrow()
                .partitions()
                .get(0);
    }

    static PartitionData withRecord(long offset) {
        return new PartitionData()
                .setHighWatermark(offset + 1)
                .setRecords(MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(new byte[1])));
    }

    static PartitionData inLife(long life, PartitionData backlog) {
        backlog.unknownTaggedFields().add(CheckTags.ofLife(life));
        return backlog.setHighWatermark(100);
    }

    static PartitionData withError(Errors error) {
        return new PartitionData()
                .setErrorCode(error.code())
                .setHighWatermark(-1)
                .setRecords(MemoryRecords.EMPTY);
    }

    static Stream<String> topicsOf(int node, String prefix) {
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
