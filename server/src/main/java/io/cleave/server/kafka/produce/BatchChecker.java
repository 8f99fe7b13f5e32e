package io.cleave.server.kafka.produce;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.ConditionalFirst;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.memory.Limits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks one request's batches. Whatever it lets through is stored for good, so every reader must be able to parse it.
 */
public final class BatchChecker {
    private static final int MAX_INFLATED_BYTES_PER_REQUEST = 8 * Batches.MAX_INFLATED_BYTES;

    public static final Refusal TOO_LARGE =
            new Refusal(Errors.MESSAGE_TOO_LARGE, "a batch may have " + Append.MAX_BATCH_BYTES + " bytes at most");
    private static final Refusal INFLATES_TOO_FAR = new Refusal(
            Errors.MESSAGE_TOO_LARGE,
            "a batch may decompress to %d bytes at most, and a request to %d or 16 times its size"
                    .formatted(Batches.MAX_INFLATED_BYTES, MAX_INFLATED_BYTES_PER_REQUEST));
    private static final Refusal FITS_NO_CODEC = new Refusal(
            Errors.MESSAGE_TOO_LARGE,
            "a mirrored record must fit %d bytes in some codec".formatted(Append.MAX_MIRRORED_BYTES));

    /** MirrorMaker would give up for good if it were told that a batch of one record is too large. */
    private static final Refusal SEND_IT_AGAIN = new Refusal(
            Errors.NOT_ENOUGH_REPLICAS, "the request's other batches decompress to too much; nothing was stored");

    private static final Refusal OLD_FORMAT =
            new Refusal(Errors.UNSUPPORTED_FOR_MESSAGE_FORMAT, "only record format 2 is supported");
    private static final Refusal NOT_ONE_BATCH =
            new Refusal(Errors.INVALID_RECORD, "a topic's records must be exactly one batch");
    private static final Refusal BAD_CHECKSUM =
            new Refusal(Errors.CORRUPT_MESSAGE, "the batch's checksum doesn't match its contents");
    private static final Refusal NOT_PLAIN =
            new Refusal(Errors.INVALID_RECORD, "a producer can't send control batches or log append times");
    private static final Refusal NO_TRANSACTION = new Refusal(
            Errors.INVALID_RECORD,
            "a transactional batch needs a producer and a transactional id, and can't be relayed");

    private final CRC32C checksum = new CRC32C();

    private final HeaderLimit headers = new HeaderLimit();
    private final boolean digests;
    private final List<Append> accepted;
    private BufferSupplier buffers = BufferSupplier.NO_CACHING;
    private int inflatableBytes;
    private int grownBytes;

    /** By place among the accepted batches, for the compressed ones. */
    private @Nullable Map<Integer, Integer> savedBytes;

    public BatchChecker(int expected) {
        this(expected, false, 0);
    }

    /** @param digests whether idempotent batches get digests, by which a retry is told from other records with its numbers */
    public BatchChecker(int expected, boolean digests, int requestBytes) {
        inflatableBytes = Math.max(
                MAX_INFLATED_BYTES_PER_REQUEST,
                MAX_INFLATED_BYTES_PER_REQUEST / Limits.MAX_REQUEST_BYTES * requestBytes);
        this.digests = digests;
        accepted = new ArrayList<>(expected);
    }

    public List<Append> accepted() {
        return accepted;
    }

    /** What {@link Repacking} has added to the accepted batches. */
    int grownBytes() {
        return grownBytes;
    }

    /** The bytes that compression saves in that batch. They are given only once, so that they are charged only once. */
    int takeSavedBytes(int acceptedIndex) {
        return savedBytes == null ? 0 : Objects.requireNonNullElse(savedBytes.remove(acceptedIndex), 0);
    }

    /** Frees the megabytes that it may have kept for inflating. It can go on checking afterwards. */
    void dropBuffers() {
        buffers.close();
    }

    /** Adds a sound batch to the accepted ones, or says what is wrong with it. */
    public @Nullable Refusal check(PartitionRef partition, boolean createsTopic, ByteBuffer batch) {
        return check(partition, createsTopic, null, ProducerKind.OTHER, batch);
    }

    /** @param transaction null unless the batch is transactional */
    @Nullable
    Refusal check(
            PartitionRef partition,
            boolean createsTopic,
            @Nullable ProducerTransaction transaction,
            ProducerKind kind,
            ByteBuffer batch) {
        Refusal refusal = batch.limit() > kind.mostBytesOf(batch) ? TOO_LARGE : checkHeader(batch);
        if (refusal != null) {
            return refusal;
        }
        if (Batches.isTransactional(batch) && (transaction == null || !Batches.isIdempotent(batch))) {
            return NO_TRANSACTION;
        }
        boolean isMirrored = kind == ProducerKind.MIRROR;
        headers.beginBatchOf(isMirrored ? Append.MAX_MIRRORED_BYTES : batch.limit());
        try {
            boolean isShortOfAllowance = inflatableBytes < Batches.MAX_INFLATED_BYTES;
            ByteBuffer records = inflate(batch);
            if (records == null) {
                return isMirrored && isShortOfAllowance ? SEND_IT_AGAIN : INFLATES_TOO_FAR;
            }
            if (records.limit() > Batches.MAX_INFLATED_BYTES) {
                return INFLATES_TOO_FAR;
            }
            CompressedFrames.requireOne(batch, records);
            int saved = Batches.RECORDS + records.remaining() - batch.limit();
            Append append = describe(partition, createsTopic, transaction, batch, records);
            if (isMirrored) {
                if (headers.leastBytes() > batch.limit() && grownBytes >= Append.MAX_MIRRORED_BYTES) {
                    return SEND_IT_AGAIN;
                }
                ByteBuffer fitted = Repacking.fitted(batch, records, headers.leastBytes());
                if (fitted == null) {
                    return FITS_NO_CODEC;
                }
                grownBytes += Math.max(0, fitted.limit() - batch.limit());
                append = append.withKeys().mirrored().packedAs(fitted);
            }
            accepted.add(append);
            if (saved > 0 && Batches.isCompressed(batch)) {
                savedBytes = savedBytes == null ? new HashMap<>() : savedBytes;
                savedBytes.put(accepted.size() - 1, saved);
            }
            return null;
        } catch (MalformedException e) {
            // With this error MirrorMaker divides the batch.
            Errors error = isMirrored && headers.isExceeded() ? Errors.MESSAGE_TOO_LARGE : Errors.INVALID_RECORD;
            return new Refusal(error, String.valueOf(e.getMessage()));
        } catch (RuntimeException e) {
            return new Refusal(Errors.INVALID_RECORD, "the records can't be read: " + e);
        }
    }

