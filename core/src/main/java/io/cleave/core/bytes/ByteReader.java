package io.cleave.core.bytes;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. Running off the end is a {@link MalformedException}. */
public final class ByteReader {
    private final byte[] bytes;
    private final int end;
    private int position;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    private ByteReader(byte[] bytes, int position, int end) {
        this.bytes = bytes;
        this.position = position;
        this.end = end;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return end - position;
    }

    public int int8() {
        return bytes[advance(1)] & 0xff;
    }

    public int int32() {
        int at = advance(Integer.BYTES);
        return bytes[at] << 24 | (bytes[at + 1] & 0xff) << 16 | (bytes[at + 2] & 0xff) << 8 | (bytes[at + 3] & 0xff);
    }

    public long int64() {
        return (long) int32() << 32 | (int32() & 0xffffffffL);
    }

    public long varint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = int8();
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedException("a number is longer than 64 bits");
    }

    public long signedVarint() {
        long folded = varint();
        return (folded >>> 1) ^ -(folded & 1);
    }

    /** A count of things that take at least a byte each, so that a forged one can't make us allocate. */
    public int count() {
        long count = varint();
        if (count < 0 || count > remaining()) {
            throw new MalformedException("a count of " + count + " with " + remaining() + " bytes left");
        }
        return (int) count;
    }

    public byte[] raw(int length) {
        int at = advance(length);
        return Arrays.copyOfRange(bytes, at, at + length);
    }

    public byte[] sized() {
        return raw(count());
    }

    public String string() {
        int length = count();
        return new String(bytes, advance(length), length, StandardCharsets.UTF_8);
    }

    /** A reader of the next {@code length} bytes, which this one skips. */
    public ByteReader slice(int length) {
        int at = advance(length);
        return new ByteReader(bytes, at, at + length);
    }

    private int advance(int length) {
        if (length < 0 || length > remaining()) {
            throw new MalformedException(length + " bytes wanted, " + remaining() + " left");
        }
        position += length;
        return position - length;
    }
}
