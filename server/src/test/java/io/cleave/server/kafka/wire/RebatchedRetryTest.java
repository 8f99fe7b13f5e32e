package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.common.Batches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a lost connection, Sarama forms its batches anew. */
class RebatchedRetryTest {
    private static final int SARAMAS_VERSION = 3;

    private final StockCalls calls = new StockCalls(new LoneNode());
    private Compression compression = Compression.NONE;
    private long clock;

    @ParameterizedTest
    @EnumSource(names = {"NONE", "GZIP", "SNAPPY", "LZ4"})
    void eachPartOfAStoredBatchIsAcknowledgedAndWhatRunsPastItIsStored(CompressionType codec) {
        compression = Compression.of(codec).build();
        send(7, 0, "a", "b", "c");

        assertThat(send(7, 0, "a").baseOffset()).isZero();
        assertThat(send(7, 1, "b").baseOffset()).isEqualTo(1);
        assertThat(send(7, 2, "c", "d", "e").baseOffset()).isEqualTo(2);
        assertThat(send(7, 5, "f").baseOffset()).isEqualTo(5);

        assertThat(stored()).containsExactly("a", "b", "c", "d", "e", "f");
    }

    @Test
    void aRetryMaySpanSeveralStoredBatches() {
        send(7, 0, "a", "b");
        send(7, 2, "c");

        assertThat(send(7, 1, "b", "c", "d").baseOffset()).isEqualTo(1);
        assertThat(send(7, 1, "b", "c", "d").baseOffset()).isEqualTo(1);

        assertThat(stored()).containsExactly("a", "b", "c", "d");
    }

    @Test
    void otherRecordsUnderUsedNumbersAreNeitherAcknowledgedNorStored() {
        send(7, 0, "a", "b");

        assertThat(send(7, 1, "a").errorCode()).isNotZero();
        assertThat(send(7, 0, "a", "x", "c").errorCode()).isNotZero();

        assertThat(stored()).containsExactly("a", "b");
    }

    /** Each record's key is its first letter. */
    @ParameterizedTest
    @ValueSource(strings = {"c", "x"})
    void aRetryIsSettledThoughCompactionHasThinnedOrRemovedItsBatch(String thirdKey) {
        LoneNode node = calls.node();
        send(7, 0, "a", "b", "c");
        send(8, 0, "a2", "b2", thirdKey + "2");
        node.compact();

        assertThat(send(7, 0, "a").baseOffset()).isZero();
        assertThat(send(7, 1, "b", "c").baseOffset()).isEqualTo(1);
        assertThat(node.endOf("t")).isEqualTo(6);
        assertThat(send(7, 1, "b", "c", "d", "e", "f", "g", "h").errorCode()).isZero();
        assertThat(send(7, 8, "i").baseOffset()).isEqualTo(11);
    }

    @Test
    void whatCompactionHasLeftOfABatchIsStillCompared() {
        send(7, 0, "a", "b", "c");
        send(8, 0, "a2");
        calls.node().compact();

        assertThat(send(7, 0, "a", "other").errorCode()).isNotIn(Errors.NONE.code(), Errors.REQUEST_TIMED_OUT.code());
    }

    /** Sarama counts on from a batch's offset, and would report {@code DUPLICATE_SEQUENCE_NUMBER} as a success at offset 0. */
    @Test
    void noOffsetIsNamedIfAnotherProducersRecordLiesBetweenTheParts() {
        send(7, 0, "a");
        send(8, 0, "x");

        PartitionProduceResponse answer = send(7, 0, "a", "b", "c");

        assertThat(answer.errorCode()).isZero();
        assertThat(answer.baseOffset()).isEqualTo(-3);
        assertThat(stored()).containsExactly("a", "x", "b", "c");
    }

    @Test
    void aRetryWithAHeaderKeyThatIsNotUtf8IsRefusedWhole() {
        send(7, 0, "a");
        MemoryRecords retry = MemoryRecords.withIdempotentRecords(
                compression,
                7,
                (short) 0,
                0,
                new SimpleRecord(0, Utils.utf8("a")),
                new SimpleRecord(0, null, Utils.utf8("b"), new Header[] {new RecordHeader("k", null)}));
        ByteBuffer bytes = retry.buffer();
        bytes.put(bytes.limit() - 2, (byte) 0xff);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate().position(Batches.ATTRIBUTES));
        bytes.putInt(Batches.CHECKSUM, (int) checksum.getValue());

        assertThat(calls.produce(retry, SARAMAS_VERSION).errorCode()).isEqualTo(Errors.INVALID_RECORD.code());

        assertThat(stored()).containsExactly("a");
    }

    private PartitionProduceResponse send(long producer, int sequence, String... values) {
        SimpleRecord[] records = Stream.of(values)
                .map(value -> new SimpleRecord(clock++, Utils.utf8(value.substring(0, 1)), Utils.utf8(value)))
                .toArray(SimpleRecord[]::new);
        return calls.produce(
                MemoryRecords.withIdempotentRecords(compression, producer, (short) 0, sequence, records),
                SARAMAS_VERSION);
    }

    private List<String> stored() {
        List<String> values = new ArrayList<>();
        for (int before = -1; before < values.size(); ) {
            before = values.size();
            var partition =
                    new FetchRequestData.FetchPartition().setFetchOffset(before).setPartitionMaxBytes(1 << 20);
            var topic = new FetchRequestData.FetchTopic().setTopic("t").setPartitions(List.of(partition));
            var response = (FetchResponseData) calls.call(new FetchRequestData().setTopics(List.of(topic)), 11);
            if (response.responses().get(0).partitions().get(0).records() instanceof MemoryRecords records) {
                records.records().forEach(record -> values.add(Utils.utf8(record.value())));
            }
        }
        return values;
    }
}
