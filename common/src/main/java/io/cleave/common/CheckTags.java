package io.cleave.common;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** Writes and reads {@link Tags#CHECK_ONLY} and {@link Tags#TOPIC_LIFE}. */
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
        return fields.stream()
                .filter(field -> field.tag() == Tags.TOPIC_LIFE)
                .mapToLong(field -> ByteBuffer.wrap(field.data()).getLong())
                .findAny();
    }

    public static RawTaggedField readsUncommitted() {
        return new RawTaggedField(Tags.READS_UNCOMMITTED, new byte[0]);
    }
}
