package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;

/**
 * The body of an APPEND record, up to the batch itself. It names its topic by hash, since no two topics share one.
 *
 * @param maxTimestamp the highest in the topic so far, which never falls and so can be searched by halving
 */
public record AppendRecord(long hash, long offset, int records, long producer, int producerEpoch, long maxTimestamp) {
    public static AppendRecord read(ByteReader in) {
        return new AppendRecord(
                in.int64(), in.varint(), (int) in.varint(), in.int64(), (int) in.varint(), in.signedVarint());
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.int64(hash)
                .varint(offset)
                .varint(records)
                .int64(producer)
                .varint(producerEpoch)
                .signedVarint(maxTimestamp);
    }
}
