package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.RecordPosition;

/** Steps through encoded {@link Pointer}s, and makes an object only of those that are asked for. */
final class PointerCursor {
    private final ByteReader in;
    private long packed;
    private long log;
    private long entry;
    private long offset;

    PointerCursor(ByteReader in) {
        this.in = in;
    }

    /** Returns false at the end. */
    boolean next() {
        if (in.remaining() <= 0) {
            return false;
        }
        packed = in.varint();
        log = (packed & 1) == 0 ? log : in.varint();
        entry = in.varint();
        offset = in.varint();
        return true;
    }

    /** Takes at most so many steps, and returns how many it took. */
    int advance(int most) {
        int steps = 0;
        while (steps < most && next()) {
            steps++;
        }
        return steps;
    }

    /** Where the present pointer's bytes end. */
    int end() {
        return in.position();
    }

    /** It is 0 before the first step. */
    long log() {
        return log;
    }

    boolean isMixed() {
        return (packed & 32) != 0;
    }

    Pointer pointer() {
        return new Pointer(
                offset, (int) (packed >>> 1 & 15), isMixed(), new RecordPosition(log, entry, (int) (packed >>> 6)));
    }
}
