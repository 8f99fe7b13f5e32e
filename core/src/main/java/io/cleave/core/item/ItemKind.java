package io.cleave.core.item;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.group.Group;
import io.cleave.core.ring.RingItem;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicCodec;
import io.cleave.core.transaction.Transactor;

/** The kinds of {@link RingItem}. A row here is all that checkpoints, hand-overs and replays need to carry a new one. */
public enum ItemKind {
    TOPIC('T', FormatLevel.FIRST, Topic.class, TopicCodec.KNOWN_FLAGS, Index.NONE, TopicCodec::read),
    GROUP('G', FormatLevel.FIRST, Group.class, Group.KNOWN_FLAGS, Index.KEPT, Group::read),
    TRANSACTOR('X', FormatLevel.FOURTH, Transactor.class, Transactor.KNOWN_FLAGS, Index.KEPT, Transactor::read);

    /** Whether an {@link ItemMap} lists the kind's items a second time, so that timers needn't search among the topics. */
    enum Index {
        NONE,
        KEPT
    }

    /** Reads what {@link RingItem#writeBody} wrote. */
    interface BodyReader {
        RingItem read(long hash, String name, int flags, ByteReader in);
    }

    private static final ItemKind[] ALL = values();

    /** A capital letter, for the reason in {@link ItemCodec}. */
    final char code;

    /** The first format level that has the kind. */
    final int level;

    final Index index;
    private final Class<? extends RingItem> type;
    private final int knownFlags;

    @SuppressWarnings("ImmutableEnumChecker") // Each is a static method.
    private final BodyReader reader;

    ItemKind(char code, int level, Class<? extends RingItem> type, int knownFlags, Index index, BodyReader reader) {
        this.code = code;
        this.level = level;
        this.type = type;
        this.knownFlags = knownFlags;
        this.index = index;
        this.reader = reader;
    }

    public static ItemKind of(RingItem item) {
        for (ItemKind kind : ALL) {
            if (kind.type == item.getClass()) {
                return kind;
            }
        }
        throw new IllegalArgumentException(item.getClass() + " has no ItemKind");
    }

    static ItemKind withCode(int code) {
        for (ItemKind kind : ALL) {
            if (kind.code == code) {
                return kind;
            }
        }
        throw new MalformedException("an item of the ring of unknown kind " + code);
    }

    /** A part that isn't understood can't be skipped, since its length is unknown. */
    RingItem readBody(long hash, String name, int flags, int headersFlags, ByteReader in) {
        int unknown = flags & ~(knownFlags & headersFlags);
        if (unknown != 0) {
            throw new MalformedException(
                    "the item '%s' of kind %s has the unknown flags 0x%04x".formatted(name, this, unknown));
        }
        return reader.read(hash, name, flags, in);
    }
}
