package io.cleave.server.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdCompressCtx;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.StoredBatch;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.common.Refusal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import java.util.zip.GZIPOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG.Bits;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.xerial.snappy.SnappyOutputStream;

class BatchCheckerTest {
    private final BatchChecker checker = new BatchChecker(1);

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void describesASoundBatchAndFindsItsRecordsByTime(CompressionType codec) {
        ByteBuffer batch = batch(codec, stamped(10), stamped(30), stamped(20));

        assertThat(checker.check(PartitionRef.named("a"), true, batch)).isNull();

        assertThat(checker.accepted())
                .containsExactly(new Append("a", TopicNames.hash("a"), 7, 1, 40, 3, 30, batch).withKeys());
        StoredBatch stored = new StoredBatch(100, 3, Arrays.copyOf(batch.array(), batch.limit()));
        assertThat(Batches.firstAtOrAfter(stored, 15, 0)).isEqualTo(new Batches.Stamp(101, 30));
        assertThat(Batches.firstAtOrAfter(stored, 0, 101)).isEqualTo(new Batches.Stamp(101, 30));
        MemoryRecords served = Batches.join(List.of(stored), batch.limit());
        served.batches().forEach(RecordBatch::ensureValid);
        assertThat(served.records()).extracting(read -> read.offset()).containsExactly(100L, 101L, 102L);
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void refusesWhatIsTooLargeCompressedOrNot(CompressionType codec) {
        assertRefused(batch(codec, new SimpleRecord(new byte[Batches.MAX_INFLATED_BYTES])), Errors.MESSAGE_TOO_LARGE);
    }

    @Test
    void refusesASnappyBlockForTheSizeThatItClaims() {
        ByteBuffer batch = batch(CompressionType.SNAPPY, stamped(1));
        batch.put(Batches.RECORDS + 20, new byte[] {-1, -1, -1, -1, 7});

        assertRefused(resealed(batch), Errors.MESSAGE_TOO_LARGE);
    }

    @Test
    void boundsTheDecompressionOfAWholeRequest() {
        ByteBuffer bomb = batch(CompressionType.ZSTD, new SimpleRecord(new byte[15 << 20]));
        for (int i = 0; i < 1000; i++) {
            checker.check(PartitionRef.named("a"), true, bomb);
        }

        assertThat(checker.accepted()).hasSize(8);
    }

    @Test
    void refusesADamagedBatch() {
        assertRefused(plain().put(Batches.RECORDS + 7, (byte) 99), Errors.CORRUPT_MESSAGE);
        assertRefused(plain().limit(Batches.RECORDS + 3), Errors.INVALID_RECORD);
        assertRefused(ByteBuffer.allocate(0), Errors.INVALID_RECORD);
        assertRefused(plain().put(Batches.MAGIC, (byte) 1), Errors.UNSUPPORTED_FOR_MESSAGE_FORMAT);
    }

    @Test
    void refusesAHeaderThatLies() {
        for (int count : new int[] {0, 1, 3, Integer.MAX_VALUE}) {
            ByteBuffer batch = plain().putInt(Batches.RECORD_COUNT, count).putInt(Batches.LAST_OFFSET_DELTA, count - 1);
            assertRefused(resealed(batch), Errors.INVALID_RECORD);
        }
        assertRefused(resealed(plain().putInt(Batches.SEQUENCE, -1)), Errors.INVALID_RECORD);
    }

    @ParameterizedTest
    @EnumSource(names = {"GZIP", "LZ4"})
    void refusesBytesAfterTheCompressedRecords(CompressionType codec) {
        assertRefused(extended(batch(codec, stamped(1)), new byte[4]), Errors.INVALID_RECORD);
    }

    /** librdkafka reads only the first, or fails for good. */
    @ParameterizedTest
    @EnumSource(names = {"GZIP", "SNAPPY"})
    void refusesRecordsThatAreCompressedInTwoStreams(CompressionType codec) throws IOException {
        ByteBuffer plain = plain();
        ByteBuffer batch = batch(codec, stamped(1), stamped(2)).limit(Batches.RECORDS);
        for (int[] part :
                new int[][] {{Batches.RECORDS, 5}, {Batches.RECORDS + 5, plain.limit() - Batches.RECORDS - 5}}) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (OutputStream out =
                    codec == CompressionType.GZIP ? new GZIPOutputStream(bytes) : new SnappyOutputStream(bytes)) {
                out.write(plain.array(), part[0], part[1]);
            }
            batch = extended(batch, bytes.toByteArray());
        }

        assertRefused(batch, Errors.INVALID_RECORD);
    }

    @Test
    void refusesAGzipMemberWithAReservedFlag() {
        assertRefused(
                resealed(batch(CompressionType.GZIP, stamped(1)).put(Batches.RECORDS + 3, (byte) 0x20)),
                Errors.INVALID_RECORD);
    }

