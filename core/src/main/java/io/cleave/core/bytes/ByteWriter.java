package io.cleave.core.bytes;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing buffer. Fixed-width numbers are big-endian; varints take seven bits a byte, lowest first. */
public final class ByteWriter {
    private byte[] bytes;
    private int size;

    public ByteWriter(int capacity) {
        bytes = new byte[capacity];
    }

    public int size() {
        return size;
    }

    public int capacity() {
        return bytes.length;
    }

    public void truncate(int newSize) {
        size = newSize;
    }

    public ByteWriter int8(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
        return this;
    }

    public ByteWriter int32(int value) {
        reserve(Integer.BYTES);
        setInt32(size, value);
        size += Integer.BYTES;
        return this;
    }

    public ByteWriter int64(long value) {
        reserve(Long.BYTES);
        setInt64(size, value);
        size += Long.BYTES;
        return this;
    }

    /** The lowest one to eight bytes of a number. */
    public ByteWriter unsigned(long value, int length) {
        int64(value << (Long.SIZE - Byte.SIZE * length));
        size -= Long.BYTES - length;
        return this;
    }

    public void setInt8(int position, int value) {
        bytes[position] = (byte) value;
    }

    public void setInt32(int position, int value) {
        ByteReader.INTS.set(bytes, position, value);
    }

    public void setInt64(int position, long value) {
        ByteReader.LONGS.set(bytes, position, value);
    }

    public ByteWriter varint(long value) {
        reserve((70 - Long.numberOfLeadingZeros(value | 1)) / 7);
        byte[] target = bytes;
        int at = size;
        long rest = value;
        while ((rest & ~0x7fL) != 0) {
            target[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        target[at] = (byte) rest;
        size = at + 1;
        return this;
    }

    /** A varint that is also short for small negative numbers. */
    public ByteWriter signedVarint(long value) {
        return varint((value << 1) ^ (value >> 63));
    }

    public ByteWriter raw(byte[] source, int from, int length) {
        reserve(length);
        System.arraycopy(source, from, bytes, size, length);
        size += length;
        return this;
    }

    /** Copies what remains in {@code source} without moving its position. */
    public ByteWriter raw(ByteBuffer source) {
        int length = source.remaining();
        reserve(length);
        source.get(source.position(), bytes, size, length);
        size += length;
        return this;
    }

    public ByteWriter sized(byte[] source) {
        return varint(source.length).raw(source, 0, source.length);
    }

    public ByteWriter sized(ByteWriter source) {
        return varint(source.size).raw(source);
    }

    public ByteWriter raw(ByteWriter source) {
        return raw(source.bytes, 0, source.size);
    }

    public void copyTo(byte[] target, int at) {
        System.arraycopy(bytes, 0, target, at, size);
    }

    public ByteWriter string(String value) {
        return sized(value.getBytes(StandardCharsets.UTF_8));
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    /** What was written, not copied: valid until the next write. */
    public ByteBuffer view() {
        return ByteBuffer.wrap(bytes, 0, size);
    }

    /** Continues after {@code written}, which it takes over. */
    public static ByteWriter continuing(byte[] written) {
        ByteWriter writer = new ByteWriter(0);
        writer.bytes = written;
        writer.size = written.length;
        return writer;
    }

    public void reserve(int more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, size + size / 2 + 16));
        }
    }
}
