package io.cleave.common;

import io.cleave.core.ring.HashRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** Writes and reads {@link Tags#LISTED_RANGES}. */
public final class RangeTags {
    private static final int RANGE_BYTES = 2 * Long.BYTES;

    private RangeTags() {}

    public static RawTaggedField of(List<HashRange> ranges) {
        ByteBuffer out = ByteBuffer.allocate(RANGE_BYTES * ranges.size());
        ranges.forEach(range -> out.putLong(range.first()).putLong(range.last()));
        return new RawTaggedField(Tags.LISTED_RANGES, out.array());
    }

    public static boolean isIn(ApiMessage message) {
        return find(message).isPresent();
    }

    /** Empty also without the tag. */
    public static List<HashRange> rangesIn(ApiMessage response) {
        List<HashRange> ranges = new ArrayList<>();
        find(response).ifPresent(field -> {
            for (ByteBuffer in = ByteBuffer.wrap(field.data()); in.remaining() >= RANGE_BYTES; ) {
                ranges.add(new HashRange(in.getLong(), in.getLong()));
            }
        });
        return ranges;
    }

    private static Optional<RawTaggedField> find(ApiMessage message) {
        return message.unknownTaggedFields().stream()
                .filter(field -> field.tag() == Tags.LISTED_RANGES)
                .findAny();
    }
}
