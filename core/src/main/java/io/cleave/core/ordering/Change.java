package io.cleave.core.ordering;

/**
 * What a client asks of one item, in as much detail as it takes to know a repeat.
 *
 * @param value what an edit sets. It is 0 for the other kinds, whose repeats may name a later offset or count.
 */
public record Change(Kind kind, Subjects subjects, long value) {
    /** The ordinals are stored and sent. */
    public enum Kind {
        CREATION,
        GROWTH,
        EDIT,
        DELETION,
        TRIM,
        /** A commit, or a deletion of offsets. */
        OFFSETS,
        JOIN,
        LEAVE,

        /** Stands for any change over its connection, once the record has had no room for the details. */
        UNKNOWN,

        /** Stands for any change of some clients, which are in it as {@link ClientConnection#asForgotten} says. */
        FORGOTTEN,

        /** The item was deleted. This and the next two are events, and have no client. */
        ENDED,

        /** A client was told that its change can't be made yet, as when there is no such item. */
        MISSING,

        /** An offset was lowered or deleted. */
        REWOUND;

        /** Whether an order to a topic's owner may have it as its purpose. */
        public boolean isAskedOfAnyNode() {
            return this == CREATION || this == GROWTH || this == EDIT || this == DELETION;
        }

        boolean isEvent() {
            return this == ENDED || this == MISSING || this == REWOUND;
        }

        public boolean hasClient() {
            return !isEvent() && this != FORGOTTEN;
        }
    }

    public static Change of(Kind kind) {
        return new Change(kind, Subjects.WHOLE_ITEM, 0);
    }

    boolean isSameAs(Change other) {
        return kind == other.kind && value == other.value && subjects.overlaps(other.subjects);
    }

    /** For two of the kind {@link Kind#FORGOTTEN}. */
    boolean includes(Change client) {
        return subjects.overlaps(client.subjects) && (value & client.value) != 0;
    }

    /** Whether both have a say on some part of the item. A deletion has one on all. */
    boolean contests(Change other) {
        return kind == Kind.DELETION || (kind == other.kind && subjects.overlaps(other.subjects));
    }
}
