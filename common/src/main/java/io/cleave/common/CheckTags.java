package io.cleave.common;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** Writes and reads {@link Tags#CHECK_ONLY}, {@link Tags#TOPIC_LIFE} and {@link Tags#NEXT_OFFSET}. */
public final class CheckTags {
    private CheckTags() {}

    public static RawTaggedField checkOnly() {
        return new RawTaggedField(Tags.CHECK_ONLY, new byte[0]);
    }

    public static boolean isCheckOnly(List<RawTaggedField> fields) {
        return fields.stream().anyMatch(field -> field.tag() == Tags.CHECK_ONLY);
    }

    public static RawTaggedField ofLife(long life) {
        return new RawTaggedField(
                Tags.TOPIC_LIFE, ByteBuffer.allocate(Long.BYTES).putLong(life).array());
    }

    public static OptionalLong lifeIn(List<RawTaggedField> fields) {
        return longIn(Tags.TOPIC_LIFE, fields);
    }

    public static OptionalLong nextOffsetIn(List<RawTaggedField> fields) {
        return longIn(Tags.NEXT_OFFSET, fields);
    }

    private static OptionalLong longIn(int tag, List<RawTaggedField> fields) {
        for (RawTaggedField field : fields) {
            if (field.tag() == tag) {
                return OptionalLong.of(ByteBuffer.wrap(field.data()).getLong());
            }
        }
        return OptionalLong.empty();
    }

    public static RawTaggedField readsUncommitted() {
        return new RawTaggedField(Tags.READS_UNCOMMITTED, new byte[0]);
    }
}
