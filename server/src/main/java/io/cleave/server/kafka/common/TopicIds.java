package io.cleave.server.kafka.common;

import io.cleave.common.Tags;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.jspecify.annotations.Nullable;

/** Topics' ids as Kafka's protocol has them: the name's hash, then the life. */
public final class TopicIds {
    public static final short FIRST_FETCH_BY_ID = 13;

    private static final int BYTES = 2 * Long.BYTES;

    private TopicIds() {}

    public static Uuid toUuid(TopicId id) {
        return new Uuid(id.nameHash(), id.life());
    }

    /** Kafka's zero for a partition that is known only by name. */
    public static Uuid uuidOf(PartitionRef partition) {
        return partition.life() == TopicId.ANY_LIFE ? Uuid.ZERO_UUID : toUuid(partition.topicId());
    }

    /** A message has either the name or the id, and leaves the other empty. */
    public static PartitionRef partition(@Nullable String name, Uuid id, int index) {
        return id.equals(Uuid.ZERO_UUID)
                ? PartitionRef.named(Objects.requireNonNullElse(name, ""), index)
                : identified(id, index);
    }

    public static PartitionRef identified(Uuid id, int index) {
        return PartitionRef.identified(new TopicId(id.getMostSignificantBits(), id.getLeastSignificantBits()), index);
    }

    /** Partition 0 of a topic that a gateway writes to by its id, if these tags of a topic have one. */
    public static @Nullable PartitionRef firstPartitionIn(List<RawTaggedField> tags) {
        for (RawTaggedField field : tags) {
            if (field.tag() == Tags.TOPIC_ID && field.size() == BYTES) {
                ByteBuffer id = ByteBuffer.wrap(field.data());
                return PartitionRef.identified(new TopicId(id.getLong(), id.getLong()), 0);
            }
        }
        return null;
    }

    public static RawTaggedField tagOf(TopicId id) {
        return new RawTaggedField(
                Tags.TOPIC_ID,
                ByteBuffer.allocate(BYTES)
                        .putLong(id.nameHash())
                        .putLong(id.life())
                        .array());
    }
}
