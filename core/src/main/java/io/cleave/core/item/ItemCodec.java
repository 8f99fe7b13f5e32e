package io.cleave.core.item;

import io.cleave.core.Invariant;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ring.ItemFlags;
import io.cleave.core.ring.RingItem;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.PackedTopic;
import io.cleave.core.topic.TopicSummary;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of an item, in logs and in hand-overs: its stamp, hash and name, a header, and its kind's body. The hash
 * is included, since computing it would slow every copy.
 *
 * <p>An item that level 1 can hold has the short header at every level. That is a byte of flags, with {@link #GROUP} for a
 * group. Any other has the long one: {@link #LONG_HEADER}, the writer's level, the kind's code, and two bytes of flags.
 *
 * <p>Builds of level 1 skip flags that they don't know, so the long header is made to stop them. They take its first byte
 * for a group's flags, the level for a number of changes, and the code for a kind of change, which they refuse.
 */
public final class ItemCodec {
    private static final int GROUP = 0x80;
    private static final int LONG_HEADER = 0xff;

    /** @param formatLevel its writer's, or the first if its bytes don't say */
    public record Stored(RingItem item, long stamp, int formatLevel) {}

    /** A stored topic without flags. */
    record Unread(long hash, long stamp, ByteReader name, ByteReader body, TopicSummary summary) {
        /** As {@link PackedTopic} would. */
        void packInto(ByteWriter out) {
            name.copyTo(out.varint(name.remaining()), name.remaining());
            body.copyTo(out, body.remaining());
        }
    }

    private ItemCodec() {}

    public static void write(RingItem item, long stamp, int formatLevel, ByteWriter out) {
        ItemKind kind = ItemKind.of(item);
        int flags = item.flags(formatLevel);
        out.varint(stamp).int64(item.hash()).string(item.name());
        writeHeader(kind, flags, formatLevel, out);
        item.writeBody(out, flags, formatLevel);
    }

    /** The same for a topic that is packed {@linkplain PackedTopic#isStoredAs as that level stores it}. */
    static void write(ItemPage page, int slot, int formatLevel, ByteWriter out) {
        ByteReader packed = page.bytesOf(slot);
        int nameBytes = packed.count();
        packed.copyTo(out.varint(page.stamp(slot)).int64(page.hash(slot)).varint(nameBytes), nameBytes);
        int flags = Place.flags(page.place(slot));
        writeHeader(ItemKind.TOPIC, PackedTopic.itemFlags(flags), formatLevel, out);
        packed.copyTo(out, packed.remaining() - PackedTopic.unstoredBytes(flags));
    }

    private static void writeHeader(ItemKind kind, int flags, int formatLevel, ByteWriter out) {
        if (kind.level == FormatLevel.FIRST && (flags & ~ItemFlags.OF_FIRST_LEVEL) == 0) {
            out.int8(kind == ItemKind.GROUP ? GROUP | flags : flags);
        } else {
            Invariant.check(
                    formatLevel >= Math.max(kind.level, FormatLevel.SECOND), "an item needs a higher format level");
            out.int8(LONG_HEADER)
                    .int8(formatLevel)
                    .int8(kind.code)
                    .int8(flags >>> 8)
                    .int8(flags);
        }
    }

    /** Null unless the next item can be packed as it is. Only then does it pass over the item. */
    static @Nullable Unread passOver(ByteReader in) {
        ByteReader ahead = in.duplicate();
        long stamp = ahead.varint();
        long hash = ahead.int64();
        ByteReader name = ahead.slice(ahead.count());
        if (ahead.int8() != 0) {
            return null;
        }
        ByteReader body = ahead.duplicate();
        TopicSummary summary = TopicSummary.measure(name.remaining(), ahead);
        int bodyBytes = ahead.position() - body.position();
        if (summary == null || 2 + name.remaining() + bodyBytes > Place.MAX_LENGTH) {
            return null;
        }
        in.skip(ahead.position() - in.position());
        return new Unread(hash, stamp, name, body.slice(bodyBytes), summary);
    }

    public static Stored read(ByteReader in) {
        long stamp = in.varint();
        long hash = in.int64();
        String name = in.string();
        int first = in.int8();
        if (first != LONG_HEADER) {
            ItemKind kind = (first & GROUP) != 0 ? ItemKind.GROUP : ItemKind.TOPIC;
            return new Stored(
                    kind.readBody(hash, name, first & ~GROUP, ItemFlags.OF_FIRST_LEVEL, in), stamp, FormatLevel.FIRST);
        }
        int level = in.int8();
        if (level < FormatLevel.SECOND || level > FormatLevel.newest()) {
            throw new MalformedException("the item '%s' is at the unknown format level %d".formatted(name, level));
        }
        ItemKind kind = ItemKind.withCode(in.int8());
        int flags = in.int8() << 8 | in.int8();
        return new Stored(kind.readBody(hash, name, flags, ~0, in), stamp, level);
    }
}
