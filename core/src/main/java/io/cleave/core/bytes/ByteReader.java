package io.cleave.core.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. Running off the end is a {@link MalformedException}. */
public final class ByteReader {
    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] bytes;
    private final int end;
    private int position;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    /** Of the bytes from {@code position} up to {@code end}. */
    public ByteReader(byte[] bytes, int position, int end) {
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
        return (int) INTS.get(bytes, advance(Integer.BYTES));
    }

    public long int64() {
        return (long) LONGS.get(bytes, advance(Long.BYTES));
    }

    /** A number of one to eight bytes. */
    public long unsigned(int length) {
        int at = advance(length);
        if (at + Long.BYTES <= bytes.length) {
            return (long) LONGS.get(bytes, at) >>> (Long.SIZE - Byte.SIZE * length);
        }
        long value = 0;
        for (int i = at; i < at + length; i++) {
            value = value << Byte.SIZE | (bytes[i] & 0xff);
        }
        return value;
    }

    public long varint() {
        long value = 0;
        int at = position;
        for (int shift = 0; shift < Long.SIZE && at < end; shift += 7) {
            byte next = bytes[at++];
            value |= (long) (next & 0x7f) << shift;
            if (next >= 0) {
                position = at;
                return value;
            }
        }
        throw new MalformedException(at < end ? "a number is longer than 64 bits" : "a number is cut off");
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

    public void skip(int length) {
        advance(length);
    }

    public void skipVarints(int count) {
        for (int i = 0; i < count; i++) {
            varint();
        }
    }

    /** Another reader of what this one has left. */
    public ByteReader duplicate() {
        return new ByteReader(bytes, position, end);
    }

    /** Copies the next bytes. */
    public void copyTo(ByteWriter out, int length) {
        out.raw(bytes, advance(length), length);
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
