package io.cleave.lab.traffic;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Payloads that look random and yet can be checked without being remembered. The first eight bytes are the topic and
 * the append's number, scrambled reversibly. The rest follows from those, the seed and the length.
 */
final class Payloads {
    /** Smaller sizes are raised to this. */
    static final int MIN_BYTES = Long.BYTES;

    private static final int NUMBER_BITS = 36;
    private static final long STEP = 0x9e3779b97f4a7c15L;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final long key;

    Payloads(long seed) {
        key = HashCommon.murmurHash3(seed + STEP);
    }

    byte[] make(int topic, long number, int size) {
        byte[] payload = new byte[Math.max(size, MIN_BYTES)];
        long head = HashCommon.mix(((long) topic << NUMBER_BITS | number) ^ key);
        WORDS.set(payload, 0, head);
        int at = Long.BYTES;
        for (; at + Long.BYTES <= payload.length; at += Long.BYTES) {
            WORDS.set(payload, at, word(head, payload.length, at));
        }
        for (; at < payload.length; at++) {
            payload[at] = (byte) word(head, payload.length, at);
        }
        return payload;
    }

    int topicOf(byte[] payload) {
        return payload.length < MIN_BYTES ? -1 : (int) (identityOf(payload) >>> NUMBER_BITS);
    }

    long numberOf(byte[] payload) {
        return identityOf(payload) & ((1L << NUMBER_BITS) - 1);
    }

    boolean isIntact(byte[] payload) {
        return Arrays.equals(payload, make(topicOf(payload), numberOf(payload), payload.length));
    }

    private long identityOf(byte[] payload) {
        return HashCommon.invMix((long) WORDS.get(payload, 0)) ^ key;
    }

    private static long word(long head, int length, int at) {
        return HashCommon.murmurHash3(head + STEP * ((long) length << Integer.SIZE | at));
    }
}
