package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;

/**
 * How far a carrier's partition is known to have been delivered, or a feed's to have been receipted. It may lag, since members recognise repeats.
 *
 * @param stream a random name for a carrier's offsets in the members' {@link CarrierMarks}
 * @param lossVersion as of the stream's start. A later loss may have offsets used again, so those need another stream.
 */
public record CarrierCursor(long stream, long lossVersion, long deliveredTo) implements FamilyPart {
    static CarrierCursor read(ByteReader in) {
        return new CarrierCursor(in.int64(), in.varint(), in.varint());
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.int64(stream).varint(lossVersion).varint(deliveredTo);
    }
}
