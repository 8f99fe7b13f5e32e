package io.cleave.server.kafka.common;

import com.google.common.base.Utf8;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.topic.StoredBatch;
import io.cleave.server.util.UnpackedLibraries;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** The layout of a Kafka record batch. Every buffer here holds one batch, from index 0 to its limit. */
public final class Batches {
    public static final int LENGTH = 8;
    public static final int LEADER_EPOCH = 12;
    public static final int MAGIC = 16;
    public static final int CHECKSUM = 17;
    public static final int ATTRIBUTES = 21;
    public static final int LAST_OFFSET_DELTA = 23;
    public static final int BASE_TIMESTAMP = 27;
    public static final int MAX_TIMESTAMP = 35;
    public static final int PRODUCER = 43;
    public static final int PRODUCER_EPOCH = 51;
    public static final int SEQUENCE = 53;
    public static final int RECORD_COUNT = 57;
    public static final int RECORDS = 61;

    public static final int CODEC_BITS = 0x07;
    static final int APPEND_TIME_BIT = 0x08;
    public static final int TRANSACTIONAL_BIT = 0x10;
    private static final int CONTROL_BIT = 0x20;
    public static final int MAX_INFLATED_BYTES = 16 << 20;

    private static final long SNAPPY_STREAM_MAGIC = 0x82534e4150505900L;
    public static final int SNAPPY_STREAM_HEADER_BYTES = 16;
    private static final Set<CompressionType> LOADED_CODECS = ConcurrentHashMap.newKeySet();

    public record Stamp(long offset, long timestamp) {}

    private Batches() {}

    /** Whether it carries a producer's id and sequence, so that an owner recognises a repeat of it. */
    public static boolean isIdempotent(ByteBuffer batch) {
        return batch.limit() >= RECORDS && batch.getLong(PRODUCER) >= 0;
    }

    /** Whether both are idempotent batches of one producer's epoch, and the first comes later in its sequence. */
    public static boolean follows(ByteBuffer batch, ByteBuffer earlier) {
        if (!isIdempotent(batch) || !isIdempotent(earlier)) {
            return false;
        }
        return batch.getLong(PRODUCER) == earlier.getLong(PRODUCER)
                && batch.getShort(PRODUCER_EPOCH) == earlier.getShort(PRODUCER_EPOCH)
                && isLater(batch.getInt(SEQUENCE), earlier.getInt(SEQUENCE));
    }

    /** Sequence numbers wrap from the largest int to 0. */
    public static boolean isLater(int sequence, int other) {
        int ahead = (sequence - other) & Integer.MAX_VALUE;
        return ahead > 0 && ahead < Integer.MAX_VALUE / 2;
    }

    /** A copy of all that comes before the records. */
    public static ByteBuffer headerOf(ByteBuffer batch) {
        return ByteBuffer.allocate(RECORDS).put(0, batch, 0, RECORDS);
    }

    /** The same, with another codec, by Kafka's number for it. */
    public static ByteBuffer headerOf(ByteBuffer batch, int codec) {
        return headerOf(batch).putShort(ATTRIBUTES, (short) ((batch.getShort(ATTRIBUTES) & ~CODEC_BITS) | codec));
    }

    /** The batch's header as it is, followed by other records in its compression. */
    public static ByteBuffer withRecords(ByteBuffer batch, ByteBuffer records) {
        return withRecords(batch, records, Compression.of(codecOf(batch)).build());
    }

    static CompressionType codecOf(ByteBuffer batch) {
        return CompressionType.forId(batch.getShort(ATTRIBUTES) & CODEC_BITS);
    }

