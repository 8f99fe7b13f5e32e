package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;

/**
 * The body of an ABORT record, which follows an aborted transaction's marker.
 *
 * @param first the offset of its first batch. All its producer's batches from there to the marker are aborted.
 * @param stableAfter every transaction that began before this offset had ended by the marker
 */
public record Abort(long producer, long first, long marker, long stableAfter) {
    static Abort read(ByteReader in) {
        return new Abort(in.int64(), in.varint(), in.varint(), in.varint());
    }

    void writeTo(ByteWriter out) {
        out.int64(producer).varint(first).varint(marker).varint(stableAfter);
    }
}
