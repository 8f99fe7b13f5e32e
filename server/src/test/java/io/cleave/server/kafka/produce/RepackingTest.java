package io.cleave.server.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.server.kafka.common.KafkaBatchFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepackingTest {
    @Test
    void itIsGivenItsTopicsCodecOnlyIfItFitsInThat() {
        assertThat(Stream.of(1 << 20, 3 << 20).map(bytes -> {
                    var sent = MemoryRecords.withRecords(Compression.gzip().build(), new SimpleRecord(new byte[bytes]));
                    BatchChecker checker = new BatchChecker(1);
                    checker.check(PartitionRef.named("t"), false, null, ProducerKind.MIRROR, sent.buffer());
                    Append stored = checker.accepted().get(0).recoded(CompressionType.NONE.id, new KafkaBatchFormat());
                    return MemoryRecords.readableRecords(stored.batch())
                            .firstBatch()
                            .compressionType();
                }))
                .containsExactly(CompressionType.NONE, CompressionType.GZIP);
    }

    /** The value repeats after its period. */
    @ParameterizedTest
    @CsvSource({
        "100, 3000000, 0, GZIP",
        "1, 1, 50000, NONE",
        "1, 3000000, 50000, GZIP",
        "40000, 3000000, 0, ZSTD",
        "40000, 3000000, 50000, ZSTD"
    })
    void theRecordStaysTheSameInTheCommonestCodecThatFits(int period, int bytes, int headers, CompressionType codec) {
        byte[] value = new byte[bytes];
        new Random(1).nextBytes(value);
        for (int at = period; at < bytes; at++) {
            value[at] = value[at - period];
        }
        Header[] all = new Header[headers];
        Arrays.fill(all, new RecordHeader("", new byte[0]));
        SimpleRecord record = new SimpleRecord(7, new byte[] {1}, value, all);
        ByteBuffer sent =
                MemoryRecords.withRecords(Compression.gzip().build(), record).buffer();
        BatchChecker checker = new BatchChecker(1);

        assertThat(checker.check(PartitionRef.named("t"), false, null, ProducerKind.MIRROR, sent))
                .isNull();

        Append stored = checker.accepted().get(0);
        MemoryRecords read = MemoryRecords.readableRecords(stored.batch());
        assertThat(read.firstBatch().compressionType()).isEqualTo(codec);
        assertThat(new SimpleRecord(read.records().iterator().next()).equals(record))
                .isTrue();
        assertThat(new BatchChecker(1).check(stored.partition(), false, stored.batch()))
                .as("the verdict on it, had a producer sent it")
                .isNull();
    }
}
