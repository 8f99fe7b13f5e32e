package io.cleave.core.item;

/** Where a slot's packed topic lies in its page's bytes, and its flags, in one number. A slot keeps its room while it is unpacked. */
final class Place {
    static final int MAX_LENGTH = 860;

    /** The bytes are the topic. Otherwise the slot has an object. */
    static final long PACKED = 1L << 60;

    /** Its map will try to pack it. */
    static final long QUEUED = 1L << 61;

    /** A list has found that it belongs to an unlisted family. */
    static final long UNLISTED = 1L << 62;

    private static final int START_BITS = 20;
    private static final int SIZE_BITS = 10;
    private static final int FLAG_BITS = 20;
    private static final int LENGTH_SHIFT = START_BITS + SIZE_BITS;
    private static final int FLAGS_SHIFT = LENGTH_SHIFT + SIZE_BITS;

    private Place() {}

    static boolean isPacked(long place) {
        return (place & PACKED) != 0;
    }

    static int start(long place) {
        return (int) place & ((1 << START_BITS) - 1);
    }

    static int room(long place) {
        return (int) (place >>> START_BITS) & ((1 << SIZE_BITS) - 1);
    }

    static int length(long place) {
        return (int) (place >>> LENGTH_SHIFT) & ((1 << SIZE_BITS) - 1);
    }

    /** As {@code PackedTopic} gave them. */
    static int flags(long place) {
        return (int) (place >>> FLAGS_SHIFT) & ((1 << FLAG_BITS) - 1);
    }

    static long movedTo(long place, int start, int room) {
        return place >>> LENGTH_SHIFT << LENGTH_SHIFT | (long) room << START_BITS | start;
    }

    static long packed(long place, int length, int flags) {
        return (place & (UNLISTED | ((1L << LENGTH_SHIFT) - 1)))
                | PACKED
                | (long) flags << FLAGS_SHIFT
                | (long) length << LENGTH_SHIFT;
    }
}
