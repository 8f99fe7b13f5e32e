package io.cleave.server.log.builtin.bookie;

import io.cleave.server.log.builtin.disk.BlockSums;
import io.cleave.server.log.builtin.disk.ReadAheadBuffer;
import io.cleave.server.log.builtin.disk.io.Blocks;
import io.cleave.server.log.builtin.wire.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Objects;

/** Reads single records of an entry's payload from a bookie's disk, and checks each block against its {@link BlockSums}. */
final class EntryBlocks {
    /** Its objects and those of its place in a cache, as measured in a node's heap. */
    private static final int OVERHEAD_BYTES = 480;

    /** A fresh block for each small record would be most of a bookie's garbage. */
    private static final int SCRATCH_BYTES = 4 * Blocks.BYTES;

    /** One topic's reader may come to an entry twice. An entry that more want is likely to be wanted by many. */
    private static final int VISITS_BEFORE_CACHING = 3;

    private static final ThreadLocal<ByteBuffer> SCRATCH =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(SCRATCH_BYTES));

    /** Of the payload. */
    record Place(Path file, long offset, int length) {}

    private final Place place;
    private final BlockSums sums;

    // Guarded by this. The visits are those that have wanted a block which no earlier one had.
    private final BitSet blocksRead = new BitSet();
    private int lastVisit;
    private int visits;

    EntryBlocks(Place place, BlockSums sums) {
        this.place = place;
        this.sums = sums;
    }

    int length() {
        return place.length();
    }

    /** Whether it has been brought into the page cache. */
    synchronized boolean wasCached() {
        return visits >= VISITS_BEFORE_CACHING;
    }

    /** Its path is its own, and is kept both as bytes and as text. */
    int heapBytes() {
        return OVERHEAD_BYTES + 2 * place.file().toString().length() + sums.bytes() + sums.bytes() / Byte.SIZE;
    }

    /** Fails if the file no longer holds the bytes that were checked. The thread's next read may overwrite the result. */
    ByteBuf readRecord(ReadAheadBuffer readAhead, int position) throws IOException {
        checkWithin(position, Integer.BYTES);
        if (!readAhead.holds(place.file(), place.offset(), length()) && becomesPopular(readAhead, blockOf(position))) {
            readAhead.cache(place.file(), place.offset(), length());
        }
        int within = position - startOf(blockOf(position));
        ByteBuf blocks = read(readAhead, position, Integer.BYTES);
        ByteBuf record = Envelope.recordAt(blocks, within);
        if (record == null) {
            long bytes = Integer.BYTES + Integer.toUnsignedLong(blocks.getInt(within));
            record = Envelope.recordAt(read(readAhead, position, bytes), within);
        }
        return Objects.requireNonNull(record);
    }

    /**
     * Fetches with one read the blocks in which a record of about that size lies. If its length is read first and the rest
     * afterwards, the kernel takes that for a scan, and reads five times as much.
     */
    void prepare(ReadAheadBuffer readAhead, int position, int expectedBytes) throws IOException {
        checkWithin(position, Integer.BYTES);
        int start = startOf(blockOf(position));
        int last = (int) Math.min(length() - 1, (long) position + expectedBytes);
        int size = startOf(blockOf(last) + 1) - start;
        if (size > Blocks.BYTES && !readAhead.holds(place.file(), place.offset() + start, size)) {
            readAhead.cache(place.file(), place.offset() + start, size);
        }
    }

    private synchronized boolean becomesPopular(ReadAheadBuffer visit, int block) {
        if (wasCached() || blocksRead.get(block)) {
            return false;
        }
        blocksRead.set(block);
        visits += lastVisit == System.identityHashCode(visit) ? 0 : 1;
        lastVisit = System.identityHashCode(visit);
        return wasCached();
    }

    private void checkWithin(int from, long bytes) throws IOException {
        if (from < 0 || from + bytes > length()) {
            throw new IOException("the entry has no record at " + from);
        }
    }

    /** All of the payload that shares a block with a stretch of it. */
    private ByteBuf read(ReadAheadBuffer readAhead, int from, long bytes) throws IOException {
        checkWithin(from, bytes);
        int first = blockOf(from);
        int last = blockOf((int) (from + bytes - 1));
        int start = startOf(first);
        int size = startOf(last + 1) - start;
        ByteBuffer blocks = size > SCRATCH_BYTES
                ? ByteBuffer.allocate(size)
                : SCRATCH.get().clear().limit(size);
        readAhead.fill(blocks, place.file(), place.offset() + start);
        for (int block = first; block <= last; block++) {
            if (!sums.matches(block, blocks.slice(startOf(block) - start, startOf(block + 1) - startOf(block)))) {
                throw new IOException(place.file() + " has changed since it was checked");
            }
        }
        return Unpooled.wrappedBuffer(blocks.rewind());
    }

    private int blockOf(int position) {
        return (bytesBeforePayload() + position) / Blocks.BYTES;
    }

    /** As a position in the payload. */
    private int startOf(int block) {
        return Math.max(0, Math.min(length(), block * Blocks.BYTES - bytesBeforePayload()));
    }

    private int bytesBeforePayload() {
        return (int) (place.offset() % Blocks.BYTES);
    }
}
