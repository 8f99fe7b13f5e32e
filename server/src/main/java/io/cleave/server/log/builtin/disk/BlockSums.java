package io.cleave.server.log.builtin.disk;

import io.cleave.server.log.builtin.disk.io.Blocks;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A checksum for the part of an entry's payload in each block of its file. An entry has only one checksum of its own, so without
 * these every small record would cost a read of the whole entry. They are made only of a payload that has its writer's checksum.
 */
public final class BlockSums {
    /** The writer's header, and then its checksum of that and the payload. */
    static final int ENVELOPE_BYTES = 4 * Long.BYTES + Integer.BYTES;

    private static final int WRITERS_SUM_AT = ENVELOPE_BYTES - Integer.BYTES;

    private final int[] sums;

    private BlockSums(int[] sums) {
        this.sums = sums;
    }

    /** For a payload that has been checked, and lies at that offset of its file. */
    public static BlockSums of(ByteBuf payload, long offset) {
        return of(payload.nioBuffers(), payload.readableBytes(), offset, new CRC32C());
    }

    /** Null if the entry is too small to need them, or isn't what its writer sent. */
    static @Nullable BlockSums ofEntry(ByteBuf entry, long offset) {
        if (entry.readableBytes() < EntryStore.LARGE_ENTRY_BYTES) {
            return null;
        }
        int at = entry.readerIndex();
        int length = entry.readableBytes() - ENVELOPE_BYTES;
        CRC32C whole = new CRC32C();
        whole.update(entry.nioBuffer(at, WRITERS_SUM_AT));
        BlockSums made = of(entry.nioBuffers(at + ENVELOPE_BYTES, length), length, offset + ENVELOPE_BYTES, whole);
        return (int) whole.getValue() == entry.getInt(at + WRITERS_SUM_AT) ? made : null;
    }

    /** From the rest of a value of the index. Null if there is none. */
    static @Nullable BlockSums read(ByteBuffer in) {
        int[] sums = new int[in.remaining() / Integer.BYTES];
        in.asIntBuffer().get(sums);
        return sums.length == 0 ? null : new BlockSums(sums);
    }

    void writeTo(ByteBuffer out) {
        out.asIntBuffer().put(sums);
    }

    public int bytes() {
        return Integer.BYTES * sums.length;
    }

    /** @param block counts from the one in which the payload begins */
    public boolean matches(int block, ByteBuffer payloadThere) {
        CRC32C sum = new CRC32C();
        sum.update(payloadThere);
        return block < sums.length && (int) sum.getValue() == sums[block];
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof BlockSums that && Arrays.equals(sums, that.sums);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(sums);
    }

    /** Each block goes into both checksums while it is in the processor's cache. */
    private static BlockSums of(ByteBuffer[] parts, int length, long offset, CRC32C whole) {
        int at = (int) (offset % Blocks.BYTES);
        int[] sums = new int[(at + length + Blocks.BYTES - 1) / Blocks.BYTES];
        CRC32C sum = new CRC32C();
        for (ByteBuffer part : parts) {
            for (int from = part.position(), end = part.limit(); from < end; ) {
                int to = Math.min(end, from + Blocks.BYTES - at % Blocks.BYTES);
                whole.update(part.limit(to).position(from));
                sum.update(part.position(from));
                sums[at / Blocks.BYTES] = (int) sum.getValue();
                at += to - from;
                from = to;
                if (at % Blocks.BYTES == 0) {
                    sum.reset();
                }
            }
        }
        return new BlockSums(sums);
    }
}
