package io.cleave.server.kafka.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Table;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.settings.SettingRules;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Kafka's own reader judges what the format makes. */
class KafkaBatchFormatTest {
    private final KafkaBatchFormat format = new KafkaBatchFormat();

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void aFilteredBatchKeepsItsOffsetsTimesAndCodecAndEndsAtItsLastRecord(CompressionType codec) {
        StoredBatch left = format.filter(batch(codec), record -> record.offset() == 101 || record.isTombstone())
                .get(0);

        assertThat(describe(left)).containsExactly("101 at 30: null", "102 at 20: c");
        assertThat(left.end()).isEqualTo(103);
        assertThat(format.maxTimestamp(left)).isEqualTo(30);
        assertThat(served(left).firstBatch().nextOffset()).isEqualTo(103);
        assertThat(served(left).firstBatch().compressionType()).isEqualTo(codec);
        assertThat(Batches.firstAtOrAfter(left, 0, 0)).isEqualTo(new Batches.Stamp(101, 30));
        assertThat(describe(format.filter(left, record -> record.key() != null).get(0)))
                .containsExactly("102 at 20: c");
        assertThat(format.filter(left, record -> false)).isEmpty();
    }

    @Test
    void aStampedBatchHasThatTimeForEveryRecordAlsoOnceFiltered() {
        StoredBatch stamped = new StoredBatch(
                100,
                4,
                format.stamped(ByteBuffer.wrap(batch(CompressionType.LZ4).batch()), 7)
                        .array());

        assertThat(describe(
                        format.filter(stamped, record -> record.offset() > 101).get(0)))
                .containsExactly("102 at 7: c", "103 at 7: d");
        assertThat(Batches.firstAtOrAfter(stamped, 8, 0)).isEqualTo(new Batches.Stamp(100, 7));
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void aRecodedBatchHasTheSameRecordsInItsTopicsCodec(CompressionType codec) throws Exception {
        long value = new SettingRules(Table.UNSEEDED.retention(), FormatLevel.newest())
                .parse(TopicSetting.COMPRESSION_TYPE, codec == CompressionType.NONE ? "uncompressed" : codec.name);
        int wanted = new TopicSettings(1, Map.of(TopicSetting.COMPRESSION_TYPE, value)).codec();
        StoredBatch sent = batch(CompressionType.LZ4);

        StoredBatch stored =
                new StoredBatch(100, 4, Utils.toArray(format.recoded(ByteBuffer.wrap(sent.batch()), wanted)));

        assertThat(format.needsOtherCodecThan(ByteBuffer.wrap(sent.batch()), wanted))
                .isEqualTo(codec != CompressionType.LZ4);
        assertThat(served(stored).firstBatch().compressionType()).isEqualTo(codec);
        assertThat(served(stored).firstBatch().isValid()).isTrue();
        assertThat(describe(stored)).isEqualTo(describe(sent));
    }

    @Test
    void aBatchThatGrowsTooLargeWhenItIsCompressedAnewIsCutIntoSeveral() {
        SimpleRecord[] rows = new SimpleRecord[6];
        Arrays.setAll(rows, i -> new SimpleRecord(10 - i, Utils.utf8("k" + i), noise(900_000, i)));
        // It stands for a batch that its producer compressed far better than the default level does.
        StoredBatch batch = new StoredBatch(
                100,
                rows.length,
                Utils.toArray(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 20, rows)
                        .buffer()));

        List<StoredBatch> left = format.filter(batch, record -> record.offset() != 102);

        assertThat(left).hasSizeGreaterThan(1).allSatisfy(each -> {
            assertThat(each.batch().length).isLessThanOrEqualTo(BatchFormat.MAX_FILTERED_BYTES);
            assertThat(served(each).firstBatch().nextOffset()).isEqualTo(each.end());
            assertThat(served(each).firstBatch().baseSequence()).isEqualTo(each.offset() - 80);
        });
        assertThat(left.stream().flatMap(each -> describe(each).stream()))
                .containsExactly("100 at 10: k0", "101 at 9: k1", "103 at 7: k3", "104 at 6: k4", "105 at 5: k5");
    }

    private static byte[] noise(int length, int seed) {
        byte[] bytes = new byte[length];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    @Test
    void anEmptyBatchTakesAReaderPastItsOffset() {
        assertThat(describe(format.empty(9))).isEmpty();
        assertThat(served(format.empty(9)).firstBatch().nextOffset()).isEqualTo(10);
    }

    private static StoredBatch batch(CompressionType codec) {
        byte[] value = {1};
        MemoryRecords records = MemoryRecords.withRecords(
                Compression.of(codec).build(),
                new SimpleRecord(10, Utils.utf8("a"), value),
                new SimpleRecord(30, null, value),
                new SimpleRecord(20, Utils.utf8("c"), null),
                new SimpleRecord(40, Utils.utf8("d"), new byte[0]));
        return new StoredBatch(100, 4, Utils.toArray(records.buffer()));
    }

    private static MemoryRecords served(StoredBatch batch) {
        return MemoryRecords.readableRecords(
                ByteBuffer.wrap(batch.batch().clone()).putLong(0, batch.offset()));
    }

    private static List<String> describe(StoredBatch batch) {
        served(batch).firstBatch().ensureValid();
        List<String> lines = new ArrayList<>();
        served(batch)
                .records()
                .forEach(record -> lines.add(record.offset() + " at " + record.timestamp() + ": "
                        + (record.hasKey() ? Utils.utf8(record.key()) : null)));
        return lines;
    }

    @Test
    void aBatchWhoseHeaderLacksItsHighestTimestampIsArchivedUnderItsRecords() {
        MemoryRecords records = MemoryRecords.withRecords(
                Compression.gzip().build(), new SimpleRecord(9, new byte[1]), new SimpleRecord(5, new byte[1]));
        byte[] bytes = Utils.toArray(records.buffer().putLong(Batches.MAX_TIMESTAMP, -1));

        assertThat(new KafkaBatchFormat().maxTimestamp(new StoredBatch(0, 2, bytes)))
                .isEqualTo(9);
    }
}
