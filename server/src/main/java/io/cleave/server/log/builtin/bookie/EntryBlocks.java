package io.cleave.server.log.builtin.bookie;

import io.cleave.server.log.builtin.disk.ReadAheadBuffer;
import io.cleave.server.log.builtin.wire.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * Where a checked entry's payload lies on a bookie's disk, with a checksum for each block. An entry has only one
 * checksum of its own, so without these every small record would cost a read of the whole entry.
 */
final class EntryBlocks {
    private static final int BLOCK_BYTES = 4096;

    /** Its objects and those of its place in a cache, as measured in a node's heap. */
    private static final int OVERHEAD_BYTES = 400;

    /** A fresh block for each small record would be most of a bookie's garbage. */
    private static final int SCRATCH_BYTES = 4 * BLOCK_BYTES;

    private static final ThreadLocal<ByteBuffer> SCRATCH =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(SCRATCH_BYTES));

    record Place(Path file, long offset) {}

    private final Place place;
    private final int length;
    private final int[] checksums;
    private volatile boolean revisited;

    EntryBlocks(Place place, ByteBuf payload) {
        this.place = place;
        length = payload.readableBytes();
        checksums = new int[(length + BLOCK_BYTES - 1) / BLOCK_BYTES];
        Arrays.setAll(checksums, block -> checksum(payload.nioBuffer(block * BLOCK_BYTES, sizeOf(block))));
    }

    int length() {
        return length;
    }

    /** Whether it has been brought into the page cache. */
    boolean wasCached() {
        return revisited;
    }

    /** Its path is its own, and is kept both as bytes and as text. */
    int heapBytes() {
        return OVERHEAD_BYTES + 2 * place.file().toString().length() + Integer.BYTES * checksums.length;
    }

    /** Fails if the file no longer holds the bytes that were checked. The thread's next read may overwrite the result. */
    ByteBuf readRecord(ReadAheadBuffer readAhead, int position) throws IOException {
        if (!revisited && !readAhead.holds(place.file(), place.offset(), length)) {
            // An entry that two requests want is likely to be wanted by more.
            revisited = true;
            readAhead.cache(place.file(), place.offset(), length);
        }
        int within = position % BLOCK_BYTES;
        ByteBuf blocks = read(readAhead, position, Integer.BYTES);
        ByteBuf record = Envelope.recordAt(blocks, within);
        if (record == null) {
            long bytes = Integer.BYTES + Integer.toUnsignedLong(blocks.getInt(within));
            record = Envelope.recordAt(read(readAhead, position, bytes), within);
        }
        return Objects.requireNonNull(record);
    }

    /** The whole blocks around a stretch of the payload. */
    private ByteBuf read(ReadAheadBuffer readAhead, int from, long bytes) throws IOException {
        if (from + bytes > length) {
            throw new IOException("the entry has no record at " + from);
        }
        int first = from / BLOCK_BYTES;
        int last = (int) (from + bytes - 1) / BLOCK_BYTES;
        int size = (last - first) * BLOCK_BYTES + sizeOf(last);
        ByteBuffer blocks = size > SCRATCH_BYTES
                ? ByteBuffer.allocate(size)
                : SCRATCH.get().clear().limit(size);
        readAhead.fill(blocks, place.file(), place.offset() + (long) first * BLOCK_BYTES);
        for (int block = first; block <= last; block++) {
            if (checksum(blocks.slice((block - first) * BLOCK_BYTES, sizeOf(block))) != checksums[block]) {
                throw new IOException(place.file() + " has changed since it was checked");
            }
        }
        return Unpooled.wrappedBuffer(blocks.rewind());
    }

    private int sizeOf(int block) {
        return Math.min(BLOCK_BYTES, length - block * BLOCK_BYTES);
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
