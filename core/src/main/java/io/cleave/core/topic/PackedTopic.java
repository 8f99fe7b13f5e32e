package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.ring.ItemFlags;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.settings.RecordAges;

/**
 * A {@linkplain Topic#isPackable plain topic} as its owner holds it between two uses: its name and its body as the newest format
 * level stores them. What is never stored follows, if it has any.
 */
public final class PackedTopic {
    // These lie beside the sixteen ItemFlags.
    public static final int NEEDS_UPKEEP = 1 << 16;
    private static final int HAS_AGES = 1 << 17;
    private static final int HAS_WATCH = 1 << 18;

    private static final int LEVEL = FormatLevel.newest();

    private PackedTopic() {}

    /** Returns its flags. */
    public static int write(Topic topic, ByteWriter out) {
        int flags = topic.flags(LEVEL);
        topic.writeBody(out.string(topic.name()), flags, LEVEL);
        if (topic.ages != null) {
            topic.ages.writeUnstored(out);
            flags |= HAS_AGES;
        }
        if (topic.changes != null) {
            topic.changes.writeUnstored(out);
        }
        if (topic.watch != null) {
            topic.watch.writeTo(out);
            flags |= HAS_WATCH;
        }
        return flags | (topic.needsUpkeep() ? NEEDS_UPKEEP : 0);
    }

    public static Topic read(long hash, int flags, ByteReader in) {
        Topic topic = TopicCodec.readTrusted(hash, in.string(), flags, in);
        if (topic.ages != null) {
            topic.ages.readUnstored(in);
        }
        if (topic.changes != null) {
            topic.changes.readUnstored(in);
        }
        topic.watch = (flags & HAS_WATCH) == 0 ? null : ProducerWatch.read(in);
        return topic;
    }

    /** Whether the bytes of a topic with these flags begin with what that level stores. A record of changes must be advanced first. */
    public static boolean isStoredAs(int flags, int formatLevel) {
        return (flags & (HAS_WATCH | ItemFlags.HAS_CHANGES)) == 0
                && formatLevel >= ((flags & ItemFlags.HAS_CROWD) == 0 ? FormatLevel.SIXTH : FormatLevel.SEVENTH);
    }

    /** For such a topic: how many bytes follow those. */
    public static int unstoredBytes(int flags) {
        return (flags & HAS_AGES) == 0 ? 0 : RecordAges.UNSTORED_BYTES;
    }

    public static int itemFlags(int flags) {
        return flags & (NEEDS_UPKEEP - 1);
    }
}
