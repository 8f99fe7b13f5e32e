package io.cleave.core.transaction;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;

/** A producer's id and epoch, which together are the right to act for a transactional id. */
public record ProducerEpoch(long id, int epoch) {
    public static final ProducerEpoch NONE = new ProducerEpoch(-1, -1);

    /** The highest that Kafka's clients are given. */
    public static final int LAST_EPOCH = Short.MAX_VALUE - 1;

    static ProducerEpoch read(ByteReader in) {
        return new ProducerEpoch(in.int64(), (int) in.signedVarint());
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.int64(id).signedVarint(epoch);
    }
}
