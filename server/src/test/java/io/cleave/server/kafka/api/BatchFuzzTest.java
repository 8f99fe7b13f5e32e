package io.cleave.server.kafka.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.FuzzTarget;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.StoredBatch;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.fetch.ServedBatches;
import io.cleave.server.kafka.produce.BatchChecker;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Whatever batch a node accepts, Kafka's own reader can read. The length and checksum are put right first. */
class BatchFuzzTest extends FuzzTarget {
    @Override
    protected Stream<byte[]> seeds() {
        SimpleRecord record =
                new SimpleRecord(5, new byte[2], new byte[20], new Header[] {new RecordHeader("h", new byte[1])});
        return Arrays.stream(CompressionType.values())
                .map(codec -> MemoryRecords.withRecords(Compression.of(codec).build(), record, record)
                        .buffer())
                .map(batch -> new ByteWriter(0).raw(batch).toBytes());
    }

    @Override
    protected void check(byte[] bytes) {
        byte[] batch = sealed(bytes);
        BatchChecker checker = new BatchChecker(1);
        if (checker.check(PartitionRef.named("t"), true, ByteBuffer.wrap(batch)) == null) {
            StoredBatch stored = new StoredBatch(10, checker.accepted().get(0).records(), batch);
            long[] next = {10};
            ServedBatches.of(stored)
                    .records()
                    .forEach(record -> assertThat(record.offset()).isEqualTo(next[0]++));
            assertThat(next[0]).isEqualTo(10L + stored.records());
            Batches.firstAtOrAfter(stored, 0, 0);
        }
    }

    private static byte[] sealed(byte[] bytes) {
        byte[] batch = bytes.clone();
        if (batch.length >= Batches.RECORDS) {
            CRC32C checksum = new CRC32C();
            checksum.update(batch, Batches.ATTRIBUTES, batch.length - Batches.ATTRIBUTES);
            ByteBuffer.wrap(batch)
                    .putInt(Batches.LENGTH, batch.length - Batches.LEADER_EPOCH)
                    .putInt(Batches.CHECKSUM, (int) checksum.getValue());
        }
        return batch;
    }
}
