package io.cleave.core.ring;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;

/**
 * A transaction, as a participant knows it.
 *
 * @param coordinator the hash of its transactional id
 * @param epoch that of its batches and offsets
 */
public record TransactionRef(long coordinator, long producer, int epoch, long serial) {
    public static TransactionRef read(ByteReader in) {
        return new TransactionRef(in.int64(), in.int64(), (int) in.varint(), in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.int64(coordinator).int64(producer).varint(epoch).varint(serial);
    }

    /** Whether a write of its producer belongs to it. */
    public boolean takes(ProducerTransaction named, int namedEpoch) {
        return epoch == namedEpoch && coordinator == named.coordinator();
    }
}
