package io.cleave.server.net;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ring.Address;
import java.util.Optional;

/**
 * The first frame each way on a connection to a peer port or a bookie.
 *
 * @param clusterId empty if the sender has never been part of a cluster
 * @param from where the sender listens, and its disk
 * @param to whom the sender has dialled, or {@link #ANYBODY} if it has accepted the connection
 * @param bulk whether the caller wants the connection for bulk reads, and not for messages
 */
public record Hello(String clusterId, Address from, Address to, boolean bulk) {
    public static final Address ANYBODY = new Address("", 0);
    public static final int MAX_BYTES = 2048;

    private static final int MAGIC = 0x436c7665; // "Clve"

    /** Development builds spoke format 4, and would misread what a hand-over now carries. */
    private static final int FORMAT = 5;

    public Hello(String clusterId, Address from, Address to) {
        this(clusterId, from, to, false);
    }

    public byte[] toBytes() {
        return new ByteWriter(64)
                .int32(MAGIC)
                .int8(FORMAT)
                .sized(HelloFormat.HELLO.encode(this))
                .toBytes();
    }

    public static Hello parse(byte[] frame) {
        ByteReader in = new ByteReader(frame);
        if (in.int32() != MAGIC) {
            throw new MalformedException("it doesn't speak Cleave's peer protocol");
        }
        int format = in.int8();
        if (format != FORMAT) {
            throw new MalformedException(
                    "it speaks peer format %d, and this version of Cleave only format %d".formatted(format, FORMAT));
        }
        return HelloFormat.HELLO.decode(in.sized());
    }

    /** Why these two ends must not talk, if so. Both reach the same answer. */
    public Optional<String> objectionTo(Hello theirs) {
        if (theirs.isStrangerTo(clusterId)) {
            return Optional.of(
                    "it is in cluster %s, and this process in cluster %s; check cluster.peers and data.dir on both"
                            .formatted(theirs.clusterId, clusterId));
        }
        if (!to.isServedBy(theirs.from.disk())) {
            return Optional.of("another process has taken the address %s; wanted disk %x, and found disk %x"
                    .formatted(to, to.disk(), theirs.from.disk()));
        }
        if (!theirs.to.isServedBy(from.disk())) {
            return Optional.of("it wants the node that had this address before; it named disk %x, and this is disk %x"
                    .formatted(theirs.to.disk(), from.disk()));
        }
        return Optional.empty();
    }

    public boolean isStrangerTo(String ours) {
        return !clusterId.isEmpty() && !ours.isEmpty() && !clusterId.equals(ours);
    }
}
