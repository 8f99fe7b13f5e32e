package io.cleave.common;

import io.cleave.core.ring.HashRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** Writes and reads {@link Tags#LISTED_RANGES} and {@link Tags#HOT_RANGES}. */
public final class RangeTags {
    private static final int RANGE_BYTES = 2 * Long.BYTES;

    private RangeTags() {}

    public static RawTaggedField of(List<HashRange> ranges) {
        return of(Tags.LISTED_RANGES, ranges);
    }

    public static RawTaggedField of(int tag, List<HashRange> ranges) {
        ByteBuffer out = ByteBuffer.allocate(RANGE_BYTES * ranges.size());
        ranges.forEach(range -> out.putLong(range.first()).putLong(range.last()));
        return new RawTaggedField(tag, out.array());
    }

    public static boolean isIn(ApiMessage message) {
        return find(Tags.LISTED_RANGES, message).isPresent();
    }

    /** Empty also without the tag. */
    public static List<HashRange> rangesIn(ApiMessage response) {
        return rangesIn(Tags.LISTED_RANGES, response);
    }

    public static List<HashRange> rangesIn(int tag, ApiMessage response) {
        List<HashRange> ranges = new ArrayList<>();
        find(tag, response).ifPresent(field -> {
            for (ByteBuffer in = ByteBuffer.wrap(field.data()); in.remaining() >= RANGE_BYTES; ) {
                ranges.add(new HashRange(in.getLong(), in.getLong()));
            }
        });
        return ranges;
    }

    private static Optional<RawTaggedField> find(int tag, ApiMessage message) {
        return message.unknownTaggedFields().stream()
                .filter(field -> field.tag() == tag)
                .findAny();
    }
}
