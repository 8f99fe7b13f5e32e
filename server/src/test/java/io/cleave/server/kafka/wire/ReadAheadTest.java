package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reader has fetched twice, so the node has read its third response. Whatever happens before it asks, it gets the truth. */
class ReadAheadTest {
    private static final short VERSION = 12;
    private static final int RECORDS = 60;
    private static final int RECORD_BYTES = 30_000;

    private final AtomicLong draws = new AtomicLong();
    private final LoneNode node = new LoneNode(() -> draws.getAndAdd(2));
    private final Map<String, Long> offsets = new TreeMap<>(Map.of("t", 0L));
    private final Map<String, Errors> errors = new HashMap<>();
    private int maxBytes = 50 << 20;
    private int topicBytes = 100_000;

    @BeforeEach
    void beginToCatchUp() {
        fill("t", 0, RECORDS);
        assertThat(fetch()).containsExactly(0, 1, 2);
        assertThat(node.budgets.responses().used()).isZero();
        assertThat(fetch()).containsExactly(3, 4, 5);
        assertThat(node.budgets.responses().used()).isPositive();
    }

    @Test
    void itGetsEveryRecordOnceAndThenHoldsNothing() {
        for (int first = 6; first < RECORDS; first += 3) {
            assertThat(node.budgets.responses().used()).isPositive();
            assertThat(fetch()).containsExactly(first, first + 1, first + 2);
        }
        assertThat(node.budgets.responses().used()).isZero();
    }

    @Test
    void itMaySeek() {
        offsets.put("t", 7L);

        assertThat(fetch()).containsExactly(7, 8, 9);
    }

    @Test
    void itMayAskForLessOfTheTopic() {
        topicBytes = 70_000;

        assertThat(fetch()).containsExactly(6, 7);
    }

    @Test
    void itMayAskForLessInAll() {
        maxBytes = 70_000;

        assertThat(fetch()).containsExactly(6, 7);
    }

    @Test
    void anotherTopicsNewsComeAtOnce() {
        node.create("u", 1);
        fill("u", 100, 1);
        offsets.put("u", 0L);

        assertThat(fetch()).containsExactlyInAnyOrder(6, 7, 8, 100);
    }

    @Test
    void deletedRecordsAreNotServed() {
        DeleteRecordsRequestData deletion = new DeleteRecordsRequestData().setTimeoutMs(30_000);
        deletion.topics()
                .add(new DeleteRecordsTopic()
                        .setName("t")
                        .setPartitions(List.of(new DeleteRecordsPartition().setOffset(7))));
        call(deletion, (short) 2);

        assertThat(fetch()).isEmpty();
        assertThat(errors).containsEntry("t", Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void aNewTopicOfTheSameNameGivesItsOwnRecords() {
        node.beginDeleting("t");
        node.pass(Duration.ofMillis(100));
        node.create("t", 1);
        fill("t", 100, 20);

        assertThat(node.budgets.responses().used()).isPositive();
        assertThat(fetch()).containsExactly(106, 107, 108);
    }

    @Test
    void aDeposedOwnerServesNothing() {
        node.closeItsLog();

        assertThat(fetch()).isEmpty();
        assertThat(errors).containsEntry("t", Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void aReaderThatStaysAwayHoldsNothing() {
        node.pass(Duration.ofSeconds(2));

        assertThat(node.budgets.responses().used()).isZero();
        assertThat(fetch()).containsExactly(6, 7, 8);
    }

    @Test
    void norDoesOneThatHasGone() {
        var unused = node.channel.close();

        assertThat(node.budgets.responses().used()).isZero();
    }

    private void fill(String topic, int firstMark, int count) {
        byte[] value = new byte[RECORD_BYTES];
        for (int mark = firstMark; mark < firstMark + count; mark++) {
            Arrays.fill(value, (byte) mark);
            ProduceRequestData append = new ProduceRequestData().setAcks((short) -1);
            append.topicData()
                    .add(new TopicProduceData()
                            .setName(topic)
                            .setPartitionData(List.of(new PartitionProduceData()
                                    .setRecords(
                                            MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value))))));
            call(append, VERSION);
        }
    }

    /** Returns the records' marks. */
    private List<Integer> fetch() {
        FetchRequestData request = new FetchRequestData().setMaxBytes(maxBytes);
        offsets.forEach((topic, offset) -> request.topics()
                .add(new FetchTopic()
                        .setTopic(topic)
                        .setPartitions(List.of(
                                new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(topicBytes)))));
        List<Integer> marks = new ArrayList<>();
        for (var topic : ((FetchResponseData) call(request, VERSION)).responses()) {
            errors.put(topic.topic(), Errors.forCode(topic.partitions().get(0).errorCode()));
            for (var record : ((MemoryRecords) topic.partitions().get(0).records()).records()) {
                marks.add((int) record.value().get(RECORD_BYTES - 1));
                offsets.put(topic.topic(), record.offset() + 1);
            }
        }
        return marks;
    }

    private ApiMessage call(ApiMessage request, short version) {
        // A node whose clock ran ahead would take an earlier write for a later one.
        return new StockCalls(node, Duration.ZERO).call(request, version);
    }
}
