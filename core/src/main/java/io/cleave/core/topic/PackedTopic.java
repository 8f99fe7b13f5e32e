package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.ring.ItemFlags;
import io.cleave.core.table.FormatLevel;

/**
 * A {@linkplain Topic#isPackable plain topic} as its owner holds it between two uses: its name and its body as the newest format
 * level stores them. What is never stored follows, if it has any.
 */
public final class PackedTopic {
    /** Beside the sixteen {@link ItemFlags}: a {@link ProducerWatch} follows. */
    private static final int HAS_WATCH = 1 << 16;

    private static final int LEVEL = FormatLevel.newest();

    private PackedTopic() {}

    /** Returns its flags. */
    public static int write(Topic topic, ByteWriter out) {
        int flags = topic.flags(LEVEL);
        topic.writeBody(out.string(topic.name()), flags, LEVEL);
        if (topic.changes != null) {
            topic.changes.writeUnstored(out);
        }
        if (topic.watch == null) {
            return flags;
        }
        topic.watch.writeTo(out);
        return flags | HAS_WATCH;
    }

    public static Topic read(long hash, int flags, ByteReader in) {
        Topic topic = TopicCodec.readTrusted(hash, in.string(), flags, in);
        if (topic.changes != null) {
            topic.changes.readUnstored(in);
        }
        topic.watch = (flags & HAS_WATCH) == 0 ? null : ProducerWatch.read(in);
        return topic;
    }

    /** Whether the bytes of a topic with these flags are just what that level stores. A record of changes must be advanced first. */
    public static boolean isStoredAs(int flags, int formatLevel) {
        return (flags & (HAS_WATCH | ItemFlags.HAS_CHANGES)) == 0
                && formatLevel >= ((flags & ItemFlags.HAS_CROWD) == 0 ? FormatLevel.SIXTH : FormatLevel.SEVENTH);
    }
}
