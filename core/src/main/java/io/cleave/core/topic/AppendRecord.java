package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;

/**
 * The body of an APPEND record, up to the batch itself. It names its topic by hash, since no two topics share one.
 *
 * @param maxTimestamp the highest in the topic so far, which never falls and so can be searched by halving
 * @param digest as in {@link Append}
 */
public record AppendRecord(
        long hash, long offset, int records, long producer, int producerEpoch, long maxTimestamp, int digest) {
    /** Added to a producer's epoch, which has 15 bits, where digests follow. */
    static final int HAS_DIGESTS = 1 << 16;

    public static AppendRecord read(ByteReader in) {
        long hash = in.int64();
        long offset = in.varint();
        int records = (int) in.varint();
        long producer = in.int64();
        int epoch = (int) in.varint();
        long maxTimestamp = in.signedVarint();
        return producer != Append.NO_PRODUCER && epoch >= HAS_DIGESTS
                ? new AppendRecord(hash, offset, records, producer, epoch - HAS_DIGESTS, maxTimestamp, in.int32())
                : new AppendRecord(hash, offset, records, producer, epoch, maxTimestamp, Append.NO_DIGEST);
    }

    ByteWriter writeTo(ByteWriter out) {
        boolean hasDigest = digest != Append.NO_DIGEST;
        out.int64(hash)
                .varint(offset)
                .varint(records)
                .int64(producer)
                .varint(producerEpoch + (hasDigest ? HAS_DIGESTS : 0))
                .signedVarint(maxTimestamp);
        return hasDigest ? out.int32(digest) : out;
    }
}
