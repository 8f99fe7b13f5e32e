package io.cleave.core.rewrite;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** The latest offset of each key. It knows a key by 128 bits of a salted SHA-256, so no writer can make two collide. */
final class KeyMap {
    /** At worst, which is while it grows. */
    static final int HEAP_BYTES_PER_KEY = 96;

    private static final int FIRST_SLOTS = 16;

    /** A slot has the two halves of a digest, and then the offset plus one, which is 0 if it is free. */
    private static final int SLOT = 3;

    private final MessageDigest sha256;
    private final byte[] salt;
    private long[] slots = new long[SLOT * FIRST_SLOTS];
    private int size;

    KeyMap(long salt) {
        this.salt = ByteBuffer.allocate(Long.BYTES).putLong(salt).array();
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    int size() {
        return size;
    }

    void clear() {
        Arrays.fill(slots, 0);
        size = 0;
    }

    void put(ByteBuffer key, long offset) {
        if (4 * size >= 3 * (slots.length / SLOT)) {
            grow();
        }
        ByteBuffer digest = digestOf(key);
        put(digest.getLong(), digest.getLong(), offset + 1);
    }

    /** -1 for a key that it hasn't been given. */
    long latestOffsetOf(ByteBuffer key) {
        ByteBuffer digest = digestOf(key);
        return slots[slotOf(digest.getLong(), digest.getLong()) + 2] - 1;
    }

    private void put(long high, long low, long value) {
        int slot = slotOf(high, low);
        size += slots[slot + 2] == 0 ? 1 : 0;
        slots[slot] = high;
        slots[slot + 1] = low;
        slots[slot + 2] = value;
    }

    private int slotOf(long high, long low) {
        int slot = SLOT * (int) (high & (slots.length / SLOT - 1));
        while (slots[slot + 2] != 0 && (slots[slot] != high || slots[slot + 1] != low)) {
            slot = (slot + SLOT) % slots.length;
        }
        return slot;
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        size = 0;
        for (int slot = 0; slot < old.length; slot += SLOT) {
            if (old[slot + 2] != 0) {
                put(old[slot], old[slot + 1], old[slot + 2]);
            }
        }
    }

    private ByteBuffer digestOf(ByteBuffer key) {
        sha256.update(salt);
        sha256.update(key.duplicate());
        return ByteBuffer.wrap(sha256.digest());
    }
}