    @Test
    void refusesAnLz4FrameThatMisstatesItsContents() throws IOException {
        ByteBuffer plain = plain();
        int size = plain.limit() - Batches.RECORDS;
        for (int fault = 0; fault < 3; fault++) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (var out = new LZ4FrameOutputStream(
                    bytes,
                    BLOCKSIZE.SIZE_64KB,
                    size + (fault == 1 ? 1 : 0),
                    Bits.BLOCK_INDEPENDENCE,
                    Bits.CONTENT_SIZE,
                    Bits.CONTENT_CHECKSUM)) {
                out.write(plain.array(), Batches.RECORDS, size);
            }
            byte[] frame = bytes.toByteArray();
            frame[frame.length - 1] ^= (byte) (fault == 2 ? 1 : 0);
            ByteBuffer batch =
                    extended(batch(CompressionType.LZ4, stamped(1), stamped(2)).limit(Batches.RECORDS), frame);

            assertThat(new BatchChecker(1).check(PartitionRef.named("a"), true, batch) != null)
                    .as("refused with fault %d", fault)
                    .isEqualTo(fault > 0);
        }
    }

    @Test
    void refusesAnLz4FrameThatGoesOnBehindAnEmptyBlock() {
        ByteBuffer sound = batch(CompressionType.LZ4, stamped(1));
        byte[] emptyBlockJunkAndEnd = HexFormat.of().parseHex("00000080" + "04000000ffffffff" + "00000000");

        assertRefused(
                extended(sound.limit(sound.limit() - Integer.BYTES), emptyBlockJunkAndEnd), Errors.INVALID_RECORD);
    }

    @Test
    void refusesAZstdFrameThatIsFollowedByTheStartOfAnother() {
        for (String start : List.of("28b5", "28b52ffd0000")) {
            assertRefused(
                    extended(
                            batch(CompressionType.ZSTD, stamped(1)),
                            HexFormat.of().parseHex(start)),
                    Errors.INVALID_RECORD);
        }
    }

    /** Other clients compress in one call, which puts the size in the header, in 1, 2 or 4 bytes. */
    @Test
    void acceptsZstdFramesWithASizeAndAChecksum() {
        for (int size : new int[] {1, 1000, 600_000}) {
            ByteBuffer plain = batch(CompressionType.NONE, new SimpleRecord(1, new byte[size]));
            byte[] records = Arrays.copyOfRange(plain.array(), Batches.RECORDS, plain.limit());
            try (var compressor = new ZstdCompressCtx().setChecksum(size > 1)) {
                ByteBuffer header = batch(CompressionType.ZSTD, stamped(1)).limit(Batches.RECORDS);

                assertThat(checker.check(PartitionRef.named("a"), true, extended(header, compressor.compress(records))))
                        .isNull();
            }
        }
    }

    @Test
    void refusesAHeaderWhoseKeyIsNotUtf8() {
        Header[] headers = {new RecordHeader("ké", new byte[0])};
        ByteBuffer batch = batch(CompressionType.NONE, new SimpleRecord(1, new byte[0], new byte[0], headers));
        assertThat(new BatchChecker(1).check(PartitionRef.named("a"), true, batch))
                .isNull();

        assertRefused(resealed(batch.put(batch.limit() - 2, (byte) 0xff)), Errors.INVALID_RECORD);
    }

    @Test
    void refusesATransaction() {
        ByteBuffer batch = MemoryRecords.withTransactionalRecords(Compression.NONE, 7, (short) 1, 0, stamped(1))
                .buffer();

        assertRefused(batch, Errors.INVALID_RECORD);
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void acceptsOnlyWhatAStockReaderCanParse(CompressionType codec) {
        Random random = new Random(1);
        for (int i = 0; i < 2000; i++) {
            ByteBuffer batch = batch(codec, stamped(1), stamped(2));
            batch.put(random.nextInt(Batches.ATTRIBUTES, batch.limit()), (byte) random.nextInt());
            if (new BatchChecker(1).check(PartitionRef.named("a"), true, resealed(batch)) == null) {
                assertThat(MemoryRecords.readableRecords(batch).records()).hasSize(2);
            }
        }
    }

    private void assertRefused(ByteBuffer batch, Errors error) {
        assertThat(checker.check(PartitionRef.named("a"), true, batch))
                .extracting(Refusal::error)
                .isEqualTo(error);
        assertThat(checker.accepted()).isEmpty();
    }

    private static ByteBuffer extended(ByteBuffer batch, byte[] more) {
        ByteBuffer longer = ByteBuffer.allocate(batch.limit() + more.length)
                .put(batch)
                .put(more)
                .flip();
        return resealed(longer.putInt(Batches.LENGTH, longer.limit() - Batches.LEADER_EPOCH));
    }

    private static ByteBuffer plain() {
        return batch(CompressionType.NONE, stamped(1), stamped(2));
    }

    private static ByteBuffer batch(CompressionType codec, SimpleRecord... records) {
        return MemoryRecords.withIdempotentRecords(Compression.of(codec).build(), 7, (short) 1, 40, records)
                .buffer();
    }

    private static SimpleRecord stamped(long timestamp) {
        return new SimpleRecord(timestamp, new byte[] {1}, new byte[] {2, 3, 4, 5, 6, 7, 8, 9});
    }

    private static ByteBuffer resealed(ByteBuffer batch) {
        CRC32C checksum = new CRC32C();
        checksum.update(batch.duplicate().position(Batches.ATTRIBUTES));
        return batch.putInt(Batches.CHECKSUM, (int) checksum.getValue());
    }
}
