package io.cleave.server.peer;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.Codec;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ring.Address;

/**
 * The first frame each way on a peer connection.
 *
 * @param clusterId empty if the sender has never been part of a cluster
 * @param from where the sender listens
 */
record Hello(String clusterId, Address from) {
    private static final int MAGIC = 0x436c7665; // "Clve"
    private static final int FORMAT = 1;

    byte[] toBytes() {
        return new ByteWriter(64)
                .int32(MAGIC)
                .int8(FORMAT)
                .sized(Codec.encode(Hello.class, this))
                .toBytes();
    }

    static Hello parse(byte[] frame) {
        ByteReader in = new ByteReader(frame);
        if (in.int32() != MAGIC) {
            throw new MalformedException("it doesn't speak Cleave's peer protocol");
        }
        int format = in.int8();
        if (format != FORMAT) {
            throw new MalformedException(
                    "it speaks peer format %d, and this version of Cleave only format %d".formatted(format, FORMAT));
        }
        return Codec.decode(Hello.class, in.sized());
    }

    boolean isStrangerTo(String ours) {
        return !clusterId.isEmpty() && !ours.isEmpty() && !clusterId.equals(ours);
    }
}