    private @Nullable Refusal checkHeader(ByteBuffer batch) {
        int size = batch.limit();
        if (size > Batches.MAGIC && batch.get(Batches.MAGIC) != RecordBatch.MAGIC_VALUE_V2) {
            return OLD_FORMAT;
        }
        if (size < Batches.RECORDS || batch.getInt(Batches.LENGTH) != size - Batches.LEADER_EPOCH) {
            return NOT_ONE_BATCH;
        }
        if (checksumOf(batch) != batch.getInt(Batches.CHECKSUM)) {
            return BAD_CHECKSUM;
        }
        return (batch.getShort(Batches.ATTRIBUTES) & ~(Batches.CODEC_BITS | Batches.TRANSACTIONAL_BIT)) == 0
                ? null
                : NOT_PLAIN;
    }

    private int checksumOf(ByteBuffer batch) {
        checksum.reset();
        checksum.update(batch.array(), batch.arrayOffset() + Batches.ATTRIBUTES, batch.limit() - Batches.ATTRIBUTES);
        return (int) checksum.getValue();
    }

    private @Nullable ByteBuffer inflate(ByteBuffer batch) {
        int allowance = Math.min(inflatableBytes, Batches.MAX_INFLATED_BYTES);
        // Paid in advance, because an attempt that fails may have done all that work.
        inflatableBytes -= allowance;
        if (Batches.isCompressed(batch) && buffers.equals(BufferSupplier.NO_CACHING)) {
            buffers = BufferSupplier.create();
        }
        ByteBuffer records = allowance == 0 ? null : Batches.records(batch, allowance, buffers);
        if (records != null) {
            inflatableBytes += allowance - Math.min(allowance, records.limit());
        }
        return records;
    }

    private Append describe(
            PartitionRef partition,
            boolean createsTopic,
            @Nullable ProducerTransaction transaction,
            ByteBuffer batch,
            ByteBuffer records) {
        int count = batch.getInt(Batches.RECORD_COUNT);
        Batches.require(
                count > 0 && batch.getInt(Batches.LAST_OFFSET_DELTA) == count - 1,
                "the batch's record count doesn't match its offsets");
        long maxTimestamp = RecordBatch.NO_TIMESTAMP;
        CRC32C contents = digests && Batches.isIdempotent(batch) ? new CRC32C() : null;
        boolean hasKeys = true;
        for (int i = 0; i < count; i++) {
            Batches.require(records.hasRemaining(), "the batch has fewer records than it says");
            int at = records.position();
            long timestampDelta = Batches.checkRecord(records, i, contents, headers);
            hasKeys = hasKeys && Batches.hasKey(records, at);
            maxTimestamp = Math.max(maxTimestamp, batch.getLong(Batches.BASE_TIMESTAMP) + timestampDelta);
        }
        Batches.require(!records.hasRemaining(), "the batch has more records than it says");
        long producer = Math.max(Append.NO_PRODUCER, batch.getLong(Batches.PRODUCER));
        int epoch = batch.getShort(Batches.PRODUCER_EPOCH);
        int sequence = batch.getInt(Batches.SEQUENCE);
        Batches.require(
                producer == Append.NO_PRODUCER
                        || (epoch >= 0
                                && (sequence >= 0
                                        || sequence == Append.LATE_FIRST
                                        || ConditionalFirst.isOne(sequence))),
                "an idempotent batch needs an epoch and a sequence number");
        if (batch.getLong(Batches.MAX_TIMESTAMP) != maxTimestamp) {
            // Some clients leave it out. Kafka puts it right too, so readers may rely on it.
            batch.putLong(Batches.MAX_TIMESTAMP, maxTimestamp).putInt(Batches.CHECKSUM, checksumOf(batch));
        }
        int digest = contents == null ? Append.NO_DIGEST : digestOf(contents);
        return new Append(
                partition,
                createsTopic,
                producer,
                epoch,
                sequence,
                count,
                maxTimestamp,
                digest,
                false,
                hasKeys,
                transaction,
                batch);
    }

    private static int digestOf(CRC32C contents) {
        int value = (int) contents.getValue();
        return value == Append.NO_DIGEST ? ~value : value;
    }
}
