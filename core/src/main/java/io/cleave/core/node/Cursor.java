package io.cleave.core.node;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;

/**
 * How far a copy has come. It goes over its range in passes: the first takes every topic, and each later one takes what
 * changed since the one before it began. This is all the state that a copy has, and the taker keeps it.
 *
 * @param since this pass takes topics stamped this or later; 0 in the first pass
 * @param next the hash to go on from
 * @param passStamp the giver's stamp when this pass began
 * @param copied topics taken in the first pass
 */
record Cursor(long since, long next, long passStamp, long copied) {
    static Cursor atStartOf(HashRange range) {
        return new Cursor(0, range.first(), 0, 0);
    }

    static Cursor read(ByteReader in) {
        return new Cursor(in.varint(), in.int64(), in.varint(), in.varint());
    }

    void writeTo(ByteWriter out) {
        out.varint(since).int64(next).varint(passStamp).varint(copied);
    }

    boolean isFirstPass() {
        return since == 0;
    }

    Cursor after(Handover.Chunk chunk, HashRange range) {
        long began = next == range.first() ? chunk.stamp() : passStamp;
        long total = isFirstPass() ? copied + chunk.count() : copied;
        return chunk.through() == range.last()
                ? new Cursor(began, range.first(), 0, total)
                : new Cursor(since, chunk.through() + 1, began, total);
    }
}
