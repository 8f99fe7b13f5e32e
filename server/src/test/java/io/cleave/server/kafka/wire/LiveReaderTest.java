package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.CheckTags;
import io.cleave.common.Tags;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two live sessions follow "t". One moves by itself, and the other is of a client that names every step. */
class LiveReaderTest {
    private final LoneNode node = new LoneNode();
    private final StockCalls calls = new StockCalls(node, Duration.ZERO);
    private final Reader moving = new Reader(1);
    private final Reader naming = new Reader(0);

    @Test
    void bothAreToldTheSameAndOnlyOneIsMoved() {
        append("a", "b");
        append("c");

        PartitionData moved = moving.poll(List.of());
        PartitionData named = naming.poll(List.of());

        assertThat(valuesOf(moved)).containsExactly("0 a", "1 b", "2 c");
        assertThat(CheckTags.nextOffsetIn(moved.unknownTaggedFields())).hasValue(3);
        moved.unknownTaggedFields().removeIf(field -> field.tag() == Tags.NEXT_OFFSET);
        assertThat(moved).isEqualTo(named);

        append("d");
        assertThat(valuesOf(moving.poll(List.of()))).containsExactly("3 d");
        assertThat(valuesOf(naming.poll(List.of()))).containsExactly("0 a", "1 b", "2 c", "3 d");
    }

    @Test
    void aReaderThatNamesItsOffsetIsTakenBackThere() {
        append("a");
        append("b");
        moving.poll(List.of());

        assertThat(valuesOf(moving.poll(topicAt(1)))).containsExactly("1 b");
    }

    @Test
    void recentBatchesAreServedWithoutTheLog() {
        append("a");
        node.logReads = 0;

        assertThat(valuesOf(moving.poll(List.of()))).containsExactly("0 a");
        assertThat(node.logReads).isZero();
    }

    @Test
    void aBatchThatIsLeftToTheLogComesInItsPlace() {
        String large = "x".repeat(20_000);
        append("a");
        append(large);
        append("c");

        assertThat(valuesOf(moving.poll(List.of()))).containsExactly("0 a", "1 " + large, "2 c");
        assertThat(node.logReads).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void anyMixOfSizesComesWholeAndInOrderWithinTheReadersLimit(int seed) {
        Random random = new Random(seed);
        int mostBytes = 1 << (3 * seed);
        moving.mostBytes = mostBytes;
        List<String> written = new ArrayList<>();
        List<String> read = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            for (int batches = 1 + random.nextInt(30); batches > 0; batches--) {
                String[] values = new String[1 + random.nextInt(3)];
                Arrays.fill(values, "x".repeat(random.nextInt(random.nextInt(40) == 0 ? 20_000 : 300)));
                Arrays.stream(values).forEach(value -> written.add(written.size() + " " + value));
                append(values);
            }
            while (read.size() < written.size()) {
                MemoryRecords records = (MemoryRecords) moving.poll(List.of()).records();
                assertThat(records.sizeInBytes()).isLessThanOrEqualTo(Math.max(mostBytes, records.firstBatchSize()));
                read.addAll(valuesOf(new PartitionData().setRecords(records)));
                moving.place = read.size();
            }
        }

        assertThat(read).isEqualTo(written);
    }

    private void append(String... values) {
        SimpleRecord[] records = List.of(values).stream()
                .map(value -> new SimpleRecord(value.getBytes(StandardCharsets.UTF_8)))
                .toArray(SimpleRecord[]::new);
        assertThat(calls.produce(MemoryRecords.withRecords(Compression.NONE, records))
                        .errorCode())
                .isZero();
    }

    private static List<String> valuesOf(PartitionData answer) {
        List<String> values = new ArrayList<>();
        ((MemoryRecords) answer.records())
                .records()
                .forEach(record -> values.add(record.offset() + " " + StandardCharsets.UTF_8.decode(record.value())));
        return values;
    }

    private static List<FetchTopic> topicAt(long offset) {
        return List.of(new FetchTopic()
                .setTopic("t")
                .setPartitions(
                        List.of(new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20))));
    }

    private final class Reader {
        private final int id;
        private int epoch;
        int mostBytes = Integer.MAX_VALUE;

        /** It names its offset only if the node hasn't moved it there. */
        long place;

        private long movedTo;

        Reader(int bytesOfTag) {
            FetchRequestData opening = new FetchRequestData().setSessionEpoch(0).setTopics(topicAt(0));
            opening.unknownTaggedFields().add(new RawTaggedField(Tags.LIVE, new byte[bytesOfTag]));
            id = ((FetchResponseData) calls.call(opening, 12)).sessionId();
        }

        PartitionData poll(List<FetchTopic> named) {
            FetchRequestData request = new FetchRequestData()
                    .setSessionId(id)
                    .setSessionEpoch(++epoch)
                    .setMaxBytes(mostBytes)
                    .setTopics(place > movedTo ? topicAt(place) : named);
            FetchResponseData response = (FetchResponseData) calls.call(request, 12);
            assertThat(response.responses()).extracting(topic -> topic.topic()).containsExactly("t");
            assertThat(response.sessionId()).isEqualTo(id);
            PartitionData answer = response.responses().get(0).partitions().get(0);
            movedTo = CheckTags.nextOffsetIn(answer.unknownTaggedFields()).orElse(0);
            return answer;
        }
    }
}
