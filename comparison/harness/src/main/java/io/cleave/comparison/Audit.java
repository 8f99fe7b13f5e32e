package io.cleave.comparison;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Makes payloads that say where they belong, and checks that each topic gives them back whole and in order. */
public final class Audit {
    private static final int PAYLOAD_BYTES = 200;

    private final int[] sent;
    private final int[] expected;
    private long readBack;
    private long duplicated;
    private long altered;

    Audit(int topics) {
        sent = new int[topics];
        expected = new int[topics];
    }

    public synchronized byte[] nextPayload(int topic) {
        return payload(topic, sent[topic]++);
    }

    /** A record that comes after a later one counts as a duplicate, and so is missing from {@link #readBack}. */
    public synchronized void found(int topic, byte[] payload) {
        int number = payload.length == PAYLOAD_BYTES ? ByteBuffer.wrap(payload).getInt() : -1;
        if (number < 0 || number >= sent[topic] || !Arrays.equals(payload, payload(topic, number))) {
            altered++;
        } else if (number < expected[topic]) {
            duplicated++;
        } else {
            expected[topic] = number + 1;
            readBack++;
        }
    }

    synchronized long readBack() {
        return readBack;
    }

    synchronized long duplicated() {
        return duplicated;
    }

    synchronized boolean isClean() {
        return readBack == Arrays.stream(sent).sum() && duplicated == 0 && altered == 0;
    }

    private static byte[] payload(int topic, int number) {
        byte[] payload = new byte[PAYLOAD_BYTES];
        new SplittableRandom((long) topic << 32 | number).nextBytes(payload);
        return ByteBuffer.wrap(payload).putInt(number).array();
    }
}