    static ByteBuffer withRecords(ByteBuffer batch, ByteBuffer records, Compression compression) {
        ByteBufferOutputStream bytes = new ByteBufferOutputStream(batch.limit());
        bytes.write(headerOf(batch));
        try (OutputStream out = compression.wrapForOutput(bytes, RecordBatch.MAGIC_VALUE_V2)) {
            out.write(records.array(), 0, records.limit());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.buffer().flip();
    }

    /** A header with no timestamps, producer or sequence, and room for so many bytes of records. */
    static ByteBuffer bare(int recordBytes) {
        ByteBuffer batch = ByteBuffer.allocate(RECORDS + recordBytes).put(MAGIC, RecordBatch.MAGIC_VALUE_V2);
        Arrays.fill(batch.array(), BASE_TIMESTAMP, RECORD_COUNT, (byte) -1);
        return batch;
    }

    /** @param contents its key, value and headers */
    static void writeRecord(ByteBufferOutputStream bytes, int offsetDelta, long timestampDelta, ByteBuffer contents) {
        int length = 1
                + ByteUtils.sizeOfVarlong(timestampDelta)
                + ByteUtils.sizeOfVarint(offsetDelta)
                + contents.remaining();
        int needed = ByteUtils.sizeOfVarint(length) + length;
        // By itself the stream grows by only a tenth at a time.
        bytes.ensureRemaining(needed > bytes.remaining() ? needed + bytes.position() : needed);
        ByteBuffer out = bytes.buffer();
        ByteUtils.writeVarint(length, out);
        out.put((byte) 0);
        ByteUtils.writeVarlong(timestampDelta, out);
        ByteUtils.writeVarint(offsetDelta, out);
        out.put(contents);
    }

    /** For a {@link #bare} one that has been given so many records. */
    static ByteBuffer sealed(ByteBuffer batch, int records, long baseTimestamp, long maxTimestamp) {
        return sealed(batch.putInt(LAST_OFFSET_DELTA, records - 1)
                .putLong(BASE_TIMESTAMP, baseTimestamp)
                .putLong(MAX_TIMESTAMP, maxTimestamp)
                .putInt(RECORD_COUNT, records));
    }

    /** Puts its length and its checksum right, after a change. */
    public static ByteBuffer sealed(ByteBuffer batch) {
        CRC32C checksum = new CRC32C();
        checksum.update(batch.duplicate().position(ATTRIBUTES));
        return batch.putInt(LENGTH, batch.limit() - LEADER_EPOCH).putInt(CHECKSUM, (int) checksum.getValue());
    }

    /** This batch may begin at its buffer's position. */
    public static boolean isTransactional(ByteBuffer batch) {
        return batch.remaining() >= RECORDS && (batch.getShort(batch.position() + ATTRIBUTES) & TRANSACTIONAL_BIT) != 0;
    }

    public static boolean hasNoRecords(ByteBuffer batch) {
        return batch.getInt(batch.position() + RECORD_COUNT) == 0;
    }

    public static boolean isMarker(ByteBuffer batch) {
        return (batch.getShort(ATTRIBUTES) & CONTROL_BIT) != 0;
    }

    public static boolean isCompressed(ByteBuffer batch) {
        return batch.limit() >= RECORDS && (batch.getShort(ATTRIBUTES) & CODEC_BITS) != 0;
    }

    /** The batch's records, decompressed if need be, or null if they are longer than {@code maxBytes}. */
    public static @Nullable ByteBuffer records(ByteBuffer batch, int maxBytes) {
        return records(batch, maxBytes, BufferSupplier.NO_CACHING);
    }

    /** For many batches. LZ4 takes a buffer of the size that a frame declares, up to 4 MiB, however little it holds. */
    public static @Nullable ByteBuffer records(ByteBuffer batch, int maxBytes, BufferSupplier buffers) {
        ByteBuffer records = batch.slice(RECORDS, batch.limit() - RECORDS);
        CompressionType codec = codecOf(batch);
        if (codec == CompressionType.NONE) {
            return records;
        }
        if (codec == CompressionType.SNAPPY && declaredSnappyBytes(records.duplicate()) > maxBytes) {
            return null;
        }
        try (InputStream in =
                Compression.of(codec).build().wrapForInput(records, RecordBatch.MAGIC_VALUE_V2, buffers)) {
            byte[] inflated = in.readNBytes(maxBytes + 1);
            if (LOADED_CODECS.add(codec)) {
                UnpackedLibraries.deleteFiles();
            }
            return inflated.length > maxBytes ? null : ByteBuffer.wrap(inflated);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * The first record from {@code start} on that is stamped at or after {@code timestamp}. If there is none, it is the first of
     * those with the highest timestamp, so the caller must compare. It is null for a batch without records.
     */
    public static @Nullable Stamp firstAtOrAfter(StoredBatch stored, long timestamp, long start) {
        Stamp highest = null;
        for (RecordCursor cursor = new RecordCursor(stored);
                (highest == null || highest.timestamp() < timestamp) && cursor.next(); ) {
            if (cursor.offset() >= start && (highest == null || cursor.timestamp() > highest.timestamp())) {
                highest = new Stamp(cursor.offset(), cursor.timestamp());
            }
        }
        return highest;
    }

    /** Of the sound record that starts at that index. The buffer's position stays. */
    public static boolean hasKey(ByteBuffer records, int at) {
        int position = records.position();
        ByteUtils.readVarint(records.position(at));
        records.get();
        ByteUtils.readVarlong(records);
        ByteUtils.readVarint(records);
        boolean hasKey = ByteUtils.readVarint(records) >= 0;
        records.position(position);
        return hasKey;
    }

    /**
     * Steps over a record, throwing if a reader couldn't parse it, and returns its timestamp's delta.
     *
     * @param contents is given the key, value and headers. It isn't given the timestamp, which a retry may have anew.
     */
    public static long checkRecord(
            ByteBuffer records, int index, @Nullable Checksum contents, IntConsumer countHeaders) {
        long end = (long) ByteUtils.readVarint(records) + records.position();
        records.get();
        long timestampDelta = ByteUtils.readVarlong(records);
        require(ByteUtils.readVarint(records) == index, "the records' offsets don't count up from 0");
        int keyAt = records.position();
        skipField(records, -1);
        skipField(records, -1);
        int headers = ByteUtils.readVarint(records);
        require(headers >= 0, "a record has a negative number of headers");
        countHeaders.accept(headers);
        for (int i = 0; i < headers; i++) {
            int length = skipField(records, 0);
            require(
                    Utf8.isWellFormed(records.array(), records.arrayOffset() + records.position() - length, length),
                    "a header's key isn't UTF-8");
            skipField(records, -1);
        }
        require(records.position() == end, "a record's length doesn't match its contents");
        if (contents != null) {
            contents.update(records.array(), records.arrayOffset() + keyAt, records.position() - keyAt);
        }
        return timestampDelta;
    }

    public static void require(boolean holds, String problem) {
        if (!holds) {
            throw new MalformedException(problem);
        }
    }

    /** A length of -1 means null. */
    private static int skipField(ByteBuffer records, int leastLength) {
        int length = ByteUtils.readVarint(records);
        require(leastLength <= length && length <= records.remaining(), "a field runs past the end of the batch");
        records.position(records.position() + Math.max(0, length));
        return length;
    }

    /** Snappy allocates whatever a block says that it holds, so a bomb has to be caught by its labels. */
    private static long declaredSnappyBytes(ByteBuffer compressed) {
        if (!startsSnappyStream(compressed)) {
            return Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(compressed));
        }
        long declared = 0;
        while (compressed.hasRemaining()) {
            if (startsSnappyStream(compressed)) {
                compressed.position(compressed.position() + SNAPPY_STREAM_HEADER_BYTES);
            } else {
                int length = compressed.getInt();
                ByteBuffer block = compressed.slice(compressed.position(), length);
                declared += Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(block));
                compressed.position(compressed.position() + length);
            }
        }
        return declared;
    }

    public static boolean startsSnappyStream(ByteBuffer compressed) {
        return compressed.remaining() >= SNAPPY_STREAM_HEADER_BYTES
                && compressed.getLong(compressed.position()) == SNAPPY_STREAM_MAGIC;
    }
}
